//! The flags of the client ports.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "client-ports")]
#[command(next_help_heading = "Client ports")]
pub struct Args {
    /// Where to serve HTTP, or `off`. Any address but loopback needs --token-file and TLS
    #[arg(long, env = "RINGKEEP_HTTP", value_name = "ADDR", default_value = "127.0.0.1:7400")]
    pub http: String,

    /// Where to serve the Redis protocol, or `off` [default: 127.0.0.1:7401, if it is free]
    #[arg(long, env = "RINGKEEP_RESP", value_name = "ADDR")]
    pub resp: Option<String>,

    /// A file of tokens that may read and write, one a line. With it, every client needs a token
    #[arg(long, env = "RINGKEEP_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,

    /// A file of tokens that may only read, one a line. With it, every client needs a token
    #[arg(long, env = "RINGKEEP_READ_TOKEN_FILE", value_name = "FILE")]
    pub read_token_file: Option<PathBuf>,

    /// Serve both client ports over TLS, with this PEM certificate chain
    #[arg(long, env = "RINGKEEP_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// The PEM private key of --tls-cert
    #[arg(long, env = "RINGKEEP_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// Serve other machines without TLS, on a network that you trust with tokens and records
    #[arg(long, env = "RINGKEEP_ALLOW_PLAINTEXT")]
    pub allow_plaintext: bool,

    /// The longest that a Redis command may take, if --deadline is no shorter. Keep it below the clients' timeout,
    /// after which they send a write again
    #[arg(long, env = "RINGKEEP_RESP_DEADLINE", value_name = "TIME", default_value = "4s",
          value_parser = ringkeep_node::parse_deadline)]
    pub resp_deadline: Duration,

    /// The age that a Redis connection's reads allow once it has sent READONLY
    #[arg(long, env = "RINGKEEP_RESP_MAX_AGE", value_name = "SECONDS", default_value_t = 10,
          value_parser = clap::value_parser!(u64).range(..=ringkeep_core::MAX_AGE_MAX.as_secs()))]
    pub resp_max_age: u64,

    /// The most connections that each client port keeps open [default: 4096; on a gateway, 16384]
    #[arg(long, env = "RINGKEEP_MAX_CLIENTS", value_name = "N",
          value_parser = clap::value_parser!(u32).range(1..))]
    pub max_clients: Option<u32>,
}
