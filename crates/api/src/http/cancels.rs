//! Tells whether a put of HTTP/2 that states no length was called off. Libraries and proxies may end such a stream as
//! if it were whole, and only then reset it. That reset comes before the answer to any later ping.

use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use h2::server::SendResponse;
use h2::{Ping, PingPong};
use tokio::sync::{Mutex, oneshot};

use super::unsent::Unsent;

/// A connection has one ping out at a time, and its streams share that.
pub(super) struct Pings {
    sent: AtomicU64,
    answered: Mutex<(u64, PingPong)>,
}

impl Pings {
    pub fn new(pings: PingPong) -> Pings {
        Pings { sent: 0.into(), answered: Mutex::new((0, pings)) }
    }

    async fn round_trip(&self) -> Result<(), h2::Error> {
        let wanted = self.sent.load(Relaxed) + 1;
        let (answered, pings) = &mut *self.answered.lock().await;
        while *answered < wanted {
            if self.sent.load(Relaxed) == *answered {
                pings.send_ping(Ping::opaque())?;
                self.sent.fetch_add(1, Relaxed);
            }
            poll_fn(|cx| pings.poll_pong(cx)).await?;
            *answered += 1;
        }
        Ok(())
    }
}

/// Goes with the request's body.
pub(super) struct Question(oneshot::Sender<oneshot::Sender<()>>);
/// Stays with the reply, which alone is told of a reset.
pub(super) struct Answerer(oneshot::Receiver<oneshot::Sender<()>>);

pub(super) fn question() -> (Question, Answerer) {
    let (asker, answerer) = oneshot::channel();
    (Question(asker), Answerer(answerer))
}

impl Question {
    /// For a stream that has ended.
    pub async fn confirm(self) -> bool {
        let (yes, answer) = oneshot::channel();
        self.0.send(yes).is_ok() && answer.await.is_ok()
    }
}

impl Answerer {
    pub async fn answer(self, pings: &Pings, reply: &mut SendResponse<Unsent>) {
        if let Ok(yes) = self.0.await
            && pings.round_trip().await.is_ok()
            && poll_fn(|cx| Poll::Ready(reply.poll_reset(cx).is_pending())).await
        {
            let _ = yes.send(());
        }
    }
}
