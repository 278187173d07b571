//! Lets a client say when its write becomes void, on this node's own clock. Nothing else bounds a wait in a proxy or in
//! the network, which the node can't see. Before that time, a write's ID makes its second copy void.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use ringkeep_core::Failure;
use ringkeep_json::fence::{CLOCK_HEADER, DEADLINE_HEADER, Reading, UNTIL_HEADER, WRITE_ID_HEADER};
use ringkeep_node::Moment;

use super::refusal::Refusal;
use super::write_ids::WriteIds;
use crate::access::TokenDigest;

const FENCE_TIME_MAX: Duration = Duration::from_secs(3600);
/// What the clock gains as its node is first ready. A pause before then goes unseen, so earlier fences must be void.
const FIRST_LEAP: Duration = Duration::from_secs(24 * 3600);
const ERAS_KEPT: usize = 4096;
const ERA_MIN: Duration = Duration::from_millis(100);

/// A fence does not say when its reading was given, and a peer of 0.3.0 that has restarted since can't vouch for it.
/// So the clock then leaps again, into a new *era*. A fence shows its era, and is read by that era's clock.
#[derive(Clone, Copy, Default)]
struct Era {
    /// Since the origin.
    began: Duration,
    leaps: Duration,
    witness_changes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Fence {
    pub until: Moment,
    /// Its reading was given no earlier.
    pub read_after: Moment,
}

pub(super) struct Clock {
    /// The latest first.
    eras: Mutex<VecDeque<Era>>,
    first_run: u64,
    put_back_at: Box<dyn Fn() -> Option<Moment> + Send + Sync>,
    has_been_ready: Box<dyn Fn() -> bool + Send + Sync>,
    origin: Moment,
    writes: Mutex<WriteIds>,
}

impl Clock {
    pub fn new(
        has_been_ready: impl Fn() -> bool + Send + Sync + 'static,
        put_back_at: impl Fn() -> Option<Moment> + Send + Sync + 'static,
    ) -> Clock {
        let has_been_ready = Box::new(has_been_ready);
        Clock {
            eras: Mutex::new([Era::default()].into()),
            first_run: fastrand::u64(..),
            put_back_at: Box::new(put_back_at),
            has_been_ready,
            origin: Moment::now(),
            writes: Mutex::default(),
        }
    }

    /// The writes' IDs go back with the memory, so the fences that they back must end. So does a random generator's
    /// state, which would name each return to one snapshot alike.
    fn run(&self) -> u64 {
        self.first_run ^ ((self.put_back_at)().unwrap_or_default() - Moment::default()).as_nanos() as u64
    }

    fn leap(&self) -> Duration {
        if (self.has_been_ready)() { FIRST_LEAP } else { Duration::ZERO }
    }

    pub fn tell(&self, deadline: Duration, witness_changes: u64, headers: &mut HeaderMap) {
        let mut eras = self.eras.lock().unwrap_or_else(PoisonError::into_inner);
        let (now, last) = (self.origin.elapsed(), eras[0]);
        if witness_changes > last.witness_changes && now >= last.began + ERA_MIN && (self.has_been_ready)() {
            eras.truncate(ERAS_KEPT - 1);
            eras.push_front(Era { began: now, leaps: last.leaps + FIRST_LEAP, witness_changes });
        }
        let reading = Reading { run: self.run(), time: now + self.leap() + eras[0].leaps }.to_string();
        headers.insert(CLOCK_HEADER, reading.try_into().expect("a reading is printable"));
        headers.insert(DEADLINE_HEADER, HeaderValue::from(deadline.as_millis() as u64));
    }

    /// A proxy may send a write twice. Its first copy may have been applied, so the second's outcome is unknown,
    /// whatever has become of its token.
    pub fn refuse_second_copy(
        &self,
        headers: &HeaderMap,
        token: impl FnOnce() -> TokenDigest,
        is_admitted: bool,
    ) -> Result<(), Refusal> {
        let Some(id) = headers.get(WRITE_ID_HEADER) else { return Ok(()) };
        let id = id.to_str().ok().and_then(|id| u64::from_str_radix(id, 16).ok());
        let (id, limit) = match (id, self.limit_in(headers)) {
            (Some(id), Ok(Some(Fence { until: limit, .. }))) if limit - Moment::now() <= FENCE_TIME_MAX => {
                (id, limit)
            }
            // It is refused for its fence, as every copy is.
            (_, Err(_)) => return Ok(()),
            _ if !is_admitted => return Ok(()),
            _ => {
                return Err(Refusal::bad_request(format!(
                    "{WRITE_ID_HEADER} takes up to 16 hexadecimal digits, and needs {UNTIL_HEADER} within an hour"
                )));
            }
        };
        let write = ((limit - self.origin).as_millis() as u64, id);
        let mut writes = self.writes.lock().unwrap_or_else(PoisonError::into_inner);
        let is_first = match is_admitted {
            true => writes.take(token(), write, self.origin.elapsed()),
            false => writes.turn_away(token(), write),
        };
        if is_first {
            return Ok(());
        }
        let Refusal(mut problem) = Failure::OutcomeUnknown.into();
        problem.detail =
            "another copy of this write may take effect: its ID has come before, or too many writes \
            have fences as far ahead for the node to tell"
                .into();
        Err(Refusal(problem))
    }

    /// The time that a request names, if any. One that was meant for another run or node may be of any age.
    pub fn limit_in(&self, headers: &HeaderMap) -> Result<Option<Fence>, Refusal> {
        if !headers.contains_key(UNTIL_HEADER) {
            return Ok(None);
        }
        let lines = headers.get_all(UNTIL_HEADER).into_iter().map(|line| line.to_str().unwrap_or_default());
        let readings: Result<Vec<Reading>, _> =
            lines.flat_map(|line| line.split(',')).map(str::parse).collect();
        let readings = readings.map_err(|_| {
            Refusal::bad_request(format!("{UNTIL_HEADER} takes times in the form of {CLOCK_HEADER}"))
        })?;
        let own = readings.iter().filter(|reading| reading.run == self.run()).map(|reading| reading.time);
        let time = own.min().and_then(|time| time.checked_sub(self.leap())).ok_or(Failure::Overdue)?;
        let eras = self.eras.lock().unwrap_or_else(PoisonError::into_inner);
        // One that was void when it was made is a little before its reading.
        let era =
            eras.iter().find(|era| time + FENCE_TIME_MAX >= era.began + era.leaps).ok_or(Failure::Overdue)?;
        Ok(Some(Fence {
            until: self.origin + time.saturating_sub(era.leaps),
            read_after: self.origin + era.began,
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;
    use crate::http::write_ids::WRITES_KEPT;

    fn is_taken(clock: &Clock, millis: u64, id: &str) -> bool {
        let until = Reading { run: clock.run(), time: Duration::from_millis(millis) }.to_string();
        let headers = [(UNTIL_HEADER, &*until), (WRITE_ID_HEADER, id)];
        let headers = headers.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        clock.refuse_second_copy(&HeaderMap::from_iter(headers), TokenDigest::default, true).is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_fence_keeps_its_time_and_shows_whether_it_is_older_than_a_peers_restart() {
        let (clock, second) = (Clock::new(|| true, || None), Duration::from_secs(1));
        let mut fences = Vec::new();
        for witness_changes in [0, 1, 1, 2] {
            tokio::time::advance(second).await;
            let mut told = HeaderMap::new();
            clock.tell(Duration::ZERO, witness_changes, &mut told);
            let Reading { run, time } = told[CLOCK_HEADER].to_str().unwrap().parse().unwrap();
            let until = Reading { run, time: time + 10 * second }.to_string();
            fences.push(HeaderMap::from_iter([(UNTIL_HEADER.parse().unwrap(), until.parse().unwrap())]));
        }
        let read = fences.iter().filter_map(|fence| clock.limit_in(fence).ok()?);
        let seconds =
            read.map(|it| [it.read_after, it.until].map(|at| (at - clock.origin).as_secs_f32().round()));
        assert_eq!(Vec::from_iter(seconds), [[0., 11.], [2., 12.], [2., 13.], [4., 14.]]);
    }

    #[test]
    fn a_fence_from_before_the_node_was_ready_is_void_afterwards() {
        static IS_READY: AtomicBool = AtomicBool::new(false);
        let clock = Clock::new(|| IS_READY.load(Ordering::Relaxed), || None);
        let fence = || {
            let mut told = HeaderMap::new();
            clock.tell(Duration::ZERO, 0, &mut told);
            let Reading { run, time } = told[CLOCK_HEADER].to_str().unwrap().parse().unwrap();
            let until = Reading { run, time: time + Duration::from_secs(10) }.to_string();
            HeaderMap::from_iter([(UNTIL_HEADER.parse().unwrap(), until.parse().unwrap())])
        };
        let stands = |fence| matches!(clock.limit_in(fence), Ok(Some(limit)) if limit.until > Moment::now());
        let early = fence();
        assert!(stands(&early));
        IS_READY.store(true, Ordering::Relaxed);
        let late = fence();
        assert!(!stands(&early) && stands(&late));
    }

    #[test]
    fn no_write_is_taken_up_twice_however_many_come_between() {
        let clock = Clock::new(|| false, || None);
        let is_nth_taken = |nth: u64| is_taken(&clock, nth / 8, &format!("{nth:x}"));
        let all = 0..WRITES_KEPT as u64 + 10;
        let is_far_one_taken = || is_taken(&clock, 600_000, "a");
        assert!(is_far_one_taken() && all.clone().all(is_nth_taken));
        assert!(!is_far_one_taken() && !all.clone().any(is_nth_taken));
        assert!(is_taken(&clock, (all.end - 1) / 8, "b"));
        assert!(!is_taken(&clock, all.end, "no digits"));
        assert!(!is_taken(&clock, 2 * FENCE_TIME_MAX.as_millis() as u64, "a"));
    }

    #[test]
    fn writes_with_far_fences_leave_room_for_others() {
        let clock = Clock::new(|| false, || None);
        let mut kept = 0;
        for (millis, room, nearer) in [(600_000, WRITES_KEPT / 4, 30_000), (40_000, WRITES_KEPT / 2, 10_000)]
        {
            let ids = std::mem::replace(&mut kept, room + 2)..room;
            assert!(ids.into_iter().all(|id| is_taken(&clock, millis, &format!("{id:x}"))));
            assert!(is_taken(&clock, millis + 1, "a") && !is_taken(&clock, millis + 2, "a"));
            assert!(is_taken(&clock, nearer, "a"));
        }
    }
}
