//! What a long-running command needs from the operating system.

use std::io;
use std::os::fd::AsFd;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};

/// Prints a line. A reader that has gone away is no reason to stop a ring.
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stdout(), $($words)*);
    }};
}
pub(crate) use say;

/// Polled more often, the sockets of a busy node would never let it run out of tasks.
const TASKS_A_POLL: u32 = 1024;

pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    block_on_resting(1, || (), work)
}

/// Calls `rest` whenever no task is ready.
pub fn block_on_resting<T>(
    threads: usize,
    rest: fn(),
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut builder = match threads {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    builder.worker_threads(threads).thread_name("ports");
    let runtime = builder.enable_all().event_interval(TASKS_A_POLL).on_thread_park(rest).build()?;
    let result = runtime.block_on(work);
    // Not a drop, which would wait for a hung disk or name lookup.
    runtime.shutdown_background();
    result
}

/// Resolves at SIGTERM or Ctrl-C. The signals are caught from this call on.
pub fn interruption() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Resolves once the pipe on standard input closes, as it does however the process at its other end dies.
pub async fn parent_gone() {
    let pipe = io::stdin().as_fd().try_clone_to_owned().and_then(pipe::Receiver::from_owned_fd);
    let Ok(pipe) = pipe else { return };
    while pipe.readable().await.is_ok() && !matches!(pipe.try_read(&mut [0; 64]), Ok(0)) {}
}

/// The usual soft limit of 1,024 is fewer than a node's clients and streams may need.
pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// A static glibc would load the host's name-service plug-ins, which are built for another glibc and may crash it.
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
#[expect(unsafe_code, reason = "glibc offers this only as a C call")]
pub fn use_built_in_name_services() {
    use std::ffi::{c_char, c_int};
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
    }
    for (database, services) in [(c"hosts", c"files dns"), (c"passwd", c"files")] {
        // SAFETY: both strings are terminated and static, and no other thread has started.
        unsafe { __nss_configure_lookup(database.as_ptr(), services.as_ptr()) };
    }
}
