//! The thresholds and caps that switch a node from one behaviour to another.

use std::time::Duration;

use crate::types::Record;

/// No answer's rightness depends on any of these. The simulator draws them for each seed, so that a ring of
/// twenty reaches the modes that real ones reach only with thousands of nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Tuning {
    /// A peer with a shorter round trip is on this node's own network.
    pub near: Duration,
    /// Peers' round trips are forgotten in two generations of this size.
    pub link_generation_len: usize,
    /// From this many nodes on, news is batched for longer and gathered by a few.
    pub large_ring_min: usize,

    /// In a smaller ring there are no hubs, as each node's own combining is enough.
    pub hub_ring_min: usize,
    /// How many hubs a hot key has, while none of them is busy.
    pub hubs_per_key: usize,
    /// The most gets that a hub has in hand for other nodes.
    pub hub_askers_max: usize,
    /// Reads in a second, of all keys, that would have a member meet 2,100 strangers in half a minute. With its
    /// own requests, that fills a home router's table.
    pub crowd_reads: u16,
    /// A crowd takes a ring with more nodes than that table has room for.
    pub crowded_ring_min: usize,
    /// In a crowd, the keys with more reads in a second than this are hot.
    pub hot_key_reads: u16,
    /// Hot keys may take one part in so many of the uplink of a member, or of a hub.
    pub hot_share_parts: u32,
    /// Far members all send a record up to this long, so that the nearest quorum is always enough.
    pub short_record_max: u32,
    /// On one network, so many gets of one range that come together go to its orderer as a batch.
    pub batch_gets_min: usize,
    /// The bytes of records that an entry node keeps, so that members need not send them again.
    pub entry_cache_budget: usize,
    /// The most bytes that an entry node's writes may hold, queued or in flight.
    pub entry_held_len_max: usize,
    /// The most bytes of records that its gets may have asked for, or brought and not yet passed on.
    pub entry_awaited_len_max: usize,
    /// How many requests an entry node has in flight before it has seen what the ring can take.
    pub admission_window: usize,
    /// How many lanes a busy entry node spreads its requests over. Its driver must then run their shifts.
    pub lanes: usize,
    /// They open once it has so many requests in hand.
    pub lanes_open_at: usize,
    /// The most requests that a lane begins in one shift.
    pub shift_starts_max: usize,

    /// An orderer forgets the senders of writes in two generations of this size.
    pub session_generation_len: usize,
    /// The most writes of one key that share a proposal.
    pub combined_writes_max: usize,
    /// The most bytes of requests and proposals that an orderer holds.
    pub orderer_held_len_max: usize,
    /// A longer value crosses the internet in pieces.
    pub piece_len: u32,
    /// The bytes of such values that a node keeps for others.
    pub parcels_len_max: usize,
    pub page_records_max: u32,
    pub surveys_in_flight_max: usize,
    pub fetches_in_flight_max: usize,
    /// To one member.
    pub sweeps_in_flight_max: usize,
    /// A copy that can wait goes at the upload cap divided by this.
    pub gentle_copy_slowdown: usize,
    /// The loss of fewer nodes is no outage, however small the ring.
    pub outage_nodes_min: usize,
    /// A node whose line has been slow for so long gives up its seats.
    pub unfit_after: Duration,

    /// How long records that no orderer wants stay where they are.
    pub loose_life: Duration,
    /// How long they are then cached. With their deletion, it must stay under a day.
    pub cache_life: Duration,

    /// A bucket of the digest index splits above this many records.
    pub bucket_records_max: u64,
    /// From the end of one pass that hashes every record to the start of the next.
    pub rehash_gap: Duration,
    /// The bytes of records that a member keeps in memory.
    pub disk_cache_budget: usize,
    /// With this many bytes waiting for the disk, the node takes no more writes.
    pub disk_backlog_max: usize,
    /// The bytes of records that a spent node still takes.
    pub spent_reserve: u64,
    /// The most replies that wait for a sync.
    pub withheld_max: usize,
}

impl Tuning {
    pub(crate) fn is_short(&self, record: &Record) -> bool {
        record.len() <= self.short_record_max as usize
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            near: Duration::from_millis(8),
            // As many as fit a hash table of 1,024.
            link_generation_len: 896,
            large_ring_min: 1500,

            hub_ring_min: 64,
            hubs_per_key: 32,
            hub_askers_max: 4096,
            crowd_reads: 70,
            crowded_ring_min: 4000,
            hot_key_reads: 12,
            hot_share_parts: 2,
            short_record_max: 1100,
            batch_gets_min: 2,
            entry_cache_budget: 256 << 10,
            entry_held_len_max: 64 << 20,
            entry_awaited_len_max: 24 << 20,
            admission_window: 256,
            lanes: 0,
            shift_starts_max: 4096,
            lanes_open_at: 1024,

            session_generation_len: 1 << 15,
            combined_writes_max: 32,
            orderer_held_len_max: 48 << 20,
            piece_len: 16 << 10,
            parcels_len_max: 16 << 20,
            page_records_max: 4096,
            surveys_in_flight_max: 64,
            fetches_in_flight_max: 128,
            sweeps_in_flight_max: 64,
            gentle_copy_slowdown: 8,
            outage_nodes_min: 8,
            unfit_after: Duration::from_secs(300),

            loose_life: Duration::from_secs(30),
            cache_life: Duration::from_secs(23 * 3600),

            bucket_records_max: 128,
            rehash_gap: Duration::from_secs(6 * 24 * 3600),
            disk_cache_budget: 16 << 20,
            disk_backlog_max: 32 << 20,
            spent_reserve: 16 << 20,
            withheld_max: 1 << 15,
        }
    }
}

/// What a node does only past some threshold of [`Tuning`]. A campaign fails if no seed reaches one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    NearGet,
    FarGet,
    SharedCheck,
    LargeRing,
    HotKey,
    FloodedKey,
    SpentKey,
    HubAnswer,
    HubFull,
    SessionsForgotten,
    CombinedWrites,
    CacheRedeemed,
    Parcel,
    ParcelPulled,
    OrdererFull,
    WithheldFull,
    SlowLine,
    UnfitLine,
    TrailLeft,
    TrailTrimmed,
    GravePurged,
    WriteResent,
    NoteRecalled,
    Lanes,
    AcceptAbridged,
    AcceptUnrestored,
    VouchedAnswer,
    CachedAnswer,
    Bundle,
    BundleRefused,
}

impl Mode {
    pub const ALL: &[Mode] = &[
        Mode::NearGet,
        Mode::FarGet,
        Mode::SharedCheck,
        Mode::LargeRing,
        Mode::HotKey,
        Mode::FloodedKey,
        Mode::SpentKey,
        Mode::HubAnswer,
        Mode::HubFull,
        Mode::SessionsForgotten,
        Mode::CombinedWrites,
        Mode::CacheRedeemed,
        Mode::Parcel,
        Mode::ParcelPulled,
        Mode::OrdererFull,
        Mode::WithheldFull,
        Mode::SlowLine,
        Mode::UnfitLine,
        Mode::TrailLeft,
        Mode::TrailTrimmed,
        Mode::GravePurged,
        Mode::WriteResent,
        Mode::NoteRecalled,
        Mode::Lanes,
        Mode::AcceptAbridged,
        Mode::AcceptUnrestored,
        Mode::VouchedAnswer,
        Mode::CachedAnswer,
        Mode::Bundle,
        Mode::BundleRefused,
    ];
}

/// A set of modes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Modes(u64);

impl Modes {
    pub(crate) fn note(&mut self, mode: Mode) {
        self.0 |= 1 << mode as u8;
    }

    pub fn has(self, mode: Mode) -> bool {
        self.0 & 1 << mode as u8 != 0
    }
}

impl std::ops::BitOr for Modes {
    type Output = Modes;

    fn bitor(self, other: Modes) -> Modes {
        Modes(self.0 | other.0)
    }
}
