//! After a power cut, a new orderer needs every disk that it reads, and one alone has a key's latest state.
//! One disk may be old, or one may have been edited. Each way to judge that state is tried on every such ring.
//!
//! Only [`Rule::Believe`] is built: see `journal/decisions/sums-that-fellows-can-check.md`.

use ringkeep_core::Vote;
use ringkeep_core::rules::Votes;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Believe,
    Drop,
    /// A record has a sum for each member that had given its orderer a key. It counts if another member finds its own.
    Sums,
    /// A record has one sum, by a key that any two members' shares give. It counts unless another share refutes it.
    Shares,
}

#[derive(Clone, Copy, Debug)]
pub struct Design {
    pub rule: Rule,
    /// Whether an orderer takes no write until most members have exchanged keys with it.
    pub awaits_keys: bool,
    /// Whether an absence counts, though it has no row that could carry a sum.
    pub believes_absence: bool,
}

/// How many rings end in each way.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    pub rings: u32,
    pub lost_puts: u32,
    pub lost_deletes: u32,
    pub made_up_puts: u32,
    pub made_up_deletes: u32,
}

/// Each set of members has a bit for each. The first is the last orderer.
struct Ring {
    keyed: u32,
    /// Without the one that has the state.
    others_read: u32,
    /// It has forgotten the state, and perhaps its share.
    old: u32,
    is_made_up: bool,
}

impl Design {
    fn believes(self, ring: &Ring, is_absence: bool) -> bool {
        let keyed_others = ring.keyed & ring.others_read;
        match self.rule {
            Rule::Believe => true,
            Rule::Drop => false,
            _ if is_absence => self.believes_absence,
            Rule::Sums => keyed_others != 0 && !ring.is_made_up,
            Rule::Shares => keyed_others & !ring.old == 0 || !ring.is_made_up,
        }
    }

    pub fn tally(self, size: u8) -> Tally {
        let (sets, members) = (|| 0..1u32 << size, || (0..size).map(|member| 1u32 << member));
        let is_majority = |set: u32| 2 * set.count_ones() > size.into();
        let is_quorum = |set: u32| {
            let seats = (0..size).filter(|seat| set >> seat & 1 == 1);
            seats.map(|seat| Vote { fresh: false, ..Vote::fresh(seat) }).collect::<Votes>().is_quorum(size)
        };
        let mut tally = Tally::default();
        for keyed in sets().filter(|&set| set & 1 == 1 && (is_majority(set) || !self.awaits_keys)) {
            for (read, holder) in sets().flat_map(|set| members().map(move |member| (set, member))) {
                let others_read = read & !holder;
                if !is_quorum(read) || is_quorum(others_read) {
                    continue;
                }
                // An acknowledged write is on one of these disks only if another has forgotten it.
                for old in members().filter(|it| it & others_read != 0).chain([0]) {
                    let ring = Ring { keyed, others_read, old, is_made_up: old == 0 };
                    let [put, delete] = [false, true].map(|is_absence| self.believes(&ring, is_absence));
                    tally.rings += 1;
                    tally.lost_puts += u32::from(!ring.is_made_up && !put);
                    tally.lost_deletes += u32::from(!ring.is_made_up && !delete);
                    tally.made_up_puts += u32::from(ring.is_made_up && put);
                    tally.made_up_deletes += u32::from(ring.is_made_up && delete);
                }
            }
        }
        tally
    }
}

#[test]
fn keys_that_most_members_have_tell_a_made_up_put_and_no_design_a_made_up_delete() {
    let rules = [Rule::Believe, Rule::Drop, Rule::Sums, Rule::Shares];
    for (size, rule) in [3, 5, 7].into_iter().flat_map(|size| rules.map(|rule| (size, rule))) {
        for (awaits_keys, believes_absence) in [(false, true), (true, true), (true, false)] {
            let design = Design { rule, awaits_keys, believes_absence };
            let tally = design.tally(size);
            println!("{size} seats, {design:?}: {tally:?}");
            let has_keys = matches!(rule, Rule::Sums | Rule::Shares) && awaits_keys;
            assert_eq!(tally.lost_puts + tally.made_up_puts == 0, has_keys, "{design:?}");
            assert!(tally.lost_deletes + tally.made_up_deletes > 0, "{design:?}");
        }
    }
}
