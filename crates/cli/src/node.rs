//! `ringkeep node`: the ring on one thread and the client ports on another, so that a disk which hangs the
//! first still leaves the second to say so.

use std::ffi::OsString;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use clap::{CommandFactory, Parser};
use futures_util::future::{FusedFuture, FutureExt};
use ringkeep_api::{Server, StartError};
use ringkeep_node::{Folder, Runner};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{oneshot, watch};
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::NonBlockingBuilder;

use crate::config_file::ConfigFile;
use crate::process;

/// A log that is not being read loses the lines after these, and stops nothing.
const LOG_LINES_MAX: usize = 1024;
const PORT_THREADS_MAX: usize = 6;
/// 68,000 requests a second have about 10,000 in flight across an internet.
const GATEWAY_CLIENTS: u32 = 16_384;
/// Longer than a working node takes to stop.
const STOP_WAIT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  ringkeep node --data ./founder                  # after `ringkeep init --data ./founder`
  ringkeep node --data ./node --invite ring.invite --join seed.example.org:7402
  ringkeep node --config /etc/ringkeep/node.toml

The same command restarts the node. SIGTERM or Ctrl-C stops it and keeps its data; to go for good, use \
`ringkeep leave`. SIGHUP reads the token and TLS files again.")]
pub struct Args {
    #[command(flatten)]
    pub node: ringkeep_node::Args,
    #[command(flatten)]
    config: ConfigFile,
    /// How much to log to standard error: off, error, warn, info, debug or trace
    #[arg(long, env = "RINGKEEP_LOG", value_name = "LEVEL", default_value = "info")]
    log: LevelFilter,
    /// Once the node has left the ring, wait idle instead of exiting. For a container that is always restarted
    #[arg(long, env = "RINGKEEP_IDLE_AFTER_LEAVING")]
    idle_after_leaving: bool,
    /// Stop when the pipe on standard input closes
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    clients: ringkeep_api::Args,
}

impl Args {
    /// A gateway gives its clients half of its cores, which HTTP can use. Any other node stays small.
    pub fn port_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        if self.node.gateway { (cores / 2).clamp(1, PORT_THREADS_MAX) } else { 1 }
    }
}

/// The client ports that a node with these flags would have, in this environment.
pub fn client_ports(flags: &[OsString]) -> anyhow::Result<ringkeep_api::Args> {
    #[derive(Parser)]
    enum Line {
        Node(Args),
    }
    let line = ["ringkeep".into(), "node".into()].into_iter().chain(flags.iter().cloned()).collect();
    let Line::Node(args) = Line::parse_from(crate::config_file::expand(Line::command(), line)?);
    Ok(args.clients)
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let interruption = process::interruption()?;
    let hang_ups = signal(SignalKind::hangup())?;
    let (log, _flushed_on_drop) = NonBlockingBuilder::default()
        .buffered_lines_limit(LOG_LINES_MAX)
        .thread_name("log")
        .finish(std::io::stderr());
    let logger = tracing_subscriber::fmt().with_writer(log).log_internal_errors(false);
    logger.with_target(false).with_max_level(args.log).init();
    process::raise_open_file_limit();

    let (data, idles) = (args.node.data.clone(), args.idle_after_leaving);
    let must_idle = || idles && Folder::has_left(&data).unwrap_or(false);
    let mut interruption = pin!(interruption.fuse());
    if !must_idle() {
        serve(args, &mut interruption, hang_ups).await?;
    }
    if !interruption.is_terminated() && must_idle() {
        tracing::info!("this node has left the ring, and waits to be stopped");
        interruption.await;
    }
    Ok(())
}

async fn serve(
    mut args: Args,
    interruption: impl Future<Output = ()>,
    hang_ups: Signal,
) -> anyhow::Result<()> {
    args.clients.max_clients = args.clients.max_clients.or(args.node.gateway.then_some(GATEWAY_CLIENTS));
    let (runner, handle) = Runner::new(args.node)?;
    let server = Server::bind(&args.clients)?;
    if let Some(addr) = server.http_addr() {
        tracing::info!("HTTP and the status page are on {addr}");
    }
    if let Some(addr) = server.resp_addr() {
        tracing::info!("the Redis protocol is on {addr}");
    }

    let (stop, stopped) = watch::channel(false);
    let (end, ended) = oneshot::channel();
    let ring = move || end.send(runner.run(stopped).map_err(anyhow::Error::from));
    std::thread::Builder::new().name("ring".into()).spawn(ring)?;
    let (close_ports, ports_closed) = oneshot::channel::<()>();
    tokio::spawn(reload_on(hang_ups, server.reloader()));
    let serving = tokio::spawn(server.serve(handle, async { drop(ports_closed.await) }));

    let overdue = async {
        tokio::select! {
            () = interruption => {}
            () = process::parent_gone(), if args.supervised => {}
        }
        stop.send_replace(true);
        tokio::time::sleep(STOP_WAIT).await;
    };
    let result = tokio::select! {
        result = ended => result.context("the node crashed")?,
        () = overdue => {
            tracing::warn!("stopped without a handover, as the disk does not answer");
            Ok(())
        }
    };
    drop(close_ports);
    serving.await?;
    result
}

async fn reload_on(
    mut hang_ups: Signal,
    reload: impl Fn() -> Result<(), StartError> + Clone + Send + 'static,
) {
    while hang_ups.recv().await.is_some() {
        match tokio::task::spawn_blocking(reload.clone()).await {
            Ok(Ok(())) => tracing::info!("read the token and TLS files again"),
            Ok(Err(error)) => tracing::error!("the old tokens or certificate stay in force: {error}"),
            Err(_) => break,
        }
    }
}
