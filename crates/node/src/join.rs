//! A new node's first steps: being admitted, testing its port, and choosing its place on the ring.

use std::time::Duration;

use ringkeep_core::{Failure, Id, Request, Response};
use ringkeep_net::{Candidate, Identity, Invitation};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::Error;
use crate::folder::Stage;
use crate::handle::Handle;
use crate::life::{Life, Link};
use crate::placing::{Site, choose_site, sites_wanted};
use crate::reachability;
use crate::seeds::{self, Backoff};
use crate::storage::Disk;

/// A good place is worth only so much waiting.
const PATIENCE: Duration = Duration::from_secs(5);
const READY_POLL: Duration = Duration::from_millis(10);

impl Life {
    /// Gets the node admitted, and finds out whether peers can reach it before it may take any range.
    pub async fn join(&mut self) -> Result<Link, Error> {
        let invitation =
            self.args.invite.as_deref().ok_or_else(|| Error::NotJoined(self.args.data.clone()))?;
        let invitation = Invitation::load(invitation)?;
        let (path, scouts) = (self.folder.identity_path(), !self.args.gateway && self.args.id_choices > 1);
        let draft = |key| Identity::draft(&path, &invitation, key);
        let first = self.link_as(draft(Candidate::new()), scouts).await?;
        let (mut link, is_port_closed) = self.greet(first, !self.args.gateway).await?;
        if scouts {
            let chosen = self.choose_key(link).await;
            link = self.greet(self.link_as(draft(chosen), false).await?, false).await?.0;
        }
        let stage = if self.args.gateway { Stage::Gateway } else { Stage::Member };
        let saved = self.folder.save(|state| (state.stage, state.is_port_closed) = (stage, is_port_closed));
        saved.map_err(Error::at(&self.args.data))?;
        Ok(link)
    }

    /// Looks at the ring as a gateway, under a key that is then thrown away.
    async fn choose_key(&mut self, link: Link) -> Candidate {
        let mut candidates: Vec<_> = (0..self.args.id_choices).map(|_| Candidate::new()).collect();
        let ids: Vec<_> = candidates.iter().map(|candidate| candidate.key().id()).collect();
        let ((ring, mut inbox), (stop, stopped)) = (Handle::new(PATIENCE), watch::channel(false));
        let choosing = tokio::spawn(async move {
            let best = survey(&ring, &ids).await;
            stop.send_replace(true);
            best
        });
        let (_, disk) = self.boot(link, false, &mut inbox, stopped).await;
        // That run leaves no requests to take over, and its clock and table would make the next seem ready too soon.
        (self.ring_time, self.last_table) = Default::default();
        let best = choosing.await.expect("the survey panicked");
        let _ = spawn_blocking(|| disk.map(Disk::close)).await;
        candidates.swap_remove(best.unwrap_or(0))
    }

    /// Also says whether the port is closed.
    async fn greet(&self, mut link: Link, tests_port: bool) -> Result<(Link, bool), Error> {
        let mut backoff = Backoff::new();
        loop {
            let seed = seeds::first_contact(&link.transport, &self.args.join, &self.board).await?;
            let is_closed =
                match tests_port && (!seed.addr.ip().is_loopback() || link.transport.has_emulated_nat()) {
                    true => reachability::is_newcomers_port_closed(&link.transport, seed).await,
                    false => Some(false),
                };
            if let Some(is_closed) = is_closed {
                link.seed = Some(seed);
                return Ok((link, is_closed));
            }
            backoff.wait().await;
        }
    }
}

/// Which of `ids` to take. `ring` is a gateway into it.
async fn survey(ring: &Handle, ids: &[Id]) -> Option<usize> {
    let give_up = Instant::now() + PATIENCE;
    let locate = |id| ring.call(Request::Locate { id, by_fingers: false });
    // Not `is_ready`, which stays false in a ring that is still short of three hosts.
    while timeout_at(give_up, locate(Id::MIN)).await == Ok(Err(Failure::NotJoined))
        && Instant::now() < give_up
    {
        sleep(READY_POLL).await;
    }
    let (mut sites, mut asked) = (Vec::new(), 0);
    while let Some(next @ [_, ..]) = ids.get(asked..sites_wanted(&sites).min(ids.len()))
        && Instant::now() < give_up
    {
        asked += next.len();
        let lookups: Vec<_> = next.iter().copied().map(locate).collect();
        for (&id, lookup) in next.iter().zip(lookups) {
            if let Ok(Ok(Response::Located(range))) = timeout_at(give_up, lookup).await {
                sites.push(Site { before: range.predecessor, id, after: range.owner.id() });
            }
        }
    }
    tracing::debug!("looked up {} of {} candidate IDs", sites.len(), ids.len());
    let chosen = choose_site(&sites)?;
    ids.iter().position(|&id| id == chosen)
}
