//! A range moves wholly to newcomers, which die. What its former members still have is then the last copy.

use ringkeep_core::census::{Census, Service};
use ringkeep_core::{Doubtful, Id, RecoveryOrder, Span, Table, Version};
use ringkeep_sim::{Checked, Micros, Ring, SECOND, Settings};

const KEYS: usize = 40;
const FORMER: [usize; 3] = [1, 2, 3];
/// By then a spare copy is in the cache.
const LOOSE_LIFE: Micros = 45 * SECOND;

struct Story {
    ring: Ring,
    span: Span,
    keys: Vec<String>,
    newcomers: [usize; 3],
}

impl Story {
    fn filled(settings: Settings) -> Checked<Story> {
        let mut ring = Ring::formed(1, settings, 0..7)?;
        ring.clear_away()?;
        let span = Span::new(ring.world.machines[0].id().next(), Id(ring.world.machines[1].id().0 - 3));
        let keys = Vec::from_iter(ring.keys_of(1).take(KEYS));
        let mut story = Story { ring, span, keys, newcomers: FORMER };
        story.write(0..KEYS, true)?;
        Ok(story)
    }

    fn moved(settings: Settings) -> Checked<Story> {
        let mut story = Story::filled(settings)?;
        story.move_on()?;
        Ok(story)
    }

    fn move_on(&mut self) -> Checked {
        let Story { ring, span, keys, .. } = self;
        self.newcomers = [0, 1, 2].map(|n| ring.join_at(Id(span.last.0 + n as u128), 7 + n));
        ring.wait(|ring| {
            (1..7).all(|m| !ring.world.machines[m].is_running() || ring.range_at(m, &keys[0]).is_none())
        })
    }

    fn write(&mut self, keys: std::ops::Range<usize>, puts: bool) -> Checked {
        let tags = Vec::from_iter(self.keys[keys].iter().map(|key| self.ring.begin_write(0, key, puts)));
        assert!(self.ring.wait_for(&tags)?.iter().all(Result::is_ok));
        self.ring.run_for(2 * SECOND)
    }

    fn lose(&mut self, members: &[usize]) -> Checked {
        self.ring.allow_loss();
        members.iter().for_each(|m| self.ring.world.destroy(*m));
        self.ring.run_for(15 * SECOND)
    }

    fn lose_newcomers(&mut self) -> Checked {
        let newcomers = self.newcomers;
        self.lose(&newcomers)
    }

    /// A recovery then seats these, and no former member.
    fn replace_newcomers(&mut self) {
        (0..3).for_each(|n| _ = self.ring.join_at(Id(self.span.last.0 + n as u128), 10 + n));
    }

    fn versions(&mut self) -> Checked<Vec<Option<Version>>> {
        self.keys.iter().map(|key| self.ring.version(0, key)).collect()
    }

    fn rows(&self, table: Table) -> usize {
        self.ring.running().into_iter().map(|m| self.ring.world.machines[m].disk.ids(table).len()).sum()
    }

    /// Returns the names of the keys in doubt, if those stop it.
    fn recover(&mut self, doubtful: Option<Doubtful>) -> Checked<Vec<String>> {
        let orders = self.ring.draft_orders(0, &[self.span])?.into_iter();
        let orders = Vec::from_iter(orders.map(|order| RecoveryOrder { doubtful, ..order }));
        let (is_recovered, mut names) = (self.ring.carry_out(0, &orders)?, Vec::new());
        for order in orders.iter().filter(|_| !is_recovered) {
            let doubts = self.ring.doubts_about(0, order)?;
            names.extend(doubts.keys.iter().map(|key| String::from_utf8_lossy(key).into_owned()));
        }
        assert_eq!(is_recovered, names.is_empty());
        Ok(sorted(&names))
    }

    fn age_caches(&mut self) -> Checked {
        self.ring.running().into_iter().for_each(|m| self.ring.world.machines[m].allow_cache(false));
        self.ring.run_for(LOOSE_LIFE)
    }
}

fn sorted(keys: &[String]) -> Vec<String> {
    let mut keys = keys.to_vec();
    keys.sort();
    keys
}

#[test]
fn loose_copies_stay_while_their_range_has_no_quorum() -> Checked {
    let mut story = Story::moved(Settings::default())?;
    let written = story.versions()?;
    story.lose_newcomers()?;
    story.age_caches()?;
    assert_eq!(story.rows(Table::Records), 3 * KEYS);
    assert!(story.recover(None)?.is_empty());
    assert_eq!(story.versions()?, written);
    story.age_caches()?;
    assert_eq!([Table::Records, Table::Cache].map(|table| story.rows(table)), [3 * KEYS, 0]);
    Ok(())
}

#[test]
fn caches_stay_while_their_range_has_no_quorum_and_their_keys_are_in_doubt() -> Checked {
    for (choice, cold_reads) in [(Doubtful::Keep, false), (Doubtful::Keep, true), (Doubtful::SetAside, false)]
    {
        let mut story = Story::filled(Settings { cold_reads, ..Settings::default() })?;
        story.write(0..5, false)?;
        story.move_on()?;
        story.ring.run_for(LOOSE_LIFE)?;
        let cached = story.versions()?;
        story.write(5..10, false)?;
        story.lose_newcomers()?;
        story.age_caches()?;
        assert_eq!([Table::Records, Table::Cache].map(|table| story.rows(table)), [0, 3 * KEYS]);
        assert_eq!(story.recover(None)?, sorted(&story.keys[5..]));
        assert!(story.recover(Some(choice))?.is_empty());
        let is_kept = choice == Doubtful::Keep;
        assert_eq!(story.versions()?, if is_kept { cached } else { vec![None; KEYS] });
        story.age_caches()?;
        let set_aside = if is_kept { 0 } else { 3 * (KEYS - 5) };
        assert_eq!([Table::SetAside, Table::Cache].map(|table| story.rows(table)), [set_aside, 0]);
    }
    Ok(())
}

#[test]
fn a_cache_undoes_nothing_that_a_member_has_and_raises_no_doubt_beside_one() -> Checked {
    for wait in [0, LOOSE_LIFE] {
        let mut story = Story::moved(Settings::default())?;
        story.ring.run_for(wait)?;
        story.write(0..10, false)?;
        story.write(10..20, true)?;
        let written = story.versions()?;
        story.lose(&[story.newcomers[1], story.newcomers[2]])?;
        assert!(story.recover(None)?.is_empty());
        assert_eq!(story.versions()?, written);
        story.age_caches()?;
        assert_eq!([Table::SetAside, Table::Cache].map(|table| story.rows(table)), [0, 0]);
    }
    Ok(())
}

#[test]
fn spare_copies_outrank_a_member_that_has_been_away_since_before_them() -> Checked {
    for is_cached in [false, true] {
        let mut story = Story::filled(Settings::default())?;
        story.ring.world.crash(3);
        story.ring.run_for(15 * SECOND)?;
        story.write(0..10, false)?;
        story.write(10..20, true)?;
        story.move_on()?;
        story.ring.run_for(if is_cached { LOOSE_LIFE } else { 0 })?;
        let written = story.versions()?;
        story.lose_newcomers()?;
        story.replace_newcomers();
        story.ring.world.start(3);
        story.ring.run_for(10 * SECOND)?;
        if is_cached {
            assert_eq!(story.recover(None)?, sorted(&story.keys[10..20]));
        }
        assert!(story.recover(is_cached.then_some(Doubtful::Keep))?.is_empty());
        assert_eq!(story.versions()?, written);
    }
    Ok(())
}

/// With no wait they return with loose copies.
#[test]
fn former_members_that_miss_a_recovery_set_their_spare_copies_aside() -> Checked {
    for (wait, is_seated_again) in [0, LOOSE_LIFE].into_iter().flat_map(|wait| [(wait, false), (wait, true)])
    {
        let mut story = Story::moved(Settings::default())?;
        story.ring.run_for(wait)?;
        FORMER.into_iter().for_each(|m| story.ring.world.crash(m));
        story.lose_newcomers()?;
        if !is_seated_again {
            story.replace_newcomers();
        }
        story.ring.run_for(10 * SECOND)?;
        assert!(story.recover(None)?.is_empty());
        FORMER.into_iter().for_each(|m| story.ring.world.start(m));
        story.ring.run_for(2 * LOOSE_LIFE)?;
        for m in FORMER {
            assert_eq!(story.ring.range_at(m, &story.keys[0]).is_some(), is_seated_again);
            let rows = [Table::SetAside, Table::Cache]
                .map(|table| story.ring.world.machines[m].disk.ids(table).len());
            assert_eq!(rows, [KEYS, 0], "{wait} {is_seated_again}");
        }
    }
    Ok(())
}

#[test]
fn an_intact_recovery_has_no_spare_copy_set_aside() -> Checked {
    let mut story = Story::moved(Settings::default())?;
    story.ring.run_for(LOOSE_LIFE)?;
    story.newcomers.into_iter().for_each(|m| story.ring.world.crash(m));
    story.ring.world.destroy(story.newcomers[0]);
    story.newcomers[1..].iter().for_each(|m| story.ring.world.start(*m));
    story.ring.run_for(15 * SECOND)?;
    assert!(story.ring.get(0, &story.keys[0])?.is_err());
    assert!(story.ring.recover_intact(0, story.span)?);
    story.age_caches()?;
    assert_eq!([Table::SetAside, Table::Cache].map(|table| story.rows(table)), [0, 0]);
    Ok(())
}

/// They return while the range is down again, so the second recovery is the only one that they meet.
#[test]
fn a_second_recovery_hides_no_first_that_passed_spare_copies_over() -> Checked {
    for (wait, is_intact) in [0, LOOSE_LIFE].into_iter().flat_map(|wait| [(wait, false), (wait, true)]) {
        let mut story = Story::moved(Settings::default())?;
        story.ring.run_for(wait)?;
        FORMER.into_iter().for_each(|m| story.ring.world.crash(m));
        story.lose_newcomers()?;
        story.replace_newcomers();
        story.ring.run_for(10 * SECOND)?;
        assert!(story.recover(None)?.is_empty());
        story.ring.run_for(LOOSE_LIFE)?;
        let mut members = story.ring.running();
        members.retain(|m| story.ring.range_at(*m, &story.keys[0]).is_some());
        if is_intact {
            members.iter().for_each(|m| story.ring.world.crash(*m));
            story.ring.world.destroy(members[0]);
            members[1..].iter().for_each(|m| story.ring.world.start(*m));
        } else {
            story.lose(&members[1..])?;
        }
        FORMER.into_iter().for_each(|m| story.ring.world.start(m));
        story.ring.run_for(15 * SECOND)?;
        match is_intact {
            true => assert!(story.ring.recover_intact(0, story.span)?),
            false => assert!(story.recover(Some(Doubtful::SetAside))?.is_empty()),
        }
        story.age_caches()?;
        story.ring.run_for(LOOSE_LIFE)?;
        for m in FORMER {
            let set_aside = story.ring.world.machines[m].disk.ids(Table::SetAside).len();
            assert_eq!(set_aside, KEYS, "{wait} {is_intact} {m}");
        }
    }
    Ok(())
}

#[test]
fn a_walk_names_an_agent_that_is_too_old_for_the_listed_caches() -> Checked {
    let mut story = Story::moved(Settings::default())?;
    story.ring.run_for(LOOSE_LIFE)?;
    story.lose(&[story.newcomers[1], story.newcomers[2]])?;
    let (mut statuses, member) = (story.ring.walk(0)?, story.ring.world.machines[story.newcomers[0]].id());
    for expected in [None, Some(member)] {
        statuses.iter_mut().filter(|it| Some(it.me.id()) == expected).for_each(|it| it.stock.cached = None);
        let census = Census::take(&statuses);
        let has_keys = |spans: Vec<Span>| spans.iter().any(|span| span.contains(story.span.last));
        let lost = census.with(Service::Lost).find(|it| has_keys(it.spans())).unwrap();
        assert_eq!(census.outdated_agent(lost).map(|agent| agent.id()), expected);
    }
    Ok(())
}

#[test]
fn a_leave_waits_while_a_far_range_of_which_it_has_a_spare_copy_has_no_quorum() -> Checked {
    for (age, table) in [(0, Table::Records), (LOOSE_LIFE, Table::Cache)] {
        let mut story = Story::filled(Settings::default())?;
        let (written, Story { ring, span, keys, .. }) = (story.versions()?, &mut story);
        // So many come between that no roster of the range could name a former member.
        span.last.0 -= 40;
        let newcomers = Vec::from_iter((0..30).map(|n| ring.join_at(Id(span.last.0 + n as u128), 7 + n)));
        let holds = |ring: &mut Ring, m: usize| ring.range_at(m, &keys[0]).is_some();
        ring.wait(|ring| ring.running().into_iter().filter(|m| holds(ring, *m)).eq(7..10))?;
        ring.run_for(age)?;
        let id = Id::of_key(keys[0].as_bytes());
        let leaver =
            FORMER.into_iter().rfind(|m| ring.world.machines[*m].disk.ids(table).contains(&id)).unwrap();
        story.lose(&newcomers[..3])?;
        story.ring.world.leave(leaver);
        story.ring.run_for(60 * SECOND)?;
        assert!(story.ring.world.machines[leaver].is_running(), "it has left with a copy in {table:?}");
        story.recover(Some(Doubtful::Keep))?;
        assert_eq!(story.versions()?, written);
        story.ring.wait(|ring| !ring.world.machines[leaver].is_running())?;
    }
    Ok(())
}
