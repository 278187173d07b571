//! The orderer's side of a copy: it says what to pull and from whom, until the node says that it has.

pub mod state;

use std::time::Duration;

use self::state::{ANSWER_LIFE, Filling, Progress};
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::rules::Electorate;
use crate::types::{Peer, ms, secs};
use crate::wire::{Fill, Priority, ToMember, ToTransfer};

const REPEAT_INTERVAL: Duration = secs(1);

impl Claim {
    fn has_shown(&self, member: &Follower, is_full: bool) -> bool {
        self.catch_up.is_full.get(&member.peer.id()) == Some(&is_full)
    }

    /// A catch-up beside a hollow member may list every key. The member's job would lapse before the first sweep.
    pub fn keep_copies_going(&mut self, env: &mut Env) {
        let has_records = self.catch_up.is_full.get(&env.cx.me.id()) == Some(&true);
        if self.catch_up.is_done() || !has_records || self.electorate != Electorate::AnyQuorum {
            return;
        }
        let hollow = self.followers.iter().filter(|member| self.has_shown(member, false));
        let copies = self.followers.iter().filter(|member| self.has_shown(member, true)).count();
        for (ahead, peer) in hollow.map(|member| member.peer.clone()).enumerate().collect::<Vec<_>>() {
            self.fill(env, &peer, self.repair_priority(env, copies + ahead));
        }
    }

    /// Keeps a node pulling the span's records, and returns its latest word. Call it for as long as that is wanted.
    pub fn fill(&mut self, env: &mut Env, peer: &Peer, priority: Priority) -> Option<Progress> {
        if peer.is_outdated() {
            return None;
        }
        let now = env.cx.now;
        let is_source = |(_, member): &(u8, &Follower)| {
            let is_full = member.in_step || !self.catch_up.is_done() && self.has_shown(member, true);
            is_full && !member.is_silent(env) && member.peer.id() != peer.id()
        };
        let sources: Vec<u8> = (0..).zip(&self.followers).filter(is_source).map(|(seat, _)| seat).collect();
        let has_sources = !sources.is_empty();
        // With no source named, a node of any release makes room for the copy, and pulls nothing.
        let sources = if self.is_copy_put_off(peer.id()) { Vec::new() } else { sources };
        let (route, may_retire) =
            (self.route(), self.roster.seat_of(peer.id()).is_none() && self.is_in_step());
        let unproven = self.unproven();
        let index = self.fills.0.iter().position(|filling| filling.node == peer.id()).unwrap_or_else(|| {
            let (node, tag) = (peer.id(), env.cx.next_serial());
            self.fills.0.push(Filling { node, tag, sources: None, asked_at: now, answer: None });
            self.fills.0.len() - 1
        });
        let filling = &mut self.fills.0[index];
        filling.answer.take_if(|(_, at)| now - *at > ANSWER_LIFE);
        let is_answered = filling.answer.is_some_and(|(_, at)| at >= filling.asked_at);
        let wait = if is_answered { REPEAT_INTERVAL } else { env.cx.links.timeout(peer.id()).max(ms(100)) };
        if has_sources
            && (Some(&sources) != filling.sources.as_ref() || env.cx.is_due(filling.asked_at + wait))
            && let Some(summary) = env.disk.summary(self.span)
        {
            (filling.sources, filling.asked_at) = (Some(sources.clone()), now);
            env.cx.wake_after(wait);
            if may_retire && filling.answer.is_none() {
                // It may still hold the span under an earlier roster. The job keeps its records from being purged.
                env.cx.send(&peer.contact, ToMember::Retire { span: self.span, roster: self.roster.clone() });
            }
            let fill = Fill { tag: filling.tag, route, sources, summary, priority, unproven };
            env.cx.send(&peer.contact, ToTransfer::Fill(fill.into()));
        }
        filling.answer.map(|(progress, _)| progress)
    }
}
