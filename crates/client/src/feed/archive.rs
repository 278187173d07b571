//! The folder that `follow --out` keeps: numbered files of lines, and a cursor that says how much of them counts.
//!
//! Lines are synced before the cursor that counts them replaces the last. So a kill leaves at most a tail that readers
//! ignore, and that the next run cuts off and is sent again.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use ringkeep_core::{FeedStart, Since};
use ringkeep_json::{Blob, parse_cursor};
use serde::{Deserialize, Serialize};

use super::index::{Index, REREAD, hash_of};
use super::{Line, sums};
use crate::checkpoint::behind_links;
use crate::words;

const FORMAT: u32 = 1;
const CURSOR_FILE: &str = "cursor.json";
/// Locked by whoever changes the files of lines. Its length counts the scrubs.
const TURN_FILE: &str = "turn";
const SEGMENT_LEN: u64 = if cfg!(test) { 400 } else { 256 << 20 };
const DAMAGED_NAMED_MAX: usize = 20;
/// For a run that has just been killed to let go.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// Where a line begins, or the archive ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    segment: u32,
    offset: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Place {
    format: u32,
    pub prefix: Option<Blob>,
    pub cursor: String,
    end: Spot,
    /// The lines before that spot are no newer than that time. Release 0.4.0 dated no `reread`.
    dated: Option<(Spot, SystemTime)>,
    /// It was sent every key that changed after this. Its lines can't say, as some repeat old changes.
    pub follows_from: Option<SystemTime>,
}

/// A change's tick is no lower than its time. A cursor may be rounded down, so the clock counts too.
fn time_past(cursor: &str) -> Option<SystemTime> {
    let Ok(FeedStart::At(cursor)) = parse_cursor(Some(cursor)) else { return None };
    let ticks = cursor.steps.iter().filter_map(|(_, since)| match since {
        Since::Tick { tick, .. } => Some(SystemTime::UNIX_EPOCH + Duration::from_micros(tick.0)),
        _ => None,
    });
    Some(ticks.fold(SystemTime::now(), SystemTime::max))
}

fn segment_path(folder: &Path, segment: u32) -> PathBuf {
    folder.join(format!("changes-{segment:06}.jsonl"))
}

fn segments(folder: &Path) -> io::Result<Vec<u32>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix("changes-")?.strip_suffix(".jsonl"));
        numbers.extend(digits.and_then(|digits| digits.parse::<u32>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn load_place(folder: &Path) -> anyhow::Result<Option<Place>> {
    let path = folder.join(CURSOR_FILE);
    let place: Place = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => sums::parse(&read.with_context(|| format!("can't read {}", path.display()))?)
            .with_context(|| format!("{} is damaged; follow into another folder", path.display()))?,
    };
    ensure!(
        place.format == FORMAT,
        "{} has format {}, and this program reads {FORMAT}",
        path.display(),
        place.format
    );
    Ok(Some(place))
}

fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    // One name will do under the lock, and leaves no litter after a kill.
    let path = behind_links(path)?;
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_data()?;
    fs::rename(draft, path)
}

/// While it lasts, `follow` adds no line.
pub(super) struct Turn {
    folder: PathBuf,
    /// The lines before this are whole, unless they have been damaged since.
    end: Spot,
    _lock: File,
}

impl Turn {
    pub fn take(folder: &Path) -> anyhow::Result<Turn> {
        let name = folder.display();
        let Place { end, .. } =
            load_place(folder)?.with_context(|| format!("{name} is no folder of `ringkeep follow --out`"))?;
        let lock = match File::open(folder.join(TURN_FILE)) {
            // Release 0.4.1 takes no turns, so it must not be running.
            Err(error) if error.kind() == ErrorKind::NotFound => lock_folder(folder).with_context(|| {
                format!("stop the `ringkeep follow` that writes to {name}, or upgrade it")
            })?,
            opened => {
                opened.and_then(|it| it.lock().map(|()| it)).with_context(|| format!("can't lock {name}"))?
            }
        };
        Ok(Turn { folder: folder.into(), end, _lock: lock })
    }

    /// A running `follow` then drops the reply that is on its way, which may have a value from before the erasure.
    pub fn announce_scrub(&self) -> anyhow::Result<()> {
        match File::options().write(true).open(self.folder.join(TURN_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            opened => opened.and_then(|turn| turn.set_len(turn.metadata()?.len() + 1)),
        }
        .with_context(|| format!("can't write to {}", self.folder.display()))
    }

    pub fn files(&self) -> io::Result<impl Iterator<Item = PathBuf>> {
        Ok(segments(&self.folder)?.into_iter().map(|number| segment_path(&self.folder, number)))
    }

    /// Whether the cursor counts the line that begins there.
    pub fn counts(&self, segment: u32, offset: u64) -> bool {
        Spot { segment, offset } < self.end
    }

    /// The first file from that number on that may have a line of one of the keys, whether or not the cursor counts it.
    pub fn next_file_with(&self, first: u32, keys: &[Blob]) -> anyhow::Result<Option<(u32, PathBuf)>> {
        let hashes = HashSet::from_iter(keys.iter().map(|key| hash_of(&key.0)));
        for number in segments(&self.folder)?.into_iter().filter(|number| *number >= first) {
            let path = segment_path(&self.folder, number);
            let len = fs::metadata(&path).with_context(|| format!("can't open {}", path.display()))?.len();
            let segment = Segment { path, number, len };
            if segment.index().is_none_or(|index| index.offsets(&hashes).next().is_some()) {
                return Ok(Some((number, segment.path)));
            }
        }
        Ok(None)
    }
}

fn lock_folder(folder: &Path) -> anyhow::Result<File> {
    let (name, give_up) = (folder.display(), Instant::now() + LOCK_WAIT);
    let lock = File::open(folder).with_context(|| format!("can't use the folder {name}"))?;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::WouldBlock) if Instant::now() < give_up => std::thread::sleep(LOCK_WAIT / 40),
            Err(TryLockError::WouldBlock) => bail!("another `ringkeep follow` is writing to {name}"),
            Err(TryLockError::Error(error)) => return Err(error).context(format!("can't lock {name}")),
        }
    }
}

pub struct Writer {
    folder: PathBuf,
    lock: File,
    turn: File,
    /// As counted before the next lines were asked for.
    scrubs: u64,
    place: Option<Place>,
}

impl Writer {
    pub fn open(folder: &Path) -> anyhow::Result<Writer> {
        let name = folder.display();
        fs::create_dir_all(folder).with_context(|| format!("can't use the folder {name}"))?;
        let (lock, place) = (lock_folder(folder)?, load_place(folder)?);
        // A kill may leave the beginning of one more file. Any other would be written over.
        let next = place.as_ref().map(|place| place.end.segment.saturating_add(1));
        ensure!(
            segments(folder)?.last().is_none_or(|last| Some(*last) <= next),
            "{name} has changes that its {CURSOR_FILE} doesn't count; follow into another folder"
        );
        let turn = File::options().append(true).create(true).open(folder.join(TURN_FILE));
        let turn = turn.with_context(|| format!("can't use the folder {name}"))?;
        Ok(Writer { folder: folder.into(), lock, scrubs: turn.metadata()?.len(), turn, place })
    }

    /// `None` for a new archive.
    pub fn place(&self) -> Option<&Place> {
        self.place.as_ref()
    }

    /// Saves nothing, and returns false, if the lines may be from before a scrub. They must be asked for again.
    pub fn append(&mut self, lines: &[u8], prefix: &Option<Blob>, cursor: &str) -> anyhow::Result<bool> {
        let mut save = || {
            if self.place.is_none() {
                // Before any line, or a kill could leave lines with no cursor. Only a start with `--all` has lines.
                let cursor = if lines.is_empty() { cursor } else { ringkeep_json::CURSOR_ALL }.to_owned();
                let end = Spot { segment: 1, offset: 0 };
                self.save(Place {
                    format: FORMAT,
                    prefix: prefix.clone(),
                    cursor,
                    end,
                    dated: None,
                    follows_from: None,
                })?;
                self.lock.sync_all()?;
            }
            let place = self.place.clone().expect("it was just saved");
            self.turn.lock()?;
            let end = self.write_unless_scrubbed(place.end, lines);
            let Some(end) = self.turn.unlock().map_err(Into::into).and(end)? else { return Ok(false) };
            let dated = place.dated.or(Some((end, SystemTime::now())));
            let follows_from = place.follows_from.or_else(|| time_past(cursor));
            self.save(Place { cursor: cursor.into(), end, dated, follows_from, ..place }).map(|()| true)
        };
        save().with_context(|| format!("can't save changes to {}", self.folder.display()))
    }

    fn save(&mut self, place: Place) -> anyhow::Result<()> {
        let mut line = Vec::new();
        sums::write(self.place.insert(place), &mut line);
        Ok(replace(&self.folder.join(CURSOR_FILE), &line)?)
    }

    fn write_unless_scrubbed(&mut self, end: Spot, lines: &[u8]) -> anyhow::Result<Option<Spot>> {
        let scrubs = self.turn.metadata()?.len();
        // Even an empty reply is dropped, so that the next is not one that the node has read ahead.
        match std::mem::replace(&mut self.scrubs, scrubs) != scrubs {
            true => Ok(None),
            false if lines.is_empty() => Ok(Some(end)),
            false => self.write_lines(end, lines).map(Some),
        }
    }

    fn write_lines(&self, mut end: Spot, lines: &[u8]) -> anyhow::Result<Spot> {
        if end.offset >= SEGMENT_LEN {
            let full = Segment {
                path: segment_path(&self.folder, end.segment),
                number: end.segment,
                len: end.offset,
            };
            let mut index = Index::default();
            // Damage there is for its readers to report, and must not stop the following.
            let add = |spot: Spot, line: Option<Line>| {
                index.add(spot.offset, &line.context("an index would hide that line")?);
                Ok(())
            };
            if full.scan(add).is_ok() {
                replace(&full.path.with_extension("index"), &index.encode(full.len))?;
            }
            end = Spot { segment: end.segment + 1, offset: 0 };
        }
        let path = segment_path(&self.folder, end.segment);
        let file = File::options().write(true).create(end.offset == 0).truncate(false).open(&path);
        let file = file.with_context(|| format!("can't open {}", path.display()))?;
        ensure!(file.metadata()?.len() >= end.offset, "{} has been cut short", path.display());
        file.set_len(end.offset)?;
        file.write_all_at(lines, end.offset)?;
        file.sync_data()?;
        if end.offset == 0 {
            self.lock.sync_all()?;
        }
        Ok(Spot { offset: end.offset + lines.len() as u64, ..end })
    }
}

struct Segment {
    path: PathBuf,
    number: u32,
    len: u64,
}

impl Segment {
    fn open(&self) -> anyhow::Result<BufReader<File>> {
        Ok(BufReader::new(
            File::open(&self.path).with_context(|| format!("can't open {}", self.path.display()))?,
        ))
    }

    /// The line, unless it is damaged, and its length.
    fn next_line(&self, reader: &mut BufReader<File>) -> anyhow::Result<(Option<Line>, u64)> {
        let (name, mut bytes) = (self.path.display(), Vec::new());
        let line = Line::read(reader, &mut bytes).with_context(|| format!("can't read {name}"))?;
        ensure!(!bytes.is_empty(), "{name} has been cut short");
        Ok((line, bytes.len() as u64))
    }

    fn line_at(&self, reader: &mut BufReader<File>, offset: u64) -> anyhow::Result<Option<Line>> {
        reader.seek(SeekFrom::Start(offset))?;
        Ok(self.next_line(reader)?.0)
    }

    fn scan(&self, mut visit: impl FnMut(Spot, Option<Line>) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let (mut reader, mut offset) = (self.open()?, 0);
        while offset < self.len {
            let (line, len) = self.next_line(&mut reader)?;
            visit(Spot { segment: self.number, offset }, line)?;
            offset += len;
        }
        Ok(())
    }

    fn may_reach(&self, time: SystemTime) -> bool {
        self.index().is_none_or(|index| index.reaches(time))
    }

    fn index(&self) -> Option<Index> {
        Index::decode(&fs::read(self.path.with_extension("index")).ok()?, self.len)
    }
}

/// The archive as it was when it was opened, whether or not `follow` goes on. A damaged line counts as a missing one.
pub struct Reader {
    pub place: Place,
    segments: Vec<Segment>,
    /// The last of those that have been met.
    damaged: RefCell<BTreeSet<Spot>>,
}

impl Reader {
    pub fn open(folder: &Path) -> anyhow::Result<Reader> {
        let name = folder.display();
        let place =
            load_place(folder)?.with_context(|| format!("{name} is no folder of `ringkeep follow --out`"))?;
        let Spot { segment: last, offset } = place.end;
        // The oldest may have been removed, to make room.
        let first = segments(folder)?.first().map_or(last, |first| last.min(*first));
        let segment = |number| {
            let path = segment_path(folder, number);
            let len = fs::metadata(&path).with_context(|| format!("can't open {}", path.display()))?.len();
            // One that was cut between two lines would pass for whole.
            ensure!(
                len >= if number == last { offset } else { SEGMENT_LEN },
                "{} has been cut short",
                path.display()
            );
            Ok(Segment { path, number, len: if number == last { offset } else { len } })
        };
        let segments = (first..=last).filter(|number| *number < last || offset > 0).map(segment);
        Ok(Reader { place, segments: segments.collect::<anyhow::Result<_>>()?, damaged: RefCell::default() })
    }

    fn note_if_damaged(&self, spot: Spot, line: Option<Line>) -> Option<Line> {
        if line.is_none() {
            let mut damaged = self.damaged.borrow_mut();
            damaged.insert(spot);
            if damaged.len() > DAMAGED_NAMED_MAX {
                damaged.pop_first();
            }
        }
        line
    }

    /// Names the damaged lines that have been met, and returns whether one may be a change from that time on.
    pub fn report_damage(&self, since: SystemTime) -> anyhow::Result<bool> {
        let (damaged, mut is_recent) = (self.damaged.borrow(), false);
        for &spot in damaged.iter() {
            let (name, offset) = (self.segment_of(spot)?.path.display(), spot.offset);
            words::note(&format!(
                "{name} is damaged at byte {offset}, so the change on that line is left out."
            ));
            is_recent |= self.written_by(spot)? >= since;
        }
        if damaged.len() == DAMAGED_NAMED_MAX {
            words::note("Earlier lines may be damaged too.");
        }
        Ok(is_recent)
    }

    fn scan<'a>(
        &self,
        mut segments: impl Iterator<Item = &'a Segment>,
        mut visit: impl FnMut(Line),
    ) -> anyhow::Result<()> {
        segments.try_for_each(|segment| {
            segment.scan(|spot, line| {
                self.note_if_damaged(spot, line).map(&mut visit);
                Ok(())
            })
        })
    }

    /// Visits the changes from a time on, and some earlier ones.
    pub fn scan_since(&self, time: SystemTime, visit: impl FnMut(Line)) -> anyhow::Result<()> {
        self.scan(self.segments.iter().filter(|it| it.may_reach(time)), visit)
    }

    /// Visits the rereads and the changes of some keys, in order, among a few of other keys.
    pub fn find<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]>,
        mut visit: impl FnMut(Spot, Line) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let hashes: HashSet<u64> = keys.map(hash_of).chain([REREAD]).collect();
        let mut visit =
            |spot, line| self.note_if_damaged(spot, line).map_or(Ok(()), |line| visit(spot, line));
        for segment in &self.segments {
            let Some(index) = segment.index() else {
                segment.scan(&mut visit)?;
                continue;
            };
            let mut reader = segment.open()?;
            for offset in index.offsets(&hashes) {
                visit(Spot { segment: segment.number, offset }, segment.line_at(&mut reader, offset)?)?;
            }
        }
        Ok(())
    }

    /// Whether a file that was deleted may have had a change from that time on.
    pub fn may_be_trimmed_past(&self, time: SystemTime) -> anyhow::Result<bool> {
        let Some(oldest) = self.segments.first().filter(|it| it.number > 1) else { return Ok(false) };
        // Its lines alone can't say, as they may all repeat old records.
        if self.written_by(Spot { segment: oldest.number, offset: 0 })? >= time {
            return Ok(true);
        }
        // The ring's clocks may be ahead of the file's.
        let mut is_reached = false;
        let unsure = Some(oldest).filter(|it| it.may_reach(time));
        self.scan(unsure.into_iter(), |line| {
            is_reached |= matches!(line, Line::Change(it) if it.may_be_from(time))
        })?;
        Ok(is_reached)
    }

    fn segment_of(&self, spot: Spot) -> anyhow::Result<&Segment> {
        self.segments.iter().find(|it| it.number == spot.segment).context("no such file")
    }

    /// A line is no newer than its file.
    pub fn written_by(&self, spot: Spot) -> anyhow::Result<SystemTime> {
        let modified = fs::metadata(&self.segment_of(spot)?.path)?.modified()?;
        let dated = self.place.dated.filter(|(end, _)| spot < *end);
        Ok(dated.map_or(modified, |(_, time)| time.min(modified)))
    }

    pub fn line_at(&self, spot: Spot) -> anyhow::Result<Line> {
        let segment = self.segment_of(spot)?;
        let line = segment.line_at(&mut segment.open()?, spot.offset)?;
        line.with_context(|| format!("{} is damaged at byte {}", segment.path.display(), spot.offset))
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    fn line(key: &str, revision: u64) -> Vec<u8> {
        let time = humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(revision));
        format!(r#"{{"key":"{key}","version":"v","time":"{time}","revision":{revision},"value":""}}"#)
            .bytes()
            .chain([b'\n'])
            .collect()
    }

    fn revisions(folder: &Path, key: &str) -> Vec<u64> {
        let mut found = Vec::new();
        let note = |_, line| {
            found.extend(if let Line::Change(it) = line {
                (it.key.0 == key).then_some(it.revision)
            } else {
                None
            });
            Ok(())
        };
        Reader::open(folder).unwrap().find([key.as_bytes()].into_iter(), note).unwrap();
        found
    }

    /// As a reader finds them, and how many are damaged.
    fn lines_in(folder: &Path) -> (Vec<Vec<u8>>, usize) {
        let (reader, mut lines) = (Reader::open(folder).unwrap(), Vec::new());
        let note = |line: Line| {
            lines.push(Vec::new());
            line.write(lines.last_mut().unwrap());
        };
        reader.scan_since(UNIX_EPOCH, note).unwrap();
        (lines, reader.damaged.into_inner().len())
    }

    #[test]
    fn no_flipped_bit_changes_a_line_unnoticed_or_costs_another() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut bytes) = (folder.path(), Vec::new());
        let reread = super::super::Reread { span: ringkeep_core::Span::ALL.into(), forgotten_until: None };
        let change = |key| Line::Change(serde_json::from_slice(&line(key, 1)).unwrap());
        for line in [change("a"), Line::Reread(reread), change("erased"), change("*J")] {
            sums::write(&line, &mut bytes);
        }
        Writer::open(folder).unwrap().append(&bytes, &None, "c").unwrap();
        assert_eq!(super::super::scrub::scrub(folder, &[Blob("erased".into())]).unwrap(), 1);
        let (path, (sound, 0)) = (segment_path(folder, 1), lines_in(folder)) else { panic!("damaged") };
        let bytes = fs::read(&path).unwrap();
        let flipped = |bytes: &[u8], bit: usize| {
            let mut bytes = bytes.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        for bit in 0..bytes.len() * 8 {
            fs::write(&path, flipped(&bytes, bit)).unwrap();
            let ((found, damaged), mut rest) = (lines_in(folder), sound.clone());
            if damaged > 0 {
                rest.remove(memchr::memchr_iter(b'\n', &bytes[..bit / 8]).count());
            }
            assert_eq!(found, rest, "bit {bit}");
        }

        let path = folder.join(CURSOR_FILE);
        let place = || load_place(folder).ok().map(|place| serde_json::to_string(&place).unwrap());
        let (bytes, sound) = (fs::read(&path).unwrap(), place().unwrap());
        for bit in 0..bytes.len() * 8 {
            fs::write(&path, flipped(&bytes, bit)).unwrap();
            assert!(place().is_none_or(|it| it == sound), "bit {bit}");
        }
    }

    #[test]
    fn a_line_grows_no_younger_as_the_archive_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let mut writer = Writer::open(folder.path()).unwrap();
        writer.append(&line("a", 1), &None, "1").unwrap();
        let between = SystemTime::now();
        std::thread::sleep(Duration::from_millis(50));
        writer.append(&line("a", 2), &None, "2").unwrap();
        let first = Spot { segment: 1, offset: 0 };
        assert!(Reader::open(folder.path()).unwrap().written_by(first).unwrap() <= between);
    }

    #[test]
    fn what_a_kill_leaves_is_ignored_and_then_cut_off_in_every_file() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        for revision in 1..=20 {
            let mut writer = Writer::open(folder).unwrap();
            assert_eq!(writer.place().map(|it| it.cursor.parse().unwrap()).unwrap_or(0), revision - 1);
            writer
                .append(&[line("a", revision), line("b", revision)].concat(), &None, &revision.to_string())
                .unwrap();
            let Spot { segment, offset } = writer.place().unwrap().end;
            let torn = segment_path(folder, segment + u32::from(offset >= SEGMENT_LEN));
            let mut torn = File::options().append(true).create(true).open(torn).unwrap();
            torn.write_all(&[&line("a", 99), &b"{\"ke"[..]].concat()).unwrap();
            assert_eq!(revisions(folder, "a"), Vec::from_iter(1..=revision));
        }
        let mut recent = 0;
        Reader::open(folder)
            .unwrap()
            .scan_since(UNIX_EPOCH + Duration::from_secs(18), |_| recent += 1)
            .unwrap();
        assert_eq!(recent, 10, "the last two files have those");

        fs::write(segment_path(folder, 2).with_extension("index"), [0; 36]).unwrap();
        fs::remove_file(segment_path(folder, 1)).unwrap();
        assert_eq!(revisions(folder, "b"), Vec::from_iter(4..=20));
        fs::write(segment_path(folder, 3), line("a", 7)).unwrap();
        assert!(Reader::open(folder).is_err());
        fs::remove_file(segment_path(folder, 3)).unwrap();
        assert!(Reader::open(folder).is_err());
        fs::remove_file(folder.join(CURSOR_FILE)).unwrap();
        assert!(Writer::open(folder).is_err());
    }

    #[test]
    fn a_scrub_keeps_every_line_in_its_place_and_takes_a_torn_one_too() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut writer) = (folder.path(), Writer::open(folder.path()).unwrap());
        let secret =
            |revision| String::from_utf8(line("a", revision)).unwrap().replace(r#":"""#, r#":"SECRET""#);
        for revision in 1..=9 {
            writer
                .append(&[secret(revision).into_bytes(), line("b", revision)].concat(), &None, "c")
                .unwrap();
        }
        let Spot { segment, offset } = writer.place().unwrap().end;
        let last = segment_path(folder, segment + u32::from(offset >= SEGMENT_LEN));
        let torn = secret(10);
        File::options()
            .append(true)
            .create(true)
            .open(last)
            .unwrap()
            .write_all(&torn.as_bytes()[..torn.len() - 3])
            .unwrap();
        let modified = || fs::metadata(segment_path(folder, 1)).unwrap().modified().unwrap();
        let before = modified();

        let scrub = || super::super::scrub::scrub(folder, &[Blob("a".into())]).unwrap();
        assert_eq!([scrub(), scrub()], [10, 0]);
        for file in fs::read_dir(folder).unwrap() {
            assert!(memchr::memmem::find(&fs::read(file.unwrap().path()).unwrap(), b"SECRET").is_none());
        }
        let mut append = |lines: &[u8]| writer.append(lines, &None, "d").unwrap();
        assert_eq!([append(torn.as_bytes()), append(&line("b", 10))], [false, true]);
        assert_eq!((revisions(folder, "a"), revisions(folder, "b")), ((1..=9).collect(), (1..=10).collect()));
        assert_eq!(modified(), before);
        scrub();
        assert_eq!([append(b""), append(b"")], [false, true], "the node may have read ahead");

        // As release 0.4.1 would hold it.
        fs::remove_file(folder.join(TURN_FILE)).unwrap();
        assert!(Turn::take(folder).is_err());
    }
}
