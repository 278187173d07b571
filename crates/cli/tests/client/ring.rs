//! A ring of real processes with three copies of each record.

use std::net::{TcpListener, UdpSocket};

use crate::shell::{Process, Shell};

pub struct Member {
    pub process: Process,
    pub http: String,
    peer: String,
}

pub struct Ring {
    pub members: Vec<Member>,
    /// Talks to the first member, whose folder is `n0`.
    pub shell: Shell,
    started: usize,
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
        let http = free_address();
        let mut ring = Ring { members: Vec::new(), shell: Shell::new(http.clone()), started: 0 };
        ring.shell.run("init --data n0 --replicas 3").exits(0);
        ring.shell.run("invite --data n0 --out invitation").exits(0);
        ring.add_at(http, "");
        (1..size).for_each(|_| ring.add());
        ring.settle();
        ring
    }

    pub fn add(&mut self) {
        self.add_with("");
    }

    /// The flags start with a space.
    pub fn add_with(&mut self, flags: &str) {
        self.add_at(free_address(), flags);
    }

    fn add_at(&mut self, http: String, flags: &str) {
        let (name, peer) = (format!("n{}", self.started), free_address());
        self.started += 1;
        let mut line =
            format!("node --data {name} --host {name} --listen {peer} --http {http} --resp off{flags}");
        if let Some(seed) = self.members.first() {
            line += &format!(" --invite invitation --join {}", seed.peer);
        }
        self.members.push(Member { process: self.shell.spawn(&line), http, peer });
    }

    pub fn settle(&self) {
        crate::shell::wait_until("every node was in the ring", || {
            self.shell.run("check --wait 60 --json").exits(0).json()["nodes"] == self.members.len()
        });
    }
}
