//! Where a request's answer goes. A connection has one mailbox for all its requests, and no future for each.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use ringkeep_core::Answer;
use tokio::sync::oneshot;

use crate::moment::Moment;

/// Dropping it tells the caller that no answer will come.
#[derive(Debug)]
pub struct Reply(Option<Addressee>);

#[derive(Debug)]
enum Addressee {
    Future(oneshot::Sender<Answer>),
    Mailbox { letters: Arc<Mutex<Letters>>, number: u64, expiry: Moment },
}

#[derive(Debug, Default)]
struct Letters {
    unread: VecDeque<(u64, Option<Answer>)>,
    reader: Option<Waker>,
}

fn lock(letters: &Mutex<Letters>) -> MutexGuard<'_, Letters> {
    letters.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Reply {
    pub(crate) fn to_future() -> (Reply, oneshot::Receiver<Answer>) {
        let (sender, receiver) = oneshot::channel();
        (Reply(Some(Addressee::Future(sender))), receiver)
    }

    /// `None` if the caller is known to have gone.
    pub fn send(mut self, answer: Answer) -> Option<()> {
        self.end(Some(answer))
    }

    /// Whether the caller waits no longer.
    pub fn is_closed(&self) -> bool {
        self.0.as_ref().is_none_or(|to| match to {
            Addressee::Future(sender) => sender.is_closed(),
            Addressee::Mailbox { expiry, .. } => expiry.left().is_zero(),
        })
    }

    /// Waits for that.
    pub async fn closed(&mut self) {
        match &mut self.0 {
            Some(Addressee::Future(sender)) => sender.closed().await,
            Some(Addressee::Mailbox { expiry, .. }) => tokio::time::sleep(expiry.left()).await,
            None => {}
        }
    }

    fn end(&mut self, answer: Option<Answer>) -> Option<()> {
        match self.0.take()? {
            Addressee::Future(sender) => sender.send(answer?.map(|response| response.split_rank().0)).ok(),
            Addressee::Mailbox { letters, number, .. } => {
                let mut letters = lock(&letters);
                letters.unread.push_back((number, answer));
                let reader = letters.reader.take();
                drop(letters);
                reader.into_iter().for_each(Waker::wake);
                Some(())
            }
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.end(None);
    }
}

#[derive(Debug, Default)]
pub struct Mailbox(Arc<Mutex<Letters>>);

impl Mailbox {
    /// The caller numbers its requests, and gives each up at its `expiry`.
    pub fn reply_to(&self, number: u64, expiry: Moment) -> Reply {
        Reply(Some(Addressee::Mailbox { letters: Arc::clone(&self.0), number, expiry }))
    }

    /// A request's number, and its answer unless none will come. Only here does that keep its rank. Nothing wakes the caller at a deadline.
    pub fn poll_next(&self, cx: &mut Context) -> Poll<(u64, Option<Answer>)> {
        let mut letters = lock(&self.0);
        let letter = letters.unread.pop_front();
        if letter.is_none() && !letters.reader.as_ref().is_some_and(|it| it.will_wake(cx.waker())) {
            letters.reader = Some(cx.waker().clone());
        }
        letter.map_or(Poll::Pending, Poll::Ready)
    }

    /// Gives back the room that a burst took.
    pub fn shrink_to(&self, kept: usize) {
        lock(&self.0).unread.shrink_to(kept);
    }
}

#[tokio::test]
async fn a_mailbox_wakes_its_reader_for_an_answer_and_for_a_reply_that_is_dropped() {
    let (mailbox, refusal) = (Mailbox::default(), Err(ringkeep_core::Failure::Unavailable));
    for (number, answer) in [(7, Some(refusal)), (8, None)] {
        let (reply, sent) = (mailbox.reply_to(number, Moment::now()), answer.clone());
        tokio::spawn(async move { sent.map(|answer| reply.send(answer)) });
        assert_eq!(std::future::poll_fn(|cx| mailbox.poll_next(cx)).await, (number, answer));
    }
}
