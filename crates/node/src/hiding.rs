//! What becomes of a member whose port is closed, and what its volunteer is told.

use std::time::Duration;

use ringkeep_core::{Intake, Reach, RelayLack, RelayStatus, RelayTerms, Time};
use ringkeep_net::{Reachability, Transport};

use crate::allowance::Allowance;
use crate::reachability::advice;
use crate::report::{Board, Topic};

/// Longer than a router takes to restart, or to renew a mapping.
const HAND_OVER_AFTER: Duration = Duration::from_secs(180);
/// A lack of relays that ends sooner is not worth a word.
const LACK_TOLD_AFTER: Duration = Duration::from_secs(5);

/// By then a tenant that has found others has let its lease lapse.
const RETIREMENT_TOLD_AFTER: Duration = Duration::from_secs(20);

const STILL_NEEDED: &str = "this node would stop relaying, but members whose ports are closed have found too few other relays, \
    so it goes on, and a leave waits; the ring needs more hosts whose ports are open";
const FULL_TABLE: &str =
    "the router's table of connections has been full, which also keeps the household from making new ones";
const FULL_TABLE_CURE: &str =
    "to end that, enlarge the table or shorten the router's UDP timeout to 30 s, and restart the node";

pub struct Hiding {
    /// What the checks of the port have found, unless the line is at fault.
    pub port: Option<Reachability>,
    lacking_since: Option<Time>,
    stranded_since: Option<Time>,
    retiring_since: Option<Time>,
    /// How peers were last said to get through.
    told: Reach,
}

pub fn relay_terms(is_port_closed: bool, transport: &Transport, allowance: &Allowance) -> RelayTerms {
    RelayTerms {
        is_port_closed,
        is_spent: allowance.is_short(),
        do_new_flows_pass: transport.do_new_flows_pass(),
    }
}

fn explain(lack: RelayLack) -> String {
    match lack {
        RelayLack::Looking => "it is looking for relays, which needs UDP to get out".into(),
        RelayLack::FewOpenHosts => {
            "it needs relays on two other hosts whose ports are open, and fewer answer".into()
        }
        RelayLack::AllFull => "the nodes whose ports are open relay for as many as they can".into(),
    }
}

impl Hiding {
    pub fn new(is_port_closed: bool) -> Hiding {
        let port = is_port_closed.then(Reachability::default);
        Hiding { port, lacking_since: None, stranded_since: None, retiring_since: None, told: Reach::Open }
    }

    /// A member that neither its port nor a relay has served for long gives up its ranges, until one does again.
    pub fn review(&mut self, status: RelayStatus, transport: &Transport, board: &Board, now: Time) -> Intake {
        if status.suspects_router {
            transport.test_new_flows();
        }
        let is_stranded = self.port.is_some_and(|port| !port.udp) && status.relays.is_empty();
        self.stranded_since = self.stranded_since.or(Some(now)).filter(|_| is_stranded);
        self.lacking_since = self.lacking_since.or(Some(now)).filter(|_| status.lack.is_some());
        self.retiring_since = self.retiring_since.or(Some(now)).filter(|_| status.is_retiring);
        match self.retiring_since.is_some_and(|since| now - since >= RETIREMENT_TOLD_AFTER) {
            true => board.raise(Topic::Tenants, STILL_NEEDED.into()),
            false => _ = board.clear(Topic::Tenants),
        }
        let is_lasting = self.lacking_since.is_some_and(|since| now - since >= LACK_TOLD_AFTER);
        let lack = status.lack.filter(|_| is_lasting);
        let closed = self.port.filter(|port| !port.is_whole());
        let advice = closed.map(|port| advice(port, transport.contact().addr, transport.local_addr()));
        let outlook = match (status.is_waiting, status.relays.is_empty()) {
            (true, _) => "it serves as a gateway, and holds no ranges",
            (false, true) => "it serves its own clients, and lets others take its ranges",
            (false, false) => "one relay's death would cut it off",
        };
        let problem = match (status.reach, lack) {
            (Reach::Tunnelled, None) => Some(format!(
                "{FULL_TABLE}, so this node sends everything through its relays; {FULL_TABLE_CURE}"
            )),
            (Reach::Tunnelled, Some(lack)) => {
                Some(format!("{FULL_TABLE}; {}; {FULL_TABLE_CURE}", explain(lack)))
            }
            (Reach::Hidden, Some(lack)) => {
                advice.as_ref().map(|advice| format!("{advice}; {}; until then {outlook}", explain(lack)))
            }
            (Reach::Hidden, None) => None,
            (Reach::Open, _) => advice.clone().filter(|_| closed.is_some_and(|port| port.udp)),
        };
        // Both are worth a line in the log.
        let topics = [Topic::Reachability, Topic::RouterTable];
        let topic = topics[usize::from(status.reach == Reach::Tunnelled)];
        topics.into_iter().filter(|it| *it != topic || problem.is_none()).for_each(|it| _ = board.clear(it));
        problem.into_iter().for_each(|problem| board.raise(topic, problem));
        if status.lack.is_none() && std::mem::replace(&mut self.told, status.reach) != status.reach {
            match status.reach {
                Reach::Open => tracing::info!("peers can reach this node again, without relays"),
                Reach::Hidden => {
                    tracing::info!("this node's port is closed, so peers call it through relays")
                }
                Reach::Tunnelled => {}
            }
        }
        let advice = advice.filter(|_| status.reach == Reach::Hidden);
        board.update(|report| (report.relaying, report.port_advice) = (status, advice));
        let is_lost = self.stranded_since.is_some_and(|since| now - since >= HAND_OVER_AFTER);
        if is_lost { Intake::Closed } else { Intake::Open }
    }
}
