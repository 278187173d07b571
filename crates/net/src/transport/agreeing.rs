//! A gateway agrees on a key with every member before any load comes, which takes no packet.
//!
//! A sudden load meets the whole ring within a moment, and that many agreements would stop all datagrams for a second.

use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Directory, NodeKey};

use super::Shared;
use crate::session::PEERS_MAX;

/// Fewer are met soon enough when they are needed.
const MEMBERS_MIN: usize = 500;
/// More would push each other's sessions out.
const MEMBERS_MAX: usize = PEERS_MAX - PEERS_MAX / 8;
const AGREEMENTS_A_TURN: u32 = 8;
const TURN_GAP: Duration = Duration::from_millis(1);

impl Shared {
    pub async fn agree_on_keys(self: Arc<Self>, directory: Directory) {
        let keys: Vec<NodeKey> = directory.members().take(MEMBERS_MAX).map(|it| it.contact.key).collect();
        if keys.len() < MEMBERS_MIN {
            return;
        }
        let mut agreed = 0;
        for key in keys {
            agreed += u32::from(self.state.lock().sessions.expect(&key, self.now()));
            if agreed == AGREEMENTS_A_TURN {
                agreed = 0;
                tokio::time::sleep(TURN_GAP).await;
            }
        }
    }
}
