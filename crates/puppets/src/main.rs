//! Plays the members of a very large ring in one process. Their addresses are in 198.18.0.0/15, which must be local.

mod joining;
mod ring;
mod serving;

use std::net::Ipv4Addr;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRST_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 1, 0);
/// The real node must listen on this port.
const REAL_PORT: u16 = 7502;

/// Each writes `invitation` into its folder, and then prints a seed's address.
#[derive(Parser)]
enum Play {
    /// For a node to join, under churn. bench/crowd.py runs it
    Joining(joining::Options),
    /// For a gateway to send requests to. bench/gateway.py runs it
    Serving(serving::Options),
}

fn ip_of(member: usize) -> Ipv4Addr {
    (FIRST_IP.to_bits() + member as u32).into()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    match Play::parse() {
        Play::Joining(options) => joining::run(options).await,
        Play::Serving(options) => serving::run(options).await,
    }
}
