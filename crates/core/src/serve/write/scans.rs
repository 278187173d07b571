//! Where a scan's forward differs from a write's: its orderer may have any member send the page, which may be long.

use crate::serve::Env;
use crate::types::{Page, Sum, kept};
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

/// Rule 26: a page that another member sends counts only with the sum that the orderer gives. Either may come first.
#[derive(Clone, Debug, Default)]
pub(super) struct PassedPage {
    sum: Option<Sum>,
    page: Option<Page>,
}

/// The outcome to act on, if any.
pub(super) fn screen(
    env: &Env,
    held: &mut Option<Box<PassedPage>>,
    is_orderers: bool,
    outcome: Outcome,
) -> Option<Outcome> {
    let is_checked = env.cx.config.requires_0_5 && kept("a-passed-page-needs-its-sum");
    match outcome {
        Outcome::PagePassed(sum) if is_orderers => held.get_or_insert_default().sum = Some(sum),
        Outcome::Page(page) if !is_orderers && is_checked => held.get_or_insert_default().page = Some(page),
        outcome => return Some(outcome),
    }
    let held = held.as_mut()?;
    let (sum, page) = (held.sum?, held.page.take()?);
    // The orderer takes its members in turn.
    Some(if Sum::of_page(&page) == sum { Outcome::Page(page) } else { Outcome::Later { wait_ms: 1 } })
}
