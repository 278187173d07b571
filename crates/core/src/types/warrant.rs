//! Lets a port take back the writes that wait in its node, wherever they wait and whichever thread has them.

use std::sync::{Arc, OnceLock};

/// Clones are withdrawn together. The default never is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Warrant(Option<Arc<OnceLock<()>>>);

impl Warrant {
    pub fn until_withdrawn() -> Warrant {
        Warrant(Some(Arc::default()))
    }

    pub fn withdraw(&self) {
        if let Some(withdrawal) = &self.0 {
            withdrawal.get_or_init(|| ());
        }
    }

    pub fn is_withdrawn(&self) -> bool {
        self.0.as_ref().is_some_and(|withdrawal| withdrawal.get().is_some())
    }
}
