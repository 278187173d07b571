//! The rule for "one host". Seats, quorums, witnesses and `check` all go by it.

use std::net::IpAddr;

use crate::types::{Contact, PeerInfo};

/// Something that two nodes must have in common to be one host. A whole ring is indexed by these.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum HostSign<'a> {
    Label(&'a str),
    Machine(u64),
    Address(IpAddr),
}

/// How well a record tells its host from others. Of one that says less, several hosts may each be the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostPrecision {
    Address,
    LanAddress,
    Label,
}

impl PeerInfo {
    /// Whether one failure could take both nodes.
    pub fn shares_host(&self, other: &PeerInfo) -> bool {
        self.shares_machine(other)
            || !(self.is_labelled() && other.is_labelled()) && self.shares_address(other)
    }

    /// The same, whatever their LAN addresses, which may be those of one machine's guests. This is the rule among
    /// nodes that [span sites](crate::placement::spans_sites).
    pub fn may_share_host(&self, other: &PeerInfo) -> bool {
        self.shares_host(other)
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

    fn shares_address(&self, other: &PeerInfo) -> bool {
        match (self.lan_ip(), other.lan_ip()) {
            (Some(mine), Some(theirs)) if !self.has_met_outsider() && !other.has_met_outsider() => {
                (mine, self.contact.addr.ip()) == (theirs, other.contact.addr.ip())
            }
            _ => self.addresses().any(|mine| other.addresses().any(|theirs| mine == theirs)),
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

    pub fn has_met_outsider(&self) -> bool {
        self.profile.as_ref().is_some_and(|profile| profile.has_met_outsider == Some(true))
    }

    pub fn lan_contact(&self) -> Option<Contact> {
        Some(Contact { addr: (self.lan_ip()?, self.contact.addr.port()).into(), ..self.contact })
    }

    pub fn set_lan_ip(&mut self, ip: Option<IpAddr>) {
        self.profile.iter_mut().for_each(|profile| profile.lan_ip = ip);
    }

    fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        std::iter::once(self.contact.addr.ip()).chain(self.lan_ip())
    }

    pub fn host_signs(&self) -> impl Iterator<Item = HostSign<'_>> {
        std::iter::once(HostSign::Label(&self.host))
            .chain(self.machine_id().map(HostSign::Machine))
            .chain(self.addresses().map(HostSign::Address))
    }

    pub fn host_precision(&self) -> HostPrecision {
        match self.lan_ip() {
            _ if self.is_labelled() => HostPrecision::Label,
            Some(_) => HostPrecision::LanAddress,
            None => HostPrecision::Address,
        }
    }
}
