//! Whether a tagged write has been tried before. Its tries have different IDs, and no birth in common.

use crate::types::{Note, Tag, TagRefusal, Tick, kept};

/// The note of the earlier try, or `None` if there was none.
///
/// `notes` has every write to the key above `floor`. `tags_from` was closed before the first try was sent, so any try
/// that has been applied is above it. Age in ticks would not do, since ticks leap.
pub(super) fn earlier_try(
    tag: Tag,
    notes: impl IntoIterator<Item = Note>,
    floor: Tick,
    tags_from: Option<Tick>,
) -> Result<Option<Note>, TagRefusal> {
    let is_namesake = |note: &Note| note.tag.is_some_and(|it| it.name() == tag.print.name());
    match notes.into_iter().find(is_namesake).filter(|_| kept("a-tried-tag-is-only-answered")) {
        Some(note) if note.tag == Some(tag.print) || !kept("a-tag-covers-its-request") => Ok(Some(note)),
        Some(_) => Err(TagRefusal::Reused),
        None if Some(floor) <= tags_from || !kept("no-tag-from-below-the-floor") => Ok(None),
        None => Err(TagRefusal::CannotTell),
    }
}
