//! Who joined with which invitation, so that `revoke` can say whom it reaches, and refuse a name that fits nobody.

use ringkeep_client::{Request, WALK_TIME_MAX, describe_peer};
use ringkeep_core::{Id, Span};
use ringkeep_json::{Invitees, Peer};
use ringkeep_net::{Decree, InvitationId, Notice, Subject};

use crate::process::say;
use crate::signer::Signer;

const NAMED_MAX: usize = 10;

pub struct Census {
    groups: Vec<Invitees>,
    decrees: Vec<Decree>,
}

impl Census {
    pub async fn take(signer: &Signer) -> anyhow::Result<Census> {
        let request = Request { patience: WALK_TIME_MAX, ..Request::get("/v1/invitations") };
        let groups = signer.client.send(&request).await?.json()?;
        Ok(Census { groups, decrees: signer.notices().await?.iter().filter_map(Notice::decree).collect() })
    }

    fn everyone(&self) -> impl Iterator<Item = (Option<InvitationId>, &Peer)> {
        self.groups.iter().flat_map(|group| {
            let invitation = group.invitation.as_ref().and_then(|id| id.parse().ok());
            group.nodes.iter().chain(&group.others).map(move |peer| (invitation, peer))
        })
    }

    pub fn ids_in(&self, span: Span) -> impl Iterator<Item = Id> {
        self.everyone().map(|(_, peer)| peer.id.0).filter(move |&id| span.contains(id))
    }

    /// Whether a node's neighbours, or a roster, may name it.
    pub fn may_be_in_ring(&self, node: Id) -> bool {
        let has_it = |group: &Invitees| group.nodes.iter().any(|peer| peer.id.0 == node);
        self.groups.iter().any(has_it)
    }

    pub fn invitation_of(&self, node: Id) -> Option<InvitationId> {
        self.everyone().find(|(_, peer)| peer.id.0 == node)?.0
    }

    pub fn invitees(&self, invitation: InvitationId) -> impl Iterator<Item = &Peer> {
        self.everyone().filter(move |(used, _)| *used == Some(invitation)).map(|(_, peer)| peer)
    }

    /// Those that joined with the invitation, or may have.
    pub fn roll_of(&self, invitation: InvitationId) -> impl Iterator<Item = Id> {
        self.everyone()
            .filter(move |(used, _)| used.is_none_or(|it| it == invitation))
            .map(|(_, peer)| peer.id.0)
    }

    pub fn is_past_switch(&self) -> bool {
        self.decrees.iter().any(|decree| matches!(decree, Decree::ShutOutBefore(_)))
    }

    pub fn has_decree(&self, decree: Decree) -> bool {
        self.decrees.contains(&decree)
    }

    /// Whether the ring is known to have no trace of it. An earlier revocation is one.
    pub fn lacks(&self, subject: Subject) -> bool {
        let is_seen = match subject {
            Subject::Node(id) => self.ids_in(Span::new(id, id)).next().is_some(),
            Subject::Invitation(id) => {
                self.invitees(id).next().is_some() || self.decrees.contains(&Decree::RevokeInvitation(id))
            }
        };
        let is_revoked =
            [Decree::Drain(subject), Decree::ShutOut(subject)].iter().any(|it| self.decrees.contains(it));
        !is_seen && !is_revoked
    }

    /// Once such a node has gone, the ring says no more of its records.
    pub fn tell_set_aside(&self, subject: Subject) {
        for peer in self.groups.iter().flat_map(|group| &group.with_set_aside) {
            let invitation = self.invitation_of(peer.id.0).map(Subject::Invitation);
            if subject == Subject::Node(peer.id.0) || Some(subject) == invitation {
                say!(
                    "Node {} has records that were set aside, which may be their last copy. They stay in its \
                     data folder: have its keeper save them with `ringkeep set-aside`.",
                    describe_peer(peer)
                );
            }
        }
    }

    /// Names those who joined with the invitation, but for one.
    pub fn tell_invitees(&self, invitation: InvitationId, but: Option<Id>) {
        let invitees: Vec<_> = self.invitees(invitation).filter(|peer| Some(peer.id.0) != but).collect();
        let other = if but.is_some() { " other" } else { "" };
        match invitees.len() {
            0 => say!("No{other} node or gateway is known to have joined with it."),
            count => say!("These{other} nodes and gateways joined with it, {count} in all:"),
        }
        invitees.iter().take(NAMED_MAX).for_each(|peer| say!("  {}", describe_peer(peer)));
    }
}
