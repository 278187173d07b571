//! Word of an outage that is too narrow for a sample of keys to find, in a ring that is too large to walk.

use std::time::Duration;

use ringkeep_core::{Failure, Id, Located, Peer, RangePhase, Request, Response, Status};
use ringkeep_node::{Alarm, Deadline, Handle};
use tokio::time::sleep;

use crate::expected::expect;

const PEER_WAIT: Duration = Duration::from_millis(1500);
const GLANCE_INTERVAL: Duration = Duration::from_secs(2);
/// In a wide outage, thousands of survivors read the same two keys.
const REREAD_PAUSE: Duration = Duration::from_secs(8);

fn lost_ends(status: &Status) -> Vec<Id> {
    status.ranges.iter().filter(|range| range.phase == RangePhase::NoQuorum).map(|range| range.end).collect()
}

/// The posted node, if it lives. The ring is asked, as a capped table lists only some nodes.
async fn raiser(node: &Handle, alarm: &Alarm) -> Result<Option<Peer>, Failure> {
    let Some(id) = alarm.raised_by() else { return Ok(None) };
    let lookup = node.call_by(Request::Locate { id, by_fingers: false }, Deadline::within(PEER_WAIT));
    let Located { owner, .. } = expect(lookup.await)?;
    Ok((owner.id() == id).then_some(owner))
}

/// Keeps some live node's name posted while one of this node's ranges has no quorum.
pub(crate) async fn raise_in_outages(node: Handle, walked_max: usize) {
    let mut has_raised = false;
    loop {
        sleep(GLANCE_INTERVAL).await;
        let Some(status) = node.report().last_status else { continue };
        let (me, is_down) = (status.me.id(), !lost_ends(&status).is_empty());
        let is_walked = status.knows_all_peers && status.known_peers as usize <= walked_max;
        if !has_raised && (!is_down || is_walked) {
            continue;
        }
        for alarm in Alarm::read_all(&node).await {
            let is_mine = alarm.raised_by() == Some(me);
            if is_down && !is_mine && raiser(&node, &alarm).await == Ok(None) {
                alarm.set(&node, Some(me)).await;
                has_raised = true;
            } else if !is_down && is_mine {
                alarm.set(&node, None).await;
            }
        }
        has_raised &= is_down;
        sleep(REREAD_PAUSE).await;
    }
}

/// The last IDs of the ranges that the posted nodes now call lost. A name that its node left behind is cleared.
pub(crate) async fn reported(node: &Handle) -> Vec<Id> {
    for alarm in Alarm::read_all(node).await {
        let Ok(Some(peer)) = raiser(node, &alarm).await else { continue };
        match ask(node, &peer).await {
            Some(ends) if ends.is_empty() => alarm.set(node, None).await,
            Some(ends) => return ends,
            None => {}
        }
    }
    Vec::new()
}

async fn ask(node: &Handle, peer: &Peer) -> Option<Vec<Id>> {
    let asked = node.call_by(Request::Inspect(Some(peer.contact)), Deadline::within(PEER_WAIT));
    let Ok(Response::Status(status)) = asked.await else { return None };
    Some(lost_ends(&status))
}
