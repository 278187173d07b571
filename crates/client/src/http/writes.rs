//! Sends a write so that it takes effect at most once, however many copies of it a proxy makes.
//!
//! Its fence names one run of one node, which takes up only the first copy. So only that run's word says what became of
//! it, and until that comes, it is sent again only as one more such copy.

use std::time::{Duration, Instant};

use ringkeep_json::BatchDelete;
use tokio::time::{sleep, timeout_at};

use super::doubt::Sent;
use super::exchange::Fencing;
use super::fence::{Fence, RUNS_MAX};
use super::{Client, HttpError, Node, Reply, Request};

/// With less left than this, a write is not worth sending again.
const RESEND_TIME_MIN: Duration = Duration::from_secs(1);
/// A write's body is first given time at this rate.
const SLOW_BYTES_A_SECOND: f64 = 32_000.0;
/// A shorter body is not what makes a write late.
const SLOW_BODY_LEN_MIN: usize = 8 << 10;
/// Each try waits this much longer than the last.
const PAUSE_STEP: Duration = Duration::from_millis(5);

fn is_overdue(result: &Result<Reply, HttpError>) -> bool {
    result.as_ref().is_err_and(|error| error.has_code("overdue"))
}

impl Client {
    pub(super) async fn write_to(&self, to: &Node, request: &Request) -> Result<Reply, HttpError> {
        to.liveness.await_welcome().await;
        let mut only_run = None;
        if !request.may_repeat {
            only_run = Some(self.greet_taker(to, &request.path).await?);
        } else if !to.clocks.are_fresh() {
            self.greet(to, &request.path).await?;
        }
        let suits = |run, takes_keys| {
            only_run.is_none_or(|only| only == run) && (takes_keys || request.first_try.is_none())
        };
        let mut began = Instant::now();
        let give_up = began + self.timeout;
        let mut upload = Duration::from_secs_f64(request.body.len() as f64 / SLOW_BYTES_A_SECOND);
        let mut resends = 0..RUNS_MAX as u32;
        loop {
            let fence = to.clocks.fence(began + (to.clocks.deadline() + upload).min(self.timeout), suits);
            if request.first_try.is_some() && fence.is_for_nobody() {
                return Err(HttpError::TakesNoKeys { node: to.url.clone() });
            }
            let mut sent = Sent::once_allowed(self, fence.until).await;
            let (result, run) = self.deliver(to, request, &fence, give_up).await;
            sent.take_in(request, &result, run.is_some() && fence.outlives(run));
            let Some(resend) = resends.next().filter(|_| is_overdue(&result)) else { return result };
            if Instant::now() + RESEND_TIME_MIN < fence.until {
                sleep(PAUSE_STEP * resend).await;
            } else if to.liveness.was_left_alone_after(began) && Instant::now() < give_up {
                began = Instant::now();
            } else if request.body.len() >= SLOW_BODY_LEN_MIN && fence.until - began < self.timeout {
                // The refusal has shown how slow the line is.
                (began, upload) = (Instant::now(), 2 * began.elapsed());
            } else {
                return result;
            }
        }
    }

    /// Also returns the run that answered. Unless the write may repeat, the result speaks for all of its copies.
    async fn deliver(
        &self,
        to: &Node,
        request: &Request,
        fence: &Fence,
        give_up: Instant,
    ) -> (Result<Reply, HttpError>, Option<u64>) {
        let mut copies = 0;
        loop {
            let mut run = None;
            let error = match self.exchange(to, request, Fencing::By(fence), &mut run).await {
                Ok(reply) => return (Ok(reply), run),
                Err(error) => error,
            };
            let left = give_up - Instant::now();
            let is_final = match &error {
                HttpError::Foreign { .. } => false,
                // A node judges the token before it looks for an earlier copy.
                HttpError::Refused { problem, .. } if copies > 0 && matches!(problem.status, 401 | 403) => {
                    false
                }
                HttpError::Refused { .. } => run.is_some() && request.may_repeat || !fence.outlives(run),
                _ => copies == 0 || error.may_have_applied(),
            };
            match error {
                _ if is_final => return (Err(error), run),
                _ if error.wait().is_some_and(|wait| wait < left) => {}
                // A balancer gave this copy to another node, and may give the next to the right one.
                _ if error.has_code("overdue") && Instant::now() < fence.until => {
                    sleep(PAUSE_STEP * copies).await
                }
                _ if error.wait().is_some() => return (Err(error), None),
                HttpError::Foreign { reply, .. } => {
                    return (Err(to.foreign(reply, !self.call_off(to, fence).await)), None);
                }
                _ => {
                    let cause = format!("the node that may have the write was not heard ({error})");
                    return (Err(HttpError::Silent { node: to.url.clone(), cause, is_write: true }), None);
                }
            }
            copies += 1;
        }
    }

    /// Sends an empty write in the name of another. Returns whether that came first, which makes the other void.
    async fn call_off(&self, to: &Node, fence: &Fence) -> bool {
        let (nothing, mut run) =
            (Request::post("/v1/batch/delete", &BatchDelete { records: Vec::new() }), None);
        let exchange = self.exchange(to, &nothing, Fencing::By(fence), &mut run);
        let result = timeout_at(fence.until.into(), exchange).await;
        result.is_ok_and(|result| result.is_ok() || is_overdue(&result)) && !fence.outlives(run)
    }
}
