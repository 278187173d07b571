//! Carries answers to the callers' thread, a round's worth at a time.
//!
//! Sent one by one, each would wake that thread, which would write a few bytes to a client and sleep again.

use ringkeep_core::Answer;
use tokio::sync::{mpsc, oneshot};

use crate::trim;

pub type Parcel = Vec<(oneshot::Sender<Answer>, Answer)>;

/// It holds no more than the answers to requests that the node has taken.
pub struct Courier(mpsc::UnboundedSender<Parcel>);

impl Courier {
    /// Delivers on the current runtime.
    pub fn spawn() -> Courier {
        let (sender, mut parcels) = mpsc::unbounded_channel::<Parcel>();
        tokio::spawn(async move {
            while let Some(parcel) = parcels.recv().await {
                parcel.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
                trim::now_and_then();
            }
        });
        Courier(sender)
    }

    pub fn send(&self, parcel: Parcel) {
        if !parcel.is_empty() {
            // Without their runtime, no callers are left.
            let _ = self.0.send(parcel);
        }
    }
}
