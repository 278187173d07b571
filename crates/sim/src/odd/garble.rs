//! Changes one item of any encoded row or message, so that a new kind or field is tried with no code of its own.

use std::ops::Range;

use minicbor::data::Type;
use minicbor::{Decode, Decoder, Encode};
use ringkeep_core::codec;

use crate::pick;

const TRIES: usize = 20;

struct Item {
    at: Range<usize>,
    /// Those of an array.
    parts: Vec<Range<usize>>,
}

fn list_items(decoder: &mut Decoder, items: &mut Vec<Item>) -> Option<Range<usize>> {
    let (start, mut parts) = (decoder.position(), Vec::new());
    if decoder.datatype().ok()? == Type::Array {
        for _ in 0..decoder.array().ok()?? {
            parts.push(list_items(decoder, items)?);
        }
    } else {
        decoder.skip().ok()?;
    }
    items.push(Item { at: start..decoder.position(), parts });
    Some(start..decoder.position())
}

pub(super) fn other_number(rng: &mut fastrand::Rng, number: u64) -> u64 {
    let (step, last) = (1 << rng.u32(..63), u64::MAX >> pick(rng, &[0, 1, 2, 32, 33, 56]));
    let near = [number.wrapping_add(1), number.saturating_sub(1), number.wrapping_add(rng.u64(2..100))];
    pick(rng, &[near[0], near[1], near[2], number.wrapping_add(step), 0, last, last - 1])
}

fn other_item(rng: &mut fastrand::Rng, whole: &[u8], item: &Item) -> Vec<u8> {
    let own = &whole[item.at.clone()];
    if let Ok(number) = minicbor::decode::<u64>(own) {
        codec::encode(&other_number(rng, number))
    } else if let Ok(flag) = minicbor::decode::<bool>(own) {
        codec::encode(&!flag)
    } else if let Ok(bytes @ [_, ..]) = Decoder::new(own).bytes() {
        let (mut changed, head) = (own.to_vec(), own.len() - bytes.len());
        match rng.u8(..4) {
            0 => changed[head..].fill(pick(rng, &[0, u8::MAX])),
            1 => changed[head] = rng.u8(..),
            _ => changed[rng.usize(head..own.len())] ^= 1 << rng.u8(..8),
        }
        changed
    } else if !item.parts.is_empty() && rng.bool() {
        let (mut parts, nth) = (item.parts.clone(), rng.usize(..item.parts.len()));
        match rng.u8(..3) {
            0 => parts.truncate(nth),
            1 => _ = parts.remove(nth),
            _ => parts.push(parts[nth].clone()),
        }
        let mut encoder = minicbor::Encoder::new(Vec::new());
        encoder.array(parts.len() as u64).expect("writing to memory cannot fail");
        encoder.into_writer().into_iter().chain(parts.into_iter().flat_map(|at| whole[at].to_vec())).collect()
    } else {
        codec::encode(&None::<u8>)
    }
}

pub(super) fn garble_bytes(rng: &mut fastrand::Rng, whole: &[u8]) -> Vec<u8> {
    let mut items = Vec::new();
    list_items(&mut Decoder::new(whole), &mut items);
    // The many items of a roster's seats would otherwise take nearly every change.
    let depth = |it: &Item| items.iter().filter(|outer| outer.at.contains(&it.at.start)).count();
    let drawn = Vec::from_iter((0..rng.u8(1..8)).filter_map(|_| rng.choice(&items)));
    let Some(item) = drawn.into_iter().min_by_key(|it| (!it.parts.is_empty(), depth(it))) else {
        return whole.to_vec();
    };
    [&whole[..item.at.start], &other_item(rng, whole, item), &whole[item.at.end..]].concat()
}

/// Another value that a node would read, if one is soon found.
pub(super) fn garble<T: Encode<()> + for<'a> Decode<'a, ()>>(
    rng: &mut fastrand::Rng,
    value: &T,
) -> Option<T> {
    let whole = codec::encode(value);
    let changed = (0..TRIES).map(|_| garble_bytes(rng, &whole));
    changed.filter(|it| *it != whole).find_map(|it| minicbor::decode(&it).ok())
}
