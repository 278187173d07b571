//! Carries answers to the callers' thread, a round's worth at a time.
//!
//! Sent one by one, each would wake that thread, which would write a few bytes to a client and sleep again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ringkeep_core::{Answer, Response};
use tokio::sync::mpsc;

use crate::reply::Reply;
use crate::trim;

pub type Parcel = Vec<(Reply, Answer)>;

/// It holds no more than the answers to requests that the node has taken.
pub struct Courier {
    parcels: mpsc::UnboundedSender<Parcel>,
    value_len: Arc<AtomicUsize>,
}

fn value_len(parcel: &Parcel) -> usize {
    let len = |(_, answer): &(_, Answer)| answer.as_ref().map_or(0, Response::value_len);
    parcel.iter().map(len).sum()
}

impl Courier {
    /// Delivers on the current runtime.
    pub fn spawn() -> Courier {
        let (sender, mut parcels) = mpsc::unbounded_channel::<Parcel>();
        let courier = Courier { parcels: sender, value_len: Arc::default() };
        let held = Arc::clone(&courier.value_len);
        tokio::spawn(async move {
            while let Some(parcel) = parcels.recv().await {
                held.fetch_sub(value_len(&parcel), Ordering::Relaxed);
                parcel.into_iter().for_each(|(reply, answer)| _ = reply.send(answer));
                trim::now_and_then();
            }
        });
        courier
    }

    /// The bytes of the records that it holds.
    pub fn value_len(&self) -> usize {
        self.value_len.load(Ordering::Relaxed)
    }

    pub fn send(&self, parcel: Parcel) {
        if !parcel.is_empty() {
            self.value_len.fetch_add(value_len(&parcel), Ordering::Relaxed);
            // Without their runtime, no callers are left.
            let _ = self.parcels.send(parcel);
        }
    }
}
