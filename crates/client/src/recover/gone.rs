//! Dead nodes look the same as nodes behind a cut, where they may still serve a range. Only an intact majority of its
//! members rules that out (`crates/model/src/rivals.rs`), and only if no disk is old. So every recovery needs the
//! operator's word: on that, with `--intact`, or on who is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use ringkeep_json::{Check, LostRange, Peer, RingId};

use crate::check::is_intact;
use crate::words::{self, count};

const NODES_SHOWN: usize = 20;

#[derive(Clone, Debug, PartialEq)]
pub enum Gone {
    /// The leading hex digits of its ID.
    Node(String),
    All,
}

impl FromStr for Gone {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Gone, Self::Err> {
        match text {
            "all" => Ok(Gone::All),
            _ if (8..=32).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_hexdigit()) => {
                Ok(Gone::Node(text.to_lowercase()))
            }
            _ => Err("give a node's ID as `ringkeep check` prints it, such as 1a2b3c4d, or `all`"),
        }
    }
}

fn share_of_ids(range: &LostRange) -> f64 {
    range.start.0.distance_to(range.end.0).wrapping_sub(1) as f64 / u128::MAX as f64
}

/// The names must explain every range that is lost, and not only those that are to be recovered. Behind a cut more is
/// lost than the operator knows a reason for. They explain no range whose members have all been off, as the named ones may
/// have handed it on before they went. A refusal is some lines of advice.
pub fn ensure_vouched(check: &Check, gone: &[Gone]) -> Result<(), Vec<String>> {
    let silent = BTreeSet::from_iter(check.unreachable.iter().map(|peer| peer.id));
    let is_named =
        |id: RingId| gone.iter().any(|it| matches!(it, Gone::Node(name) if id.to_string().starts_with(name)));
    let (mut unnamed, mut unexplained, mut share) = (BTreeMap::<RingId, &Peer>::new(), 0, 0.0);
    for range in &check.no_quorum {
        let missing = Vec::from_iter(range.waiting_for.iter().filter(|peer| silent.contains(&peer.id)));
        unexplained += u64::from(missing.is_empty() || !range.has_steady_member);
        unnamed.extend(missing.into_iter().filter(|peer| !is_named(peer.id)).map(|peer| (peer.id, peer)));
        share += share_of_ids(range);
    }
    if gone.contains(&Gone::All) || unnamed.is_empty() && unexplained == 0 {
        return Ok(());
    }

    let mut lines = vec![format!(
        "Nodes behind a cut may still serve these ranges, and a recovery would undo their writes. \
         {} answered, at least {} did not, and {:.0}% of the keys have no quorum here. Run `ringkeep check` through a \
         node on another network.",
        count(check.nodes, "node"),
        silent.len(),
        100.0 * share,
    )];
    if check.no_quorum.iter().any(is_intact) {
        lines.push("If no disk was put back to an older copy, first run this with --intact.".into());
    }
    if !unnamed.is_empty() {
        lines.push(
            "Ask the owners of these members. Name those that went off for good, as in --gone ID,ID:".into(),
        );
        lines.extend(unnamed.values().take(NODES_SHOWN).map(|peer| format!("    {}", words::peer(peer))));
        let more = unnamed.len().saturating_sub(NODES_SHOWN);
        lines.extend((more > 0).then(|| format!("    and {more} more")));
    }
    if unexplained > 0 {
        lines.push(format!("No node that answers can show who else may hold {}: a member that has been off may have been replaced.", count(unexplained, "range")));
    }
    if unexplained > 0 || unnamed.len() > NODES_SHOWN {
        lines.push(
            "If you know that every node of the ring that still runs has answered, pass --gone all".into(),
        );
    }
    Err(lines)
}

#[cfg(test)]
mod tests {
    use ringkeep_json::RecoveryRisk;
    use serde_json::{from_value, json};

    use super::*;

    fn peer(number: u128) -> serde_json::Value {
        json!({ "id": format!("{:032x}", number << 96), "addr": "", "host": "" })
    }

    /// Each range waits for these nodes. Only node 9 answers.
    fn lost(ranges: &[&[u128]]) -> Check {
        let range = |awaited: &&[u128]| {
            let (bound, awaited) = (format!("{:032x}", 0), Vec::from_iter(awaited.iter().copied().map(peer)));
            json!({ "start": bound, "end": bound, "survivors": [], "waiting_for": awaited, "has_steady_member": true })
        };
        Check {
            nodes: 20_000,
            no_quorum: from_value(ranges.iter().map(range).collect()).unwrap(),
            unreachable: from_value((1..9).map(peer).collect()).unwrap(),
            ..Check::default()
        }
    }

    fn passes(check: &Check, gone: &str) -> bool {
        ensure_vouched(check, &Vec::from_iter(gone.split_whitespace().map(|it| it.parse().unwrap()))).is_ok()
    }

    #[test]
    fn every_silent_member_of_every_lost_range_must_be_named() {
        let check = lost(&[&[1, 2], &[2, 9, 3]]);
        let words = ["", "00000001 00000002", "00000001 00000002 00000003", "all"];
        assert_eq!(words.map(|gone| passes(&check, gone)), [false, false, true, true]);
    }

    #[test]
    fn no_name_explains_a_range_that_misses_nobody() {
        for awaited in [&[][..], &[9]] {
            let check = lost(&[&[1], awaited]);
            assert_eq!(["00000001 00000009", "all"].map(|gone| passes(&check, gone)), [false, true]);
        }
    }

    #[test]
    fn no_name_explains_a_range_whose_members_have_all_been_off() {
        let mut check = lost(&[&[1], &[1]]);
        check.no_quorum[1].has_steady_member = false;
        assert_eq!(["00000001", "all"].map(|gone| passes(&check, gone)), [false, true]);
    }

    #[test]
    fn an_intact_range_may_rest_on_an_old_disk() {
        let mut check = lost(&[&[1]]);
        check.no_quorum[0].recovery_risk = RecoveryRisk::NoneUnlessRestored;
        assert!(ensure_vouched(&check, &[]).unwrap_err().concat().contains("with --intact"));
        assert!(passes(&check, "00000001"));
    }

    #[test]
    fn a_name_is_long_enough_to_mean_one_node() {
        assert!(["", "1", "1a2b3c4", "1a2b3c4g", "ALL"].iter().all(|text| text.parse::<Gone>().is_err()));
    }
}
