//! A recovered range's old members stop serving once any node that has heard of the recovery reaches them.

use ringkeep_core::wire::Tidings::{Digest, Sectors};
use ringkeep_core::{Id, Response, Span, Version};
use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Ring, SECOND, Settings, is};

const MACHINES: usize = 14;
/// It is no neighbour of the old members.
const FAR: usize = 10;

/// Machine 1's range, whose members are cut off.
struct Exile {
    ring: Ring,
    old: Vec<usize>,
    key: String,
    stale: Option<Version>,
}

fn settings() -> Settings {
    Settings { replicas: 3, table_capacity: 100, ..Settings::default() }
}

fn add_gateway(ring: &mut Ring, seed: usize) -> Checked<usize> {
    let host = ring.world.machines.len();
    let gateway = ring.world.add(ring.world.machines[FAR].id().previous(), host);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.world.offer_seed(gateway, seed);
    ring.run_for(20 * SECOND).map(|()| gateway)
}

fn has_heard(ring: &mut Ring, m: usize) -> bool {
    ring.world.machines[m].status().is_some_and(|status| status.stock.epoch_max >= 1 << 32)
}

impl Exile {
    fn begin(seed: u64, settings: Settings) -> Checked<Exile> {
        let mut ring = Ring::formed(seed, settings, 0..MACHINES)?;
        ring.clear_away()?;
        let key = ring.keys_of(1).next().unwrap();
        assert!(ring.put(0, &key)?.is_ok());
        let (stale, members) = (ring.version(0, &key)?, ring.range_at(1, &key).unwrap().members);
        let old = ring.world.select(|it| members.iter().any(|member| member.id() == it.id()));
        ring.world.cuts = vec![Cut::Apart(old.clone())];
        ring.allow_loss();
        Ok(Exile { ring, old, key, stale })
    }

    fn survivor(&self) -> usize {
        (0..MACHINES).rev().find(|m| !self.old.contains(m)).unwrap()
    }

    fn recover_after(&mut self, wait: Micros) -> Checked {
        let (survivor, ring) = (self.survivor(), &mut self.ring);
        ring.run_for(wait)?;
        let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
        assert!(ring.recover(survivor, span)? && ring.put(survivor, &self.key)?.is_ok());
        Ok(())
    }

    fn recover(&mut self) -> Checked {
        self.recover_after(15 * SECOND)?;
        assert_eq!(
            self.ring.version(1, &self.key)?,
            self.stale,
            "the old members don't serve behind the cut"
        );
        Ok(())
    }

    fn heal_the_paths_of(&mut self, go_between: usize) {
        let far = (0..self.ring.world.machines.len()).filter(|m| !self.old.contains(m) && *m != go_between);
        self.ring.world.cuts =
            far.flat_map(|far| self.old.iter().map(move |old| Cut::Pair(*old, far))).collect();
    }

    /// Each node may refuse. What it does answer must be the recovered range's answer.
    fn demand_an_end_within(&mut self, time: Micros, go_between: usize) -> Checked {
        let ring = &mut self.ring;
        let (keys, mut saved) = (Vec::from_iter(ring.keys_of(1).take(self.old.len() + 1)), Vec::new());
        ring.run_for(time)?;
        let entries = [&self.old[..], &[go_between]].concat();
        let gets = Vec::from_iter(entries.iter().map(|entry| ring.begin_get(*entry, &self.key)));
        let puts = entries.iter().zip(&keys).map(|(entry, key)| ring.begin_write(*entry, key, true));
        let tags = Vec::from_iter(puts.chain(gets));
        for (place, answer) in ring.wait_for(&tags)?.into_iter().enumerate() {
            match answer {
                Ok(Response::Written(written)) => saved.push((&keys[place], written.version)),
                Ok(Response::Value(record)) => {
                    assert_ne!(record.map(|it| it.version), self.stale, "an old member gave its value")
                }
                _ => {}
            }
        }
        ring.stop_faults();
        ring.settle()?;
        for (key, version) in saved {
            assert_eq!(ring.version(0, key)?, version, "old members took a put");
        }
        ring.finish()
    }
}

/// Three nodes of fourteen, which have had a quarter of an hour to notice. They may refuse.
#[test]
#[should_panic(expected = "old members gave a replaced value")]
fn known_issue_old_members_serve_behind_a_cut() {
    let story = || {
        let mut exile = Exile::begin(1, settings())?;
        exile.recover_after(900 * SECOND)?;
        let get = exile.ring.begin_get(1, &exile.key);
        exile.ring.wait_for(&[get]).map(|mut answers| (answers.remove(0), exile.stale))
    };
    if let (Ok(Response::Value(record)), stale) = story().expect("the set-up failed") {
        assert_ne!(record.map(|it| it.version), stale, "old members gave a replaced value");
    }
}

#[test]
fn a_newcomer_brings_old_members_word_of_a_recovery() -> Checked {
    (1..=12).try_for_each(|seed| {
        let mut exile = Exile::begin(seed, settings())?;
        exile.recover()?;
        let newcomer = exile.ring.join_at(exile.ring.world.machines[FAR].id().next(), MACHINES);
        exile.ring.run_for(20 * SECOND)?;
        exile.heal_the_paths_of(newcomer);
        exile.demand_an_end_within(15 * SECOND, newcomer)
    })
}

#[test]
fn a_gateway_brings_old_members_word_of_a_recovery() -> Checked {
    (1..=12).try_for_each(|seed| {
        let mut exile = Exile::begin(seed, settings())?;
        exile.recover()?;
        let gateway = add_gateway(&mut exile.ring, FAR)?;
        exile.heal_the_paths_of(gateway);
        exile.ring.world.offer_seed(gateway, 1);
        exile.demand_an_end_within(SECOND, gateway)
    })
}

/// It follows the old members' side, and hears of the recovery in a moment when it reaches only the other.
#[test]
fn the_first_request_of_a_gateway_that_has_heard_gets_no_old_answer_even_after_a_restart() -> Checked {
    for (restarts, puts_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut exile = Exile::begin(1, settings())?;
        exile.ring.world.cuts.clear();
        let gateway = add_gateway(&mut exile.ring, 1)?;
        let with_old = vec![Cut::Apart([&exile.old[..], &[gateway]].concat())];
        exile.ring.world.cuts = with_old.clone();
        exile.recover()?;
        let (ring, key) = (&mut exile.ring, &exile.key);
        assert_eq!(ring.version(gateway, key)?, exile.stale);
        ring.world.screen(exile.old.clone(), is!(Tidings(Digest(_))));
        ring.world.screen([gateway], is!(Overlay(_)));
        ring.world.cuts = vec![Cut::Apart(exile.old.clone())];
        ring.world.offer_seed(gateway, FAR);
        ring.wait(|ring| has_heard(ring, gateway))?;
        ring.run_for(500 * MS)?;
        ring.world.lift_snares();
        ring.world.screen(exile.old.clone(), is!(Tidings(Digest(_))));
        ring.world.cuts = with_old;
        if restarts {
            ring.world.crash(gateway);
            ring.world.start(gateway);
            ring.world.offer_seed(gateway, 1);
        }
        ring.run_for(20 * SECOND)?;
        assert!(!has_heard(ring, 1) && ring.world.machines[gateway].is_ready(), "the set-up failed");
        assert!(if puts_first { ring.put(gateway, key)? } else { ring.get(gateway, key)? }.is_err());
        assert!(ring.get(1, key)?.is_err());
        // It checks that the old value is set aside, which a refused put must not have replaced.
        ring.finish()?;
    }
    Ok(())
}

/// As on an overloaded machine, all other word comes late. The survivor holds nothing of the range, and goes by its table.
#[test]
fn a_survivor_gives_no_old_value_as_the_cut_heals() -> Checked {
    ask_as_the_cut_heals(settings())
}

#[test]
fn a_survivors_lanes_give_none_either() -> Checked {
    let mut settings = settings();
    (settings.tuning.lanes, settings.tuning.lanes_open_at) = (3, 0);
    ask_as_the_cut_heals(settings)
}

fn ask_as_the_cut_heals(settings: Settings) -> Checked {
    let mut exile = Exile::begin(1, settings)?;
    exile.recover()?;
    let ring = &mut exile.ring;
    ring.run_for(5 * SECOND)?;
    ring.world.screen(exile.old.clone(), is!(Tidings(Digest(_)) | Election(Recovered { .. })));
    ring.world.screen(exile.old.clone(), is!(Member(Installed { .. } | Retire { .. }) | Transfer(_)));
    ring.world.screen(exile.old.clone(), is!(Orderer(Refused { .. })));
    ring.world.cuts.clear();
    for _ in 0..10 {
        ring.run_for(4 * SECOND)?;
        if let Ok(Response::Value(record)) = ring.get(FAR, &exile.key)? {
            assert_ne!(record.map(|it| it.version), exile.stale, "an old member gave its value");
        }
    }
    ring.finish()
}

#[test]
fn old_members_go_on_serving_the_part_that_was_not_recovered() -> Checked {
    let mut exile = Exile::begin(1, settings())?;
    let id = Id::of_key(exile.key.as_bytes());
    let ring = &mut exile.ring;
    let spared = ring.keys_of(1).find(|key| Id::of_key(key.as_bytes()) > id).unwrap();
    ring.run_for(15 * SECOND)?;
    assert!(ring.recover(0, Span::new(ring.world.machines[0].id().next(), id))?);
    let gateway = add_gateway(ring, FAR)?;
    ring.world.cuts = vec![Cut::Apart([&exile.old[..], &[gateway]].concat())];
    ring.world.offer_seed(gateway, 1);
    ring.wait(|ring| has_heard(ring, 1))?;
    ring.run_for(2 * SECOND)?;
    assert!(ring.get(1, &exile.key)?.is_err());
    assert_eq!(ring.put(1, &spared)?.err(), None);
    ring.finish()
}

#[test]
fn word_of_a_recovery_from_before_the_switch_spreads_once_that_is_thrown() -> Checked {
    const SWITCH_AT: Micros = 300 * SECOND;
    let mut exile = Exile::begin(1, Settings { switch_from: Some(SWITCH_AT), ..settings() })?;
    exile.recover()?;
    let gateway = add_gateway(&mut exile.ring, FAR)?;
    assert!(exile.ring.world.now < SWITCH_AT && !has_heard(&mut exile.ring, gateway));
    exile.ring.run_for(SWITCH_AT + 10 * SECOND - exile.ring.world.now)?;
    exile.heal_the_paths_of(gateway);
    exile.ring.world.offer_seed(gateway, 1);
    exile.demand_an_end_within(SECOND, gateway)
}

/// The gateway hears of the recovery, and then restarts among the old members.
fn restart_behind_the_cut(exile: &mut Exile) -> Checked<usize> {
    let gateway = add_gateway(&mut exile.ring, FAR)?;
    assert!(has_heard(&mut exile.ring, gateway));
    exile.ring.world.crash(gateway);
    exile.ring.world.cuts = vec![Cut::Apart([&exile.old[..], &[gateway]].concat())];
    exile.ring.world.start(gateway);
    exile.ring.world.offer_seed(gateway, 1);
    exile.ring.run_for(20 * SECOND).map(|()| gateway)
}

fn before_mandates() -> Settings {
    Settings { signs_mandates: false, switch_0_5_1_from: None, ..settings() }
}

#[test]
fn word_with_no_mandate_keeps_a_restarted_nodes_own_clients_from_old_members() -> Checked {
    let mut exile = Exile::begin(1, before_mandates())?;
    exile.recover()?;
    let gateway = restart_behind_the_cut(&mut exile)?;
    let (ring, key) = (&mut exile.ring, &exile.key);
    assert!(ring.get(gateway, key)?.is_err() && ring.put(gateway, key)?.is_err());
    assert_eq!(ring.version(1, key)?, exile.stale, "one disk has stopped a range");
    ring.finish()
}

#[test]
fn a_mandate_that_old_members_cannot_check_still_keeps_its_senders_clients_from_them() -> Checked {
    let mut exile = Exile::begin(1, Settings { switch_0_5_1_from: Some(0), ..settings() })?;
    exile.old.iter().for_each(|m| exile.ring.set_authority_at(*m, 1));
    exile.recover()?;
    let gateway = restart_behind_the_cut(&mut exile)?;
    let (ring, key) = (&mut exile.ring, &exile.key);
    assert!(ring.get(gateway, key)?.is_err() && ring.put(gateway, key)?.is_err());
    assert_eq!(ring.version(1, key)?, exile.stale, "an unchecked mandate has stopped a range");
    exile.old.iter().for_each(|m| ring.set_authority_at(*m, 0));
    ring.finish()
}

#[test]
fn an_operator_vouches_for_recoveries_from_before_the_switch_and_by_a_retired_key() -> Checked {
    for is_retired in [false, true] {
        let mut exile = Exile::begin(1, if is_retired { settings() } else { before_mandates() })?;
        exile.recover()?;
        exile.ring.run_for(10 * SECOND)?;
        match is_retired {
            true => exile.ring.replace_authority(),
            false => exile.ring.world.settings.switch_0_5_1_from = Some(exile.ring.world.now),
        }
        exile.ring.run_for(5 * SECOND)?;
        let unvouched = exile.ring.join_at(exile.ring.world.machines[FAR].id().next(), MACHINES);
        exile.ring.run_for(20 * SECOND)?;
        assert!(!has_heard(&mut exile.ring, unvouched), "word spreads with no mandate");
        assert_eq!(exile.ring.vouch_for_recoveries(FAR)?, 1);
        let gateway = restart_behind_the_cut(&mut exile)?;
        exile.demand_an_end_within(SECOND, gateway)?;
    }
    Ok(())
}

#[test]
fn every_node_of_an_idle_ring_hears_of_many_recoveries_and_then_asks_no_more() -> Checked {
    const NODES: usize = 150;
    let mut ring = Ring::formed(1, settings(), 0..NODES)?;
    (0..NODES).filter(|m| m % 5 > 1).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(5 * SECOND)?;
    assert!(ring.running().into_iter().all(|m| has_heard(&mut ring, m)));
    let gateway = add_gateway(&mut ring, 0)?;
    assert!(has_heard(&mut ring, gateway));
    ring.world.screen(ring.running(), is!(Tidings(Sectors(_))));
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.world.lift_snares().len(), 0, "some nodes know less than others");
    ring.finish()
}

/// The go-between is an old node, a newcomer or a gateway, and may have restarted. It reaches one old member or all.
#[test]
fn any_node_brings_word_of_a_recovery_across_an_internet() -> Checked {
    (0..24).try_for_each(|seed| {
        let replicas = if seed % 4 == 0 { 7 } else { 3 };
        let mut exile = Exile::begin(seed, Settings { replicas, latency: Latency::Wan, ..settings() })?;
        exile.recover()?;
        let survivor = exile.survivor();
        let go_between = match seed % 3 {
            0 => survivor,
            1 => exile.ring.join(),
            _ => add_gateway(&mut exile.ring, survivor)?,
        };
        exile.ring.run_for(10 * SECOND)?;
        if exile.ring.world.rng.bool() {
            exile.ring.world.crash(go_between);
            exile.ring.world.start(go_between);
            exile.ring.introduce(go_between);
            exile.ring.run_for(20 * SECOND)?;
        }
        exile.heal_the_paths_of(go_between);
        let reached = exile.old[exile.ring.world.rng.usize(..exile.old.len())];
        if exile.ring.world.rng.bool() {
            let unreached = exile.old.iter().filter(|old| **old != reached);
            exile.ring.world.cuts.extend(unreached.map(|old| Cut::Pair(*old, go_between)));
        }
        exile.ring.world.offer_seed(go_between, reached);
        exile.ring.wait(|ring| has_heard(ring, reached))?;
        exile.demand_an_end_within(2 * SECOND, go_between)
    })
}
