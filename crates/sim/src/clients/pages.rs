//! Scans. A page counts as a read of every key that it covers.

use ringkeep_core::{Checksum, Filter, Id, Page, Request, Span};

use super::Clients;
use super::answers::MALFORMED;
use crate::history::{Step, Test, Value};
use crate::violation::demand;
use crate::{Checked, Plight, World, pick};

impl Clients {
    pub(super) fn random_scan(&mut self, world: &mut World, entry: usize) {
        let rng = &mut world.rng;
        let first = Id(if rng.u8(..8) == 0 { 0 } else { rng.u128(..) });
        let last = if rng.bool() { Id::MAX } else { Id(rng.u128(first.0..)) };
        let (limit, keys_only) = (pick(rng, &[1, 3, 100]), rng.u8(..4) == 0);
        let mut filter = Filter::default();
        if self.rare.are_sent {
            filter.prefix = pick(rng, &["", "k", "k1"]).into();
            let latest = self.keys.iter().filter_map(|key| Some(key.latest?.0));
            let known = Vec::from_iter(latest.filter(|_| !keys_only && rng.bool()));
            filter.known = known.iter().flat_map(|value| self.checksum(*value).fingerprint()).collect();
            self.known_to_scans.insert(self.calls.len() as u64, known);
        }
        self.ask(world, entry, Request::Scan { span: Span::new(first, last), limit, keys_only, filter });
    }

    fn key_of(&self, value: Value) -> usize {
        self.calls[value as usize].key.expect("a put has a key")
    }

    fn checksum(&self, value: Value) -> Checksum {
        Checksum::of_kind(self.keys[self.key_of(value)].id, self.rare.is_set(value), &self.value(value))
    }

    /// The values that a page has left out as known, in ID order. `None` if a fingerprint has collided.
    fn left_out(&mut self, tag: u64, page: &Page) -> Checked<Option<Vec<Value>>> {
        let Some((known, left_out)) = self.known_to_scans.remove(&tag).zip(page.left_out.as_ref()) else {
            return Ok(Some(Vec::new()));
        };
        let matched = known.into_iter().enumerate().filter(|(place, _)| left_out.includes(*place));
        let mut values = Vec::from_iter(matched.map(|(_, value)| value));
        values.sort_by_key(|value| self.keys[self.key_of(*value)].id);
        if left_out.checksum == Checksum::of_all(values.iter().map(|value| self.checksum(*value))) {
            return Ok(Some(values));
        }
        let print = |value| self.checksum(value).fingerprint();
        let mut puts = self.calls.iter().filter_map(|call| call.step.writes.flatten());
        let collides = puts.any(|put| values.iter().any(|&value| value != put && print(value) == print(put)));
        demand!(collides, MALFORMED, "#{tag} left out other records than {values:?}");
        Ok(None)
    }

    pub(super) fn take_page(&mut self, world: &mut World, tag: u64, page: &Page) -> Checked {
        let Request::Scan { span, limit, keys_only, filter } = self.calls[tag as usize].request.clone()
        else {
            unreachable!("only a scan gets a page")
        };
        demand!(page.records.len() <= limit as usize, MALFORMED, "#{tag} exceeds its limit");
        let advances = page.next.is_none_or(|next| next != span.first && span.contains(next));
        demand!(advances, MALFORMED, "#{tag}: a scan of {span:?} goes on at {:?}", page.next);
        let covered = Span::new(span.first, page.next.map_or(span.last, Id::previous));
        let is_listed = |key: &super::Key| covered.contains(key.id) && key.name.starts_with(&filter.prefix);
        let mut keys = Vec::from_iter((0..self.keys.len()).filter(|&key| is_listed(&self.keys[key])));
        keys.sort_by_key(|&key| self.keys[key].id);
        let Some(left_out) = self.left_out(tag, page)? else { return Ok(()) };
        let (mut records, mut left_out) = (page.records.iter().peekable(), left_out.into_iter().peekable());
        for key in keys {
            let saw = match records.next_if(|record| record.key == self.keys[key].name) {
                None => {
                    let known = left_out.next_if(|value| self.key_of(*value) == key);
                    Test::exactly(known.inspect(|_| world.totals.plights.note(Plight::KnownLeftOut)))
                }
                Some(record) if keys_only => {
                    self.values.get(&record.version).map_or(Test::Present, |value| Test::Is(*value))
                }
                Some(record) => Test::Is(self.identify(key, record)?),
            };
            self.record(key, tag, Step { saw: vec![saw], ..Step::default() });
        }
        let stray = (records.next(), left_out.next());
        demand!(
            stray == (None, None),
            MALFORMED,
            "#{tag}: {stray:?} is out of place in a page of {covered:?}"
        );
        Ok(())
    }
}
