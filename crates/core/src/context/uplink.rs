//! What the transport has measured of this node's uplink, and what still waits to leave by it.

use std::time::Duration;

use super::inflow::Inflow;
use crate::types::{Contact, Id, secs};

/// A longer message waits in the transport, where the send budget does not see it.
pub(crate) const DATAGRAMS_LEN_MAX: usize = 3_500;
/// Nobody adds a long message that would wait longer than this, so that what is queued is still wanted when it leaves.
pub(crate) const QUEUE_TIME_MAX: Duration = secs(1);
/// What a message may have besides its value.
const ENVELOPE_LEN: usize = 2 << 10;
/// What may wait for one peer and for all, however fast the line.
const PEER_LEN_MAX: usize = 8 << 20;
const TOTAL_LEN_MAX: usize = 32 << 20;

/// Long messages of one class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queue {
    /// Bytes of messages a second. Zero if it is not known.
    pub rate: u64,
    pub unsent_bytes: u64,
}

/// What limits the values for one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Uplink,
    /// The peer takes only so many bytes a second, or is silent. Its values take no more of the uplink than that.
    HeldBack(u64),
    /// The peer is on this machine.
    Local,
}

/// A value that has yet to be acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsent {
    pub len: usize,
    pub left: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outflow {
    pub to: Id,
    pub way: Way,
    pub values: Vec<Unsent>,
}

impl Outflow {
    /// The bytes that would leave before a value of that length. Much longer ones let it pass.
    fn ahead_of(&self, len: usize) -> usize {
        let rank = len.saturating_add(ENVELOPE_LEN).leading_zeros();
        self.values.iter().filter(|it| it.len.leading_zeros() >= rank).map(|it| it.left).sum()
    }
}

/// The default is a link on which nothing waits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Uplink {
    pub values: Queue,
    /// No queues have agreed on the values' rate, so the line may soon prove much faster.
    pub is_rate_unsure: bool,
    /// Their rate is within the upload cap.
    pub copies: Queue,
    pub outflows: Vec<Outflow>,
    /// What is arriving meanwhile. `None` if messages only ever come whole.
    pub inflows: Option<Vec<Inflow>>,
    /// Whether values for loopback addresses go the [`Way::Local`].
    pub is_loopback_local: bool,
    /// The values that the driver has yet to take from the core.
    untaken: Vec<(Contact, usize)>,
}

fn time_for(len: usize, rate: u64) -> Duration {
    Duration::from_micros((len as u64).saturating_mul(1_000_000).checked_div(rate).unwrap_or(0))
}

impl Uplink {
    /// If so, the transport is still making good that value's losses, and to send it again would only add to the queue.
    pub fn is_sending_to(&self, peer: Id) -> bool {
        self.outflows.iter().any(|it| it.to == peer && !it.values.is_empty())
    }

    /// Whether a value of at least that length has yet to be acknowledged.
    pub(crate) fn holds_one_of(&self, len: usize) -> bool {
        self.outflows.iter().flat_map(|it| &it.values).any(|it| it.len >= len)
    }

    fn on_uplink_ahead_of(&self, len: usize) -> usize {
        let share = |outflow: &Outflow| match outflow.way {
            Way::Uplink => outflow.ahead_of(len),
            Way::HeldBack(rate) => outflow.ahead_of(len).min((rate * QUEUE_TIME_MAX.as_secs()) as usize),
            Way::Local => 0,
        };
        self.outflows.iter().map(share).sum()
    }

    fn first_way(&self, to: &Contact) -> Way {
        if self.is_loopback_local && to.addr.ip().is_loopback() { Way::Local } else { Way::Uplink }
    }

    /// Bytes a second of values for a peer. `None` if no line is known to limit them.
    pub(crate) fn rate_to(&self, to: &Contact) -> Option<u64> {
        let own = self.outflows.iter().find(|it| it.to == to.id());
        let rate = match own.map_or(self.first_way(to), |it| it.way) {
            Way::Uplink => self.values.rate,
            Way::HeldBack(rate) => rate.min(self.values.rate),
            Way::Local => 0,
        };
        (rate > 0).then_some(rate)
    }

    /// How long a message of that length would wait in the transport before it began to leave for a peer.
    pub(crate) fn wait_before(&self, to: &Contact, len: usize) -> Duration {
        if len <= DATAGRAMS_LEN_MAX {
            return Duration::ZERO;
        }
        let own = self.outflows.iter().find(|it| it.to == to.id());
        let (way, ahead) = own.map_or((self.first_way(to), 0), |it| (it.way, it.ahead_of(len)));
        // One peer that has stopped reading must not shut out the rest.
        let total: usize = self.outflows.iter().map(|it| it.ahead_of(len).min(PEER_LEN_MAX)).sum();
        let on_uplink = time_for(self.on_uplink_ahead_of(len), self.values.rate);
        match way {
            _ if ahead >= PEER_LEN_MAX || total >= TOTAL_LEN_MAX => Duration::MAX,
            Way::Uplink => on_uplink,
            Way::HeldBack(rate) => on_uplink.max(time_for(ahead, rate)),
            Way::Local => Duration::ZERO,
        }
    }

    /// Counts a message that is being sent, as the next may be decided before the transport has this one.
    pub(crate) fn note(&mut self, to: &Contact, len: usize) {
        // Without a rate there has been no reading, and none will come to take the message off again.
        if len <= DATAGRAMS_LEN_MAX || self.values.rate == 0 {
            return;
        }
        self.untaken.push((*to, len));
        let value = Unsent { len, left: len };
        match self.outflows.iter_mut().find(|it| it.to == to.id()) {
            Some(outflow) => outflow.values.push(value),
            None => self.outflows.push(Outflow { to: to.id(), way: self.first_way(to), values: vec![value] }),
        }
    }

    pub(crate) fn note_untaken_of(&mut self, lane: &Uplink) {
        lane.untaken.iter().for_each(|(to, len)| self.note(to, *len));
    }

    pub(crate) fn note_taken(&mut self) {
        self.untaken.clear();
    }

    pub(crate) fn update(&mut self, reading: Uplink) {
        std::mem::replace(self, reading).untaken.into_iter().for_each(|(to, len)| self.note(&to, len));
    }

    /// How long until `len` more bytes of values would have left.
    pub fn wait_for(&self, len: usize) -> Duration {
        time_for(self.on_uplink_ahead_of(usize::MAX) + len, self.values.rate)
    }

    /// How long until the copies that are queued will have left. Values go first.
    pub fn copy_backlog(&self) -> Duration {
        self.wait_for(0) + time_for(self.copies.unsent_bytes as usize, self.copies.rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn peer(number: u8) -> Contact {
        crate::types::test_peer(number, "host").contact
    }

    fn uplink(way: Way, values: usize) -> Uplink {
        let outflows =
            vec![Outflow { to: peer(1).id(), way, values: vec![Unsent { len: MIB, left: MIB }; values] }];
        Uplink { values: Queue { rate: MIB as u64, unsent_bytes: 0 }, outflows, ..Uplink::default() }
    }

    #[test]
    fn a_queue_shuts_out_only_the_values_that_would_wait_behind_it() {
        let room = |uplink: Uplink| {
            [(1, MIB), (2, MIB), (1, 8_000)]
                .map(|(to, len)| uplink.wait_before(&peer(to), len) < QUEUE_TIME_MAX)
        };
        assert_eq!(room(uplink(Way::Uplink, 2)), [false, false, true]);
        assert_eq!(room(uplink(Way::HeldBack(100_000), 1)), [false, true, true]);
        assert_eq!(room(uplink(Way::Local, 7)), [true, true, true]);
        assert_eq!(room(uplink(Way::Local, 32)), [false, true, true]);
    }

    #[test]
    fn a_value_waits_behind_others_of_its_length_whatever_their_messages_add() {
        let mut line = uplink(Way::Uplink, 0);
        line.outflows[0].values = vec![Unsent { len: 8_300, left: 8_300 }; 200];
        assert!(line.wait_before(&peer(1), 8_000) > QUEUE_TIME_MAX);
    }

    #[test]
    fn a_value_counts_from_when_it_is_sent() {
        let mut line = uplink(Way::Uplink, 1);
        line.note(&peer(2), MIB);
        line.update(uplink(Way::Uplink, 1));
        assert_eq!(line.wait_for(0), secs(2));
        line.note_taken();
        line.update(uplink(Way::Uplink, 1));
        assert_eq!(line.wait_for(0), secs(1));
    }
}
