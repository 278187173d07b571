//! Keeps refusals from taking the processor that an overloaded node needs for serving.
//!
//! Over HTTP a refusal costs half as much as an answer, and frees its client to send the next. So only a few are given
//! at once. Other requests wait here, which costs nothing, and are served if there is room by then.

use std::sync::Mutex;
use std::sync::PoisonError;
use std::time::Duration;

use ringkeep_node::{Deadline, Moment};

const REFUSAL_GAP: Duration = Duration::from_millis(5);
const BURST_TIME: Duration = Duration::from_secs(1);
/// A request waits here for this part of its time at most, and looks for room about so often.
const WAIT_PARTS: u32 = 5;
const LOOKS: u32 = 4;

#[derive(Default)]
pub(crate) struct Lobby {
    /// When the refusals so far would have been given, if they were evenly apart.
    refused_until: Mutex<Moment>,
}

impl Lobby {
    /// For a request that the node `is_too_busy` for. Returns whether it no longer is.
    pub async fn wait(&self, deadline: Deadline, is_too_busy: impl Fn() -> bool) -> bool {
        if self.may_refuse_at_once() {
            return false;
        }
        let patience = (deadline.answer_by - deadline.arrived) / WAIT_PARTS;
        let give_up_at = deadline.arrived + patience;
        while !give_up_at.left().is_zero() {
            let pause = (patience / LOOKS).mul_f32(0.5 + fastrand::f32());
            tokio::time::sleep(pause.min(give_up_at.left())).await;
            if !is_too_busy() {
                return true;
            }
        }
        false
    }

    fn may_refuse_at_once(&self) -> bool {
        let (mut until, now) =
            (self.refused_until.lock().unwrap_or_else(PoisonError::into_inner), Moment::now());
        let may = *until < now;
        if may {
            *until = (*until).max(now - BURST_TIME) + REFUSAL_GAP;
        }
        may
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_refused_a_few_at_once_and_the_rest_get_in_if_room_comes_in_time() {
    for (busy_for, admitted) in [(1, 700..=800), (3, 0..=0)] {
        let (lobby, deadline) = (Lobby::default(), Deadline::within(Duration::from_secs(10)));
        let is_too_busy = || deadline.arrived.elapsed().as_secs() < busy_for;
        let ends = futures_util::future::join_all((0..1000).map(|_| lobby.wait(deadline, is_too_busy))).await;
        assert!(admitted.contains(&ends.iter().filter(|is_in| **is_in).count()));
        assert!(deadline.arrived.elapsed().as_secs() < 3);
    }
}
