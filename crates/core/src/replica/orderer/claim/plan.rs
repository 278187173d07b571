//! Chooses the next step from a roster toward the one that the ring calls for. It reads nothing but its arguments.
//!
//! A node that has just joined is the likeliest to die, so it takes a working member's seat only once it has
//! pulled the records. A broken member's seat it takes at once, since any vote is better than none. Either way it
//! is hollow until swept, so a step keeps a majority that has the records.

use super::seating::Seating;
use crate::placement;
use crate::rules::succession::{count_hosts, may_write};
use crate::types::{Id, Peer, hosts_min, kept, majority};
use crate::wire::Priority;

pub(in crate::replica::orderer) struct Member {
    pub peer: Peer,
    /// It answers, and has every record.
    pub is_ready: bool,
    /// It has yet to pull the records.
    pub is_pulling: bool,
    /// It has been dead for long enough to be worth a copy.
    pub is_lost: bool,
    /// It is lost, or its disk takes no more writes.
    pub is_broken: bool,
}

/// A node that has just agreed to take a seat.
pub(in crate::replica::orderer) struct Volunteer {
    pub peer: Peer,
    /// It has pulled the records.
    pub is_filled: bool,
}

/// Each is in ring order, so its first node is the rightful owner.
pub(in crate::replica::orderer) struct Goals {
    /// The holders that a span needs now.
    pub due: Vec<Peer>,
    /// Those that it may go on to at leisure.
    pub best: Vec<Peer>,
}

pub(in crate::replica::orderer) struct Situation<'a> {
    pub me: Id,
    pub members: &'a [Member],
    pub replicas: u8,
    pub serving: bool,
    /// Nodes that the span is best off without, if others can have their seats.
    pub passed_over: &'a [Id],
}

impl Situation<'_> {
    fn member(&self, peer: &Peer) -> Option<&Member> {
        self.members.iter().find(|member| member.peer.id() == peer.id())
    }

    /// Where a span that starts at `first` belongs. A member counts until it is lost, whatever the ring says, so
    /// neither a restart nor a poor view of the ring costs a copy. A former member that is back and `has_copy` is due
    /// in place of one that is still pulling, unless that belongs here too.
    pub fn goals(
        &self,
        seating: &mut Seating,
        first: Id,
        successors: &[Peer],
        is_available: impl Fn(&Peer) -> bool,
        has_copy: impl Fn(&Peer) -> bool,
    ) -> Goals {
        let stays = |member: &&Member| !member.is_lost && !member.peer.intake.is_closed();
        // Of two members on one host, the one that has the records keeps its seat. A roster of three may have
        // grown from a pair on purpose, to move to the other.
        let gives_way = |member: &Member| {
            let is_whole_twin = |it: &Member| it.is_ready && it.peer.may_share_host(&member.peer);
            self.members.len() > 3 && !member.is_ready && self.members.iter().filter(stays).any(is_whole_twin)
        };
        let members = self.members.iter().filter(stays).filter(|member| !gives_way(member));
        let is_candidate = |peer: &&Peer| self.member(peer).is_none() && is_available(peer);
        let mut nodes: Vec<&Peer> =
            members.map(|member| &member.peer).chain(successors.iter().filter(is_candidate)).collect();
        nodes.sort_by_key(|peer| first.distance_to(peer.id()));
        let mut best = seating.choose(nodes.iter().copied(), self.replicas).to_vec();
        let mut left_out = Vec::new();
        for node in self.passed_over {
            let is_eligible = |peer: &Peer| peer.id() != *node && !left_out.contains(&peer.id());
            let trial = placement::replicas(nodes.iter().copied(), self.replicas.into(), is_eligible);
            if trial.len() == best.len() {
                best = trial;
                left_out.push(*node);
            }
        }
        nodes.retain(|peer| self.member(peer).is_some() || !left_out.contains(&peer.id()));
        let is_short = self.members.iter().any(|member| member.is_pulling);
        let is_back =
            |peer: &Peer| is_short && self.member(peer).is_none() && best.contains(peer) && has_copy(peer);
        let has_return = best.iter().any(is_back);
        let may_stay = |peer: &Peer| match self.member(peer) {
            Some(member) => !(has_return && member.is_pulling) || best.contains(peer),
            None => is_back(peer),
        };
        let due = placement::interim(nodes, |_| true, &best, may_stay);
        Goals { due, best }
    }

    pub fn is_seated_as(&self, wanted: &[Peer]) -> bool {
        wanted.len() == self.members.len() && wanted.iter().all(|peer| self.member(peer).is_some())
    }

    pub fn newcomers<'a>(&self, wanted: &'a [Peer]) -> Vec<&'a Peer> {
        wanted.iter().filter(|peer| self.member(peer).is_none()).collect()
    }

    /// Ranges with fewer copies that will stay go first. Among equals, a newcomer's own range does, as writes
    /// to it take a detour until then. In an outage, a range with more copies than a quorum needs can wait.
    ///
    /// The copies that are `ahead` of this one count as made. One finished copy is worth more than three begun.
    pub fn priority(&self, ahead: usize, is_successor: bool, is_in_outage: bool) -> Priority {
        let staying = self.members.iter().filter(|member| member.is_ready && !member.peer.intake.is_closed());
        match staying.count() + ahead {
            copies if is_in_outage && copies > majority(self.replicas.into()) => Priority::GENTLE,
            copies => Priority::new(copies, is_successor),
        }
    }

    fn count_ready(&self, seats: &[Peer]) -> usize {
        seats.iter().filter(|seat| self.member(seat).is_some_and(|member| member.is_ready)).count()
    }

    fn is_safe(&self, seats: &[Peer]) -> bool {
        self.count_ready(seats) >= majority(seats.len())
    }

    /// The next roster's seats, if some change is both wanted and safe now. It always keeps this node.
    pub fn next_seats(&self, wanted: &[Peer], volunteers: &[Volunteer]) -> Option<Vec<Peer>> {
        let current: Vec<Peer> = self.members.iter().map(|member| member.peer.clone()).collect();
        let is_wanted = |peer: &Peer| wanted.iter().any(|other| other.id() == peer.id());
        let mut surplus: Vec<&Member> = self
            .members
            .iter()
            .filter(|member| !is_wanted(&member.peer) && member.peer.id() != self.me)
            .collect();
        surplus.sort_by_key(|member| (!member.is_lost, !member.is_broken, member.is_ready));
        // One that has the records already is the best replacement for a broken member.
        let mut volunteers: Vec<&Volunteer> = volunteers.iter().collect();
        volunteers.sort_by_key(|volunteer| !volunteer.is_filled);

        let mut seats = current.clone();
        for volunteer in &volunteers {
            self.admit(&mut seats, &mut surplus, volunteer);
        }
        if seats == current {
            seats.extend(
                volunteers.first().filter(|first| self.must_grow_for(first)).map(|it| it.peer.clone()),
            );
        }
        for member in surplus {
            let trial = without(&seats, member);
            // Writes wait while a host has two seats, so one of them goes before its replacement has the records.
            let is_doubled = trial.iter().any(|seat| seat.may_share_host(&member.peer));
            // On too few hosts they would be refused all the same, so that would only cost a copy.
            // A member that has yet to answer may have moved too, so its last address proves no host.
            let known = trial.iter().filter(|seat| self.member(seat).is_none_or(|it| it.is_ready));
            let is_in_vain = is_doubled
                && !member.is_broken
                && !member.peer.intake.is_closed()
                && seats.len() <= self.replicas.into()
                && !may_write(known, self.replicas);
            if (trial.len() >= wanted.len() || is_doubled) && !is_in_vain && self.may_shrink(&seats, &trial) {
                seats = trial;
            }
        }
        (seats != current).then_some(seats)
    }

    /// Gives a volunteer the seat of the surplus member on its own host, or of the worst one, or a new seat.
    fn admit(&self, seats: &mut Vec<Peer>, surplus: &mut Vec<&Member>, volunteer: &Volunteer) {
        let rival = surplus.iter().position(|member| member.peer.shares_host(&volunteer.peer));
        let rival = rival.or_else(|| surplus.iter().position(|it| it.peer.may_share_host(&volunteer.peer)));
        let victim = rival.or((!surplus.is_empty()).then_some(0));
        let mut trial = victim.map_or_else(|| seats.clone(), |index| without(seats, surplus[index]));
        let has_seat =
            trial.len() < self.replicas.into() || victim.is_some_and(|index| surplus[index].is_broken);
        let fits = has_seat && !trial.iter().any(|seat| seat.shares_host(&volunteer.peer));
        trial.push(volunteer.peer.clone());
        let is_due = volunteer.is_filled
            || victim.is_some_and(|index| surplus[index].is_broken)
            || !self.serving
            || !kept("copy-first-and-swap-after");
        let is_founding = !self.serving && trial.len() <= hosts_min(self.replicas);
        if fits && is_due && (self.is_safe(&trial) || is_founding) {
            *seats = trial;
            victim.map(|index| surplus.remove(index));
        }
    }

    /// One or two members are too few to swap one out, so the roster grows first.
    fn must_grow_for(&self, volunteer: &Volunteer) -> bool {
        self.serving
            && self.members.len() <= 2
            && self.members.iter().all(|member| member.is_ready)
            && (volunteer.is_filled || self.members.iter().any(|member| member.is_broken))
    }

    /// Neither the seats, the full copies nor the hosts may drop below three, or any further below.
    fn may_shrink(&self, from: &[Peer], to: &[Peer]) -> bool {
        let keeps = |count: &dyn Fn(&[Peer]) -> usize| count(to) >= count(from).min(hosts_min(self.replicas));
        let keeps_copies = keeps(&<[Peer]>::len) && keeps(&|seats| self.count_ready(seats));
        (keeps_copies || !kept("three-copies-stay-three"))
            && keeps(&|seats| count_hosts(seats))
            && self.is_safe(to)
    }
}

fn without(seats: &[Peer], gone: &Member) -> Vec<Peer> {
    seats.iter().filter(|seat| seat.id() != gone.peer.id()).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Intake, test_peer};

    /// A node is its host and its place on the ring, as in `a10`. After a member, `!` is lost and `?` is hollow.
    /// After another node, `+` has pulled the records. The first member is this node.
    fn step(replicas: u8, members: &str, others: &str) -> Option<String> {
        let peer =
            |name: &str| test_peer(name[1..].trim_end_matches(['!', '?', '+']).parse().unwrap(), &name[..1]);
        let member = |name: &str| {
            let is_lost = name.ends_with('!');
            Member {
                peer: peer(name),
                is_ready: !name.ends_with(['!', '?']),
                is_pulling: name.ends_with('?'),
                is_lost,
                is_broken: is_lost,
            }
        };
        let members: Vec<Member> = members.split_whitespace().map(member).collect();
        let ring: Vec<Peer> = others.split_whitespace().map(peer).collect();
        let situation = Situation {
            me: members[0].peer.id(),
            members: &members,
            replicas,
            serving: true,
            passed_over: &[],
        };
        let wanted = situation
            .goals(&mut Seating::default(), Id::MIN, &ring, |peer| peer.intake == Intake::Open, |_| false)
            .due;
        let volunteer = |name: &str| Volunteer { peer: peer(name), is_filled: name.ends_with('+') };
        let volunteers: Vec<Volunteer> =
            others.split_whitespace().map(volunteer).filter(|it| wanted.contains(&it.peer)).collect();
        let seats = situation.next_seats(&wanted, &volunteers)?;
        let names = seats.iter().map(|seat| format!("{}{}", seat.host, seat.contact.addr.port()));
        Some(names.collect::<Vec<_>>().join(" "))
    }

    #[test]
    fn a_living_member_gives_way_only_to_a_newcomer_that_has_the_records() {
        assert_eq!(step(3, "a10 b20 c30", "x1"), None);
        assert_eq!(step(3, "a10 b20 c30?", "x1"), None);
        assert_eq!(step(3, "a10 b20 c30", "x1+").unwrap(), "a10 b20 x1");
    }

    #[test]
    fn a_lost_member_is_replaced_at_once_whoever_is_joining() {
        assert_eq!(step(3, "a10 b20! c30", "d40").unwrap(), "a10 c30 d40");
        assert_eq!(step(3, "a10 b20! c30", "x1 y2").unwrap(), "a10 c30 x1");
        assert_eq!(step(3, "a10 b20! c30", "x1 y2+").unwrap(), "a10 c30 y2");
        assert_eq!(step(3, "a10 b20! c30", "c11 d40").unwrap(), "a10 c30 d40");
    }

    #[test]
    fn only_a_minority_is_replaced_at_once() {
        assert_eq!(step(3, "a10 b20 c30", "x1+ y2+").unwrap(), "a10 c30 x1");
    }

    #[test]
    fn a_newcomer_replaces_the_member_on_its_own_host() {
        assert_eq!(step(3, "a10 b20 c30", "c11+").unwrap(), "a10 b20 c11");
        assert_eq!(step(3, "a10 b20 c30", "a11+"), None);
    }

    #[test]
    fn a_lone_member_grows_by_one_full_copy_at_a_time() {
        assert_eq!(step(3, "a10", "x1 y2"), None);
        assert_eq!(step(3, "a10", "x1+ y2+").unwrap(), "a10 x1");
        assert_eq!(step(3, "a10 x1", "y2+").unwrap(), "a10 x1 y2");
    }

    #[test]
    fn a_lost_member_is_replaced_before_a_short_roster_grows() {
        assert_eq!(step(7, "a10 b20 c30!", "d40").unwrap(), "a10 b20 d40");
    }

    #[test]
    fn a_second_member_on_one_host_is_dropped_only_while_three_copies_stay() {
        assert_eq!(step(7, "a1 a10 b20 c30", "").unwrap(), "a1 b20 c30");
        assert_eq!(step(7, "a1 a10 b20 c30!", ""), None);
        assert_eq!(step(3, "a1 a10 b20", ""), None);
        assert_eq!(step(3, "a1 a10 a20", ""), None);
        assert_eq!(step(3, "a1 a10 b20", "c30+").unwrap(), "a1 b20 c30");
    }

    #[test]
    fn a_second_member_on_one_host_is_dropped_before_its_replacement_has_the_records() {
        assert_eq!(step(5, "a1 a10 b20 c30 d40", "e50").unwrap(), "a1 b20 c30 d40");
    }

    #[test]
    fn of_two_members_on_one_host_the_one_that_lacks_the_records_is_dropped() {
        assert_eq!(step(7, "a1 b10? b20 c30", "").unwrap(), "a1 b20 c30");
        assert_eq!(step(5, "a1 b10? b20 c30 d40", "").unwrap(), "a1 b20 c30 d40");
    }

    #[test]
    fn members_that_come_to_count_as_too_few_hosts_keep_their_copies() {
        assert_eq!(step(7, "a1 a2 a3 a4 a5 a6 b7", ""), None);
        assert_eq!(step(5, "a1 a2 a3 a4 a5", "b6+").unwrap(), "a1 a3 a4 a5 b6");
    }

    #[test]
    fn members_that_have_yet_to_answer_are_no_hosts_to_drop_a_copy_for() {
        assert_eq!(step(7, "a1 a2 a3 a4 b5? c6?", ""), None);
    }

    #[test]
    fn a_poor_view_of_the_ring_shrinks_nothing() {
        assert_eq!(step(5, "a10 b20 c30 d40 e50", ""), None);
    }
}
