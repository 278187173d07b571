//! Rule 24: what clears a node that has been sent a packet from its own future.
//!
//! Silence does not. A node that is put back uses its datagrams' counters again, so just those peers drop its questions
//! that know what it has forgotten. Nor does one fellow's word, as the two may have been put back together.

use crate::types::{Boot, Id, Peer, RosterInfo, kept, majority};

/// What has come of asking a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Word {
    /// This run's steady clock has kept pace with the node's, since before the doubt.
    Vouches(Boot),
    Declines,
    /// The node did not know this run's clock before.
    IsNew(Boot),
    /// Its packets arrive, and no answer does.
    IsDeaf,
    IsSilent,
}

/// `rosters` are those that seat this very run, and `words` are of all whom it has asked.
pub fn is_cleared<'a>(rosters: impl Iterator<Item = &'a RosterInfo>, words: &[(Id, Word)]) -> bool {
    let has = |is_it: fn(&Word) -> bool| words.iter().any(|(_, word)| is_it(word));
    let has_witness = has(|word| matches!(word, Word::Vouches(_)))
        || has(|word| matches!(word, Word::IsNew(_))) && !has(|word| *word == Word::Declines);
    let rosters = Vec::from_iter(rosters);
    let is_safe = |roster: &&RosterInfo| {
        let (seats, majority) = (Tally::of(&roster.seats, words), majority(roster.seats.len()));
        // With that many restarted, every quorum pays for an old disk.
        seats.vouching >= majority || roster.seats.len() - seats.restarted < majority
    };
    // A roster that a long cut has outdated may be mostly of clocks that have drifted.
    let all = Tally::of(rosters.iter().flat_map(|roster| &roster.seats), words);
    let do_most_vouch = rosters.iter().all(is_safe) || all.vouching >= majority(1 + words.len());
    !kept("silence-clears-no-lost-time")
        || has_witness
            && (do_most_vouch || !kept("most-members-clear-lost-time"))
            && !(has(|word| *word == Word::IsDeaf) && kept("a-deaf-fellow-clears-nobody"))
}

struct Tally {
    /// With the node itself. One that has restarted may have taken its time from the node, and been met only since the loss.
    vouching: usize,
    restarted: usize,
}

impl Tally {
    fn of<'a>(seats: impl IntoIterator<Item = &'a Peer> + Clone, words: &[(Id, Word)]) -> Tally {
        let mut tally = Tally { vouching: 1, restarted: 0 };
        for &(id, word) in words {
            let (Word::Vouches(boot) | Word::IsNew(boot)) = word else { continue };
            match seats.clone().into_iter().find(|seat| seat.id() == id) {
                Some(seat) if seat.boot != boot && kept("a-restarted-fellow-clears-nobody") => {
                    tally.restarted += 1
                }
                Some(_) => tally.vouching += usize::from(word == Word::Vouches(boot)),
                None => {}
            }
        }
        tally
    }
}
