//! The ring's own copy of its notices, which orders each revocation against the retirement of its signer.
//!
//! Gossip puts a notice in force, but can't show that nobody who is away holds another. So a revocation is done only
//! once it is in this log, and a retirement takes effect only if it keeps all that came before it there.
//! The log's pages are records under reserved keys. Only the last is changed, by a conditional write.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{
    Change, Condition, Contact, Failure, Id, Record, Request, Response, Write, codec, reserved_key,
};
use ringkeep_net::{Ledger, Notice, Unauthorized};
use rustc_hash::FxHashSet;
use tokio::time::sleep;

use crate::handle::{Deadline, Handle, OrderError};
use crate::moment::Moment;

/// A page this long is never changed again. It leaves room for the longest notice.
const FULL_LEN: usize = 256 << 10;
/// The reserved keys after them are the alarms.
pub(crate) const PAGES_MAX: u8 = ringkeep_core::RESERVED_KEYS - 2;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REREAD_PAUSE: Duration = Duration::from_secs(2);
/// After this, one of them may be dead, so they are looked up again.
const KEEPER_WAIT: Duration = Duration::from_secs(3);

pub(crate) static PAGE_IDS: LazyLock<Vec<Id>> =
    LazyLock::new(|| (0..PAGES_MAX).map(|index| Id::of_key(&reserved_key(index))).collect());

/// Puts the log in force whenever it may have changed, since whoever stored a retirement may not live to spread it.
pub(crate) async fn follow(node: Handle) {
    loop {
        node.board.log_changed.notified().await;
        let visit = || NoticeLog::new(&node, Deadline::within(node.deadline()));
        while let Err(OrderError::Failed(_)) = visit().read().await {
            sleep(REREAD_PAUSE).await;
        }
    }
}

/// One visit to the log.
pub(crate) struct NoticeLog<'a> {
    node: &'a Handle,
    give_up_at: Moment,
    /// All that it has been seen to hold.
    held: FxHashSet<Notice>,
    /// The first page that is not full, as last read.
    index: u8,
    page: Option<Record>,
}

/// A page that a lying member has spoilt is filled again from the nodes' own notices.
fn notices_in(page: Option<&Record>) -> Vec<Notice> {
    page.and_then(|page| codec::decode(&page.value)).unwrap_or_default()
}

fn is_passing(failure: Failure) -> bool {
    use Failure::*;
    matches!(failure, Unavailable | OutcomeUnknown | Overloaded(_) | Overdue | NotJoined)
}

impl<'a> NoticeLog<'a> {
    pub fn new(node: &'a Handle, deadline: Deadline) -> NoticeLog<'a> {
        // That leaves time to say what has failed.
        let give_up_at = Moment::now() + deadline.answer_by.left() * 9 / 10;
        NoticeLog { node, give_up_at, held: FxHashSet::default(), index: 0, page: None }
    }

    /// For a revocation that this node has put in force.
    pub async fn add_revocation(mut self, revocation: &Notice) -> Result<(), OrderError> {
        loop {
            let mut ledger = self.read().await?;
            // Fails if the log has just shown its signer to be retired.
            ledger.insert(revocation.clone())?;
            if self.held.contains(revocation) {
                return Ok(());
            }
            self.try_to_append(&ledger).await?;
        }
    }

    /// For an order that can't be taken back, and can wait. It is not begun on a side of a cut that has no quorum.
    /// It needs no write, since it may be what a ring needs in order to take any.
    pub async fn spread_among_keepers(mut self, order: Notice) -> Result<(), OrderError> {
        match self.read().await {
            // A ring that has yet to serve has no quorum to ask.
            Err(OrderError::Failed(Failure::TooFewHosts)) => return self.node.spread(order).await,
            Err(OrderError::Failed(failure)) => return Err(OrderError::OutOfTouch(failure)),
            read => drop(read?),
        }
        let keepers = self.keepers().await.map_err(OrderError::OutOfTouch)?;
        self.node.spread(order).await?;
        let is_confirmed = self.node.confirm_notices(keepers, KEEPER_WAIT.max(self.give_up_at.left())).await;
        is_confirmed.then_some(()).ok_or(OrderError::Unconfirmed)
    }

    async fn keepers(&self) -> Result<Vec<Contact>, Failure> {
        loop {
            let locate = Request::Locate { id: PAGE_IDS[0], by_fingers: false };
            if let Some(Response::Located(range)) = self.call(locate).await? {
                // Those are the nodes that would take the range now, and every one may be full.
                let keepers = if range.replicas.is_empty() { vec![range.owner] } else { range.replicas };
                return Ok(keepers.iter().map(|peer| peer.contact).collect());
            }
        }
    }

    /// For a retirement that no node has put in force. One that `is_forced` need not keep the notices that it missed.
    /// It is stored all the same, since only the log can say which of two keys has retired the other.
    pub async fn add_retirement(mut self, retirement: &Notice, is_forced: bool) -> Result<(), OrderError> {
        if self.node.learn(Vec::new()).await?.insert(retirement.clone())?
            && !is_forced
            && self.has_unspread_notices().await?
        {
            return Err(OrderError::NoticesDiffer);
        }
        let mut ledger = self.read().await.map_err(|error| match error {
            OrderError::Failed(failure) => OrderError::OutOfTouch(failure),
            error => error,
        })?;
        while !self.held.contains(retirement) {
            let count = ledger.notices().len();
            if ledger.insert(retirement.clone())? && !is_forced && ledger.notices().len() <= count {
                return Err(OrderError::NoticesDiffer);
            } else if !is_forced && !ledger.do_all_store_revocations() {
                return Err(OrderError::MixedRing);
            }
            ledger = match self.try_to_append(&ledger).await {
                Ok(()) => self.read().await.map_err(|_| self.leave_undecided())?,
                Err(failure) if is_passing(failure) => return Err(self.leave_undecided()),
                Err(failure) => return Err(failure.into()),
            };
        }
        Ok(())
    }

    /// This node goes on to find out.
    fn leave_undecided(&self) -> OrderError {
        self.node.board.log_changed.notify_one();
        OrderError::Undecided
    }

    /// A revocation that was never stored is only in the notices of the nodes that have heard it.
    async fn has_unspread_notices(&self) -> Result<bool, Failure> {
        let live: FxHashSet<Id> = self.node.known_peers().await.iter().map(|peer| peer.id()).collect();
        let mut met = self.node.acquaintances().await?.into_iter();
        Ok(met.any(|peer| live.contains(&peer.id) && !peer.has_same_notices && !peer.is_revoked))
    }

    /// Reads to the end, and puts it all in force on this node. Returns the node's notices.
    async fn read(&mut self) -> Result<Ledger, OrderError> {
        while self.index < PAGES_MAX {
            self.page = match self.call(Request::Get { key: reserved_key(self.index) }).await? {
                Some(Response::Value(page)) => page,
                _ => continue,
            };
            let mut news = notices_in(self.page.as_ref());
            news.retain(|notice| self.held.insert(notice.clone()));
            let ledger = self.node.learn(news).await?;
            if self.page_len() < FULL_LEN {
                return Ok(ledger);
            }
            self.index += 1;
        }
        Err(Unauthorized::Full.into())
    }

    fn page_len(&self) -> usize {
        self.page.as_ref().map_or(0, |page| page.value.len())
    }

    /// Adds as many as fit of those that the log lacks, unless it has changed. Only the next read shows what came of it.
    async fn try_to_append(&self, ledger: &Ledger) -> Result<(), Failure> {
        let (mut notices, mut len) = (notices_in(self.page.as_ref()), self.page_len());
        for notice in ledger.notices().iter().filter(|notice| !self.held.contains(notice)) {
            if len < FULL_LEN {
                len += codec::encoded_len(notice);
                notices.push(notice.clone());
            }
        }
        let unchanged =
            self.page.as_ref().map_or(Condition::Absent, |page| Condition::VersionIn(vec![page.version]));
        let write = Write::new(
            reserved_key(self.index),
            Change::Put(Bytes::from(codec::encode(&notices))),
            vec![unchanged],
        );
        self.call(Request::Write(write)).await.map(drop)
    }

    /// `None` if it is worth another try, as when the page's owner has just been shut out.
    async fn call(&self, request: Request) -> Result<Option<Response>, Failure> {
        match self.node.submit(request, Deadline::within(self.give_up_at.left())).await {
            Err(failure) if is_passing(failure) && self.give_up_at.left() > 2 * RETRY_PAUSE => {
                sleep(RETRY_PAUSE).await;
                Ok(None)
            }
            answer => answer.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Boot, Release, Version};
    use ringkeep_net::{Authority, Decree, Subject};

    use super::*;
    use crate::handle::Command;

    const REVOCATION: Decree = Decree::ShutOut(Subject::Node(Id::MIN));

    /// Plays a node that has `heard` some notices, beside a log of those that are `stored`. Also counts the writes.
    async fn visit(
        authority: &Authority,
        heard: &[Notice],
        stored: &[Notice],
        errand: impl AsyncFnOnce(NoticeLog) -> Result<(), OrderError>,
    ) -> (Result<(), OrderError>, usize) {
        let (node, mut inbox) = Handle::new(Duration::from_secs(1));
        let page_of = |value| Record::new(reserved_key(0), value, Version { boot: Boot(1), serial: 1 });
        let mut page = (!stored.is_empty()).then(|| page_of(Bytes::from(codec::encode(&stored))));
        let (mut ledger, mut writes) = (Ledger::new(authority.ring()), 0);
        heard.iter().for_each(|notice| assert!(ledger.insert(notice.clone()).unwrap()));
        let driver = async {
            loop {
                match inbox.commands.recv().await.unwrap() {
                    Command::Learn(news, reply) => {
                        news.into_iter().for_each(|notice| _ = ledger.insert(notice));
                        drop(reply.send(ledger.clone()))
                    }
                    Command::Call(Request::Write(Write { change: Change::Put(value), .. }), ..) => {
                        (page, writes) = (Some(page_of(value)), writes + 1)
                    }
                    Command::Call(Request::Get { .. }, _, reply) => {
                        _ = reply.send(Ok(Response::Value(page.clone())))
                    }
                    Command::KnownPeers(reply) => drop(reply.send(Vec::new())),
                    Command::Acquaintances(reply) => drop(reply.send(Vec::new())),
                    other => unreachable!("{other:?}"),
                }
            }
        };
        let log = NoticeLog::new(&node, Deadline::within(Duration::from_secs(1)));
        let added = tokio::select! { added = errand(log) => added, () = driver => unreachable!() };
        (added, writes)
    }

    #[tokio::test]
    async fn of_a_revocation_and_its_keys_retirement_the_stored_one_wins_though_nobody_has_heard_it() {
        let old = Authority::found(3);
        let new = old.another();
        let heard = [Decree::RequireRelease(Release::SWITCH), Decree::AddAuthority(new.id())]
            .map(|decree| old.sign_decree(decree));
        let (revocation, retirement) =
            ([old.sign_decree(REVOCATION)], [new.sign_retirement(old.id(), &heard, Vec::new())]);
        let retire = async |log: NoticeLog<'_>| log.add_retirement(&retirement[0], false).await;
        let refused = (Err(OrderError::NoticesDiffer), 0);
        assert_eq!(visit(&old, &heard, &revocation, retire).await, refused);
        let revoke = async |log: NoticeLog<'_>| log.add_revocation(&revocation[0]).await;
        let refused = (Err(Unauthorized::Retired.into()), 0);
        assert_eq!(visit(&old, &heard, &retirement, revoke).await, refused);
    }

    #[tokio::test]
    async fn a_forced_retirement_may_drop_a_revocation_but_yields_to_the_retirement_of_its_own_key() {
        let old = Authority::found(3);
        let new = old.another();
        let heard = [old.sign_decree(Decree::AddAuthority(new.id()))];
        let retirement = new.sign_retirement(old.id(), &heard, Vec::new());
        let force = async |log: NoticeLog<'_>| log.add_retirement(&retirement, true).await;
        assert_eq!(visit(&old, &heard, &[old.sign_decree(REVOCATION)], force).await, (Ok(()), 1));
        let rival = [old.sign_retirement(new.id(), &heard, Vec::new())];
        assert_eq!(visit(&old, &heard, &rival, force).await, (Err(Unauthorized::Retired.into()), 0));
    }
}
