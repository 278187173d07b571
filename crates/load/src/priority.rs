//! A network does not wait its turn behind busy nodes, so the threads that stand in for one must not.

use std::process::Command;

/// Runs `start` at real-time priority, which the threads that it starts inherit. That takes privilege.
/// Without it they run as usual, and [`crate::Ring::take_lateness`] shows whether it mattered.
pub fn urgently<T: Send>(start: impl FnOnce() -> T + Send) -> T {
    let raised = || {
        let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
        let _ = Command::new("chrt").args(["--fifo", "--pid", "1", &thread]).output();
        start()
    };
    std::thread::scope(|scope| scope.spawn(raised).join().expect("it does not panic"))
}
