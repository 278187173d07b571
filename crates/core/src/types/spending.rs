//! What a node has spent its uplink on.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Heartbeats and probes.
    Heartbeat,
    /// Ballots, seals, sweeps and the votes for them.
    Ballot,
    /// A write that an orderer has begun, and the word of its end.
    Write,
    Request,
    Reply,
    /// Lookups, and replies that tell a route.
    Route,
    Relay,
    /// Who is on the ring.
    News,
    Copy,
}

impl Kind {
    /// With their names in metrics.
    pub const ALL: [(Kind, &str); 9] = [
        (Kind::Heartbeat, "heartbeat"),
        (Kind::Ballot, "ballot"),
        (Kind::Write, "write"),
        (Kind::Request, "request"),
        (Kind::Reply, "reply"),
        (Kind::Route, "route"),
        (Kind::Relay, "relay"),
        (Kind::News, "news"),
        (Kind::Copy, "copy"),
    ];
}

/// Bytes since the run began, by [`Kind`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spending {
    pub sent: [u64; Kind::ALL.len()],
    pub shed: [u64; Kind::ALL.len()],
    /// The bytes a second that the uplink is taken to carry.
    pub rate: u64,
}
