//! All that a node does differently when its ring is on one network, where processor time is short and round trips
//! and bytes are not.

#[derive(Clone, Copy)]
pub(crate) struct Policy {
    /// What the node sends crosses a home's uplink, so it is budgeted, and requests and reads are admitted by it.
    pub meters_uplink: bool,
    /// A busy node sends its gets to their orderers in batches, and not to the members one by one.
    pub batches_gets: bool,
    /// Gets of one key share rounds, reports, the last record read, and hubs.
    pub shares_gets: bool,
    /// A get that is in trouble asks just the members that could end it, and rests if it can't afford to.
    pub asks_sparingly: bool,
    /// An orderer combines a key's writes, sends only what they change, and takes no more while many are overdue.
    pub paces_writes: bool,
    /// A member keeps the latest writes, for fellows that a get finds without them.
    pub passes_writes_on: bool,
    /// A long value goes in pieces, down a chain of the members.
    pub sends_parcels: bool,
}

impl Policy {
    pub(super) const ONE_NETWORK: Policy = Policy {
        meters_uplink: false,
        batches_gets: true,
        shares_gets: false,
        asks_sparingly: false,
        paces_writes: false,
        passes_writes_on: false,
        sends_parcels: false,
    };

    pub(super) const INTERNET: Policy = Policy {
        meters_uplink: true,
        batches_gets: false,
        shares_gets: true,
        asks_sparingly: true,
        paces_writes: true,
        passes_writes_on: true,
        sends_parcels: true,
    };
}
