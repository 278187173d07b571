//! The rule for "one host".

use std::net::{IpAddr, Ipv6Addr};

use crate::types::{Contact, PeerInfo};

/// Something that two nodes may have in common as one host. A whole ring is indexed by these.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum HostSign<'a> {
    Label(&'a str),
    Machine(u64),
    Site(IpAddr),
}

/// How well a record tells its host from others. Of one that says less, several hosts may each be the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostPrecision {
    /// One machine's guests, and a VPN's members, look just like an office's machines.
    PrivateAddress,
    PublicAddress,
    Label,
}

/// Whether an address means the same everywhere on the internet.
pub fn is_public(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => {
            let [first, second, ..] = address.octets();
            let is_shared_nat = first == 100 && second & 0xc0 == 64;
            let is_local = address.is_private() || address.is_loopback() || address.is_link_local();
            !is_local && !is_shared_nat && first != 0
        }
        IpAddr::V6(address) => address.segments()[0] & 0xe000 == 0x2000,
    }
}

impl PeerInfo {
    /// Whether one failure could take both nodes, for all that their records show. Seats, quorums and `check` go by this.
    pub fn may_share_host(&self, other: &PeerInfo) -> bool {
        self.shares_machine(other)
            || match self.host_precision().min(other.host_precision()) {
                HostPrecision::PrivateAddress => true,
                HostPrecision::PublicAddress => self.site() == other.site(),
                HostPrecision::Label => false,
            }
    }

    /// Whether their records show as much. Witnesses go by this, as a gateway on a LAN would otherwise find none.
    pub fn shares_host(&self, other: &PeerInfo) -> bool {
        self.shares_machine(other)
            || !(self.is_labelled() && other.is_labelled())
                && self.contact.addr.ip() == other.contact.addr.ip()
    }

    /// The same, whatever their addresses. Only two labels outweigh a machine ID.
    pub fn shares_machine(&self, other: &PeerInfo) -> bool {
        match (self.machine, other.machine) {
            (None, None) => self.host == other.host,
            (Some(mine), Some(theirs)) => mine == theirs,
            _ => self.host == other.host || self.machine_id() == other.machine_id(),
        }
    }

    /// A LAN has one IPv4 address, or the first half of its IPv6 addresses, in common.
    fn site(&self) -> IpAddr {
        match self.contact.addr.ip().to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        }
    }

    pub fn is_labelled(&self) -> bool {
        self.machine.is_none()
    }

    /// `None` for a labelled node of release 0.4.0 or earlier.
    pub fn machine_id(&self) -> Option<u64> {
        self.machine.or_else(|| self.profile.as_ref()?.machine)
    }

    pub fn lan_ip(&self) -> Option<IpAddr> {
        self.profile.as_ref()?.lan_ip
    }

    pub fn lan_contact(&self) -> Option<Contact> {
        Some(Contact { addr: (self.lan_ip()?, self.contact.addr.port()).into(), ..self.contact })
    }

    pub fn set_lan_ip(&mut self, ip: Option<IpAddr>) {
        let is_lan_no_host = (ip.is_some() && !self.is_labelled()).then_some(true);
        self.profile.iter_mut().for_each(|it| (it.lan_ip, it.is_lan_no_host) = (ip, is_lan_no_host));
    }

    pub fn host_signs(&self) -> impl Iterator<Item = HostSign<'_>> {
        [HostSign::Label(&self.host), HostSign::Site(self.site())]
            .into_iter()
            .chain(self.machine_id().map(HostSign::Machine))
    }

    pub fn host_precision(&self) -> HostPrecision {
        if self.is_labelled() {
            HostPrecision::Label
        } else if is_public(self.contact.addr.ip()) {
            HostPrecision::PublicAddress
        } else {
            HostPrecision::PrivateAddress
        }
    }
}
