//! Real links on one machine. Each node has a network namespace, whose only way out is a TUN device, and
//! this process carries the IP packets between those. So TCP meets delay, loss and queues as on a real path.
//!
//! The namespaces have no names, and end with this process, so runs side by side never meet.

mod internet;
mod relay;

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use tun_tap::{Iface, Mode};

use crate::targets::Endpoint;
pub use internet::{Conditions, Internet};
use relay::{Listeners, Relay};

const DEVICE: &str = "wan";
const MTU: usize = 1500;

/// Needs root, and `ip` from iproute2.
pub struct Links {
    pub internet: Arc<Internet>,
    homes: Vec<(File, Relay)>,
}

/// Where a node runs.
pub struct Home {
    pub ip: Ipv4Addr,
    /// For `nsenter`.
    pub namespace: PathBuf,
}

impl Links {
    pub fn new(conditions: Conditions) -> Links {
        Links { internet: Internet::start(conditions), homes: Vec::new() }
    }

    /// Clients reach `endpoint` in the new namespace by that same address, and cross no link.
    pub fn add_home(&mut self, endpoint: Endpoint) -> Result<Home> {
        let (ip, listeners) = (internet::address(self.homes.len()), Listeners::bind(endpoint)?);
        // Only this thread moves, with the threads and programs that it starts.
        let build = move || {
            unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace, which takes root")?;
            let device = Iface::without_packet_info(DEVICE, Mode::Tun).context("cannot make a TUN device")?;
            configure("link set lo up")?;
            configure(&format!("address add {ip}/32 dev {DEVICE}"))?;
            configure(&format!("link set {DEVICE} mtu {MTU} txqueuelen 10000 up"))?;
            // Most home servers default to CUBIC, whatever this machine does.
            configure(&format!("route add default dev {DEVICE} congctl cubic"))?;
            anyhow::Ok((device, File::open("/proc/thread-self/ns/net")?, listeners.relay(endpoint)?))
        };
        let (device, namespace, relay) = std::thread::spawn(build).join().expect("it does not panic")?;
        self.internet.connect(device);
        let path = format!("/proc/{}/fd/{}", std::process::id(), namespace.as_raw_fd());
        self.homes.push((namespace, relay));
        Ok(Home { ip, namespace: path.into() })
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.internet.stop();
    }
}

fn configure(args: &str) -> Result<()> {
    let output = Command::new("ip").args(args.split(' ')).output();
    let output = output.context("cannot run ip, which is part of iproute2")?;
    ensure!(output.status.success(), "`ip {args}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
