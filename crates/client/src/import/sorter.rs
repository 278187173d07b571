//! One thread reads the input into a [`Pile`], while another gives out the pile before it.
//!
//! A pile grows only for as long as the ring has other work, so a pipe streams, however slow it is.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::ensure;
use tokio::sync::mpsc;

use super::audit::Audit;
use super::earlier::Earlier;
use super::feed::Feed;
use super::ledger::{Entry, Mark};
use super::pile::{Pile, Plan, Sorted};
use super::resume::Done;
use crate::export::Spool;

/// How long a pile may grow although it is wanted.
const PIPE_LINGER: Duration = Duration::from_millis(100);
/// Nobody waits for a file's first lines, and a short file is then one pile. It also waits for long turns.
const FILE_LINGER: Duration = Duration::from_secs(1);
/// With the record limit of 1 MiB, these bound what waits for the ledger.
const FED_RECORDS_MAX: usize = 128;
const FED_BYTES_MAX: usize = 256 << 10;
const QUEUED_MAX: usize = 16;
const UNPOISONED: &str = "nothing panics under this lock";

#[derive(Default)]
pub struct Fed {
    pub entries: Vec<Entry>,
    pub after: Mark,
    /// With the first records of a sorted pile.
    pub sorted: Option<Sorted>,
}

#[derive(Default)]
struct State {
    pile: Option<Pile>,
    /// How reading has ended.
    ending: Option<anyhow::Result<()>>,
    is_unwanted: bool,
}

impl State {
    fn is_complete(&self) -> bool {
        self.ending.is_some() || self.pile.as_ref().is_some_and(|pile| pile.is_complete)
    }
}

#[derive(Default)]
struct Table {
    state: Mutex<State>,
    changed: Condvar,
    is_file: bool,
}

impl Table {
    fn wait_until(&self, is_ready: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        self.changed.wait_while(self.state.lock().expect(UNPOISONED), |it| !is_ready(it)).expect(UNPOISONED)
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock().expect(UNPOISONED));
        self.changed.notify_all();
    }

    /// Takes all the records, for as long as they are those of which an interrupted run has done `start`.
    fn fill(&self, feed: &mut Feed, start: &Done, plan: Plan) -> anyhow::Result<()> {
        let spool = Arc::new(Spool::temporary());
        loop {
            let next = feed.next()?;
            ensure!(
                start.fits(feed.mark, next.is_none()),
                "this input does not begin like the one whose import was interrupted; pass --restart"
            );
            let mut state = self.wait_until(|it| !it.is_complete() || it.is_unwanted);
            let Some(row) = next.filter(|_| !state.is_unwanted) else { return Ok(()) };
            let (is_new, plan) = (state.pile.is_none(), || start.plan_at(row.mark).unwrap_or(plan));
            let pile = state.pile.get_or_insert_with(|| Pile::new(plan(), row.mark, &spool));
            pile.add(row, feed.mark)?;
            if is_new || pile.is_complete {
                self.changed.notify_all();
            }
        }
    }

    /// What was read before an error comes before that error.
    fn take(&self) -> anyhow::Result<Option<Pile>> {
        let state =
            self.wait_until(|it| it.ending.is_some() || it.pile.as_ref().is_some_and(Pile::may_be_sent));
        let linger = if self.is_file { FILE_LINGER } else { PIPE_LINGER };
        let (mut state, _) =
            self.changed.wait_timeout_while(state, linger, |it| !it.is_complete()).expect(UNPOISONED);
        while self.is_file && !state.is_complete() && !state.pile.as_ref().is_some_and(Pile::has_long_turns) {
            (state, _) = self.changed.wait_timeout(state, PIPE_LINGER).expect(UNPOISONED);
        }
        self.changed.notify_all();
        match state.pile.take().filter(Pile::may_be_sent) {
            Some(pile) => Ok(Some(pile)),
            None => state.ending.take().transpose().map(|_| None),
        }
    }

    fn give_out(&self, mut earlier: Earlier, to: &mpsc::Sender<anyhow::Result<Fed>>) -> anyhow::Result<()> {
        let send = |fed| to.blocking_send(Ok(fed)).map_err(|_| anyhow::anyhow!("the import has stopped"));
        while let Some(pile) = self.take()? {
            let (mut fed, mut bytes) = (Fed { sorted: pile.sorted(), ..Fed::default() }, 0);
            pile.give_out(earlier.mode, |row, mark, after| {
                if fed.entries.len() >= FED_RECORDS_MAX || bytes >= FED_BYTES_MAX {
                    send(std::mem::take(&mut fed))?;
                    bytes = 0;
                }
                let entry = earlier.entry(row, mark)?;
                (bytes, fed.after) = (bytes + entry.len(), after);
                fed.entries.push(entry);
                Ok(())
            })?;
            send(fed)?;
        }
        Ok(())
    }
}

/// `plan` is for the records that no interrupted run has come to.
pub fn spawn(
    mut feed: Feed,
    start: Done,
    earlier: Earlier,
    plan: Plan,
    is_file: bool,
) -> (mpsc::Receiver<anyhow::Result<Fed>>, JoinHandle<Audit>) {
    let ((sender, receiver), table) =
        (mpsc::channel(QUEUED_MAX), Arc::new(Table { is_file, ..Table::default() }));
    let reading = std::thread::spawn({
        let table = Arc::clone(&table);
        move || {
            let ending = table.fill(&mut feed, &start, plan);
            table.change(|state| state.ending = Some(ending));
            feed.audit
        }
    });
    std::thread::spawn(move || {
        if let Err(error) = table.give_out(earlier, &sender) {
            table.change(|state| state.is_unwanted = true);
            let _ = sender.blocking_send(Err(error));
        }
    });
    (receiver, reading)
}
