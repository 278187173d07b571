//! A ring of real processes with three copies of each record, and a shell to talk to it.

use std::net::{TcpListener, UdpSocket};

use ringkeep_load::RingOptions;

use crate::shell::{Shell, wait_until};

pub struct Ring {
    pub nodes: ringkeep_load::Ring,
    /// Talks to the founder. Its folder holds `node0` and `invitation`.
    pub shell: Shell,
}

pub fn free_address() -> String {
    loop {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        if UdpSocket::bind(address).is_ok() {
            return address.to_string();
        }
    }
}

impl Ring {
    pub fn start(size: usize) -> Ring {
        Ring::start_with(size, &[])
    }

    pub fn start_with(size: usize, flags: &[&str]) -> Ring {
        let mut shell = Shell::new(String::new());
        let mut options = RingOptions::new(env!("CARGO_BIN_EXE_ringkeep"), shell.path(""));
        options.args.extend(flags.iter().map(|flag| flag.to_string()));
        let nodes = ringkeep_load::Ring::start(RingOptions { replicas: 3, ..options }, size, size).unwrap();
        shell.node = nodes.url(0);
        let ring = Ring { nodes, shell };
        ring.settle();
        ring
    }

    pub fn http(&self, node: usize) -> String {
        self.nodes.nodes[node].spec.endpoint.http.to_string()
    }

    pub fn add(&mut self, flags: &[&str]) {
        self.nodes.options.args = flags.iter().map(|flag| flag.to_string()).collect();
        self.nodes.add(&format!("host{}", self.nodes.nodes.len())).unwrap();
    }

    pub fn settle(&self) {
        wait_until("every node was in the ring", || {
            self.shell.run("check --wait 60 --json").exits(0).json()["nodes"] == self.nodes.members().len()
        });
    }
}
