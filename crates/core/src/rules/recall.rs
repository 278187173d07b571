//! How a new owner learns one key's state, which it must before it writes that key.

use super::{Electorate, Votes, is_own_word};
use crate::types::{RosterInfo, Stamp, Vote, kept};
use crate::wire::Content;

/// The replies to one fetch. `T` is what came with each state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recall<T> {
    all: Replies<T>,
    /// Those that are no former owner's word for its own ballot.
    others: Replies<T>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replies<T> {
    votes: Votes,
    newest: Option<(Stamp, Content, T)>,
}

impl<T> Replies<T> {
    fn add(&mut self, vote: Option<Vote>, state: (Stamp, Content, T)) {
        vote.into_iter().for_each(|vote| self.votes.add(vote));
        let is_of_use = state.1 != Content::Unknown && vote.is_none_or(|vote| !vote.blank);
        if is_of_use
            && self
                .newest
                .as_ref()
                .is_none_or(|newest| state.0 > newest.0 || !kept("fetch-takes-the-highest-stamp"))
        {
            self.newest = Some(state);
        }
    }

    /// Rule 10: the newest state of a quorum stands, if someone is not hollow or a witness has joined in.
    fn suffice(&self, electorate: &Electorate, size: u8) -> bool {
        let has_quorum = electorate.has_read(self.votes, size) || !kept("fetch-from-a-quorum");
        has_quorum && self.newest.is_some()
    }
}

impl<T: Clone> Recall<T> {
    /// A witness has no vote.
    pub fn add(&mut self, roster: &RosterInfo, vote: Option<Vote>, state: (Stamp, Content, T)) {
        if !vote.is_some_and(|vote| is_own_word(roster, vote, state.0.ballot)) {
            self.others.add(vote, state.clone());
        }
        self.all.add(vote, state);
    }

    pub fn is_complete(&self, electorate: &Electorate, size: u8) -> bool {
        self.all.suffice(electorate, size)
    }

    /// Rule 21: whether the state rests on a former owner's word alone, which those yet to reply could outrank.
    pub fn should_hear_the_rest(&self, roster: &RosterInfo, electorate: &Electorate) -> bool {
        let content = |replies: &Replies<T>| replies.newest.as_ref().map(|newest| newest.1);
        *electorate == Electorate::AnyQuorum
            && content(&self.all) != content(&self.others)
            && !self.others.suffice(electorate, roster.size())
            && self.others.votes.may_become_quorum(roster, self.all.votes)
            && kept("a-former-owners-state-waits-for-the-rest")
    }

    pub fn into_newest(self, electorate: &Electorate, size: u8) -> Option<(Stamp, Content, T)> {
        let others_suffice =
            self.others.suffice(electorate, size) && kept("a-quorum-outranks-a-former-owner");
        if others_suffice || self.others.newest.is_some() && !kept("a-former-owner-that-is-needed-counts") {
            self.others.newest
        } else {
            self.all.newest
        }
    }
}
