//! A progress bar on a terminal, and a line now and then in a log.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::words;

const STEPS: u64 = 10_000;
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Progress {
    bar: ProgressBar,
    logged: Instant,
    is_silent: bool,
}

impl Progress {
    pub fn bar() -> Progress {
        Progress::styled("{bar:30} {percent:>3}%  {msg}, {eta} left")
    }

    /// For work of unknown size.
    pub fn spinner() -> Progress {
        Progress::styled("{spinner} {msg}")
    }

    /// For a rehearsal, whose notes would come twice.
    pub fn silent() -> Progress {
        Progress { bar: ProgressBar::hidden(), logged: Instant::now(), is_silent: true }
    }

    fn styled(template: &str) -> Progress {
        let style = ProgressStyle::with_template(template).expect("the templates are constants");
        let bar = ProgressBar::new(STEPS).with_style(style).with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(200));
        Progress { bar, logged: Instant::now(), is_silent: false }
    }

    pub fn update(&mut self, share: Option<f64>, message: String) {
        if self.bar.is_hidden() && self.logged.elapsed() >= LOG_INTERVAL {
            self.logged = Instant::now();
            let percent = share.map(|share| format!("{:.0}%  ", share * 100.0)).unwrap_or_default();
            words::note(&format!("{percent}{message}"));
        }
        self.bar.set_position((share.unwrap_or(0.0) * STEPS as f64) as u64);
        self.bar.set_message(message);
    }

    pub fn note(&self, line: &str) {
        if !self.is_silent {
            self.suspend(|| words::note(line));
        }
    }

    /// Takes the bar off the screen while `work` prints.
    pub fn suspend<T>(&self, work: impl FnOnce() -> T) -> T {
        self.bar.suspend(work)
    }

    pub fn finish(&self) {
        self.bar.finish_and_clear();
    }
}
