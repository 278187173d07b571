//! Recovering a span that has lost its quorum, on an operator's order: draft, then decide.
//!
//! | file | job |
//! | --- | --- |
//! | `agent` | Takes one order through its stages. |
//! | `roll` | Finds who is left, and draws up the new roster. |
//! | `merge` | Reads the survivors, and sends each seat its draft. |
//! | `question` | Tells the operator which keys a merge found in doubt. |
//! | `party` | Runs the agent's errands. Nothing that counts is changed. |
//! | `decision` | Counts the seals, and adopts the draft or drops it. |
//! | `herald` | Tells every node of a recovery that has taken effect. |
//!
//! The rules are in `rules/recovery/`. No orderer takes part: to one, a node that stands still is only silent.

mod agent;
mod decision;
mod herald;
mod merge;
mod party;
mod question;
mod roll;
mod surveys;

use self::agent::Agent;
pub(super) use self::decision::{note_return, parts_open_to};
pub(super) use self::herald::{Herald, end_recovered, handle_tidings, spread_tidings};
pub(super) use self::party::{is_under_way, warm_up};
use self::question::Question;
use crate::replica::disk::Disk;
use crate::replica::env::Env;
use crate::replica::orderer::Orderer;
use crate::types::{Doubts, RecoveryOrder, Sender, Span};
use crate::wire::{Report, ToRecovery};

#[derive(Default)]
pub(super) struct Recovery {
    agents: Vec<Agent>,
    questions: Vec<Question>,
    is_stirred: bool,
}

impl Recovery {
    pub fn doubts_about(&mut self, env: &mut Env, order: &RecoveryOrder) -> Option<Doubts> {
        self.questions.iter_mut().find_map(|question| question.page_for(env, order))
    }

    /// Returns whether it took the order.
    pub fn obey(&mut self, env: &mut Env, order: RecoveryOrder) -> bool {
        let is_taken = agent::may_begin(env, &order);
        if is_taken && self.agents.iter().all(|agent| agent.span().overlap(order.span).is_none()) {
            self.agents.push(Agent::new(env, order));
            self.stir();
        }
        is_taken
    }

    pub fn ordered(&self) -> Vec<Span> {
        self.agents.iter().map(Agent::span).collect()
    }

    pub fn handle(&mut self, env: &mut Env, orderer: &mut Orderer, from: &Sender, message: ToRecovery) {
        self.stir();
        decision::end_overtaken(env);
        match message {
            ToRecovery::Errand { span, nonce, errand } => {
                party::run(env, orderer, &from.contact, (span, nonce), errand)
            }
            ToRecovery::Done { span, nonce, done } => {
                if let Some(agent) = self.agents.iter_mut().find(|agent| agent.nonce == nonce) {
                    agent.handle(env, from, span, done);
                }
            }
            ToRecovery::Tally { span, motion } => decision::handle_tally(env, &from.contact, span, motion),
        }
    }

    pub fn handle_report(&mut self, from: &Sender, report: &Report) {
        if let Some(agent) = self.agents.iter_mut().find(|agent| agent.nonce == report.tag) {
            agent.handle_report(from, report);
            self.stir();
        }
    }

    /// For a timer or a sync.
    pub fn stir(&mut self) {
        self.is_stirred = true;
    }

    /// Does what the inputs have made possible. Returns whether there were any.
    pub fn advance(&mut self, env: &mut Env) -> bool {
        let is_stirred = std::mem::take(&mut self.is_stirred);
        if is_stirred {
            decision::end_overtaken(env);
            self.questions.retain(|question| !env.cx.is_due(question.ends_at));
            for mut ended in Vec::from_iter(self.agents.extract_if(.., |agent| !agent.pursue(env))) {
                self.questions.extend(ended.take_doubts().map(|it| Question::new(env, it)));
            }
            decision::pursue(env);
        }
        is_stirred
    }

    pub fn describe(&self, disk: &Disk) -> String {
        let drafts = disk.drafts.all.iter().map(|draft| format!("  {draft:?}\n"));
        self.agents.iter().map(|agent| format!("  {agent:?}\n")).chain(drafts).collect()
    }
}
