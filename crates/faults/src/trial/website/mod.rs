//! A gateway as an archive runs it: with TLS, a token, HTTP/2 and its lanes open.

mod archivist;
mod editors;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use ringkeep_load::load::http2::Tls;
use ringkeep_load::{Failure, History, Load, LoadOptions, Protocol, Record, Targets, Workload};

use super::traffic::HOT_KEYS;
use super::{HEALING, Trial};
use crate::audit::{RETRYING, Service};

const TOKEN: &str = "the-token-of-the-website";
const CERTIFICATE: &str = "gateway.crt";
/// Of every key that stays out of the history.
const PREFIX: &str = "website-";

/// All that a client needs to reach the gateway.
#[derive(Clone)]
struct Door {
    addr: SocketAddr,
    tls: Tls,
    binary: PathBuf,
    dir: PathBuf,
    /// Counts both ends of each restart, so it is odd during one.
    restarts: Arc<AtomicU32>,
}

struct Visitors {
    is_over: Arc<AtomicBool>,
    loads: [Load; 2],
    editors: JoinHandle<Result<Vec<editors::Visit>>>,
    archivist: JoinHandle<Result<usize>>,
}

pub struct Website {
    gateway: usize,
    door: Door,
    visitors: Option<Visitors>,
    visits: Vec<editors::Visit>,
    /// How many the archivist compared.
    exports: usize,
    errors: Vec<anyhow::Error>,
}

impl Website {
    /// Does not wait, since commands and keyed writes go on until the ring is back.
    pub fn stop_traffic(&self) {
        let Some(Visitors { is_over, loads, .. }) = &self.visitors else { return };
        is_over.store(true, Relaxed);
        loads.iter().for_each(Load::cease);
    }

    fn await_visitors(&mut self, history: &mut History) {
        self.stop_traffic();
        let Some(Visitors { loads, editors, archivist, .. }) = self.visitors.take() else { return };
        loads.into_iter().for_each(|load| history.extend(load.finish()));
        let visited = editors.join().expect("an editor does not panic").map(|it| self.visits.extend(it));
        let compared = archivist.join().expect("the archivist does not panic").map(|it| self.exports += it);
        self.errors.extend([visited, compared].into_iter().filter_map(Result::err));
    }

    /// The requests for counters and sets, to be held to promises 4 and 9.
    pub fn edits(&self) -> impl Iterator<Item = &Record> {
        self.visits.iter().map(|visit| &visit.record)
    }
}

impl Trial {
    pub(super) fn open_website(&mut self) -> Result<()> {
        let gateway = self.ring.create_gateway()?;
        self.ring.private_gateway = Some(gateway);
        let addr = self.spec(gateway).endpoint.http;
        let made = rcgen::generate_simple_self_signed([addr.ip().to_string()])?;
        for (flag, name, text) in [
            ("--tls-cert", CERTIFICATE, made.cert.pem()),
            ("--tls-key", "gateway.key", made.signing_key.serialize_pem()),
            ("--token-file", "gateway.token", TOKEN.into()),
        ] {
            let path = self.path(name);
            std::fs::write(&path, text)?;
            self.spec(gateway).args.extend([flag.into(), path.display().to_string()]);
        }
        let (binary, dir) = (self.binary.clone(), self.ring.options.dir.clone());
        let door = Door { addr, tls: Tls::trusting(made.cert.der())?, binary, dir, restarts: Arc::default() };
        self.start(gateway)?;
        self.within(HEALING, "the gateway is ready", |_| editors::check_ready(&door))?;
        self.website = Some(Website {
            gateway,
            door,
            visitors: None,
            visits: Vec::new(),
            exports: 0,
            errors: Vec::new(),
        });
        Ok(())
    }

    /// Plain and keyed requests race with the other clients' for the hot keys.
    pub(super) fn start_website_traffic(&mut self) {
        let Some(mut website) = self.website.take() else { return };
        let targets = Targets::default();
        targets.add_unprobed(self.spec(website.gateway).endpoint);
        let ranking = Some((0..HOT_KEYS).collect());
        let plain = LoadOptions {
            protocol: Protocol::Http2,
            token: Some(TOKEN.into()),
            tls: Some(website.door.tls.clone()),
            generator: self.loads.len() as u16,
            ..self.load_options(Workload { ranking, new_share: 0.0, ..Workload::conditional() }, 50.0)
        };
        let keyed = LoadOptions { retries: true, generator: RETRYING, ..plain.clone() };
        website.await_visitors(&mut self.history);
        // This burst can be more than the ring serves in a second, and the gateway may then refuse any request.
        website.errors.extend(editors::open_lanes(&website.door).err());
        let loads = [plain, keyed].map(|options| Load::start(&targets, options));
        let is_over = Arc::new(AtomicBool::new(false));
        let editors = visit(&website.door, &is_over, editors::work);
        let archivist = visit(&website.door, &is_over, archivist::work);
        website.visitors = Some(Visitors { is_over, loads, editors, archivist });
        self.website = Some(website);
    }

    /// Kills the gateway, and starts it again.
    pub fn restart_website(&mut self) -> Result<()> {
        let Website { gateway, ref door, .. } = *self.website.as_ref().context("there is no website")?;
        door.restarts.fetch_add(1, Relaxed);
        self.begin_silence(gateway);
        self.start(gateway)
    }

    /// Call when a fault of the gateway has stopped. It must then serve as before.
    pub fn await_website(&mut self) -> Result<()> {
        let Website { gateway, ref door, .. } = *self.website.as_ref().context("there is no website")?;
        let door = door.clone();
        self.within(HEALING, "the gateway is ready", |_| editors::check_ready(&door))?;
        self.end_silence(gateway);
        door.restarts.fetch_add(door.restarts.load(Relaxed) % 2, Relaxed);
        self.await_healed()?;
        self.run_for(5);
        self.await_lanes()
    }

    /// In a healed ring. The gateway may refuse requests until the burst has ended, and fail them in no other way.
    fn open_lanes_under_traffic(&mut self, gateway: usize) {
        let refusal = (self.port(gateway), Some(Failure::Refused));
        self.expect(Service::AvailableTo(Box::new(move |it| (it.entry, it.failure()) != refusal)));
        self.website.iter_mut().for_each(|it| it.errors.extend(editors::open_lanes(&it.door).err()));
        self.expect(Service::Flawless);
    }

    /// Without them, a run would show less than it claims.
    pub(super) fn await_lanes(&mut self) -> Result<()> {
        let Some(Website { gateway, .. }) = self.website else { return Ok(()) };
        self.within(HEALING, "the gateway's lanes are open, which takes four cores", |trial| {
            let pid = trial.ring.nodes[gateway].process.as_ref().context("it is not running")?.pid();
            let mut threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
            let name =
                |thread: std::fs::DirEntry| std::fs::read(thread.path().join("comm")).unwrap_or_default();
            if !threads.any(|thread| name(thread) == b"lane\n") {
                trial.open_lanes_under_traffic(gateway);
                bail!("it has no such thread");
            }
            Ok(())
        })
    }

    /// Judges the counters, the sets and the commands, and removes their records.
    pub(super) fn close_website(&mut self) -> Result<()> {
        self.website.iter_mut().for_each(|website| website.await_visitors(&mut self.history));
        let Some(Website { door, visits, exports, errors, .. }) = &mut self.website else { return Ok(()) };
        let edits = errors.drain(..).try_for_each(Err).and_then(|()| editors::judge(door, visits));
        edits.and(archivist::clear(door))?;
        let (exports, visits) = (*exports, visits.len());
        ensure!(exports > 0, "no export was compared");
        self.note(format!("judged {visits} requests for counters and sets, and {exports} exports"));
        self.await_in_step()
    }
}

fn visit<T: Send + 'static>(
    door: &Door,
    is_over: &Arc<AtomicBool>,
    work: fn(&Door, &AtomicBool) -> T,
) -> JoinHandle<T> {
    let (door, is_over) = (door.clone(), is_over.clone());
    std::thread::spawn(move || work(&door, &is_over))
}
