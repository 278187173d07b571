//! An operator who recovers ranges as `ringkeep recover` does, and knows only what the nodes' statuses say.

use std::time::Duration;

use ringkeep_core::census::{Census, Service};
use ringkeep_core::{
    Authorities, Doubtful, Doubts, Id, Mandate, RecoveryOrder, RecoveryPlan, Request, Response, Risk, Span,
    Status,
};

use crate::{Checked, Machine, Micros, Plight, Ring, SECOND};

const PATIENCE: Micros = 45 * SECOND;
/// The operator's clock at the start of a story, in 2027.
const STORY_BEGINS: Duration = Duration::from_secs(1_800_000_000);

/// Stands in for Ed25519, and is as good against a forger who doesn't try.
fn signature(key: &[u8; 32], text: &[u8]) -> [u8; 64] {
    let mut signature = [0; 64];
    signature[..16].copy_from_slice(&Id::of_key(&[key, text].concat()).0.to_be_bytes());
    signature
}

pub fn signer(authority: u8) -> impl Fn(&[u8]) -> [u8; 64] {
    move |text| signature(&[authority; 32], text)
}

pub(crate) fn authorities(authority: u8) -> Authorities {
    let check = |key: &_, text: &_, signed: &_| signature(key, text) == *signed;
    Authorities { keys: vec![[authority; 32]], check, vouched: Vec::new() }
}

/// The parts of some spans that a census finds lost.
fn plans(census: &Census, spans: &[Span]) -> Vec<(Span, RecoveryPlan)> {
    let mut plans = Vec::new();
    for stretch in census.with(Service::Lost) {
        let parts =
            stretch.spans().into_iter().flat_map(|part| spans.iter().filter_map(move |it| it.overlap(part)));
        plans.extend(parts.filter_map(|part| Some((part, census.plan(stretch)?))));
    }
    plans
}

impl Ring {
    /// The statuses of the ring nodes that answer an entry node.
    pub fn walk(&mut self, entry: usize) -> Checked<Vec<Status>> {
        let nodes = self.world.select(|machine| machine.is_running() && !machine.gateway);
        let inspect = |m: usize| Request::Inspect((m != entry).then(|| self.world.machines[m].contact));
        let requests = nodes.into_iter().map(inspect).collect();
        let status = |response| if let Response::Status(status) = response { Some(*status) } else { None };
        Ok(self.try_all(entry, requests)?.into_iter().filter_map(status).collect())
    }

    /// The answers to those requests that don't fail.
    fn try_all(&mut self, entry: usize, requests: Vec<Request>) -> Checked<Vec<Response>> {
        let must_succeed = std::mem::take(&mut self.clients.must_succeed);
        let tags: Vec<u64> = requests.into_iter().map(|request| self.begin(entry, request)).collect();
        let answers = self.wait_for(&tags)?;
        self.clients.must_succeed = must_succeed;
        Ok(answers.into_iter().flatten().collect())
    }

    /// The orders that the operator is asked to agree to, once the members can say what is at risk. They say
    /// what to do with keys in doubt.
    pub fn draft_orders(&mut self, entry: usize, spans: &[Span]) -> Checked<Vec<RecoveryOrder>> {
        let give_up = self.world.now + PATIENCE;
        loop {
            let statuses = self.walk(entry)?;
            let census = Census::take(&statuses);
            if !census.with(Service::Lost).any(|it| it.is_newly_lost()) || self.world.now > give_up {
                let order =
                    |(span, plan): (Span, RecoveryPlan)| plan.order(span, &plan, self.operators_clock());
                let doubtful = Some(if self.sets_doubts_aside { Doubtful::SetAside } else { Doubtful::Keep });
                let choose = |order| RecoveryOrder { doubtful, ..order };
                return Ok(plans(&census, spans).into_iter().filter_map(order).map(choose).collect());
            }
            self.run_for(SECOND)?;
        }
    }

    fn operators_clock(&self) -> Duration {
        STORY_BEGINS + Duration::from_micros(self.world.now)
    }

    fn sign(&self, order: RecoveryOrder) -> Box<RecoveryOrder> {
        let key = self.world.authorities.keys[0][0];
        Box::new(if self.world.settings.signs_mandates { order.signed(signer(key)) } else { order })
    }

    /// Retires the authority's key, and puts another in its place. Every node hears of it at once.
    pub fn replace_authority(&mut self) {
        self.world.set_authorities(authorities(self.world.authorities.keys[0][0] + 1));
    }

    /// Has one running node go by another authority's key than the rest, as when a change of keys has not reached all.
    pub fn set_authority_at(&mut self, m: usize, authority: u8) {
        self.world.machines[m]
            .process
            .as_mut()
            .expect("it runs")
            .node
            .set_authorities(authorities(authority));
    }

    /// As `require-version 0.5.1` and `authority retire` do, but only the entry node is given the notice. Returns for how
    /// many spans.
    pub fn vouch_for_recoveries(&mut self, entry: usize) -> Checked<usize> {
        let (words, mut authorities) =
            (Census::take(&self.walk(entry)?).recoveries(), self.world.authorities.clone());
        let vouch =
            |(span, epoch): &(Span, u64)| Mandate::for_past(*span, *epoch, signer(authorities.keys[0][0]));
        let mandates = words.iter().map(vouch).collect();
        authorities.vouched.push(mandates);
        let process = self.world.machines[entry].process.as_mut();
        process.into_iter().for_each(|it| it.node.set_authorities(authorities.clone()));
        Ok(words.len())
    }

    /// Returns how many were taken.
    pub fn give_orders(&mut self, entry: usize, orders: &[RecoveryOrder]) -> Checked<usize> {
        let requests = orders.iter().map(|order| Request::Recover(self.sign(order.clone()))).collect();
        let is_taken = |response: &Response| *response == Response::Ordered { is_taken: true };
        Ok(self.try_all(entry, requests)?.into_iter().filter(is_taken).count())
    }

    /// Gives an order, and returns the keys in doubt that it is answered with, from all pages.
    pub fn doubts_about(&mut self, entry: usize, order: &RecoveryOrder) -> Checked<Doubts> {
        let mut keys = Vec::new();
        loop {
            let order = self.sign(RecoveryOrder { names_had: keys.len() as u32, ..order.clone() });
            match self.try_all(entry, vec![Request::Recover(order)])?.pop() {
                Some(Response::Doubts(page)) if page.keys.is_empty() => return Ok(Doubts { keys, ..page }),
                Some(Response::Doubts(page)) => keys.extend(page.keys),
                _ => return Ok(Doubts::default()),
            }
        }
    }

    /// Gives orders within those agreed to, until their spans serve or nothing has moved for a while. Then it gives
    /// them all again, as a slow network might. Returns whether the spans have quorums.
    pub fn carry_out(&mut self, entry: usize, agreed: &[RecoveryOrder]) -> Checked<bool> {
        let (mut open, mut given, mut moved_at) = (agreed.to_vec(), Vec::new(), self.world.now);
        let spans: Vec<Span> = agreed.iter().map(|order| order.span).collect();
        let (give_up, last_copies) = (self.world.now + 10 * PATIENCE, self.find_last_copies(&spans));
        loop {
            let statuses = self.walk(entry)?;
            let census = Census::take(&statuses);
            let is_agreed = |part: &Span| spans.iter().any(|span| span.overlap(*part).is_some());
            let with = |service| census.with(service).filter(|it| it.spans().iter().any(is_agreed));
            let has_hosts = self.count_hosts(Machine::is_staying) >= self.hosts_needed();
            let is_filling = has_hosts && with(Service::AwaitsHosts).next().is_some();
            if is_filling || with(Service::Lost).any(|stretch| stretch.is_recovering) {
                moved_at = self.world.now;
            }
            let has_quorums = with(Service::Lost).next().is_none();
            if has_quorums && !is_filling || self.world.now > give_up.min(moved_at + PATIENCE) {
                self.give_orders(entry, &given)?;
                if has_quorums {
                    self.follow_last_copies(last_copies);
                }
                return Ok(has_quorums);
            }
            open.retain(|agreed| !plans(&census, &[agreed.span]).is_empty());
            let now = self.operators_clock();
            let follow = |agreed: &RecoveryOrder| {
                let plans = plans(&census, &[agreed.span]).into_iter();
                let orders = plans.filter_map(|(span, plan)| plan.order(span, &agreed.plan, now));
                Vec::from_iter(orders.map(|order| RecoveryOrder { doubtful: agreed.doubtful, ..order }))
            };
            let orders: Vec<RecoveryOrder> = open.iter().flat_map(follow).collect();
            self.give_orders(entry, &orders)?;
            given.extend(orders);
            self.run_for(SECOND)?;
        }
    }

    /// Returns whether all of the span has a quorum afterwards.
    pub fn recover(&mut self, entry: usize, span: Span) -> Checked<bool> {
        self.recover_up_to(entry, &[span], Risk::AllRecords)
    }

    /// The same, for what can be recovered without loss.
    pub fn recover_intact(&mut self, entry: usize, span: Span) -> Checked<bool> {
        self.recover_up_to(entry, &[span], Risk::NoneUnlessRestored)
    }

    pub(crate) fn recover_up_to(&mut self, entry: usize, spans: &[Span], risk: Risk) -> Checked<bool> {
        let orders = self.draft_orders(entry, spans)?;
        let (agreed, passed_over): (Vec<_>, Vec<_>) = orders.into_iter().partition(|it| it.plan.risk <= risk);
        if self.sets_doubts_aside {
            let asking =
                Vec::from_iter(agreed.iter().map(|it| RecoveryOrder { doubtful: None, ..it.clone() }));
            if self.carry_out(entry, &asking)? {
                return Ok(passed_over.is_empty());
            }
            for order in &asking {
                if self.doubts_about(entry, order)?.count > 0 {
                    self.world.totals.plights.note(Plight::DoubtsSetAside);
                }
            }
        }
        Ok(self.carry_out(entry, &agreed)? && passed_over.is_empty())
    }
}
