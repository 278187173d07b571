//! The data folder: its lock, its format, and the few facts that must outlive a damaged store.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use ringkeep_core::{
    Contact, Id, Lineage, NodeKey, Record, Release, Row, Span, Store, StoreError, Table, decode_set_aside,
};
use ringkeep_net::{Authority, Identity};
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::permit::Permit;
use crate::pinned::Pinned;
use crate::storage::{self, Engine, to_core};

const FORMAT: u32 = 2;
/// The same files, with rows that release 0.3.0 would misread.
const FORMAT_WITH_TRAILS: u32 = 3;
/// The node has heard that its ring requires 0.5.0, so it may have rows that 0.4.1 would misread.
const FORMAT_PAST_SWITCH: u32 = 4;
/// The same for 0.5.1, and rows that 0.5.0 would misread.
const FORMAT_LATEST: u32 = 5;
const SWITCH_FORMATS: [(Release, u32); 2] =
    [(Release::SWITCH, FORMAT_PAST_SWITCH), (Release::SWITCH_0_5_1, FORMAT_LATEST)];
const STATE_FILE: &str = "state.json";
const STATE_DRAFT: &str = "state.json.new";
const REMOVALS_A_BATCH: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Stage {
    /// Its key may still change.
    Joining,
    /// `ringkeep init` made it, and its first start writes the ring's first roster. No later one does.
    Founding,
    Gateway,
    Member,
    Left,
    /// There is no node, only an authority key.
    Key,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    format: u32,
    pub stage: Stage,
    pub boots: u64,
    pub lineage: Option<u64>,
    /// Where peers last saw the node, to start from when no seed answers.
    pub public_ip: Option<IpAddr>,
    /// A machine, and the private address at which the node counted as a host on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lan: Option<(u64, IpAddr)>,
    /// Through which it finds its ring again, should its store be emptied and its seeds be gone.
    #[serde(default)]
    pub peers: Vec<SavedPeer>,
    /// As it was last found, so that a hidden node does not start as an open one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_port_closed: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_founder: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedPeer {
    #[serde(with = "hex")]
    key: [u8; 32],
    addr: SocketAddr,
}

impl SavedPeer {
    pub fn of(contact: &Contact) -> SavedPeer {
        SavedPeer { key: contact.key.0, addr: contact.addr }
    }

    pub fn contact(&self) -> Contact {
        Contact { key: NodeKey(self.key), addr: self.addr }
    }
}

/// An open data folder. No other process can open it meanwhile.
pub struct Folder {
    /// The folder itself carries the lock, so there is no lock file to delete by mistake.
    pub(crate) path: Pinned,
    pub(crate) state: State,
    /// Counts the changes to the state, and the last that was saved.
    changes: u64,
    saved: Arc<Mutex<u64>>,
    permit: Option<Permit>,
}

impl Folder {
    /// Founds a ring in an empty or missing folder.
    pub fn init(path: &Path, replicas: u8) -> Result<Authority, Error> {
        let mut folder = Folder::lock(path)?;
        if !folder.is_empty()? {
            return Err(Error::NotEmpty(path.into()));
        }
        folder.make_private();
        let authority = Authority::found(replicas);
        authority.save(&folder.path.join(Authority::FILE))?;
        Identity::found(&folder.identity_path(), &authority)?;
        folder
            .save(|state| {
                (state.stage, state.format, state.is_founder) = (Stage::Founding, FORMAT_LATEST, true)
            })
            .map_err(Error::at(path))?;
        if let Err(error) = Folder::permit_founding(path) {
            tracing::warn!("{error}; run `ringkeep found` where the node is to run");
        }
        Ok(authority)
    }

    /// Lets the founder in this folder found its archive once, on this machine, until that restarts. It may be running.
    pub fn permit_founding(path: &Path) -> Result<(), Error> {
        let state = read_state(path)?.ok_or_else(|| Error::NotJoined(path.into()))?;
        let identity = Identity::load(&path.join(Identity::FILE))?;
        if state.lineage.is_some() || identity.lineage().is_some() {
            return Err(Error::Founded(path.into()));
        }
        Permit::grant(&identity).map_err(Error::Permit)
    }

    /// Releases up to 0.4.0 left no sign of that but the authority key.
    pub(crate) fn is_founders(&self) -> bool {
        self.state.stage == Stage::Member
            && (self.state.is_founder || self.path.join(Authority::FILE).exists())
    }

    /// Whether the node now holds a permit, which it keeps until it has a lineage.
    pub(crate) fn take_permit(&mut self) -> bool {
        if self.permit.is_none() {
            self.permit = Identity::load(&self.identity_path()).ok().and_then(|it| Permit::take(&it));
        }
        self.permit.is_some()
    }

    /// Call it before anyone is told of a lineage.
    pub(crate) fn use_permit_up(&mut self) -> Result<(), StoreError> {
        let used = self.permit.as_ref().map_or(Ok(()), Permit::use_up);
        used.map_err(|error| StoreError::Failed(format!("cannot use the permit to found up: {error}")))?;
        self.permit = None;
        Ok(())
    }

    /// Opens a node's folder, or makes one for a node that is about to join.
    pub(crate) fn open_or_create(path: &Path) -> Result<Folder, Error> {
        let mut folder = Folder::lock(path)?;
        match read_state_in(&folder.path, path)? {
            Some(state) => folder.state = state,
            None if folder.is_empty()? => folder.save(|_| ()).map_err(Error::at(path))?,
            None => return Err(Error::Foreign(path.into())),
        }
        folder.make_private();
        Ok(folder)
    }

    pub fn open(path: &Path) -> Result<Folder, Error> {
        read_state(path)?.ok_or_else(|| Error::NotJoined(path.into()))?;
        Folder::open_or_create(path)
    }

    /// The archive that the node belongs to, once it knows. The node may be running.
    pub fn lineage(path: &Path) -> Result<Option<Lineage>, Error> {
        Ok(read_state(path)?.and_then(|state| state.lineage).map(Lineage))
    }

    /// Notes the archive beside a copy of the authority key, for the invitations that it will write.
    pub fn mark_as_key_folder(path: &Path, lineage: Option<Lineage>) -> Result<(), Error> {
        let lineage = lineage.map(|lineage| lineage.0);
        Folder::lock(path)?
            .save(|state| (state.stage, state.lineage) = (Stage::Key, lineage))
            .map_err(Error::at(path))
    }

    /// Whether the node has left its ring for good.
    pub fn has_left(path: &Path) -> Result<bool, Error> {
        Ok(read_state(path)?.is_some_and(|state| state.stage == Stage::Left))
    }

    /// Visits the records that recoveries passed over, in the order in which they were set aside.
    pub fn read_set_aside(
        &mut self,
        mut visit: impl FnMut(Record) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let Some(store) = self.open_store_offline()? else { return Ok(()) };
        let (engine, mut turns, mut decoded) = (Engine(store.reader), Vec::new(), Ok(()));
        engine.scan(Table::SetAside, Span::ALL, &mut |id, row| {
            match decode_set_aside(&row) {
                Ok((turn, _)) => turns.push((turn, id)),
                Err(error) => decoded = Err(error),
            }
            ControlFlow::Continue(())
        })?;
        turns.sort_unstable();
        for (_, id) in turns {
            let row = engine.get(Row { table: Table::SetAside, id })?.unwrap_or_default();
            if visit(decode_set_aside(&row)?.1).is_break() {
                break;
            }
        }
        decoded
    }

    /// Deletes those records, and counts them.
    pub fn discard_set_aside(&mut self) -> Result<usize, StoreError> {
        self.discard(Table::SetAside)
    }

    /// The same for the rows that the disk or memory had altered.
    pub fn discard_altered(&mut self) -> Result<usize, StoreError> {
        self.discard(Table::Altered)
    }

    fn discard(&mut self, table: Table) -> Result<usize, StoreError> {
        let Some(mut store) = self.open_store_offline()? else { return Ok(0) };
        let mut rows = Vec::new();
        Engine(store.reader).scan(table, Span::ALL, &mut |id, _| {
            rows.push(Row { table, id });
            ControlFlow::Continue(())
        })?;
        for batch in rows.chunks(REMOVALS_A_BATCH) {
            storage::commit(&mut store.writer, batch.iter().map(|row| (row, &None))).map_err(to_core)?;
        }
        store.keeper.flush().map_err(to_core)?;
        Ok(rows.len())
    }

    fn open_store_offline(&mut self) -> Result<Option<ringkeep_store::Store>, StoreError> {
        if !storage::exists(&self.path).map_err(|error| to_core(error.into()))? {
            return Ok(None);
        }
        if self.is_outdated()? {
            if let Some(lack) = storage::UpgradeRoom::default().lack(&self.path).map_err(to_core)? {
                return Err(StoreError::Failed(lack));
            }
            storage::prepare_upgrade(&self.path).map_err(to_core)?;
            self.finish_upgrade()?;
        }
        let id = Identity::load(&self.identity_path())
            .map_err(|error| StoreError::Failed(error.to_string()))?
            .key()
            .id();
        storage::open(&self.path, self.store_owner(id), false).map(Some).map_err(to_core)
    }

    /// The key of a node that holds nothing may still change.
    pub(crate) fn store_owner(&self, me: Id) -> Option<Id> {
        (!matches!(self.state.stage, Stage::Joining | Stage::Gateway)).then_some(me)
    }

    /// A save that failed may have reached the disk all the same. If so, the upgraded copy is the store, and must stay.
    pub(crate) fn is_outdated(&mut self) -> Result<bool, StoreError> {
        if self.state.format < FORMAT {
            let saved = read_state(&self.path).map_err(|error| StoreError::Failed(error.to_string()))?;
            if saved.is_some_and(|saved| saved.format == FORMAT) {
                self.finish_upgrade()?;
            }
        }
        Ok(self.state.format < FORMAT)
    }

    /// Follows [`storage::prepare_upgrade`]. From here on, earlier versions refuse the folder.
    pub(crate) fn finish_upgrade(&mut self) -> Result<(), StoreError> {
        self.raise_format(FORMAT)
    }

    /// Call it before the store takes such a row.
    pub(crate) fn allow_trails(&mut self) -> Result<(), StoreError> {
        self.raise_format(FORMAT_WITH_TRAILS)
    }

    /// Call it before the core is told so, and before the store takes a row that an earlier release would misread.
    pub(crate) fn pass_switch(&mut self, oldest_fellow: Release) -> Result<(), StoreError> {
        let last = SWITCH_FORMATS.iter().rfind(|(release, _)| *release <= oldest_fellow);
        last.map_or(Ok(()), |(_, format)| self.raise_format(*format))
    }

    /// The release of the last switch that the folder has passed.
    pub(crate) fn oldest_fellow(&self) -> Release {
        let last = SWITCH_FORMATS.iter().rfind(|(_, format)| *format <= self.state.format);
        last.map_or(Release::OLDEST_FELLOW, |(release, _)| *release)
    }

    pub(crate) fn is_past_switch(&self) -> bool {
        self.state.format >= FORMAT_PAST_SWITCH
    }

    fn raise_format(&mut self, format: u32) -> Result<(), StoreError> {
        if self.state.format >= format {
            return Ok(());
        }
        self.save(|state| state.format = format).map_err(|error| StoreError::Failed(error.to_string()))
    }

    pub(crate) fn identity_path(&self) -> PathBuf {
        self.path.join(Identity::FILE)
    }

    pub(crate) fn save(&mut self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let mut state = self.state.clone();
        change(&mut state);
        self.saving(&state)()?;
        self.state = state;
        Ok(())
    }

    /// The work of saving a state, for any thread. It never undoes a later one.
    pub(crate) fn saving(&mut self, state: &State) -> impl FnOnce() -> io::Result<()> + use<> {
        self.changes += 1;
        let (path, state, change, saved) =
            (self.path.clone(), state.clone(), self.changes, Arc::clone(&self.saved));
        move || {
            let mut saved = saved.lock().unwrap_or_else(PoisonError::into_inner);
            if *saved > change {
                return Ok(());
            }
            *saved = change;
            let reserve = storage::reserve_in(&path);
            reserve.spend(0, || {
                let (mut draft, _) = reserve.create(&path.folder, STATE_DRAFT)?;
                draft.write_all(&serde_json::to_vec_pretty(&state)?)?;
                draft.sync_all()?;
                fs::rename(path.join(STATE_DRAFT), path.join(STATE_FILE))
            })?;
            path.folder.sync_all()
        }
    }

    fn lock(path: &Path) -> Result<Folder, Error> {
        if !path.exists() {
            DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(Error::at(path))?;
            File::open(path.join("..")).and_then(|parent| parent.sync_all()).map_err(Error::at(path))?;
        }
        let pinned = Pinned::open(path).map_err(Error::at(path))?;
        pinned.folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.into()),
            TryLockError::Error(cause) => Error::at(path)(cause),
        })?;
        let state = State {
            format: FORMAT,
            stage: Stage::Joining,
            boots: 0,
            lineage: None,
            public_ip: None,
            lan: None,
            peers: Vec::new(),
            is_port_closed: false,
            is_founder: false,
        };
        Ok(Folder { path: pinned, state, changes: 0, saved: Arc::default(), permit: None })
    }

    /// `mkdir` and `mount` leave a folder open to every account.
    fn make_private(&self) {
        if let Err(error) = self.path.folder.set_permissions(Permissions::from_mode(0o700)) {
            tracing::warn!(
                "other users may read {}, as `chmod 700` fails: {error}",
                self.path.given.display()
            );
        }
    }

    /// A disk of its own is empty too, and so is a folder whose first save was cut short.
    fn is_empty(&self) -> Result<bool, Error> {
        let entries = fs::read_dir(&*self.path).map_err(Error::at(&self.path.given))?;
        Ok(entries
            .flatten()
            .all(|entry| ["lost+found", STATE_DRAFT].iter().any(|name| entry.file_name() == *name)))
    }
}

fn read_state(folder: &Path) -> Result<Option<State>, Error> {
    read_state_in(folder, folder)
}

/// Errors name the folder as `given`.
fn read_state_in(folder: &Path, given: &Path) -> Result<Option<State>, Error> {
    #[derive(Deserialize)]
    struct Header {
        format: u32,
    }
    let path = given.join(STATE_FILE);
    let bytes = match fs::read(folder.join(STATE_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.map_err(Error::at(&path))?,
    };
    let damaged = |error| {
        Error::at(&path)(io::Error::other(format!("damaged ({error}); join again with an empty folder")))
    };
    match serde_json::from_slice::<Header>(&bytes).map_err(damaged)?.format {
        1..=FORMAT_LATEST => serde_json::from_slice(&bytes).map_err(damaged),
        found => Err(Error::Format { path: given.into(), found, known: FORMAT_LATEST }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_rises_only_for_trails_and_needs_no_upgrade() {
        let data = tempfile::tempdir().unwrap();
        let saved = || read_state(&Pinned::open(data.path()).unwrap()).unwrap().unwrap().format;
        let mut folder = Folder::open_or_create(data.path()).unwrap();
        folder.save(|state| state.boots += 1).unwrap();
        assert_eq!(saved(), 2);
        folder.allow_trails().unwrap();
        folder.save(|state| state.boots += 1).unwrap();
        assert_eq!((saved(), folder.is_outdated()), (3, Ok(false)));
    }

    #[test]
    fn an_upgrade_whose_save_seemed_to_fail_is_not_begun_again() {
        let data = tempfile::tempdir().unwrap();
        let mut folder = Folder::open_or_create(data.path()).unwrap();
        folder.save(|state| state.format = 1).unwrap();
        assert_eq!(folder.is_outdated(), Ok(true));
        folder.saving(&State { format: FORMAT, ..folder.state.clone() })().unwrap();
        assert_eq!(folder.is_outdated(), Ok(false));
    }
}
