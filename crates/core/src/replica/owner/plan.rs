//! Chooses the next step from a roster toward the one that the ring calls for.
//!
//! New members start hollow. A step therefore keeps a majority that has the records, so that the loss of
//! any minority leaves both a quorum and a full copy.

use crate::placement;
use crate::types::{Id, Intake, Peer, hosts_min, majority};

pub(super) struct Member {
    pub peer: Peer,
    /// It answers, and has every record.
    pub is_ready: bool,
    /// It has been dead for long enough to be worth a copy.
    pub is_lost: bool,
}

pub(super) struct Situation<'a> {
    pub me: Id,
    pub members: &'a [Member],
    pub replicas: u8,
    pub serving: bool,
}

impl Situation<'_> {
    fn member(&self, peer: &Peer) -> Option<&Member> {
        self.members.iter().find(|member| member.peer.id() == peer.id())
    }

    /// The nodes that should hold a span that starts at `first`, in ring order. A member counts until it is
    /// lost, whatever the ring says, so neither a restart nor a poor view of the ring costs a copy.
    pub fn wanted(&self, first: Id, successors: &[Peer], is_shunned: impl Fn(&Peer) -> bool) -> Vec<Peer> {
        let members = self.members.iter().filter(|member| !member.is_lost && !member.peer.intake.is_closed());
        let is_candidate =
            |peer: &&Peer| self.member(peer).is_none() && peer.intake == Intake::Open && !is_shunned(peer);
        let mut nodes: Vec<&Peer> =
            members.map(|member| &member.peer).chain(successors.iter().filter(is_candidate)).collect();
        nodes.sort_by_key(|peer| first.distance_to(peer.id()));
        placement::replicas(nodes, self.replicas.into(), |_| true)
    }

    pub fn newcomers<'a>(&self, wanted: &'a [Peer]) -> Vec<&'a Peer> {
        wanted.iter().filter(|peer| self.member(peer).is_none()).collect()
    }

    fn is_safe(&self, seats: &[Peer]) -> bool {
        let ready =
            seats.iter().filter(|seat| self.member(seat).is_some_and(|member| member.is_ready)).count();
        ready >= majority(seats.len())
    }

    /// The next roster's seats, if some change is both wanted and safe now. It always keeps this node.
    pub fn next_seats(&self, wanted: &[Peer], volunteers: &[Peer]) -> Option<Vec<Peer>> {
        let current: Vec<Peer> = self.members.iter().map(|member| member.peer.clone()).collect();
        let is_wanted = |peer: &Peer| wanted.iter().any(|other| other.id() == peer.id());
        let mut surplus: Vec<&Member> = self
            .members
            .iter()
            .filter(|member| !is_wanted(&member.peer) && member.peer.id() != self.me)
            .collect();
        surplus.sort_by_key(|member| (!member.is_lost, member.is_ready));
        let without = |seats: &[Peer], gone: &Member| -> Vec<Peer> {
            seats.iter().filter(|seat| seat.id() != gone.peer.id()).cloned().collect()
        };

        let mut seats = current.clone();
        for volunteer in volunteers {
            let rival = surplus.iter().position(|member| member.peer.shares_host(volunteer));
            let victim = rival.or((!surplus.is_empty()).then_some(0));
            let mut trial = victim.map_or_else(|| seats.clone(), |index| without(&seats, surplus[index]));
            let fits =
                trial.len() < self.replicas.into() && !trial.iter().any(|seat| seat.shares_host(volunteer));
            trial.push(volunteer.clone());
            if fits && (self.is_safe(&trial) || !self.serving && trial.len() <= hosts_min(self.replicas)) {
                seats = trial;
                victim.map(|index| surplus.remove(index));
            }
        }
        // One or two members are too few to swap one out, so the roster grows first and shrinks later.
        if seats == current
            && current.len() <= 2
            && self.serving
            && self.members.iter().all(|member| member.is_ready)
        {
            let may_grow = current.len() <= self.replicas.into();
            seats.extend(volunteers.first().filter(|_| may_grow).cloned());
        }
        for member in surplus {
            let trial = without(&seats, member);
            let keeps_hosts = trial.len() >= hosts_min(self.replicas)
                || trial.iter().any(|seat| seat.shares_host(&member.peer));
            if trial.len() >= wanted.len() && keeps_hosts && self.is_safe(&trial) {
                seats = trial;
            }
        }
        (seats != current).then_some(seats)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Contact, NodeKey, PeerInfo};

    fn peer(id: u8, host: &str) -> Peer {
        let contact = Contact { key: NodeKey([id; 32]), addr: ([127, 0, 0, 1], id.into()).into() };
        Peer::new(PeerInfo {
            contact,
            boot: Boot(1),
            incarnation: 1,
            host: host.into(),
            machine: None,
            intake: Intake::Open,
            profile: Some(Default::default()),
        })
    }

    /// The hosts of the next roster, for ready members of which the first is this node.
    fn step(replicas: u8, members: &[Peer], ring: &[Peer]) -> Option<String> {
        let members: Vec<_> = members
            .iter()
            .map(|peer| Member { peer: peer.clone(), is_ready: true, is_lost: false })
            .collect();
        let situation = Situation { me: members[0].peer.id(), members: &members, replicas, serving: true };
        let wanted = situation.wanted(Id::MIN, ring, |_| false);
        let volunteers: Vec<Peer> = situation.newcomers(&wanted).into_iter().cloned().collect();
        let seats = situation.next_seats(&wanted, &volunteers)?;
        Some(
            seats
                .iter()
                .map(|seat| format!("{}{}", seat.host, seat.contact.addr.port()))
                .collect::<Vec<_>>()
                .join(" "),
        )
    }

    #[test]
    fn only_a_minority_is_replaced_at_once() {
        let members = [peer(10, "a"), peer(20, "b"), peer(30, "c")];
        assert_eq!(step(3, &members, &[peer(1, "x"), peer(2, "y")]).as_deref(), Some("a10 c30 x1"));
    }

    #[test]
    fn a_newcomer_replaces_the_member_on_its_own_host() {
        let members = [peer(10, "a"), peer(20, "b"), peer(30, "c")];
        assert_eq!(step(3, &members, &[peer(11, "c")]).as_deref(), Some("a10 b20 c11"));
        assert_eq!(step(3, &members, &[peer(11, "a")]), None);
    }

    #[test]
    fn a_lone_member_grows_before_it_gives_way() {
        assert_eq!(step(1, &[peer(10, "a")], &[peer(1, "x")]).as_deref(), Some("a10 x1"));
        assert_eq!(step(1, &[peer(1, "x"), peer(10, "a")], &[]).as_deref(), Some("x1"));
    }

    #[test]
    fn a_lost_member_is_replaced_before_a_short_roster_grows() {
        let member = |peer: Peer, is_lost: bool| Member { peer, is_ready: !is_lost, is_lost };
        let members =
            [member(peer(10, "a"), false), member(peer(20, "b"), false), member(peer(30, "c"), true)];
        let situation = Situation { me: members[0].peer.id(), members: &members, replicas: 7, serving: true };
        let newcomer = [peer(40, "d")];
        let seats = situation.next_seats(&situation.wanted(Id::MIN, &newcomer, |_| false), &newcomer);
        assert_eq!(seats, Some(vec![peer(10, "a"), peer(20, "b"), peer(40, "d")]));
    }

    #[test]
    fn a_second_member_on_one_host_is_dropped() {
        assert_eq!(step(2, &[peer(1, "a"), peer(10, "a")], &[]).as_deref(), Some("a1"));
    }

    #[test]
    fn a_poor_view_of_the_ring_shrinks_nothing() {
        let members = [peer(10, "a"), peer(20, "b"), peer(30, "c"), peer(40, "d"), peer(50, "e")];
        assert_eq!(step(5, &members, &members[..1]), None);
    }
}
