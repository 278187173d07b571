//! What the ring held when an export was made: that file, merged with those that it builds on.

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use ringkeep_core::{Id, Span};
use tokio::sync::mpsc;

use super::manifest::chain_name;
use super::{Change, Earlier, Known, Line, MARK, Manifest, Marks, Missing, Pinned, Scope, Trust};
use crate::compression::{WINDOW_MAX, unpacked};
use crate::input::LINE_LEN_MAX;
use crate::words::count;

const BATCH_BYTES_MAX: usize = 256 << 10;
/// Less than a decoder takes.
const SHORT_STRETCH_LEN: usize = 64 << 10;
const BATCHES_AHEAD: usize = 8;

/// One file of a backup.
pub struct Link {
    pub file: Pinned,
    pub manifest: Option<Manifest>,
    pub sha256: String,
    /// Its [`chain_name`].
    pub chain: String,
    /// Whether the manifest has been seen to describe this very file.
    is_checked: bool,
    /// Whether only its marks can show that it is whole, and have to.
    goes_by_marks: bool,
}

pub struct Backup {
    /// The newest first. All but the last hold changes.
    pub files: Vec<Link>,
}

pub type Lines = Box<dyn Iterator<Item = anyhow::Result<(Id, Line)>> + Send>;

impl Link {
    fn open(path: &Path, trust: Trust) -> anyhow::Result<Link> {
        let mut file = Pinned::open(path)?;
        let manifest = Manifest::checked(&file, trust)?;
        ensure!(manifest.is_some() || file.len() > 0, "{} is empty, and has no manifest", path.display());
        let checked = manifest.as_ref().filter(|_| !trust.ignore_manifest);
        let sha256 = checked.map_or_else(|| file.sha256(), |it| Ok(it.sha256.clone()))?;
        if manifest.as_ref().is_some_and(|it| it.since.is_some()) {
            file.close();
        }
        let (is_checked, goes_by_marks) = (checked.is_some(), manifest.is_none() && !trust.ignore_manifest);
        Ok(Link { file, is_checked, goes_by_marks, manifest, chain: chain_name(&sha256, None), sha256 })
    }

    pub fn path(&self) -> &Path {
        &self.file.path
    }

    fn needs(&self, base: &Path) -> String {
        format!("{} holds only changes, and needs {}", self.path().display(), base.display())
    }

    fn checked_manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref().filter(|_| self.is_checked)
    }

    /// Reads from seam to seam, as `import` does, so that a misplaced seam is noticed.
    pub fn lines(&self, holds_changes: bool) -> anyhow::Result<Lines> {
        let name = self.path().display().to_string();
        let seams = self.checked_manifest().map_or(&[][..], Manifest::finest_seams);
        let stretches = self.file.stretches(seams).with_context(|| format!("can't read {name}"))?;
        let mut stretches = stretches.into_iter().map(|(_, stretch)| unpacked(stretch, WINDOW_MAX));
        let mut reader: BufReader<Box<dyn Read + Send>> = BufReader::new(Box::new(io::empty()));
        let buffer_len = if holds_changes { 1 << 12 } else { 1 << 16 };
        let (mut text, mut previous) = (Vec::new(), None);
        let (mut marks, goes_by_marks) = (Marks::default(), self.goes_by_marks);
        let mut next = move || {
            text.clear();
            // The mark is alone if every span with records was left out.
            while reader.by_ref().take(LINE_LEN_MAX as u64).read_until(b'\n', &mut text)? == 0 || text == MARK
            {
                if !text.is_empty() {
                    marks.note(&std::mem::take(&mut text), true, false);
                }
                let Some(stretch) = stretches.next() else {
                    return match std::mem::take(&mut marks).fault().filter(|_| goes_by_marks) {
                        Some(fault) => {
                            bail!("the export {fault}. To use it all the same, pass --ignore-manifest")
                        }
                        None => Ok(None),
                    };
                };
                reader = BufReader::with_capacity(buffer_len, without_decoder_if_short(stretch?)?);
            }
            let unended = text.strip_suffix(b"\n").map(|it| it.strip_suffix(b"\r").unwrap_or(it));
            marks.note(unended.unwrap_or(&text), previous.is_none(), unended.is_some());
            let line: Line =
                serde_json::from_slice(&text).context("this is not a line that `export` wrote")?;
            let id = Id::of_key(&line.key.0);
            ensure!(
                previous.replace(id) < Some(id),
                "it is out of order, so `export` did not write this file"
            );
            ensure!(
                holds_changes || line.change.is_none(),
                "this file holds only changes, and its manifest is missing"
            );
            ensure!(
                line.value.is_some() != (line.change == Some(Change::Deleted)),
                "it has no value to compare with"
            );
            Ok(Some((id, line)))
        };
        let numbered = (1_u64..)
            .map_while(move |line| next().with_context(|| format!("{name}, line {line}")).transpose());
        Ok(Box::new(numbered))
    }
}

impl Backup {
    /// Checks every file against its manifest, and against what the next one says of it.
    pub fn open(newest: &Path, trust: Trust) -> anyhow::Result<Backup> {
        let (mut files, mut seen) =
            (vec![Link::open(newest, trust)?], HashSet::from([newest.canonicalize()?]));
        while let [.., later @ Link { manifest: Some(manifest), .. }] = &files[..]
            && let Some(path) = manifest.find_base(later.path(), |file| seen.contains(file))
        {
            let link = Link::open(&path, trust).with_context(|| later.needs(&path))?;
            let is_same = manifest.since.as_ref().is_some_and(|earlier| earlier.sha256 == link.sha256)
                && link.manifest.as_ref().is_none_or(|base| manifest.may_build_on(base));
            ensure!(
                seen.insert(path.canonicalize()?) && (is_same || trust.ignore_manifest),
                "{} as it was then; it has been replaced",
                later.needs(&path)
            );
            // Release 0.2.0 knew a base by its contents alone, which all quiet nights share.
            let is_quiet =
                link.manifest.as_ref().is_some_and(|base| base.since.is_some() && base.records == 0);
            let is_gone = |earlier: &&Earlier| {
                earlier.chain.is_none() && earlier.file.is_absolute() && !earlier.file.exists()
            };
            if let Some(earlier) =
                manifest.since.as_ref().filter(is_gone).filter(|_| is_quiet && !trust.ignore_manifest)
            {
                bail!(
                    "{}, which is gone. If {} is that very file, and not another night with no changes, put it back or pass --ignore-manifest",
                    later.needs(&earlier.file),
                    path.display()
                );
            }
            files.push(link);
        }
        for at in (1..files.len()).rev() {
            let [later, base] = &mut files[at - 1..=at] else { unreachable!() };
            let wanted = later.checked_manifest().and_then(|it| it.since.as_ref()?.chain.as_ref());
            ensure!(
                wanted.is_none_or(|wanted| *wanted == base.chain),
                "{} as it was then; it now leads to other records. Is a manifest missing, or a file replaced?",
                later.needs(base.path())
            );
            later.chain = chain_name(&later.sha256, Some(&base.chain));
        }
        Ok(Backup { files })
    }

    pub fn newest(&self) -> &Link {
        &self.files[0]
    }

    /// Changes that were made from this backup are of no use if it was replaced meanwhile.
    pub fn check_in_place(&self) -> anyhow::Result<()> {
        match self.files.iter().find(|link| !link.file.is_still_in_place()) {
            Some(gone) => {
                bail!("{} was replaced or removed while changes to it were exported", gone.path().display())
            }
            None => Ok(()),
        }
    }

    /// A file of changes, and the backup that it builds on.
    pub fn split_newest(mut self) -> (Link, Backup) {
        (self.files.remove(0), self)
    }

    pub fn scope(&self) -> Option<&Scope> {
        self.newest().manifest.as_ref().map(|manifest| &manifest.scope)
    }

    /// Where it is not as the ring was. Later changes fill in what earlier files lack.
    pub fn missing(&self) -> Missing {
        self.newest().manifest.as_ref().map(|it| it.missing.clone()).unwrap_or_default()
    }

    /// The last line for each key in the files of changes.
    pub fn changes(&self) -> anyhow::Result<Lines> {
        let of_changes = &self.files[..self.files.len() - 1];
        Ok(overlay_all(of_changes.iter().map(|file| file.lines(true)).collect::<anyhow::Result<_>>()?))
    }

    /// The last line for each key. It ends in an error unless the records are as many as the ring had.
    pub fn lines(&self) -> anyhow::Result<Lines> {
        // The long file is merged last, so that its records pass through one comparison.
        let mut merged = overlay(self.changes()?, self.files[self.files.len() - 1].lines(false)?);
        let Some(manifest) = self.newest().checked_manifest() else { return Ok(merged) };
        let (name, Scope { part, prefix }) =
            (self.newest().path().display().to_string(), manifest.scope.clone());
        let (span, mut expected, mut found) = (part.span(), Some(manifest.records_in_ring()), 0);
        let missing = self.missing();
        Ok(Box::new(std::iter::from_fn(move || {
            let next = merged.next();
            if let Some(Ok((id, Line { key, value: Some(_), .. }))) = &next {
                found +=
                    u64::from(span.contains(*id) && !missing.contains(*id) && key.0.starts_with(&prefix.0));
            }
            next.or_else(|| {
                let expected = expected.take().filter(|&expected| expected != found)?;
                Some(Err(anyhow!(
                    "{name} should restore {}, and would restore {found}; is a manifest missing or edited?",
                    count(expected, "record")
                )))
            })
        })))
    }

    /// Refuses a comparison that would take the records which the backup never had for new ones.
    pub fn check_fit(&self, scope: &Scope) -> anyhow::Result<()> {
        let name = self.newest().path().display();
        ensure!(
            self.newest().manifest.as_ref().is_none_or(|it| !it.keys_only),
            "{name} holds no values to compare with"
        );
        match self.scope().filter(|own| !own.covers(scope)) {
            Some(own) => bail!("{name} holds only {own}, and this asks for {scope}"),
            None => Ok(()),
        }
    }

    /// The records of `span` under `prefix`, in ID order, from a thread of their own.
    pub fn read(
        &self,
        span: Span,
        prefix: Bytes,
        wants_values: bool,
    ) -> anyhow::Result<mpsc::Receiver<anyhow::Result<Vec<Known>>>> {
        let merged = self.lines()?;
        let (sender, receiver) = mpsc::channel(BATCHES_AHEAD);
        std::thread::spawn(move || {
            let (mut batch, mut len) = (Vec::new(), 0);
            // Reading goes on past the span, since a later line that is out of order may belong in it.
            for line in merged {
                match line {
                    Err(error) => return drop(sender.blocking_send(Err(error))),
                    Ok((id, Line { key, value: Some(value), .. }))
                        if span.contains(id) && key.0.starts_with(&prefix) =>
                    {
                        let (checksum, value_len) = (value.checksum(id), value.bytes.len() as u32);
                        let known = Known {
                            id,
                            checksum,
                            key: key.0,
                            value: wants_values.then_some(value),
                            value_len,
                        };
                        len += known.len();
                        batch.push(known);
                    }
                    Ok(_) => {}
                }
                if len >= BATCH_BYTES_MAX {
                    let Ok(()) = sender.blocking_send(Ok(std::mem::take(&mut batch))) else { return };
                    len = 0;
                }
            }
            let _ = sender.blocking_send(Ok(batch));
        });
        Ok(receiver)
    }
}

/// All the files of a chain are read side by side, and most are short.
fn without_decoder_if_short(mut text: Box<dyn Read + Send>) -> io::Result<Box<dyn Read + Send>> {
    let mut head = Vec::new();
    let is_short = text.by_ref().take(SHORT_STRETCH_LEN as u64).read_to_end(&mut head)? < SHORT_STRETCH_LEN;
    head.shrink_to_fit();
    Ok(if is_short { Box::new(Cursor::new(head)) } else { Box::new(Cursor::new(head).chain(text)) })
}

/// The newest first. By halves, since a call for each file of a long chain would overflow the stack.
fn overlay_all(mut files: Vec<Lines>) -> Lines {
    if files.len() <= 1 {
        return files.pop().unwrap_or_else(|| Box::new(std::iter::empty()));
    }
    let older = files.split_off(files.len() / 2);
    overlay(overlay_all(files), overlay_all(older))
}

fn overlay(newer: Lines, older: Lines) -> Lines {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    Box::new(std::iter::from_fn(move || match (newer.peek(), older.peek()) {
        (None, _) | (_, Some(Err(_))) => older.next(),
        (Some(Ok((new, _))), Some(Ok((old, _)))) if old < new => older.next(),
        (Some(Ok((new, _))), Some(Ok((old, _)))) if old == new => older.next().and(newer.next()),
        _ => newer.next(),
    }))
}
