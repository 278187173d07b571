//! When a new export may take the place of an old one.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use crate::backup::{Line, Manifest, Part, Pinned};
use crate::compression::{WINDOW_MAX, unpacked};
use crate::input::LINE_LEN_MAX;
use crate::words::{self, count};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Keys,
    Changes,
    Records,
}

impl Kind {
    fn of(manifest: &Manifest) -> Kind {
        match (manifest.keys_only, &manifest.since) {
            (true, _) => Kind::Keys,
            (_, Some(_)) => Kind::Changes,
            (_, None) => Kind::Records,
        }
    }

    fn by_first_line(file: &Pinned) -> Option<Kind> {
        let mut text = Vec::new();
        let plain = unpacked(file.whole(), WINDOW_MAX).ok()?.take(LINE_LEN_MAX as u64);
        BufReader::new(plain).read_until(b'\n', &mut text).ok()?;
        Some(match serde_json::from_slice(&text).ok()? {
            Line { change: Some(_), .. } => Kind::Changes,
            Line { value: None, .. } => Kind::Keys,
            _ => Kind::Records,
        })
    }
}

/// What the new export holds, if that is less than the file which has its name.
pub fn shortfall(name: &Path, old: Option<Manifest>, new: &Manifest) -> anyhow::Result<Option<String>> {
    if !name.exists() {
        return Ok(None);
    }
    let file = Pinned::open(name)?;
    let old = old.filter(|old| old.bytes == file.len());
    if old.as_ref().map_or(file.len(), |old| old.records.max(old.records_in_ring())) == 0 {
        return Ok(None);
    }
    let was = old.as_ref().map(Kind::of).or_else(|| Kind::by_first_line(&file)).unwrap_or(Kind::Records);
    let lacks_scope = match &old {
        Some(old) => !new.scope.covers(&old.scope),
        None => new.scope.part != Part::WHOLE || !new.scope.prefix.0.is_empty(),
    };
    let lacks_more = !old.as_ref().map_or(new.missing.is_empty(), |old| old.missing.covers(&new.missing));
    let has_fewer = old.is_some_and(|old| new.records_in_ring() < old.records_in_ring().div_ceil(2));
    // Some days see few changes.
    let is_shorter =
        was != Kind::Changes && (new.bytes < file.len() / 2 || new.records == 0 && new.bytes < file.len());
    Ok(match Kind::of(new) {
        Kind::Keys if was != Kind::Keys => Some("keys".into()),
        Kind::Changes if was != Kind::Changes => Some("changes".into()),
        _ if lacks_scope => Some(new.scope.to_string()),
        _ if lacks_more => Some(format!("what is outside {}", new.missing)),
        Kind::Changes if has_fewer => {
            Some(format!("changes that leave {}", count(new.records_in_ring(), "record")))
        }
        _ if has_fewer || is_shorter => Some(words::records(new.records, new.bytes)),
        _ => None,
    })
}
