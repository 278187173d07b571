//! Meters for one thread's CPU time and the process's memory, on Linux.

pub const NODES: usize = 100;
pub const PAYLOAD_LEN: usize = 600;

/// Every pair of nodes, once.
pub fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (1..NODES).flat_map(|gap| (gap..NODES).map(move |to| (to - gap, to)))
}

fn field(path: &str, index: usize) -> f64 {
    let text = std::fs::read_to_string(path).expect("Linux's /proc");
    text.split_whitespace().nth(index).and_then(|field| field.parse().ok()).expect("a number")
}

#[derive(Clone, Copy)]
pub struct Usage {
    cpu_ns: f64,
    resident_bytes: f64,
    datagrams: u64,
    bytes: u64,
}

impl Usage {
    pub fn now((datagrams, bytes): (u64, u64)) -> Usage {
        let (cpu_ns, pages) = (field("/proc/thread-self/schedstat", 0), field("/proc/self/statm", 1));
        Usage { cpu_ns, resident_bytes: pages * 4096.0, datagrams, bytes }
    }

    /// Prints the cost of one exchange, with both ends summed.
    pub fn report(self, before: Usage, name: &str, exchanges: usize) {
        let each = |total: f64| total / exchanges as f64;
        println!(
            "{name:<24} {:>8.1} µs {:>6.2} datagrams {:>6.0} bytes sent {:>7.0} bytes kept",
            each(self.cpu_ns - before.cpu_ns) / 1000.0,
            each((self.datagrams - before.datagrams) as f64),
            each((self.bytes - before.bytes) as f64),
            each(self.resident_bytes - before.resident_bytes),
        );
    }
}
