//! What a leading claim does about its members: it weighs them, asks `plan.rs` for the next step, and takes it.

use std::time::Duration;

use super::losses::GRACE;
use super::plan::{Goals, Member, Situation, Volunteer};
use super::seating::Seating;
use super::sweeps::state::Pulling;
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::replica::orderer::candidates::Candidates;
use crate::rules::lateness::lead_over;
use crate::rules::succession::{self, count_hosts};
use crate::types::{
    Fitness, Id, Intake, Neighbourhood, Peer, Roster, RosterInfo, Time, hosts_min, is_excused, kept, ms, secs,
};
use crate::wire::Priority;

/// How long a dead member keeps its vote, where it keeps its seat. Until then it could still make a quorum with any
/// one other, if it was only cut off. Afterwards the others can restart without it.
const VOTE_GRACE: Duration = secs(20);

/// By then every table lists the nodes that are back, and the writes from before have found their orderers.
const RETURN_TIME: Duration = secs(4);

/// How long a round of heartbeats shows that a quorum is in reach, beyond the time that it takes.
const QUORUM_WORD_LIFE: Duration = Duration::from_millis(200);
/// How soon a seal that waits for the ring's clock is tried again.
const TIME_POLL: Duration = ms(20);

/// The longest that a step is put off for the writes which the last one held up.
const RESPITE_MAX: Duration = secs(1);

/// Those that this node would rather see order the writes, the best first. One that is fit to go on waits for the first.
fn heirs<'a>(me: &Peer, line: &'a [Peer]) -> &'a [Peer] {
    let may_go_on = line.iter().any(|peer| peer.id() == me.id()) && me.fitness() == Fitness::Good;
    if may_go_on { &line[..1] } else { line }
}

impl Follower {
    pub fn is_ready(&self, env: &Env) -> bool {
        self.in_step && !self.sweeps.is_far_behind() && !self.is_silent(env) && self.fenced.is_none()
    }

    fn is_missing(&self, env: &Env) -> bool {
        !self.in_step && self.unanswered_since.is_some() || self.is_silent(env)
    }

    fn assess(&self, env: &Env, grace: Duration) -> Member {
        let (is_ready, intake) = (self.is_ready(env), self.peer.intake);
        // The ring holds it alive, but its votes are refused.
        let is_refused = self.is_silent(env) && env.latest(&self.peer).is_outdated();
        let is_lost = is_refused || self.is_dead_for(env, grace);
        // A node that is leaving is closed too, but goes on syncing.
        let is_stalled = intake.is_closed() && (self.sweeps.is_overdue() || self.is_silent(env));
        let is_broken = is_lost || is_stalled || intake == Intake::Spent;
        let is_pulling = self.sweeps.pulling == Pulling::UnderWay;
        Member { peer: self.peer.clone(), is_ready, is_pulling, is_lost, is_broken }
    }
}

impl Claim {
    /// A spent member loses its seat in one step, so this lasts only while no other node can take its place.
    pub fn lacks_room(&self, env: &Env) -> bool {
        self.followers
            .iter()
            .any(|follower| follower.peer.intake == Intake::Spent && !follower.is_silent(env))
    }

    /// Whether the members are on too few hosts to take writes. A range that 0.3.0 stored with one or two copies goes on
    /// taking them while it grows, if there are hosts to grow onto.
    pub fn lacks_hosts(&self, env: &Env) -> bool {
        let members = || self.followers.iter().map(|follower| &follower.peer);
        let is_migrating = !env.cx.has_signed_for_three() && !self.bearings.is_ring_short_of_hosts;
        !succession::may_write(members(), env.cx.config.replicas)
            && (!is_migrating || count_hosts(members()) < self.followers.len())
            && (self.followers.len() < hosts_min(env.cx.config.replicas) || !self.shares_only_old_addresses())
    }

    /// Whether the members are on distinct hosts but for the last address of an excused one, which may have gone to
    /// another machine since, or have been the whole site's. It has no vote, so no write rests on where it is.
    fn shares_only_old_addresses(&self) -> bool {
        let members = || self.followers.iter().map(|follower| &follower.peer).zip(&self.roster.seats);
        members().enumerate().all(|(at, (one, seat))| {
            members().take(at).all(|(other, other_seat)| match is_excused(seat) || is_excused(other_seat) {
                true => !one.shares_machine(other),
                false => !one.may_share_host(other),
            })
        })
    }

    /// Writes wait while it does, which is only until the roster has shrunk.
    pub fn seats_a_host_twice(&self) -> bool {
        succession::seats_a_host_twice(&self.followers.iter().map(|it| &it.peer).collect::<Vec<_>>())
            && !self.shares_only_old_addresses()
    }

    pub fn could_own(&self, env: &Env, follower: &Follower) -> bool {
        follower.is_ready(env)
            && self.roster.vote_of(&follower.peer).is_some_and(|vote| vote.fresh)
            && env.ring.dead_since(follower.peer.id()).is_none_or(|since| env.cx.now - since > GRACE)
    }

    /// How urgent it is to fill a member that lacks records.
    pub fn repair_priority(&self, env: &Env, ahead: usize) -> Priority {
        let members = self.members(env, GRACE);
        self.situation(env, &members).priority(ahead, true, env.ring.weather().had_outage_lately())
    }

    fn members(&self, env: &Env, grace: Duration) -> Vec<Member> {
        self.followers.iter().map(|follower| follower.assess(env, grace)).collect()
    }

    fn situation<'a>(&self, env: &Env, members: &'a [Member]) -> Situation<'a> {
        Situation {
            me: env.cx.me.id(),
            members,
            replicas: env.cx.config.replicas,
            serving: self.roster.serving,
            passed_over: &[],
        }
    }

    /// After an outage, a range that lacks nothing waits its turn, and then goes straight to its best place.
    fn turn_to_move(&self, env: &Env, members: &[Member]) -> Option<Time> {
        let is_sound = |Member { peer, is_ready, .. }: &Member| {
            *is_ready && peer.intake == Intake::Open && peer.fitness() == Fitness::Good
        };
        let lacks_nothing = members.len() == usize::from(env.cx.config.replicas)
            && members.iter().all(is_sound)
            && !self.has_stale_seat(env, 0);
        env.ring.weather().turn_of(self.span.last, self.bearings.best.1).filter(|_| lacks_nothing)
    }

    /// Whether a step can wait a moment for the sake of writes. So it can for a range that is growing, once it serves.
    fn has_copies_to_wait(&self, env: &Env, due: &[Peer]) -> bool {
        let seats = self.followers.len();
        seats >= due.len() || self.roster.serving && seats >= hosts_min(env.cx.config.replicas)
    }

    /// Writes that arrived while most of their members were away lose that time. So they are left to end first.
    /// Likewise, entry nodes refuse the writes of members most of which they have yet to hear of.
    fn turn_to_move_back(&self, env: &Env, members: &[Member], due: &[Peer]) -> Option<Time> {
        let changed = self.bearings.best.1;
        let before = Time(changed.0.saturating_sub(RETURN_TIME.as_micros() as u64));
        let apart = |peer: &Peer| env.ring.time_apart(peer.id(), before);
        let is_new = |peer: &Peer| env.ring.was_unknown(peer.id(), before) && kept("a-range-waits-for-news");
        let apart_or_new = |peer: &Peer| if is_new(peer) { Duration::MAX } else { apart(peer) };
        let is_sound = |it: &Member| {
            // One that is leaving serves until it has left.
            let is_serving = it.peer.intake == Intake::Open
                || it.peer.intake == Intake::Closed && kept("a-leaver-waits-for-news");
            !it.is_broken && is_serving && it.peer.fitness() == Fitness::Good
        };
        let may_wait = env.cx.now < changed + RETURN_TIME
            && self.has_copies_to_wait(env, due)
            && members.iter().all(is_sound)
            && !self.followers.iter().any(|it| it.is_silent(env))
            && !self.has_stale_seat(env, 0)
            && lead_over(members.iter().map(|it| apart(&it.peer))).is_zero()
            && !lead_over(due.iter().map(apart_or_new)).is_zero();
        (may_wait && kept("a-range-waits-to-move-back")).then(|| changed + RETURN_TIME)
    }

    /// Writes that a bid or a seal has turned away take up to two round trips to come back. A step that can wait lets them
    /// through first, or one write could meet every stop of a series, as when members restart in turn.
    fn owes_respite(&self, env: &mut Env) -> bool {
        let respite = RESPITE_MAX.min(2 * env.cx.links.stranger_timeout());
        self.bearings.has_had_write && !env.cx.is_due(self.bearings.opened_at + respite)
    }

    /// Takes the next step, if any, toward the roster and the orderer that the ring calls for.
    pub fn steer(
        &mut self,
        env: &mut Env,
        candidates: &mut Candidates,
        around: &Neighbourhood,
        incarnation_due: u64,
        awaited_beside: &[Id],
    ) {
        if !env.cx.is_due(self.bearings.steer_at) {
            return;
        }
        self.follow_news(around);
        candidates.retry_shunned(env, &around.successors);
        let grace = self.grace(env, &around.successors);
        let members = self.members(env, grace);
        let passed_over = self.full_nodes_in_the_way(env, around, awaited_beside);
        let by_itself = self.situation(env, &members);
        let situation = Situation { passed_over: &passed_over, ..by_itself };
        let staying = members.iter().filter(|member| !member.is_broken).count();
        let mut full_nodes = self.full_nodes_to_ask(env, &around.successors, staying, &passed_over);
        let release_min = env.cx.config.release_min.max(candidates.release_min());
        let is_available = |peer: &Peer| {
            let is_allowed = !peer.is_outdated() && Some(peer.release()) >= release_min;
            self.fills.is_willing(peer) && is_allowed && !candidates.is_shunned(peer.id())
        };
        let has_copy = |peer: &Peer| self.witnesses.iter().any(|witness| witness.id() == peer.id());
        let (seating, first) = (&mut self.bearings.own_choice, self.span.first);
        let Goals { due, best } = situation.goals(seating, first, &around.successors, is_available, has_copy);
        let best_if = |situation: &Situation, nodes: &[Peer], is_available: &dyn Fn(&Peer) -> bool| {
            situation.goals(&mut Seating::default(), first, nodes, is_available, has_copy).best
        };
        full_nodes.retain(|full| {
            let if_willing = |peer: &Peer| peer == *full || is_available(peer);
            best_if(&by_itself, &around.successors, &if_willing).contains(full)
        });
        self.bearings.is_ring_short_of_hosts = due.len() < hosts_min(situation.replicas);
        let is_full = |peer: &Peer| peer.intake == Intake::Full;
        let with_full = || best_if(&by_itself, &around.successors, &|it| is_full(it) || is_available(it));
        let is_short_of_room = around.successors.iter().any(is_full) && with_full().iter().any(is_full)
            || due.len() < situation.replicas.into()
                && around.successors.iter().any(|it| it.intake.is_closed());
        let since = self.bearings.short_of_room_since.unwrap_or(env.cx.now);
        self.bearings.short_of_room_since = is_short_of_room.then_some(since);
        self.bearings.is_at_rest = false;

        let is_placed = situation.is_seated_as(&due);
        let differs_with = |all: Vec<Peer>| best_if(&situation, &all, &is_available) != best;
        let may_be_undone = || {
            self.bearings.reboot.is_some()
                || self.with_rebooting_candidates(env, around).is_some_and(differs_with)
        };
        let awaits_reboot = self.puts_off_a_copy() || best != due && may_be_undone();
        if awaits_reboot {
            // The table may show the node back a moment before the successors do.
            self.bearings.best.0 = 0;
        }
        let is_steady = !awaits_reboot && self.bearings.is_steady(&best, &around.successors, env.cx.now);
        let turn = self.turn_to_move(env, &members).filter(|_| !situation.is_seated_as(&best));
        // Writes wait for the seal that begins trails.
        let awaits_turn = self.roster.keeps_trails()
            && turn.max(self.turn_to_move_back(env, &members, &due)).is_some_and(|at| !env.cx.is_due(at));
        let is_at_leisure = (is_placed || turn.is_some()) && is_steady && best != due;
        let wanted = if is_at_leisure { &best } else { &due };
        for peer in full_nodes.into_iter().filter(|peer| awaits_turn || !wanted.contains(peer)) {
            self.ask_full_node(env, peer);
        }
        if awaits_turn {
            return;
        }
        let recruit = |peer: &Peer| {
            let priority = match is_at_leisure {
                true => Priority::GENTLE,
                false => situation.priority(0, *peer == wanted[0], env.is_in_outage()),
            };
            self.recruit(env, candidates, peer, priority, is_at_leisure)
        };
        let volunteers: Vec<Volunteer> =
            situation.newcomers(wanted).into_iter().filter_map(recruit).collect();

        let owes_respite = self.owes_respite(env);
        // Copies outlast a change of orderer, so they need not wait for it.
        // An heir would count a missing member's grace from the start, so that is seen to first.
        let can_replace = situation.newcomers(&due).iter().any(|peer| !peer.may_share_host(&env.cx.me));
        let is_pending = |(member, follower): (&Member, &Follower)| {
            follower.is_missing(env) && (!member.is_broken || can_replace)
        };
        // Writes wait while a host has two seats, and only an heir can drop this node's.
        let is_in_the_way = self.seats_a_host_twice() && !due.iter().any(|peer| env.cx.is_me(peer));
        let is_eager = env.cx.me.intake.is_closed() || env.cx.me.fitness() != Fitness::Good || is_in_the_way;
        let may_offer = is_eager || !owes_respite && !members.iter().zip(&self.followers).any(is_pending);
        let line = self.line_up(env, around, (&due, &best), awaits_reboot);
        if self.roster.serving && may_offer && self.offer_to(env, heirs(&env.cx.me, &line)) {
            return;
        }
        if !self.has_written(self.votes_of(|follower| follower.is_ready(env))) {
            return;
        }

        let ready = members.iter().filter(|member| member.is_ready).map(|member| &member.peer);
        let serving = self.roster.serving || count_hosts(ready) >= hosts_min(situation.replicas);
        let is_whole = is_placed && members.iter().all(|member| member.is_ready);
        let anchor = around.successors[0].id();
        let is_outdated = self.has_stale_seat(env, incarnation_due)
            || !self.roster.keeps_trails()
            || anchor != self.roster.anchor && is_whole;
        let same_seats = || members.iter().map(|member| member.peer.clone()).collect();
        let next_seats = match serving == self.roster.serving {
            true => situation.next_seats(wanted, &volunteers).or_else(|| is_outdated.then(same_seats)),
            false => Some(same_seats()),
        };
        if self.awaits_the_rest(env, next_seats.as_deref(), grace) {
            return;
        }
        let is_newcomer = |seat: &Peer| self.roster.seat_of(seat.id()).is_none();
        let is_intact = members.iter().all(|member| !member.is_broken);
        let is_new_run = |seat: &Peer| self.roster.vote_of(seat).is_some_and(|vote| !vote.fresh);
        // Without their grace, the dead may be only the first of a cut that has taken the quorum too.
        let needs_word =
            |seat: &Peer| (is_intact || grace.is_zero()) && is_newcomer(seat) || is_new_run(seat);
        // After a pause of this process, the member that seems long dead may be back, and another have lost its disk.
        let is_risky =
            |seats: &[Peer]| seats.iter().any(needs_word) || self.seat_to_excuse(env, seats).is_some();
        let can_wait = is_intact
            && self.has_copies_to_wait(env, &due)
            && self.roster.serving
            && self.roster.keeps_trails();
        match next_seats {
            Some(_) if owes_respite && can_wait => {}
            Some(seats) if is_risky(&seats) && !self.has_just_heard_quorum(env) => {}
            Some(seats) if !self.is_time_settled(env, &seats) => {}
            Some(seats) => self.seal_with(env, candidates, seats, anchor, serving),
            None => {
                self.bearings.is_at_rest =
                    is_whole && self.roster.serving && line.first().is_some_and(|it| env.cx.is_me(it))
            }
        }
    }

    /// If not, it asks. Members that hear a seal and are not heard finish it by themselves, and may have no quorum in
    /// the next roster, while the rest never learn of it. Such a cut may be just what has brought a newcomer in reach,
    /// and what restarted one member may have stopped the rest.
    pub fn has_just_heard_quorum(&mut self, env: &Env) -> bool {
        let is_recent = env.cx.now - self.beat.started
            < QUORUM_WORD_LIFE + 2 * self.timeout(env) + self.lag(env)
            && self.followers.iter().all(|follower| follower.restarted_at < Some(self.beat.started));
        if !is_recent {
            self.beat.hurry();
        }
        is_recent && self.beat.is_confirmed() || !kept("a-quorum-is-heard-before-a-swap")
    }

    /// Whether the ring's clock lets this roster end, for one with these seats.
    pub fn is_time_settled(&self, env: &mut Env, next: &[Peer]) -> bool {
        let (me, now) = (env.cx.me.id(), env.cx.pace.real_now());
        let seats = if kept("the-next-roster-knows-the-breaks") { next } else { &self.roster.seats };
        if !self.roster.serving || env.cx.ring_clock.may_seal(self.span, seats, me, now) {
            return true;
        }
        env.cx.wake_after(TIME_POLL);
        false
    }

    /// A founder's first seal also founds the archive, so it waits until there are hosts enough, and for its seeds or its permit.
    fn seal_with(
        &mut self,
        env: &mut Env,
        candidates: &Candidates,
        mut seats: Vec<Peer>,
        anchor: Id,
        serving: bool,
    ) {
        if env.archive.lineage().is_none() {
            let may_found = if env.cx.is_lone() { !env.cx.config.has_seeds } else { env.cx.config.may_found };
            if seats.len() < hosts_min(env.cx.config.replicas) || !may_found {
                return;
            }
            env.archive.found(env.cx, env.disk);
        }
        seats.sort_by_key(|seat| self.span.first.distance_to(seat.id()));
        let mut next = RosterInfo { anchor, serving, ..self.draw_up(env, seats) };
        // An only member's seal is chosen once it is on the disk, and a later run that finds it has no keys.
        if self.roster.size() == 1 && kept("a-founders-seal-is-attested") {
            next = next.attested(self.span, |node| candidates.key_of(node));
        }
        self.seal_into(env, Roster::new(next));
    }

    /// Takes members' newer records from the ring, such as one that says that its node is leaving.
    fn follow_news(&mut self, around: &Neighbourhood) {
        for news in &around.successors {
            let is_older = |known: &&mut Follower| {
                known.peer.boot == news.boot && known.peer.incarnation < news.incarnation
                    || news.restores(&known.peer)
            };
            if let Some(follower) = self.follower_mut(news.id()).filter(is_older) {
                follower.peer = news.clone();
            }
        }
    }

    /// Invites a node and has it pull the records. It may be seated once the same run has answered both.
    fn recruit(
        &mut self,
        env: &mut Env,
        candidates: &mut Candidates,
        peer: &Peer,
        priority: Priority,
        is_at_leisure: bool,
    ) -> Option<Volunteer> {
        let progress = self.fill(env, peer, priority);
        if is_at_leisure && progress.is_some_and(|progress| !progress.is_done) {
            return None;
        }
        let peer = candidates.volunteer(env, peer).filter(|peer| !peer.is_outdated())?;
        let progress = progress.filter(|progress| progress.boot == peer.boot && !peer.intake.is_closed())?;
        Some(Volunteer { peer, is_filled: progress.is_done })
    }

    /// Whether a member refuses this roster, or has caught up after a restart or a move, or the orderer's own
    /// seat names an incarnation that it will soon refuse, or a seat is to lose its vote or to have it back.
    fn has_stale_seat(&self, env: &Env, incarnation_due: u64) -> bool {
        self.followers.iter().zip(&self.roster.seats).any(|(follower, seat)| {
            let has_changed = (follower.peer.boot, follower.peer.contact) != (seat.boot, seat.contact);
            let is_too_old = env.cx.is_me(seat) && seat.incarnation < incarnation_due;
            let is_back = is_excused(seat) && follower.is_blank && follower.unanswered_since.is_none();
            follower.fenced.is_some() || is_back || follower.in_step && (has_changed || is_too_old)
        }) || self.seat_to_excuse(env, &self.roster.seats).is_some()
    }

    /// A member that is long dead, if excusing it would let the rest restart. One is enough for that, and an even
    /// roster needs none.
    pub fn seat_to_excuse(&self, env: &Env, seats: &[Peer]) -> Option<usize> {
        let is_long_dead = |seat: &Peer| {
            self.followers.iter().any(|it| it.peer.id() == seat.id() && it.is_dead_for(env, VOTE_GRACE))
        };
        let would_help = seats.len() % 2 == 1 && !seats.iter().any(is_excused);
        seats.iter().position(is_long_dead).filter(|_| would_help && kept("a-long-dead-seat-is-excused"))
    }
}
