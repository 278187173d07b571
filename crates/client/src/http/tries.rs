//! Sends a write to one key until it has an answer. Its idempotency key makes all tries but one void.

use std::time::Instant;

use hyper::header::{HeaderName, HeaderValue};
use ringkeep_json::tries::{CANNOT_TELL, IDEMPOTENCY_KEY_HEADER};
use tokio::time::sleep;

use super::{Client, HttpError, Reply, Request, Since};
use crate::retry::backoff;

impl Client {
    /// Where the ring takes no keys, a try that may have been applied is the last.
    pub async fn write_once(&self, request: &Request) -> Result<Reply, HttpError> {
        let name =
            HeaderValue::try_from(format!("{:032x}", fastrand::u128(..))).expect("hex digits suit a header");
        let mut keyed = request.clone();
        keyed.headers.push((HeaderName::from_static(IDEMPOTENCY_KEY_HEADER), name));
        let (give_up, mut tries) = (Instant::now() + self.timeout, 0);
        loop {
            let was_in_doubt = self.doubt().is_some();
            keyed.first_try = keyed.first_try.filter(|_| was_in_doubt).or(Some(Since::now()));
            let error = match self.send_from(tries as usize, &keyed).await {
                Err(error) if error.status() != Some(412) => error,
                answer => {
                    self.note_all_answered();
                    return answer;
                }
            };
            let is_worth_another = match self.doubt() {
                None if error.is_for_lack_of_keys() => return self.send(request).await,
                _ if error.has_code(CANNOT_TELL) => !was_in_doubt,
                None => false,
                Some(_) => error.is_passing() || error.is_for_lack_of_keys(),
            };
            if !is_worth_another || Instant::now() + backoff(tries) >= give_up {
                let hides_doubt = self.doubt().is_some() && !error.may_have_applied();
                return Err(if hides_doubt { HttpError::Unsettled(error.into()) } else { error });
            }
            sleep(backoff(tries)).await;
            tries += 1;
        }
    }
}
