//! The ring's own copy of its notices, which orders each revocation against the retirement of its signer.
//!
//! Gossip puts a notice in force, but can't show that nobody who is away holds another. So a revocation is done only
//! once it is in this log, and a retirement takes effect only if it keeps all that came before it there.
//! The log's pages are records under reserved keys. Only the last is changed, by a conditional write.

use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{
    Change, Condition, Failure, Id, Record, Release, Request, Response, Write, codec, reserved_key,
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
/// After this, one of them may be dead, so they are looked up again.
const KEEPER_WAIT: Duration = Duration::from_secs(3);
/// There is no log until the ring requires this release. An earlier owner would show the pages to its clients.
pub const NOTICE_LOG_SINCE: Release = Release(4 << 8);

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

fn may_exist(ledger: &Ledger) -> bool {
    ledger.release_min() >= Some(NOTICE_LOG_SINCE)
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
            } else if may_exist(&ledger) {
                self.try_to_append(&ledger).await?;
            } else if self.tell_keepers().await? && self.is_in_force_with_no_log(revocation).await? {
                return Ok(());
            }
        }
    }

    /// Whether most of the nodes that would keep the log have shown that they hold this node's notices.
    /// A retirement hears one of them, or of their heirs, since it needs that range's quorum.
    async fn tell_keepers(&self) -> Result<bool, Failure> {
        let locate = Request::Locate { id: Id::of_key(&reserved_key(0)), by_fingers: false };
        let Some(Response::Located(range)) = self.call(locate).await? else { return Ok(false) };
        let keepers = range.replicas.iter().map(|peer| peer.contact).collect();
        let is_told = self.node.confirm_notices(keepers, KEEPER_WAIT.min(self.give_up_at.left())).await;
        if is_told || self.give_up_at.left() > 2 * RETRY_PAUSE {
            Ok(is_told)
        } else {
            Err(Failure::Unavailable)
        }
    }

    /// Those keepers had no more notices than this node has now. So no retirement had yet compared theirs with its own.
    async fn is_in_force_with_no_log(&self, revocation: &Notice) -> Result<bool, Failure> {
        let ledger = self.node.learn(Vec::new()).await?;
        Ok(!may_exist(&ledger) && ledger.notices().contains(revocation))
    }

    /// For a retirement that no node has put in force.
    pub async fn add_retirement(mut self, retirement: &Notice) -> Result<(), OrderError> {
        if self.node.learn(Vec::new()).await?.insert(retirement.clone())?
            && self.has_unspread_notices().await?
        {
            return Err(OrderError::NoticesDiffer);
        }
        let mut ledger = self.read().await?;
        while !self.held.contains(retirement) {
            let count = ledger.notices().len();
            if ledger.insert(retirement.clone())? && ledger.notices().len() <= count {
                return Err(OrderError::NoticesDiffer);
            } else if !may_exist(&ledger) {
                return Err(OrderError::MixedRing);
            }
            self.try_to_append(&ledger).await?;
            ledger = self.read().await.map_err(|_| Failure::OutcomeUnknown)?;
        }
        Ok(())
    }

    /// A revocation from before the log began is only in the notices of the nodes that have heard it.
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
            Err(Failure::Unavailable | Failure::OutcomeUnknown | Failure::Overloaded | Failure::Overdue)
                if self.give_up_at.left() > 2 * RETRY_PAUSE =>
            {
                sleep(RETRY_PAUSE).await;
                Ok(None)
            }
            answer => answer.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Boot, Contact, Located, NodeKey, Peer, PeerInfo, Version};
    use ringkeep_net::{Authority, Decree, Subject};

    use super::*;
    use crate::handle::Command;

    /// In a ring with no log. Each time that the keepers are asked, `confirm` may change the node's notices.
    async fn revoke(confirm: fn(&Authority, &mut Ledger) -> bool) -> (Result<(), OrderError>, usize) {
        let (authority, (node, mut inbox)) = (Authority::found(3), Handle::new(Duration::from_secs(1)));
        let revocation = authority.sign_decree(Decree::ShutOut(Subject::Node(Id::MIN)));
        let (mut ledger, mut page, mut writes) = (Ledger::new(authority.ring()), None, 0);
        ledger.insert(revocation.clone()).unwrap();
        let contact = Contact { key: NodeKey([1; 32]), addr: ([192, 0, 2, 1], 1).into() };
        let owner = Peer::new(PeerInfo::new(contact, Boot(1), "host"));
        let located = Located { replicas: vec![owner.clone()], owner, predecessor: Id::MIN, hops: 0 };
        let driver = async {
            loop {
                match inbox.commands.recv().await.unwrap() {
                    Command::Learn(_, reply) => drop(reply.send(ledger.clone())),
                    Command::ConfirmNotices(.., reply) => drop(reply.send(confirm(&authority, &mut ledger))),
                    Command::Call(Request::Write(Write { key, change: Change::Put(value), .. }), ..) => {
                        (page, writes) =
                            (Some(Record::new(key, value, Version { boot: Boot(1), serial: 1 })), writes + 1)
                    }
                    Command::Call(Request::Get { .. }, _, reply) => {
                        drop(reply.send(Ok(Response::Value(page.clone()))))
                    }
                    Command::Call(.., reply) => drop(reply.send(Ok(Response::Located(located.clone())))),
                    other => unreachable!("{other:?}"),
                }
            }
        };
        let log = NoticeLog::new(&node, Deadline::within(Duration::from_secs(1)));
        let added = tokio::select! { added = log.add_revocation(&revocation) => added, () = driver => unreachable!() };
        (added, writes)
    }

    #[tokio::test]
    async fn with_no_log_a_revocation_is_done_only_once_the_keepers_have_it() {
        assert_eq!(revoke(|_, _| true).await, (Ok(()), 0));
        assert_eq!(revoke(|_, _| false).await, (Err(Failure::Unavailable.into()), 0));
    }

    #[tokio::test]
    async fn a_revocation_goes_into_a_log_that_has_begun_meanwhile() {
        let tell_of_the_log = |authority: &Authority, ledger: &mut Ledger| {
            ledger.insert(authority.sign_decree(Decree::RequireRelease(NOTICE_LOG_SINCE))).unwrap()
        };
        assert_eq!(revoke(tell_of_the_log).await, (Ok(()), 1));
    }
}
