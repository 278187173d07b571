//! Every target, on its seeds and on a fixed series of mutations of them.

use fastrand::Rng;
use ringkeep_fuzzing::{import, key_files, node, resp, store, transport};

/// Lengths, limits and delimiters of the formats.
const TELLING: [&[u8]; 9] = [
    b"\0",
    b"\xff",
    b"\x1b\xff\xff\xff\xff\xff\xff\xff\xff",
    b"\x9f",
    b"\r\n",
    b"\"",
    b"\\",
    b"-1",
    b"99999999999",
];

fn mutate(rng: &mut Rng, seeds: &[Vec<u8>]) -> Vec<u8> {
    let mut input = seeds[rng.usize(..seeds.len())].clone();
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..input.len());
        let end = rng.usize(at..input.len().min(at + 20)) + 1;
        let other = &seeds[rng.usize(..seeds.len())];
        let (replaced, patch) = match rng.u8(..8) {
            0..=2 => (at..at + 1, vec![input[at] ^ 1 << rng.u8(..8)]),
            3 => (at..end, vec![[0, 0xff][rng.usize(..2)]; end - at]),
            4 => (at..at + 1, TELLING[rng.usize(..TELLING.len())].to_vec()),
            5 => (at..end, vec![rng.u8(..)]),
            6 => (at..at, input[at..end].repeat(rng.usize(1..50))),
            _ => (at..input.len(), other[rng.usize(..other.len())..].to_vec()),
        };
        input.splice(replaced, patch);
    }
    input
}

fn survives(feed: fn(&[u8]), seeds: &[Vec<u8>], mutations: usize) {
    let mut rng = Rng::with_seed(1);
    for input in
        seeds.iter().cloned().chain(std::iter::repeat_with(|| mutate(&mut rng, seeds)).take(mutations))
    {
        assert!(std::panic::catch_unwind(|| feed(&input)).is_ok(), "on b\"{}\"", input.escape_ascii());
    }
}

#[test]
fn import_readers() {
    survives(import::feed, &import::seeds(), 20_000);
}

#[test]
fn key_files() {
    survives(key_files::feed, &key_files::seeds(), 3000);
}

#[test]
fn a_node_given_packets() {
    survives(node::feed, &node::seeds(), 3000);
}

#[test]
fn packets() {
    survives(node::decode, &node::packets(), 200_000);
}

#[test]
fn redis_requests() {
    survives(resp::feed, &resp::seeds(), 100_000);
}

#[test]
fn damaged_stores() {
    survives(store::feed, &store::seeds(), 1000);
}

#[test]
fn datagrams_and_streams() {
    survives(transport::feed, &transport::seeds(), 5000);
}

#[test]
fn rosters_come_to_rest_after_any_false_host_label() {
    let mut tried = 0;
    for seed in node::seeds() {
        for at in (0..seed.len()).filter(|&at| seed[..at].ends_with(b"host")) {
            for other in (b'0'..b'4').filter(|&other| other != seed[at]) {
                let input = [&seed[..at], &[other], &seed[at + 1..]].concat();
                assert_eq!(node::late_roster_changes(&input), Some(0), "on b\"{}\"", input.escape_ascii());
                tried += 1;
            }
        }
    }
    assert!(tried > 100, "only {tried} labels were changed");
}
