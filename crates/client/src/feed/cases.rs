//! What each key held before one writer changed it, as far as an archive's lines show.

use std::collections::{BTreeMap, HashMap};
use std::time::SystemTime;

use ringkeep_core::{Id, parse_integer};
use ringkeep_json::{Blob, Change};
use xxhash_rust::xxh3::xxh3_128;

use super::Reread;
use super::archive::Spot;
use super::history::State;
use super::receipts::Receipt;

const NO_MEMBERS: u128 = 0;

/// A set or a counter. Unlike a put, an edit of those keeps what others have done.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Editable {
    hash: u128,
    is_set: bool,
}

impl Editable {
    fn of(change: &Change) -> Option<Editable> {
        let value = change.value.as_ref().filter(|it| it.is_set || parse_integer(&it.bytes).is_some())?;
        Some(Editable { hash: xxh3_128(&value.bytes), is_set: value.is_set })
    }
}

/// What is kept of a change's value.
#[derive(Clone, Copy, Default)]
pub(super) struct Content {
    /// `None` if the value has been erased.
    hash: Option<u128>,
    editable: Option<Editable>,
}

impl Content {
    pub fn of(change: &Change) -> Content {
        let hash = change.value.as_ref().map(|it| xxh3_128(&it.bytes) ^ u128::from(it.is_set));
        Content { hash: hash.or(change.deleted.then_some(NO_MEMBERS)), editable: Editable::of(change) }
    }
}

/// How a case stood just after one of the writer's changes.
#[derive(Clone, Copy)]
struct Standing {
    before: Before,
    clean: Option<u128>,
    flags: [bool; 6],
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Blame {
    /// The change is too early, or of a key that is not asked about.
    None,
    Writer,
    /// It is the writer's, but its time is in doubt, and may be too early.
    Undated,
    /// Another made it while the writer was at work.
    Other,
}

impl Blame {
    fn is_writers(self) -> bool {
        matches!(self, Blame::Writer | Blame::Undated)
    }
}

/// What a key held before the writer's latest run of changes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Before {
    Nothing,
    Value(Spot),
    #[default]
    Unknown,
}

/// One key that the writer has changed, as its lines are gone through.
#[derive(Default)]
pub(super) struct Case {
    pub key: Blob,
    pub latest: Option<State>,
    pub is_blamed: bool,
    pub was_ever_blamed: bool,
    /// Of its latest state that is no deletion.
    pub editable: Option<Editable>,
    pub before: Before,
    /// The members of the last state that had none of the writer's work, if their return would show that work undone.
    /// A counter's old value would not, as increments may pass it.
    clean: Option<u128>,
    /// Others have edited it on top of the writer's work.
    pub is_mixed: bool,
    /// Others have edited it on top of states that the archive lacks, which may be the writer's.
    pub may_be_mixed: bool,
    /// Whether a state may have come between `before` and the latest that the archive lacks.
    pub has_gap: bool,
    /// Such a state was a deletion, or the writer's own may have found the key gone.
    pub may_have_been_gone: bool,
    pub was_reread: bool,
    /// The writer's latest run of changes has one that is [`Blame::Undated`].
    pub is_undated: bool,
    /// Its values have been taken out of the archive, and it has had none since.
    pub is_erased: bool,
    /// A reread since the latest state may lack one of the writer's deletions.
    is_reread_blind: bool,
    /// Of the runs whose writes the lines have yet to reach.
    pub receipts: Vec<Receipt>,
    /// Those that a reread has put in doubt, until their states are seen to come after it.
    voided: Vec<Receipt>,
    /// Of all runs, whichever writer they undid and from when. What those put back may be this writer's work.
    pub all_receipts: Vec<Receipt>,
    /// By the hashes of what the writer wrote. `None` once somebody else has written the same.
    written: HashMap<u128, Option<Standing>>,
    /// Of the latest state that was not the writer's.
    others_hash: Option<u128>,
    /// That state has a value that the writer had written, and nothing shows whether its own writer meant that.
    pub has_writers_value: bool,
}

impl Case {
    fn flags(&mut self) -> [&mut bool; 6] {
        let Case {
            is_mixed, may_be_mixed, has_gap, may_have_been_gone, has_writers_value, is_undated, ..
        } = self;
        [is_mixed, may_be_mixed, has_gap, may_have_been_gone, has_writers_value, is_undated]
    }

    /// If `revert` has written this state, and so put one of the writer's back, the case is again as it was then.
    fn go_back(&mut self, state: &State, content: Content) -> bool {
        let is_its_write = |it: &Receipt| {
            state.revision == it.revision.saturating_add(1)
                && (self.latest.as_ref().and_then(|latest| latest.time)..=state.time).contains(&it.time)
        };
        let standing = content.hash.and_then(|hash| *self.written.get(&hash)?);
        let Some(standing) =
            standing.filter(|_| !self.was_reread && self.all_receipts.iter().any(is_its_write))
        else {
            return false;
        };
        (self.before, self.clean) = (standing.before, standing.clean);
        self.flags().into_iter().zip(standing.flags).for_each(|(flag, then)| *flag = then);
        true
    }

    /// After the state has been noted. `is_clean` if an earlier run has vouched for it.
    fn note_content(&mut self, content: Content, is_blamed: bool, is_clean: bool) {
        if is_blamed {
            let standing =
                Standing { before: self.before, clean: self.clean, flags: self.flags().map(|it| *it) };
            let own = content.hash.filter(|_| content.hash != self.others_hash);
            self.written.extend(own.map(|hash| (hash, Some(standing))));
            return;
        }
        let was_written =
            content.hash.and_then(|hash| self.written.get_mut(&hash)).map(Option::take).is_some();
        // Deletions are all alike, and a counter or a set may pass through any state.
        let is_telling = content.hash != Some(NO_MEMBERS) && content.editable.is_none();
        (self.has_writers_value, self.others_hash) = (was_written && is_telling && !is_clean, content.hash);
    }

    /// At the first state after one that an earlier run has undone: how many states lie between it and that run's write.
    fn take_receipt(&mut self, state: &State) -> Option<u64> {
        let (order, now) = (|it: &Receipt| (it.time, it.revision), (state.time, state.revision));
        if !self.was_reread {
            self.receipts.extend(self.voided.extract_if(.., |it| order(it) == now));
        }
        let receipt = self.receipts.extract_if(.., |it| order(it) < now).max_by_key(order)?;
        (state.revision > receipt.revision && !self.was_reread)
            .then(|| (state.revision - receipt.revision).saturating_sub(2))
    }

    /// Whether the states that are missing before this one are enough to make a set and edit it.
    fn may_have_missed_a_set(&self, state: &State, forgotten_until: SystemTime) -> bool {
        let before = State { revision: state.revision.saturating_sub(1), ..state.clone() };
        state.revision > 2
            && !self.latest.as_ref().is_some_and(|it| before.follows(it, false, forgotten_until))
    }

    /// `spot` is `None` for a change that is newer than the archive.
    fn note_other(
        &mut self,
        state: &State,
        editable: Option<Editable>,
        spot: Option<Spot>,
        may_follow_writer: bool,
        may_end_unseen_set: bool,
    ) {
        let (is_deleted, kept) = (state.version.is_none(), spot.map_or(Before::Unknown, Before::Value));
        self.before = if is_deleted { Before::Nothing } else { kept };
        (self.has_gap, self.may_have_been_gone) = (false, false);
        // The removal of a set's last member shows as its deletion, and so does each removal after it.
        let may_be_edit = editable.is_some() || is_deleted && self.editable.is_some_and(|it| it.is_set);
        let members = editable.filter(|it| it.is_set).map(|it| it.hash).or(is_deleted.then_some(NO_MEMBERS));
        let is_repaired = members.is_some() && members == self.clean;
        self.may_be_mixed = self.may_be_mixed && (may_be_edit || is_deleted)
            || may_follow_writer && (may_be_edit || may_end_unseen_set);
        self.is_mixed = (self.is_mixed || self.is_blamed) && may_be_edit && !is_repaired;
        if !self.is_mixed {
            self.clean = members;
        }
    }

    fn note_blamed(&mut self, state: &State, forgotten_until: SystemTime) {
        // Nothing shows a delete that came while the ring had forgotten the writer's own.
        let was_forgotten = state.revision == 1 && self.is_blamed && self.before != Before::Nothing;
        let was_gone = self.was_reread && !self.is_reread_blind && !self.is_blamed;
        if state.revision == 1 && (self.latest.is_none() || was_gone) {
            (self.before, self.is_mixed, self.clean) = (Before::Nothing, false, Some(NO_MEMBERS));
        } else if was_forgotten
            || !self.latest.as_ref().is_some_and(|it| state.follows(it, self.was_reread, forgotten_until))
        {
            self.has_gap = true;
            let is_next_life = self.latest.as_ref().is_some_and(|it| state.revision <= it.revision);
            self.may_have_been_gone |=
                state.version.is_none() || is_next_life && (was_gone || self.is_blamed);
        }
        // It may have undone an edit that came after that state.
        self.clean.take_if(|_| self.has_gap || self.is_mixed);
    }
}

#[derive(Default)]
pub(super) struct Cases(pub BTreeMap<Id, Case>);

impl Cases {
    /// If the change may hold the writer's work.
    pub fn open(&mut self, change: &Change, blame: Blame) {
        let may_be_edit = || Editable::of(change).is_some() || change.deleted && change.revision > 2;
        if blame.is_writers() || blame == Blame::Other && may_be_edit() {
            let new = || Case { key: change.key.clone(), ..Case::default() };
            self.0.entry(Id::of_key(&change.key.0)).or_insert_with(new).was_ever_blamed |= blame.is_writers();
        }
    }

    pub fn note(
        &mut self,
        change: &Change,
        content: Content,
        blame: Blame,
        spot: Option<Spot>,
        forgotten_until: SystemTime,
    ) {
        let Some(case) = self.0.get_mut(&Id::of_key(&change.key.0)) else { return };
        if case.latest.as_ref().is_some_and(|it| it.is_past(change)) {
            return;
        }
        let (state, editable) = (State::of(change), content.editable);
        if !change.deleted {
            case.is_erased = content.hash.is_none();
        }
        if case.latest.as_ref() != Some(&state) {
            let is_blamed = blame.is_writers();
            let missed_since_revert = case.take_receipt(&state).filter(|_| !is_blamed);
            case.is_blamed &= missed_since_revert.is_none();
            let may_end_unseen_set = change.deleted && case.may_have_missed_a_set(&state, forgotten_until);
            let is_next = state.revision == 1
                || missed_since_revert == Some(0)
                || case.latest.as_ref().is_some_and(|it| state.follows(it, false, forgotten_until));
            case.is_undated = is_blamed && (case.is_undated || blame == Blame::Undated);
            let is_put_back = !is_blamed && case.go_back(&state, content);
            match is_blamed {
                _ if is_put_back => {}
                true => case.note_blamed(&state, forgotten_until),
                false => case.note_other(
                    &state,
                    editable,
                    spot,
                    blame == Blame::Other && !is_next,
                    may_end_unseen_set,
                ),
            }
            let is_blamed = is_blamed || is_put_back;
            case.note_content(content, is_blamed, missed_since_revert == Some(0));
            let editable = if state.version.is_some() { editable } else { case.editable };
            (case.latest, case.is_blamed, case.editable) = (Some(state), is_blamed, editable);
        }
        (case.was_reread, case.is_reread_blind) = (false, false);
    }

    /// The writer's changes are those from `since` on.
    pub fn note_reread(&mut self, reread: &Reread, since: SystemTime) {
        let is_blind = reread.forgotten_until().is_none_or(|until| until >= since);
        for (_, case) in
            self.0.range_mut(reread.span.first.0..).take_while(|(id, _)| **id <= reread.span.last.0)
        {
            case.was_reread = true;
            // A restore or a recovery may have lost the earlier run's write.
            if case.latest.is_some() {
                case.voided.append(&mut case.receipts);
            }
            case.is_reread_blind |= is_blind;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: &str = "2027-01-01T12:00:00Z";
    const GONE: &str = "";
    const REREAD: (u64, &str, &str) = (0, "", "");

    /// Each state is a revision, a writer and a value. A set is `[` and its letters. They come a minute apart from noon on.
    fn after(states: &[(u64, &str, &str)], forgotten_until: &str, mut receipts: Vec<Receipt>) -> Case {
        let (mut cases, time) = (Cases::default(), |text| humantime::parse_rfc3339(text).unwrap());
        for (minute, &(revision, writer, value)) in states.iter().enumerate() {
            let mut json = serde_json::json!({
                "key": "k", "version": value, "revision": revision, "time": format!("2027-01-01T12:{minute:02}:00Z"),
            });
            match value {
                GONE => (json["deleted"], json["tick"]) = (true.into(), minute.into()),
                _ if value.starts_with('[') => {
                    json["value"]["set_members"] = value[1..].chars().map(String::from).collect()
                }
                _ => json["value"] = value.into(),
            }
            if revision > 0 {
                let change = &serde_json::from_str(&json.to_string()).unwrap();
                let blame = if writer == "vandal" { Blame::Writer } else { Blame::Other };
                cases.open(change, Blame::Writer);
                cases.0.values_mut().for_each(|case| case.receipts.append(&mut receipts));
                cases.note(change, Content::of(change), blame, Some(Spot::default()), time(forgotten_until));
            } else {
                let span = ringkeep_core::Span::ALL.into();
                cases
                    .note_reread(&Reread { span, forgotten_until: Some(forgotten_until.into()) }, time(NOON));
            }
        }
        cases.0.pop_first().unwrap().1
    }

    fn remembering(states: &[(u64, &str, &str)]) -> Case {
        after(states, "2027-01-01T11:00:00Z", Vec::new())
    }

    fn forgetting(states: &[(u64, &str, &str)]) -> Case {
        after(states, "2027-01-01T13:00:00Z", Vec::new())
    }

    #[test]
    fn a_forgotten_keys_next_life_is_told_from_its_last() {
        assert!(!forgetting(&[(2, "vandal", GONE), (2, "editor", GONE)]).is_blamed);
        let spam = forgetting(&[(1, "editor", "good"), REREAD, (1, "vandal", "spam")]);
        assert!(spam.has_gap && spam.before != Before::Nothing);
    }

    #[test]
    fn a_key_that_was_gone_before_the_writer_came_is_its_creation() {
        let case = remembering(&[(1, "editor", "good"), REREAD, (1, "vandal", "spam")]);
        assert_eq!((case.before, case.has_gap), (Before::Nothing, false));
    }

    #[test]
    fn a_deletion_after_a_gap_may_have_found_the_key_gone() {
        assert!(remembering(&[(1, "editor", "good"), (3, "vandal", GONE)]).may_have_been_gone);
        assert!(!remembering(&[(1, "editor", "good"), (2, "vandal", GONE)]).may_have_been_gone);
    }

    #[test]
    fn only_a_deletion_that_may_be_forgotten_makes_a_gap() {
        let states = [(1, "editor", "7"), (2, "vandal", GONE), (3, "vandal", "0")];
        assert_eq!((remembering(&states).has_gap, forgetting(&states).has_gap), (false, true));
    }

    #[test]
    fn a_key_that_was_forgotten_within_the_writers_run_may_have_been_deleted_again() {
        assert!(
            forgetting(&[(1, "editor", "good"), (2, "vandal", GONE), (1, "vandal", "spam")])
                .may_have_been_gone
        );
        assert!(!forgetting(&[(1, "vandal", "spam"), (2, "vandal", GONE), (1, "vandal", "more")]).has_gap);
    }

    #[test]
    fn an_edit_after_a_gap_may_keep_the_writers_work() {
        let may_be_mixed = |later: &[_]| remembering(&[&[(1, "editor", "1")], later].concat()).may_be_mixed;
        assert!(may_be_mixed(&[(3, "editor", "10"), (4, "editor", "11")]));
        assert!(!may_be_mixed(&[(2, "editor", "2")]) && !may_be_mixed(&[(3, "editor", "text")]));
    }

    /// Earlier runs have undone the states at those places.
    fn reverted_at(places: &[usize], states: &[(u64, &str, &str)]) -> Case {
        let since = humantime::parse_rfc3339(NOON).unwrap();
        let receipt = |&place: &usize| {
            let (revision, time) =
                (states[place].0, Some(since + std::time::Duration::from_mins(place as u64)));
            Receipt { key: Blob("k".into()), writer: "vandal".into(), since, revision, time }
        };
        after(states, "2027-01-01T11:00:00Z", places.iter().map(receipt).collect())
    }

    #[test]
    fn an_edit_after_a_restore_does_not_pass_for_an_earlier_runs_write() {
        let (good, spoilt, edit) = ((1, "editor", "5"), (2, "vandal", "105"), (3, "admin", "5"));
        assert!(!reverted_at(&[1], &[good, spoilt, edit]).is_mixed);
        assert!(reverted_at(&[1], &[good, spoilt, REREAD, edit]).is_mixed);
        assert!(reverted_at(&[1], &[good, spoilt, REREAD]).receipts.is_empty());
    }

    #[test]
    fn a_reread_before_the_writer_came_casts_no_doubt_on_a_run() {
        let [good, spoilt, undone] = [(1, "editor", "5"), (3, "vandal", "105"), (4, "admin", "5")];
        assert!(!reverted_at(&[3], &[good, REREAD, (2, "editor", "5"), spoilt, undone]).is_mixed);
        assert!(reverted_at(&[2], &[good, REREAD, spoilt, undone]).is_mixed);
    }

    #[test]
    fn a_third_revert_doubts_neither_of_the_others() {
        let first = [(1, "editor", "5"), (2, "vandal", "105"), (3, "admin", "5")];
        let states = [&first[..], &[(4, "vandal", "105"), (5, "admin", "5")]].concat();
        assert!(!reverted_at(&[1, 3], &states).is_mixed);
        assert!(reverted_at(&[3], &states).is_mixed);
    }

    #[test]
    fn a_deletion_may_have_emptied_a_set_that_the_archive_never_saw() {
        let plain = (1, "editor", "text");
        assert!(remembering(&[(3, "editor", GONE), (4, "admin", GONE)]).may_be_mixed);
        assert!(remembering(&[plain, (4, "editor", GONE)]).may_be_mixed);
        assert!(!remembering(&[plain, (3, "editor", GONE)]).may_be_mixed);
    }

    #[test]
    fn a_counter_keeps_the_writers_work_though_it_passes_its_old_value() {
        let is_mixed =
            |later: &[_]| remembering(&[&[(1, "editor", "1"), (2, "vandal", "9")], later].concat()).is_mixed;
        assert!(is_mixed(&[(3, "editor", "10")]) && is_mixed(&[(3, "editor", "9"), (4, "vandal", "99")]));
        assert!(is_mixed(&[(3, "editor", "1")]) && !is_mixed(&[(3, "editor", "text")]));
    }

    #[test]
    fn a_set_keeps_the_writers_work_until_its_known_members_are_back() {
        let [good, bad, emptied] = [(1, "editor", "[ab"), (2, "vandal", "[b"), (3, "editor", GONE)];
        assert!(!remembering(&[good, bad, (3, "editor", "[ab")]).is_mixed);
        assert!(!remembering(&[(1, "vandal", "[x"), (2, "editor", GONE)]).is_mixed);
        assert!(remembering(&[bad, emptied]).is_mixed);
        assert!(remembering(&[good, bad, emptied, (5, "editor", GONE)]).is_mixed);
        let undone = [(3, "editor", "[bc"), (4, "vandal", "[b"), (5, "editor", "[ab")];
        assert!(remembering(&[&[good, bad], &undone[..]].concat()).is_mixed);
    }
}
