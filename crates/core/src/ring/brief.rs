//! News in eight bytes, for nodes that hold the record already: that its node is dead, or is back with nothing
//! new but its incarnation.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::table::Table;
use super::view::View;
use crate::types::{Id, Peer, PeerInfo, Span, codec};
use crate::wire::ring::{Brief, News};

const ALIVE: u64 = 1 << 31;
const CHECK_BITS: u32 = 23;

impl Brief {
    pub(super) fn of(news: &News) -> Brief {
        let (id, kind, incarnation, hash) = match news {
            News::Alive(peer) => (peer.id(), ALIVE, peer.incarnation, xxh3_64(&codec::encode(peer))),
            News::Dead { id, incarnation, departed, .. } => (
                *id,
                0,
                *incarnation,
                xxh3_64_with_seed(&id.0.to_be_bytes(), incarnation << 1 | u64::from(*departed)),
            ),
            News::Brief(brief) => return *brief,
        };
        let prefix = (id.0 >> 96) as u64;
        Brief(
            prefix << 32
                | kind
                | u64::from(incarnation as u8) << CHECK_BITS
                | hash >> (u64::BITS - CHECK_BITS),
        )
    }

    pub(super) fn is_return(self) -> bool {
        self.0 & ALIVE != 0
    }

    /// The IDs that it may be about.
    pub(super) fn span(self) -> Span {
        let first = u128::from(self.0 >> 32) << 96;
        Span::new(Id(first), Id(first | u128::MAX >> 32))
    }

    /// The news that it stands for, if the table holds the record, listed or absent.
    pub(super) fn spell_out(self, table: &Table) -> Option<News> {
        let read_with = |held: &Peer| {
            let step = ((self.0 >> CHECK_BITS) as u8).wrapping_sub(held.incarnation as u8) as i8;
            let incarnation = held.incarnation.wrapping_add_signed(step.into());
            match self.is_return() {
                true if step == 0 => News::Alive(held.clone()),
                true => News::Alive(Peer::new(PeerInfo { incarnation, ..(**held).clone() })),
                false => News::Dead { id: held.id(), incarnation, departed: false, has_left: None },
            }
        };
        let fit = |held: &Peer| Some(read_with(held)).filter(|news| Brief::of(news) == self);
        let listed = table.within(self.span()).flatten().find_map(fit);
        listed.or_else(|| table.absent.within(self.span()).find_map(|absence| fit(&absence.peer)))
    }
}

/// Shortens news that this node has yet to take in, so that its own table stands for everyone's.
pub(super) fn shorten(view: &View, news: &News) -> News {
    let is_told_early = |peer: &Peer| view.is_neighbour(peer.id()) && view.table.get(peer.id()) == Some(peer);
    let brief = Brief::of(news);
    match news {
        News::Alive(peer) if is_told_early(peer) => news.clone(),
        _ => brief.spell_out(&view.table).map_or_else(|| news.clone(), |_| News::Brief(brief)),
    }
}
