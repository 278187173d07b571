//! One dead range or busy key takes no other key down.

use ringkeep_core::{Failure, Request};
use ringkeep_sim::{Checked, MS, Ring, SECOND, Settings};

/// Makes a request for a key with no quorum so often, and returns the longest wait of those for sound keys among them.
fn beside_a_dead_range(gap: u64, value_len_max: usize) -> Checked<u64> {
    let mut ring = Ring::formed(1, Settings { table_capacity: 100, ..Settings::default() }, 0..10)?;
    let lost: Vec<String> = ring.keys_of(1).take((8 * SECOND / gap) as usize).collect();
    let (mut sound, mut tags) = (ring.keys_of(6), Vec::new());
    [1, 2].into_iter().for_each(|m| ring.world.crash(m));
    ring.run_for(20 * SECOND)?;
    for (n, key) in lost.iter().enumerate() {
        ring.pad_values(value_len_max);
        _ = if value_len_max > 0 { ring.begin_write(5, key, true) } else { ring.begin_get(5, key) };
        if n > lost.len() / 2 && n % 10 == 0 {
            tags.extend(sound.next().map(|key| ring.begin_write(5, &key, true)));
        }
        ring.run_for(gap)?;
    }
    Ok(ring.waits(&tags)?.longest())
}

#[test]
fn gets_of_a_range_with_no_quorum_hold_up_no_other() -> Checked {
    assert!(beside_a_dead_range(MS, 0)? < SECOND / 2);
    Ok(())
}

#[test]
fn long_puts_to_a_range_with_no_quorum_leave_room_for_others() -> Checked {
    assert!(beside_a_dead_range(30 * MS, 1 << 20)? < 3 * SECOND);
    Ok(())
}

#[test]
fn a_busy_keys_excess_is_refused_and_leaves_room_for_other_keys_and_the_operator() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..8)?;
    ring.pad_values(3_000);
    let mut burst = |entry| (0..3_000).map(|_| ring.begin_write(entry, "busy", true)).collect::<Vec<u64>>();
    let mut tags = [burst(0), burst(1)].concat();
    tags.extend([ring.begin_write(0, "other", true), ring.begin(0, Request::Inspect(None))]);
    let answers = ring.wait_for(&tags)?;
    assert!(!answers.contains(&Err(Failure::OutcomeUnknown)));
    assert!(answers.iter().filter(|answer| answer.is_ok()).count() > 1_000);
    assert!(ring.waits(&tags[6_000..])?.longest() < SECOND / 2);
    Ok(())
}

#[test]
fn long_puts_to_a_survivors_dead_range_hold_up_no_long_put_to_its_sound_one() -> Checked {
    let mut ring = Ring::formed(1, Settings { table_capacity: 100, ..Settings::default() }, 0..10)?;
    let (lost, sound): (Vec<String>, Vec<String>) =
        (ring.keys_of(1).take(300).collect(), ring.keys_of(3).take(5).collect());
    [1, 2].into_iter().for_each(|m| ring.world.crash(m));
    ring.pad_values(1 << 20);
    for (key, entry) in lost.iter().zip((3..9).cycle()) {
        ring.begin_write(entry, key, true);
        ring.run_for(20 * MS)?;
    }
    ring.pad_values(100_000);
    let tags = Vec::from_iter(sound.iter().map(|key| ring.begin_write(9, key, true)));
    assert!(ring.waits(&tags)?.longest() < 3 * SECOND);
    Ok(())
}
