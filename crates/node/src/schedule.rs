//! What the kernel's scheduler has noted of a thread.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ringkeep_core::Time;

const STRAIN_PERIOD: Duration = Duration::from_millis(200);
/// Of the time in which the thread ran, or waited for a CPU.
const STRAINED_SHARE: f32 = 0.3;
/// The replies that queued meanwhile come a little later.
const STRAIN_MEMORY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub ran: Duration,
    pub queued: Duration,
    pub turns: u64,
}

pub struct Schedule(Option<File>);

impl Schedule {
    pub fn of_this_thread() -> Schedule {
        Schedule(File::open("/proc/thread-self/schedstat").ok())
    }

    /// All zero on a kernel that keeps none.
    pub fn account(&self) -> Account {
        let mut bytes = [0; 64];
        let len = self.0.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
        let mut fields =
            str::from_utf8(&bytes[..len]).unwrap_or_default().split_whitespace().flat_map(str::parse);
        let [ran, queued, turns] = [(); 3].map(|()| fields.next().unwrap_or(0));
        Account { ran: Duration::from_nanos(ran), queued: Duration::from_nanos(queued), turns }
    }
}

/// How long a thread's rounds take while it is so short of processor time that its inputs queue.
pub struct Strain {
    schedule: Schedule,
    last: (Time, Account),
    rounds: u32,
    /// The latest figure, and when it lapses.
    round: (Duration, Time),
}

impl Strain {
    pub fn of_this_thread() -> Strain {
        let schedule = Schedule::of_this_thread();
        Strain { last: (Time(0), schedule.account()), schedule, rounds: 0, round: Default::default() }
    }

    /// Gives zero if there is no strain. Only a round that found inputs waiting looks, so a quiet node pays nothing.
    pub fn note_round(&mut self, now: Time, has_waiting_inputs: bool) -> Duration {
        self.rounds = self.rounds.saturating_add(1);
        if has_waiting_inputs && now - self.last.0 >= STRAIN_PERIOD {
            self.note_account(now, self.schedule.account());
        }
        if now < self.round.1 { self.round.0 } else { Duration::ZERO }
    }

    fn note_account(&mut self, now: Time, after: Account) {
        let ((then, before), rounds) =
            (std::mem::replace(&mut self.last, (now, after)), std::mem::take(&mut self.rounds));
        let busy = (after.ran + after.queued).saturating_sub(before.ran + before.queued);
        if busy > (now - then).mul_f32(STRAINED_SHARE) {
            let lately = if now < self.round.1 { self.round.0 * 3 / 4 } else { Duration::ZERO };
            self.round = ((busy / rounds.max(1)).max(lately), now + STRAIN_MEMORY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_runs_or_waits_much_of_the_time_is_strained_and_not_for_long() {
        let ms = Duration::from_millis;
        let after = |ran, queued, later| {
            let mut strain = Strain { last: Default::default(), rounds: 10, ..Strain::of_this_thread() };
            strain.note_account(Time(0) + ms(200), Account { ran: ms(ran), queued: ms(queued), turns: 0 });
            strain.note_round(Time(0) + ms(later), false)
        };
        assert_eq!([after(20, 20, 200), after(20, 160, 200), after(20, 160, 1200)], [ms(0), ms(18), ms(0)]);
    }
}
