//! Every node's state in a few lines, for whoever has to find out why a seed failed.

use std::fmt::Write as _;

use ringkeep_core::{Id, Peer, RangeStatus};

use crate::World;
use crate::audit::Audit;

pub(crate) fn describe_nodes(world: &mut World) -> String {
    let audit = Audit::take(world);
    let mut order: Vec<usize> = (0..world.machines.len()).collect();
    order.sort_by_key(|&m| world.machines[m].id());
    let mut text = String::from("nodes (* owns the range, ' restarted or gone since it was seated):\n");
    for m in order {
        let machine = &mut world.machines[m];
        let _ = write!(text, "{:?} machine {m} h{} {}", machine.id(), machine.host, machine.contact.addr);
        let Some(status) = machine.status() else {
            let _ = writeln!(text, " down, {:?}", machine.fate);
            continue;
        };
        let flags = [
            (!status.ready, " NOT-READY"),
            (machine.gateway, " gateway"),
            (machine.is_hidden(), " hidden"),
            (status.leaving, " leaving"),
            (status.disk_stalled, " stalled"),
            (status.has_set_aside, " set-aside"),
        ];
        text.extend(flags.iter().filter(|(set, _)| *set).map(|(_, flag)| *flag));
        let before: Vec<Id> = status.predecessor.iter().map(|peer| peer.id()).collect();
        let after: Vec<Id> = status.successors.iter().take(4).map(|peer| peer.id()).collect();
        let _ = writeln!(
            text,
            " {:?} starts {} after {before:?} before {after:?}",
            status.me.intake, machine.starts
        );
        status.ranges.iter().for_each(|range| text.push_str(&describe_range(&audit, range)));
    }
    text
}

/// What each running node has in hand, in the core's own words.
pub(crate) fn describe_internals(world: &World) -> String {
    let processes =
        world.machines.iter().filter_map(|machine| Some((machine.id(), machine.process.as_ref()?)));
    processes.map(|(id, process)| format!("== {id:?}\n{}\n", process.node.describe())).collect()
}

fn describe_range(audit: &Audit, range: &RangeStatus) -> String {
    let seat = |member: &Peer| format!("{:?}{}", member.id(), if audit.is_fresh(member) { "" } else { "'" });
    let seats = |members: &[Peer]| members.iter().map(seat).collect::<Vec<_>>().join(" ");
    let RangeStatus { start, end, epoch, phase, keys, tombstones, .. } = range;
    let waiting = if range.waiting_for.is_empty() { "" } else { " waiting for " };
    format!(
        "   {}{start:?}..{end:?} e{epoch} {phase:?} keys {keys}+{tombstones} {:04x} [{}]{waiting}{}\n",
        if range.ordering { '*' } else { ' ' },
        range.digest as u16,
        seats(&range.members),
        seats(&range.waiting_for),
    )
}
