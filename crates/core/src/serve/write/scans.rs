//! Where a scan's forward differs from a write's: its orderer may have any member send the page, which may be long.

use std::time::Duration;

use crate::serve::Env;
use crate::types::secs;
use crate::wire::{Command, Outcome};

pub(super) fn let_any_member_answer(command: &mut Command) {
    if let Command::Scan { filter, .. } = command {
        filter.from_any_member = true;
    }
}

/// Whether this counts as the orderer's answer, whoever sent it.
pub(super) fn speaks_for_orderer(command: &Command, outcome: &Outcome) -> bool {
    matches!(command, Command::Scan { .. })
        && matches!(outcome, Outcome::Page(_) | Outcome::PageComing { .. } | Outcome::Later { .. })
}

/// How long a page that has been announced may take.
pub(super) fn patience(env: &Env, len: usize) -> Duration {
    secs(1) + 2 * env.cx.budget.transfer_time(len)
}
