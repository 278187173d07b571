//! A changed program, for tests. `RINGKEEP_LIE` names a file, and while that names a [`Lie`], the node tells it.

use ringkeep_core::Transmit;
use ringkeep_core::wire::{Lie, Message, ToEntry};

pub(crate) fn tell(mut transmits: Vec<Transmit>) -> Vec<Transmit> {
    let name = std::env::var("RINGKEEP_LIE").ok().and_then(|path| std::fs::read_to_string(path).ok());
    if let Some(lie) = Lie::ALL.into_iter().find(|lie| Some(format!("{lie:?}")) == name) {
        let is_orderers = |it: &Message| matches!(it, Message::Entry(ToEntry::Outcome { .. }));
        let told: usize = transmits.iter_mut().map(|it| lie.tell(&mut it.packet, is_orderers)).sum();
        if told > 0 {
            tracing::warn!("told a lie: {lie:?}");
        }
    }
    transmits
}
