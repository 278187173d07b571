//! Which machine this is, for nodes whose host was not named.

use std::fs;

use ringkeep_core::Id;
use ringkeep_net::RingId;

/// Equal for all of a machine's nodes. It is hashed with the ring, as a machine ID is not for publishing.
pub fn fingerprint(ring: RingId) -> u64 {
    // A container often has no machine ID, but shares its kernel's boot ID.
    let name = ["/etc/machine-id", "/proc/sys/kernel/random/boot_id"]
        .into_iter()
        .find_map(|path| fs::read_to_string(path).ok().filter(|id| !id.trim().is_empty()))
        .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
    Id::of_key(format!("{ring} {}", name.trim()).as_bytes()).0 as u64
}
