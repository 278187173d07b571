//! The pages of scans: when one may be shown, and which member sends it. A get can be shown in the same way.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::confirmation::{Answer, Confirmation};
use super::claim::{Claim, Follower};
use super::client::{Client, refusal};
use super::proposals::{OVERHEAD, Proposals};
use super::requests;
use super::turns::Turns;
use super::writes::as_read;
use crate::replica::env::Env;
use crate::replica::transfer::pages::{self, Asker, PAGE_TIME, QUEUE_TIME, Query};
use crate::rules::proof::orderers_copy_stands;
use crate::types::{
    Ballot, Contact, Filter, Id, PAGE_LEN_MAX, Page, Record, Span, Sum, Time, Written, codec, secs,
};
use crate::wire::{Outcome, PassedPage, ToTransfer};

const WAIT_MAX: Duration = secs(3);
/// A page is passed on only if it is so many times as long as the message that does so.
const GAIN_MIN: usize = 4;
const PASSING_LEN: usize = 200;

/// Tips that become an answer once they are chosen, and a quorum has confirmed the ballot since they were read.
struct Snapshot {
    client: Client,
    page: Page,
    len: usize,
    keys_only: bool,
    /// The answer to a get, whose page is empty.
    got: Option<Written>,
    /// The member that is to send it.
    helper: Option<(Contact, Filter)>,
    span: Span,
    ballot: Ballot,
    seq: u64,
    check: Confirmation,
    give_up_at: Time,
}

impl Snapshot {
    fn belongs_to(&self, claim: &Claim) -> bool {
        self.ballot == claim.ballot && claim.span.covers(self.span)
    }
}

#[derive(Default)]
pub(super) struct Pages {
    snapshots: Vec<Snapshot>,
    pub turns: Turns,
    /// The latest time at which an asker has been told to come back, for records and for keys alone.
    booked_until: [Time; 2],
    /// When each member would have sent the pages that it was given, at this node's pace.
    helpers: BTreeMap<Id, Time>,
    /// Until when their repeats are ignored.
    passed: Vec<(Asker, Time)>,
}

impl Pages {
    /// `None` while the page's first records are fetched, or a quorum is swept with them.
    pub fn begin(
        &mut self,
        env: &mut Env,
        claim: &mut Claim,
        client: Client,
        span: Span,
        (limit, keys_only): (u32, bool),
        filter: Filter,
    ) -> Option<()> {
        let (asker, now) = ((client.sender, client.serial), env.cx.now);
        let owned = claim.listable_part(now, span)?;
        self.passed.retain(|(_, until)| now < *until);
        if self.snapshots.len() * PAGE_LEN_MAX >= env.cx.config.tuning.orderer_held_len_max
            || self.has(asker)
            || self.passed.iter().any(|(other, _)| *other == asker)
            || pages::is_waiting(env, asker)
        {
            return Some(());
        }
        let to = &client.sender.contact;
        let is_local = to.key == env.cx.me.contact.key;
        let delay = if is_local { Duration::ZERO } else { self.delay(env, to, keys_only) };
        let helper = self.helper(env, claim, client, delay).filter(|_| filter.from_any_member);
        if delay > QUEUE_TIME && helper.is_none() {
            self.put_off(env, client, keys_only, delay);
            return Some(());
        }
        let len_max = if is_local { PAGE_LEN_MAX } else { pages::len_max(env.cx, to) };
        let limit = limit.clamp(1, env.cx.config.tuning.page_records_max) as usize;
        let is_brief = self.turns.is_crowded(now);
        let query = Query { span: owned, limit, keys_only, filter: &filter, len_max, is_brief };
        let (covered, mut page, read_count) = pages::read(env, query)?;
        self.turns.note_read(env, read_count);
        page.next = (covered.last < span.last).then(|| covered.last.next());
        let len = codec::encoded_len(&page);
        let helper = helper.filter(|_| len >= GAIN_MIN * (PASSING_LEN + filter.known.len()));
        if let Some(helper) = helper.filter(|it| it.key != client.sender.contact.key) {
            let clear_at = self.helpers.entry(helper.id()).or_default();
            *clear_at = now.max(*clear_at) + pages::time_to(env.cx, to, len);
        } else if delay > QUEUE_TIME && helper.is_none() {
            self.put_off(env, client, keys_only, delay);
            return Some(());
        }
        let (seq, give_up_at) = (env.cx.next_serial(), env.cx.now + requests::WAIT_MAX);
        let mut check = Confirmation::new(env, (client.sender.boot, client.serial));
        check.ask_all(env, claim);
        self.snapshots.push(Snapshot {
            client,
            page,
            len,
            keys_only,
            got: None,
            helper: helper.map(|it| (it, filter)),
            span: covered,
            ballot: claim.ballot,
            seq,
            check,
            give_up_at,
        });
        Some(())
    }

    /// `None` while the record is fetched.
    pub fn begin_get(&mut self, env: &mut Env, claim: &Claim, client: Client, id: Id) -> Option<()> {
        let record = env.disk.cell(id)?.record;
        let held_len: usize = self.snapshots.iter().map(|it| it.len + OVERHEAD).sum();
        if held_len >= env.cx.config.tuning.orderer_held_len_max || self.has((client.sender, client.serial)) {
            return Some(());
        }
        let (seq, give_up_at) = (env.cx.next_serial(), env.cx.now + requests::WAIT_MAX);
        let mut check = Confirmation::new(env, (client.sender.boot, client.serial));
        check.ask_all(env, claim);
        self.snapshots.push(Snapshot {
            client,
            page: Page::default(),
            len: record.as_ref().map_or(0, Record::len),
            keys_only: false,
            got: Some(as_read(record)),
            helper: None,
            span: Span::point(id),
            ballot: claim.ballot,
            seq,
            check,
            give_up_at,
        });
        Some(())
    }

    fn has(&self, asker: Asker) -> bool {
        self.snapshots.iter().any(|other| (other.client.sender, other.client.serial) == asker)
    }

    /// How long a page would wait for this node's cap, or its line.
    fn delay(&self, env: &Env, to: &Contact, keys_only: bool) -> Duration {
        let is_ahead = |it: &&Snapshot| {
            it.keys_only == keys_only && it.helper.is_none() && it.client.sender.id() != env.cx.me.id()
        };
        let promised = self.snapshots.iter().filter(is_ahead).map(|it| it.len).sum();
        let for_cap = pages::delay(env, keys_only) + pages::time_for(env.cx, promised);
        for_cap.max(pages::line_delay(env, to, keys_only, promised))
    }

    /// A member that would send a page sooner than this node.
    fn helper(&self, env: &Env, claim: &Claim, client: Client, own_delay: Duration) -> Option<Contact> {
        let is_fit = |it: &&Follower| it.in_step && !it.is_silent(env) && !env.cx.is_me(&it.peer);
        let delay =
            |it: &Follower| self.helpers.get(&it.peer.id()).map_or(Duration::ZERO, |at| *at - env.cx.now);
        let best = claim
            .followers
            .iter()
            .filter(is_fit)
            .min_by_key(|it| (delay(it), it.peer.id() != client.sender.id()))?;
        (delay(best) <= QUEUE_TIME && delay(best) + PAGE_TIME < own_delay).then_some(best.peer.contact)
    }

    /// Askers are given a turn each.
    fn put_off(&mut self, env: &mut Env, client: Client, keys_only: bool, delay: Duration) {
        let booked_until = &mut self.booked_until[usize::from(keys_only)];
        let wait = (delay - QUEUE_TIME).max(*booked_until - env.cx.now).min(WAIT_MAX);
        *booked_until = env.cx.now + wait + PAGE_TIME / (2 * u32::from(env.cx.config.replicas));
        client.answer(env, Outcome::Later { wait_ms: wait.as_millis() as u32 + 1 });
    }

    /// Takes a member's answer to a beat. Returns whether that confirms a page.
    pub fn handle_alive(&mut self, claim: &Claim, answer: Answer) -> bool {
        self.snapshots.iter_mut().any(|it| it.belongs_to(claim) && it.check.hear(claim, answer))
    }

    pub fn release(&mut self, env: &mut Env, claim: &mut Claim, proposals: &Proposals) {
        let mut index = 0;
        while let Some(snapshot) = self.snapshots.get_mut(index) {
            let is_mine = snapshot.belongs_to(claim);
            let saw_unchosen = || proposals.has_unchosen(snapshot.span, snapshot.seq);
            if is_mine && orderers_copy_stands(snapshot.seq, snapshot.check.confirmed(claim), saw_unchosen) {
                let Snapshot { client, page, len, keys_only, got, helper, span: covered, .. } =
                    self.snapshots.swap_remove(index);
                if let Some(read) = got {
                    client.answer(env, Outcome::Written(read));
                    continue;
                }
                let asker = (client.sender, client.serial);
                let Some((helper, filter)) = helper else {
                    pages::send(env, asker, page, keys_only);
                    continue;
                };
                if env.cx.config.requires_0_5 {
                    client.answer(env, Outcome::PagePassed(Sum::of_page(&page)));
                }
                let (next, len, digest) = (page.next, len as u32, pages::digest(&page));
                let passed = PassedPage { asker, covered, next, keys_only, filter, len, digest };
                env.cx.send(&helper, ToTransfer::SendPage(passed.into()));
                self.passed.push((asker, env.cx.now + 2 * QUEUE_TIME));
            } else {
                if is_mine {
                    snapshot.check.pursue(env, claim);
                }
                index += 1;
            }
        }
    }

    pub fn has_any(&self) -> bool {
        !self.snapshots.is_empty()
    }

    /// A claim has ended. A page that none of its successors can confirm is refused, so that it is asked for anew.
    pub fn refuse_orphans(&mut self, env: &mut Env, span: Span, successors: &[Claim]) {
        let is_orphaned = |snapshot: &mut Snapshot| {
            snapshot.span.overlap(span).is_some()
                && !successors.iter().any(|claim| snapshot.belongs_to(claim))
        };
        for Snapshot { client, span, .. } in self.snapshots.extract_if(.., is_orphaned) {
            let refusal = refusal(env, span.first);
            client.answer(env, refusal);
        }
    }

    pub fn drop_overdue(&mut self, now: Time) {
        self.helpers.retain(|_, clear_at| now < *clear_at);
        self.snapshots.retain(|snapshot| now < snapshot.give_up_at);
    }
}

/// For the feed's pages, which only the orderer sends.
#[derive(Default)]
pub(super) struct PagePacer {
    share: pages::Share,
    /// The latest time at which an asker has been told to come back.
    booked_until: Time,
}

impl PagePacer {
    /// The length of a page that may be sent now, or else how long to wait. Askers are given a turn each. A short page
    /// passes the cap, but not a full line, as its last record may be of any length.
    pub fn admit(&mut self, env: &Env, to: &Contact, is_short: bool) -> Result<usize, Duration> {
        let for_line = pages::line_delay(env, to, false, 0).saturating_sub(QUEUE_TIME);
        let (now, wait) = (env.cx.now, if is_short { for_line } else { for_line.max(self.share.wait(env)) });
        if wait.is_zero() {
            return Ok(pages::len_max(env.cx, to));
        }
        let wait = wait.max(self.booked_until - now).min(WAIT_MAX);
        self.booked_until = now + wait + PAGE_TIME;
        Err(wait)
    }

    pub fn charge(&mut self, env: &mut Env, len: usize, keys_only: bool) {
        self.share = self.share.charged(env, len, keys_only);
    }
}
