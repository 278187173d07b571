//! Scans take turns, so that a node reads about one page before it looks at its other inputs again.

use std::collections::VecDeque;
use std::time::Duration;

use super::requests::Job;
use crate::replica::env::Env;
use crate::replica::transfer::pages::BRIEF_READ_RECORDS;
use crate::types::{Time, ms};
use crate::wire::Outcome;

/// After a scan has had to wait, pages are brief for so long.
const CROWDED_TIME: Duration = ms(100);
/// One that finds no room is asked for again.
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Turns {
    waiting: VecDeque<Job>,
    /// In this turn.
    records_read: usize,
    pub is_taken: bool,
    crowded_until: Time,
}

impl Turns {
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    pub fn note_read(&mut self, env: &Env, records: usize) {
        self.records_read += records;
        self.is_taken =
            self.records_read >= BRIEF_READ_RECORDS.min(env.cx.config.tuning.page_records_max as usize);
    }

    pub fn wait(&mut self, env: &mut Env, job: Job) {
        self.crowded_until = env.cx.now + CROWDED_TIME;
        let asker = |job: &Job| (job.client.sender, job.client.serial);
        if self.waiting.len() < WAITING_MAX && self.waiting.iter().all(|other| asker(other) != asker(&job)) {
            job.client.tell(env, Outcome::PageComing { len: 0 });
            self.waiting.push_back(job);
        }
    }

    /// The scan that has waited longest, if this turn has room for it.
    pub fn next(&mut self) -> Option<Job> {
        if self.is_taken { None } else { self.waiting.pop_front() }
    }

    pub fn begin(&mut self) {
        (self.records_read, self.is_taken) = (0, false);
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }
}
