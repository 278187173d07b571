//! Choosing a new node's place on the ring.

use std::time::Duration;

use ringkeep_core::{Id, Request, Response};
use ringkeep_net::{Identity, Invitation};
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::Error;
use crate::folder::Stage;
use crate::handle::Handle;
use crate::runner::{Life, Link};
use crate::seeds::{self, Backoff};

/// A good place is worth only so much waiting.
const PATIENCE: Duration = Duration::from_secs(5);
const READY_POLL: Duration = Duration::from_millis(10);

impl Life {
    /// Gets the node admitted, and makes sure that peers can reach it before it may take any range.
    pub async fn join(&mut self) -> Result<Link, Error> {
        let invitation =
            self.args.invite.as_deref().ok_or_else(|| Error::NotJoined(self.args.data.clone()))?;
        let invitation = Invitation::load(invitation)?;
        Identity::create(&self.folder.identity_path(), &invitation)?;
        let link = self.greet(!self.args.gateway).await?;
        let stage = if self.args.gateway { Stage::Gateway } else { Stage::Member };
        self.folder.save(|state| state.stage = stage).map_err(Error::at(&self.args.data))?;
        Ok(link)
    }

    async fn greet(&self, must_be_reachable: bool) -> Result<Link, Error> {
        let (mut link, mut backoff) = (self.link().await?, Backoff::new());
        loop {
            let seed = seeds::first_contact(&link.transport, &self.args.join, &self.board).await?;
            if !must_be_reachable
                || seed.addr.ip().is_loopback()
                || seeds::check_reachable(&link.transport, seed, &self.board).await == Some(true)
            {
                link.seed = Some(seed);
                return Ok(link);
            }
            backoff.wait().await;
        }
    }
}

/// Which of `ids` lies farthest from any node, and so best splits a long range. `ring` is a gateway into it.
pub async fn roomiest(ring: &Handle, ids: &[Id]) -> Option<usize> {
    let give_up = Instant::now() + PATIENCE;
    while !ring.is_ready() && Instant::now() < give_up {
        sleep(READY_POLL).await;
    }
    let lookups: Vec<_> =
        ids.iter().map(|&id| ring.call(Request::Locate { id, by_fingers: false })).collect();
    let mut best = None;
    for (index, (&id, lookup)) in ids.iter().zip(lookups).enumerate() {
        if let Ok(Ok(Response::Located(range))) = timeout_at(give_up, lookup).await {
            let room = range.predecessor.distance_to(id).min(id.distance_to(range.owner.id()));
            best = best.max(Some((room, index)));
        }
    }
    best.map(|(_, index)| index)
}
