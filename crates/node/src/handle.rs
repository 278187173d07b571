//! How the client ports talk to the node, from any thread.

use std::collections::HashSet;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use ringkeep_core::{
    Answer, CannotLeave, Contact, Doubts, Failure, Gate, Id, Line, Peer, RecoveryOrder, Release, Request,
    Response, Span, codec, is_reserved,
};
use ringkeep_net::{Acquaintance, Decree, Ledger, Notice, Subject, Unauthorized};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::moment::Moment;
use crate::notice_log::NoticeLog;
use crate::reply::Reply;
use crate::report::{Board, Report};

const QUEUED_MAX: usize = 16_384;
/// How long a question about this node alone may take. Only a hung disk makes it slow.
const LOCAL_DEADLINE: Duration = Duration::from_secs(1);

/// A request's times, counted from when it reached this machine.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    pub arrived: Moment,
    /// A pause that went unseen after this would make it late. For a write with a fence, that is before it arrived.
    pub timed_from: Moment,
    pub begin_by: Moment,
    pub answer_by: Moment,
}

impl Deadline {
    pub fn within(wait: Duration) -> Deadline {
        let arrived = Moment::now();
        Deadline { arrived, timed_from: arrived, begin_by: arrived + wait, answer_by: arrived + wait }
    }

    pub fn is_too_late(&self) -> bool {
        Moment::now() > self.begin_by
    }
}

/// What a [`Handle`] asks of the driver.
#[derive(Debug)]
pub enum Command {
    Call(Request, Deadline, Reply),
    KnownPeers(oneshot::Sender<Vec<Peer>>),
    Leave(oneshot::Sender<Result<(), LeaveError>>),
    /// Checks the authority's signature on an order, and gives what was signed.
    OpenOrder(Vec<u8>, oneshot::Sender<Result<Vec<u8>, OrderError>>),
    /// Takes those of the notices that hold, and gives all that are in force.
    Learn(Vec<Notice>, oneshot::Sender<Ledger>),
    Acquaintances(oneshot::Sender<Vec<Acquaintance>>),
    /// Whether most of these come to have this node's notices in that time.
    ConfirmNotices(Vec<Contact>, Duration, oneshot::Sender<bool>),
    /// A notice that the authority signed, to apply and pass on.
    Announce(Notice, oneshot::Sender<Result<(), OrderError>>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaveError {
    #[error(transparent)]
    Refused(#[from] CannotLeave),
    #[error("this node cannot hand its ranges over now; `ringkeep status` says what is wrong")]
    NotRunning,
    #[error(
        "this node is shut out of the ring, so it can hand nothing over; stop it, and keep its data folder until the ring's operator has no use for it"
    )]
    ShutOut,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("the order is not one that this ring's authority signed: {0}")]
    Unauthorized(String),
    #[error(
        "the range is not as the order describes it, or the order is over 90 s old, so it was left alone"
    )]
    RangeChanged,
    #[error(
        "the order is in force on this node and will spread from it, but no node of the ring has confirmed it, or too few; send it through another node too"
    )]
    Unconfirmed,
    #[error(
        "the order is in force on this node and may spread from it, but its disk has not saved it, and may be full; send it through another node too"
    )]
    Unsaved,
    #[error(
        "nothing was changed, as this node can't read the ring's stored orders, and may be cut off; try another node ({0})"
    )]
    OutOfTouch(Failure),
    #[error(
        "the ring fell silent, and may have stored the retirement. If it has, the key is retired within seconds of that range serving; run this again until it succeeds, and use the key no more"
    )]
    Undecided,
    #[error(
        "the revocation is in force and spreading, but is not stored in the ring, so retiring its key could undo it: {0}"
    )]
    NotStored(Failure),
    #[error(
        "the ring has notices that the retirement might undo, or they have yet to reach every node; sign it again"
    )]
    NoticesDiffer,
    #[error(
        "revocations could be undone, as nodes of 0.4.1 store none until the ring requires a version; run `ringkeep require-version 0.4.1`"
    )]
    MixedRing,
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl From<Unauthorized> for OrderError {
    fn from(why: Unauthorized) -> OrderError {
        OrderError::Unauthorized(why.to_string())
    }
}

#[derive(Clone, Debug)]
pub struct Handle {
    commands: mpsc::Sender<Command>,
    pub(crate) board: Arc<Board>,
    deadline: Duration,
}

/// The driver's end of a [`Handle`]. A test may play the driver.
#[derive(Debug)]
pub struct Inbox {
    pub commands: mpsc::Receiver<Command>,
    pub(crate) board: Arc<Board>,
    /// Commands stay in the queue until it ends.
    hold: Option<Pin<Box<Sleep>>>,
}

impl Inbox {
    /// Leaves commands in the queue, for the next run to serve by their deadlines, until [`Inbox::release`].
    pub(crate) fn hold(&mut self, at_most: Duration) {
        self.hold = Some(Box::pin(sleep(at_most)));
    }

    pub(crate) fn release(&mut self) {
        if let Some(hold) = self.hold.as_mut().filter(|hold| !hold.is_elapsed()) {
            hold.as_mut().reset(Instant::now());
        }
    }

    /// Once every handle has gone, it is pending for ever.
    pub(crate) fn poll_take(&mut self, cx: &mut Context) -> Poll<Command> {
        if let Some(hold) = &mut self.hold {
            ready!(hold.as_mut().poll(cx));
            self.hold = None;
        }
        while let Some(command) = ready!(self.commands.poll_recv(cx)) {
            match &command {
                Command::Call(request, deadline, _)
                    if request.is_write() && Some(deadline.arrived) <= self.board.put_back_at() =>
                {
                    command.refuse(Failure::OutcomeUnknown)
                }
                _ => return Poll::Ready(command),
            }
        }
        Poll::Pending
    }

    /// No write that has reached this machine so far is begun. See [`Handle::may_have_forgotten`].
    pub fn note_put_back(&self) {
        *self.board.put_back_at.write().expect("nothing panics under this lock") = Some(Moment::now());
    }

    pub fn set_ready(&self, ready: bool) {
        self.board.set_ready(ready);
    }

    pub fn set_catching_up(&self, is_catching_up: bool) {
        self.board.is_catching_up.store(is_catching_up, Ordering::Relaxed);
    }

    pub fn set_ranges_for_bundles(&self, ranges: usize) {
        self.board.ranges_for_bundles.store(ranges, Ordering::Relaxed);
    }

    pub fn update_report(&self, update: impl FnOnce(&mut Report)) {
        self.board.update(update);
    }
}

impl Command {
    /// Refuses a command that has waited so long, as behind a hung disk, that its caller may have moved on.
    pub(crate) fn unless_overdue(self) -> Option<Command> {
        let is_overdue = match &self {
            Command::Call(_, deadline, _) => deadline.is_too_late(),
            Command::Leave(reply) => reply.is_closed(),
            Command::Announce(_, reply) => reply.is_closed(),
            _ => false,
        };
        if is_overdue {
            self.refuse(Failure::Overdue);
            return None;
        }
        Some(self)
    }

    /// Answers for a protocol that is not running.
    pub(crate) fn refuse(self, failure: Failure) {
        match self {
            Command::Call(.., reply) => _ = reply.send(Err(failure)),
            Command::OpenOrder(_, reply) => drop(reply.send(Err(failure.into()))),
            Command::Announce(_, reply) => drop(reply.send(Err(failure.into()))),
            Command::KnownPeers(_)
            | Command::Leave(_)
            | Command::Learn(..)
            | Command::Acquaintances(_)
            | Command::ConfirmNotices(..) => {}
        }
    }
}

impl Handle {
    /// No call will take longer than `deadline`.
    pub fn new(deadline: Duration) -> (Handle, Inbox) {
        let (sender, commands) = mpsc::channel(QUEUED_MAX);
        let board = Arc::new(Board::new());
        (
            Handle { commands: sender, board: Arc::clone(&board), deadline },
            Inbox { commands, board, hold: None },
        )
    }

    /// For a request that the node itself has just made up.
    pub fn call(&self, request: Request) -> Call {
        let wait = if request == Request::Inspect(None) { LOCAL_DEADLINE } else { self.deadline };
        self.call_by(request, Deadline::within(wait))
    }

    /// Submits the request now, not when the future is first polled, so calls reach the node in order.
    ///
    /// [`Request::Recover`] belongs in [`Handle::recover`], which checks the operator's authority.
    pub fn call_by(&self, request: Request, deadline: Deadline) -> Call {
        Call::new(deadline, |reply| self.begin(request, deadline, reply))
    }

    /// The same, for a caller with a [`Mailbox`](crate::Mailbox). Returns what to say if the node never answers.
    pub fn begin(&self, request: Request, deadline: Deadline, reply: Reply) -> Failure {
        if request.key().is_some_and(|key| is_reserved(key)) {
            return Failure::KeyLength;
        }
        self.enqueue(request, deadline, reply)
    }

    /// Takes reserved keys too.
    pub(crate) fn submit(&self, request: Request, deadline: Deadline) -> Call {
        Call::new(deadline, |reply| self.enqueue(request, deadline, reply))
    }

    fn enqueue(&self, request: Request, deadline: Deadline, reply: Reply) -> Failure {
        let changes_something = request.is_write() || matches!(request, Request::Recover(_));
        match Command::Call(request, deadline, reply).unless_overdue() {
            _ if changes_something && self.may_have_forgotten(deadline.arrived) => Failure::OutcomeUnknown,
            None => Failure::Overdue,
            Some(command) => match self.commands.try_send(command) {
                Ok(()) if changes_something => Failure::OutcomeUnknown,
                Ok(()) => Failure::Unavailable,
                Err(TrySendError::Full(_)) => Failure::Overloaded(Gate::Line),
                Err(TrySendError::Closed(_)) => Failure::Stopping,
            },
        }
    }

    /// When the node last found that it may have been put back with its memory.
    pub fn put_back_at(&self) -> Option<Moment> {
        self.board.put_back_at()
    }

    /// Whether a write that arrived then may have been in the snapshot, and so applied in a history that this node
    /// has forgotten. It must be neither begun nor called "not applied".
    pub fn may_have_forgotten(&self, arrived: Moment) -> bool {
        Some(arrived) <= self.put_back_at()
    }

    /// What waits to begin, in the node and on the way there.
    pub fn line(&self) -> Line {
        let mut line = self.board.line();
        if line.gap_nanos > 0 {
            line.len += (QUEUED_MAX - self.commands.capacity()) as u32;
        }
        line
    }

    /// Whether a request would only be refused. To find that out here leaves the node's time to those that it serves.
    pub fn is_too_busy_for(&self, deadline: &Deadline) -> bool {
        let line = self.line();
        line.gap_nanos > 0 && line.is_too_long(deadline.answer_by.left())
    }

    /// About how many ranges the ring has, or zero while it takes no bundles.
    pub fn ranges_for_bundles(&self) -> usize {
        self.board.ranges_for_bundles.load(Ordering::Relaxed)
    }

    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// Whether the node takes requests for any key.
    pub fn is_ready(&self) -> bool {
        self.board.is_ready()
    }

    /// Whether it has just been out of touch with the ring, and may refuse writes though it serves gets.
    pub fn is_catching_up(&self) -> bool {
        self.board.is_catching_up.load(Ordering::Relaxed)
    }

    /// For writes too. Until it has, no peer could have shown it a pause.
    pub fn has_been_ready(&self) -> bool {
        self.board.has_been_ready.load(Ordering::Relaxed)
    }

    /// It grows when a peer can no longer show a pause that came before now.
    pub fn witness_changes(&self) -> u64 {
        self.board.witness_changes.load(Ordering::Relaxed)
    }

    /// It tells the ports when a write that they date to an earlier moment would be refused.
    pub fn dates_voided(&self) -> Arc<tokio::sync::Notify> {
        Arc::clone(&self.board.dates_voided)
    }

    /// Whether the node refuses every write, by the terms of its invitation.
    pub fn is_read_only(&self) -> bool {
        self.board.is_read_only.load(Ordering::Relaxed)
    }

    /// For the whole ring's figures.
    pub fn count_requests(&self, counts: ringkeep_core::RequestCounts) {
        self.board.new_requests.add(counts);
    }

    /// Never waits for the protocol or the disk.
    pub fn report(&self) -> Report {
        self.board.report()
    }

    /// Every live peer that this node knows of, in ID order. Empty while its disk has failed.
    pub async fn known_peers(&self) -> Vec<Peer> {
        self.ask(Command::KnownPeers, LOCAL_DEADLINE).await.unwrap_or_default()
    }

    /// Returns once the handover has begun. The process exits when it is done.
    pub async fn leave(&self) -> Result<(), LeaveError> {
        self.ask(Command::Leave, self.deadline).await.unwrap_or(Err(LeaveError::NotRunning))
    }

    /// Sets a recovery going, if the authority signed an encoded [`RecoveryOrder`] that has this span and `is_intact`.
    /// Or else it returns the keys in doubt that keep it from being carried out.
    pub async fn recover(
        &self,
        span: Span,
        is_intact: bool,
        signed: Vec<u8>,
    ) -> Result<Option<Doubts>, OrderError> {
        let opened = self.ask(|reply| Command::OpenOrder(signed, reply), LOCAL_DEADLINE);
        let opened = opened.await.ok_or(Failure::Unavailable)??;
        let refusal = |why: &str| OrderError::Unauthorized(why.to_owned());
        let order: RecoveryOrder = codec::decode(&opened)
            .ok_or_else(|| refusal("it names no copies; upgrade the `ringkeep` that made it"))?;
        if (order.span, order.is_intact) != (span, is_intact) {
            return Err(refusal("it is for another range, or another kind of recovery"));
        }
        if order.mandate.is_none() && self.report().oldest_fellow >= Some(Release::SWITCH_0_5_1) {
            return Err(refusal("other nodes could not check it; upgrade the `ringkeep` that made it"));
        }
        match self.call(Request::Recover(Box::new(order))).await? {
            Response::Ordered { is_taken: true } => Ok(None),
            Response::Doubts(doubts) => Ok(Some(doubts)),
            _ => Err(OrderError::RangeChanged),
        }
    }

    /// The authority's notices that have reached this node.
    pub async fn notices(&self) -> Result<Vec<Notice>, Failure> {
        Ok(self.learn(Vec::new()).await?.notices().to_vec())
    }

    /// Those that a notice names one by one.
    pub async fn shut_out_nodes(&self) -> Result<HashSet<Id>, Failure> {
        let named = |notice: &Notice| match notice.decree()? {
            Decree::ShutOut(Subject::Node(id)) => Some(id),
            _ => None,
        };
        Ok(self.notices().await?.iter().filter_map(named).collect())
    }

    pub(crate) async fn learn(&self, notices: Vec<Notice>) -> Result<Ledger, Failure> {
        self.ask(|reply| Command::Learn(notices, reply), LOCAL_DEADLINE).await.ok_or(Failure::Unavailable)
    }

    pub(crate) async fn confirm_notices(&self, peers: Vec<Contact>, patience: Duration) -> bool {
        self.ask(|reply| Command::ConfirmNotices(peers, patience, reply), patience).await == Some(true)
    }

    /// This node and those that it has met.
    pub async fn acquaintances(&self) -> Result<Vec<Acquaintance>, Failure> {
        self.ask(Command::Acquaintances, self.deadline).await.ok_or(Failure::Unavailable)
    }

    /// Applies a notice that the authority signed, such as a revocation, and spreads it through the ring.
    /// A retirement that `is_forced` may undo revocations which this node has not heard.
    pub async fn announce(&self, json: &[u8], is_forced: bool, deadline: Deadline) -> Result<(), OrderError> {
        let notice: Notice =
            serde_json::from_slice(json).map_err(|why| OrderError::Unauthorized(why.to_string()))?;
        let log = NoticeLog::new(self, deadline);
        match notice.decree() {
            Some(Decree::RetireAuthority(_)) => {
                log.add_retirement(&notice, is_forced).await?;
                self.spread(notice).await
            }
            Some(decree) if decree.is_revocation() => {
                self.spread(notice.clone()).await?;
                log.add_revocation(&notice).await.map_err(|error| match error {
                    OrderError::Failed(failure) => OrderError::NotStored(failure),
                    error => error,
                })
            }
            _ => log.spread_among_keepers(notice).await,
        }
    }

    pub(crate) async fn spread(&self, notice: Notice) -> Result<(), OrderError> {
        let applied = self.ask(|reply| Command::Announce(notice, reply), self.deadline);
        applied.await.ok_or(Failure::OutcomeUnknown)?
    }

    async fn ask<T>(&self, command: impl FnOnce(oneshot::Sender<T>) -> Command, wait: Duration) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        let exchange = async {
            self.commands.send(command(reply)).await.ok()?;
            answer.await.ok()
        };
        timeout(wait, exchange).await.ok().flatten()
    }
}

/// A request on its way. Dropping this does not withdraw it.
#[derive(Debug)]
#[must_use]
pub struct Call {
    answer: oneshot::Receiver<Answer>,
    /// What to say if the node never does.
    unanswered: Failure,
    expiry: Moment,
    /// Set only once someone has to wait.
    timer: Option<Pin<Box<Sleep>>>,
}

impl Call {
    fn new(deadline: Deadline, begin: impl FnOnce(Reply) -> Failure) -> Call {
        let (reply, answer) = Reply::to_future();
        Call { answer, unanswered: begin(reply), expiry: deadline.answer_by, timer: None }
    }
}

impl Future for Call {
    type Output = Answer;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Answer> {
        if let Poll::Ready(answer) = Pin::new(&mut self.answer).poll(cx) {
            return Poll::Ready(answer.unwrap_or(Err(self.unanswered)));
        }
        let expiry = self.expiry;
        ready!(self.timer.get_or_insert_with(|| Box::pin(sleep(expiry.left()))).as_mut().poll(cx));
        Poll::Ready(Err(self.unanswered))
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Change, Write};

    use super::*;

    const DEADLINE: Duration = Duration::from_secs(10);

    fn delete() -> Request {
        Request::Write(Write::new("k".into(), Change::Delete, vec![]))
    }

    #[tokio::test(start_paused = true)]
    async fn a_stuck_driver_leaves_writes_unknown_and_gets_unavailable_at_the_deadline() {
        let ((handle, _inbox), began) = (Handle::new(DEADLINE), Instant::now());
        let (write, get) = (handle.call(delete()), handle.call(Request::Get { key: "k".into() }));
        assert_eq!((write.await, get.await), (Err(Failure::OutcomeUnknown), Err(Failure::Unavailable)));
        // A `Moment` also counts the little time that really passes.
        assert!(began.elapsed().abs_diff(DEADLINE) < DEADLINE / 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_driver_that_wakes_begins_nothing_that_was_given_up_on() {
        // A `Moment` keeps to the paused clock only once that is ahead of the real one.
        tokio::time::advance(DEADLINE).await;
        let (handle, mut inbox) = Handle::new(DEADLINE);
        let notice = ringkeep_net::Authority::found(3).sign_decree(Decree::RaiseReplicas(4));
        let _ = tokio::join!(handle.call(delete()), handle.leave(), handle.spread(notice));
        tokio::time::sleep(Duration::from_millis(1)).await;
        let _fresh = handle.call(delete());
        let queued = std::iter::from_fn(|| inbox.commands.try_recv().ok());
        let begun: Vec<_> = queued.map(|command| command.unless_overdue().is_some()).collect();
        assert_eq!(begun, [false, false, false, true]);
    }

    #[tokio::test]
    async fn only_a_write_that_was_queued_can_have_an_unknown_outcome() {
        let (handle, inbox) = Handle::new(DEADLINE);
        let mut queued: Vec<_> = (0..QUEUED_MAX).map(|_| handle.call(delete())).collect();
        assert_eq!(handle.call(delete()).await, Err(Failure::Overloaded(Gate::Line)));
        drop(inbox);
        assert_eq!(queued.remove(0).await, Err(Failure::OutcomeUnknown));
        assert_eq!(handle.call(delete()).await, Err(Failure::Stopping));
    }

    #[tokio::test]
    async fn a_node_that_was_put_back_takes_no_write_that_came_before() {
        let (handle, mut inbox) = Handle::new(DEADLINE);
        let (queued, held) = (handle.call(delete()), Deadline::within(DEADLINE));
        let _get = handle.call(Request::Get { key: "k".into() });
        inbox.note_put_back();
        let held = handle.call_by(delete(), held);
        let taken = std::future::poll_fn(|cx| inbox.poll_take(cx)).await;
        assert!(matches!(taken, Command::Call(Request::Get { .. }, ..)) && inbox.commands.is_empty());
        assert_eq!((queued.await, held.await), (Err(Failure::OutcomeUnknown), Err(Failure::OutcomeUnknown)));
    }

    #[test]
    fn a_driver_that_is_long_overdue_is_not_ready() {
        let (handle, inbox) = Handle::new(DEADLINE);
        inbox.set_ready(true);
        assert!(handle.is_ready());
        inbox.board.expect_driver(Some(Duration::ZERO));
        std::thread::sleep(Duration::from_millis(3100));
        assert!(!handle.is_ready() && handle.report().problems[0].contains("stuck"));
    }
}
