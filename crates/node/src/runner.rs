//! A node's life: joining, then one boot after another until it stops or leaves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringkeep_core::{Failure, Request, Response, Status, Stop};
use ringkeep_net::{Authority, Identity, Invitation};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::allowance::Allowance;
use crate::args::Args;
use crate::courier::Courier;
use crate::error::Error;
use crate::folder::{Folder, Stage};
use crate::handle::{Command, Handle, Inbox};
use crate::life::{DEADLINE_MARGIN, Life, while_down};
use crate::seeds::Backoff;
use crate::storage::IntakePolicy;
use crate::{notice_log, trim};

/// After a boot this long, the next fault is a new one.
const HEALTHY_BOOT: Duration = Duration::from_secs(60);
/// Requests wait this long for the run that follows lost time, and are then refused.
const RENEWAL_MAX: Duration = Duration::from_secs(2);
const FAREWELL: Duration = Duration::from_secs(2);

pub struct Runner {
    life: Life,
    inbox: Inbox,
}

impl Runner {
    /// Locks the data folder and checks the flags against it. Call it on the runtime that will use the handle.
    pub fn new(args: Args) -> Result<(Runner, Handle), Error> {
        let can_join = args.invite.is_some() && !args.join.is_empty();
        let folder = if can_join { Folder::open_or_create(&args.data)? } else { Folder::open(&args.data)? };
        match folder.state.stage {
            Stage::Joining if !can_join => return Err(Error::NotJoined(args.data)),
            Stage::Gateway if !can_join && !args.gateway => return Err(Error::NotJoined(args.data)),
            Stage::Founding | Stage::Member if args.gateway => return Err(Error::NotAGateway(args.data)),
            Stage::Left => return Err(Error::Left(args.data)),
            Stage::Key => return Err(Error::Foreign(args.data)),
            // After a boot, its state and its store have that ring's lineage.
            Stage::Joining if folder.state.boots == 0 => {}
            // A member may have thrown its invitation away.
            _ => {
                let ring = Identity::load(&args.data.join(Identity::FILE))?.ring();
                if args
                    .invite
                    .iter()
                    .flat_map(|path| Invitation::load(path))
                    .any(|given| given.ring() != ring)
                {
                    return Err(Error::OtherRing(args.data));
                }
            }
        }
        if args.gateway && crate::crew::lanes() > 0 {
            crate::huge_pages::ask_for();
        }
        let (handle, inbox) = Handle::new(args.deadline - DEADLINE_MARGIN);
        inbox.update_report(|report| (report.gateway, report.disk_cap) = (args.gateway, Some(args.max_disk)));
        look_for_authority_key(&folder, &inbox);
        if args.table_capacity.is_some() {
            tracing::warn!(
                "--table-capacity and RINGKEEP_TABLE_CAPACITY are ignored: a node lists every peer"
            );
        }
        let (policy, board) = (IntakePolicy::new(args.max_disk), Arc::clone(&inbox.board));
        let allowance = Allowance::load(&folder.path, args.max_traffic);
        inbox.update_report(|report| {
            (report.traffic_cap, report.month_bytes_sent) = (args.max_traffic, allowance.sent())
        });
        Ok((
            Runner {
                life: Life {
                    ring_time: None,
                    last_table: Default::default(),
                    was_member: folder.state.stage == Stage::Member,
                    args,
                    allowance,
                    folder,
                    policy,
                    board,
                    handle: handle.clone(),
                    courier: Courier::spawn(),
                    mapping: Default::default(),
                },
                inbox,
            },
            handle,
        ))
    }

    /// Runs the protocol on this thread until the node has left, or `stop` turns true. Another serves its streams.
    pub fn run(self, stop: watch::Receiver<bool>) -> Result<(), Error> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("streams").on_thread_park(trim::now_and_then);
        let runtime = builder.enable_all().build().map_err(Error::at(&self.life.args.data))?;
        runtime.spawn(notice_log::follow(self.life.handle.clone()));
        let ended = runtime.block_on(self.live_and_end(stop));
        // Not a drop, which would wait for a hung disk or name lookup.
        runtime.shutdown_background();
        ended
    }

    async fn live_and_end(mut self, stop: watch::Receiver<bool>) -> Result<(), Error> {
        let ended = self.live(stop).await;
        self.inbox.set_ready(false);
        self.inbox.commands.close();
        while let Ok(command) = self.inbox.commands.try_recv() {
            command.refuse(Failure::Stopping);
        }
        self.life.mapping.remove().await;
        ended
    }

    async fn live(&mut self, mut stop: watch::Receiver<bool>) -> Result<(), Error> {
        let Runner { life, inbox, .. } = self;
        let Some(link) = while_down(inbox, &mut stop, Failure::NotJoined, life.first_link()).await else {
            return Ok(());
        };
        let (mut link, mut fault, mut backoff) = (link?, None, Backoff::new());
        loop {
            let began = Instant::now();
            let (ended, disk) = life.boot(link, fault.is_some(), inbox, stop.clone()).await;
            inbox.set_ready(false);
            if began.elapsed() > HEALTHY_BOOT {
                backoff = Backoff::new();
            }
            let cause = match ended {
                Stop::ShutDown => return Ok(()),
                Stop::Left => {
                    life.mark_left()?;
                    if look_for_authority_key(&life.folder, inbox) {
                        tracing::warn!(
                            "keep the data folder until `ringkeep authority backup` has copied its authority key"
                        );
                    }
                    inbox.update_report(|report| report.has_left = true);
                    say_left(inbox).await;
                    return Ok(());
                }
                Stop::Duplicate(_) => return Err(Error::Stopped(ended)),
                Stop::LostTime => {
                    inbox.note_put_back();
                    tracing::warn!("{ended}; it starts a new run");
                    // Otherwise the next run could not tell how long these have waited.
                    if life.ring_time.is_some() {
                        inbox.hold(RENEWAL_MAX);
                    }
                    let Some(next) =
                        while_down(inbox, &mut stop, Failure::Unavailable, life.renew(disk)).await
                    else {
                        return Ok(());
                    };
                    (link, fault) = (next, None);
                    continue;
                }
                Stop::Disk(error) => fault.insert(error),
            };
            let mending = life.mend(cause, disk, &mut backoff);
            let Some(mended) = while_down(inbox, &mut stop, Failure::Unavailable, mending).await else {
                return Ok(());
            };
            link = mended;
        }
    }
}

/// It may be the ring's only one, so `leave` must not let the folder be thrown away.
fn look_for_authority_key(folder: &Folder, inbox: &Inbox) -> bool {
    let has_key = folder.path.join(Authority::FILE).exists();
    inbox.update_report(|report| report.has_authority_key = has_key);
    has_key
}

/// Stays a moment, so that `ringkeep leave` can tell a finished handover from a crash.
async fn say_left(inbox: &mut Inbox) {
    let status = inbox.board.report().last_status;
    if status.as_ref().is_some_and(|status| status.has_set_aside) {
        tracing::warn!(
            "keep the data folder: it may have the last copy of records, which `ringkeep set-aside` saves"
        );
    }
    let status = status.map(|status| Status { ready: false, leaving: true, ranges: Vec::new(), ..status });
    let answering = async {
        while let Some(command) = inbox.commands.recv().await {
            match (command, &status) {
                (Command::Call(Request::Inspect(None), _, reply), Some(status)) => {
                    reply.send(Ok(Response::Status(Box::new(status.clone()))));
                }
                (command, _) => command.refuse(Failure::Stopping),
            }
        }
    };
    let _ = timeout(FAREWELL, answering).await;
}
