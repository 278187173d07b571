//! The spans that a walk leaves out.
//!
//! A page of a range with no quorum fails only at its deadline, and says nothing of where that range ends. So the first
//! failure has the ring asked for all such ranges, and no more of their pages are tried.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ringkeep_core::{Id, Span};
use ringkeep_json::Blob;

use crate::check;
use crate::feed::Moment;
use crate::http::{Client, HttpError};

/// After this, a range gets another try before it is left out. It may be back.
const TRUSTED_TIME: Duration = Duration::from_secs(60);
/// A walk asks every node, so the next waits this many times as long as it took.
const REST_FACTOR: u32 = 4;
const REST_MIN: Duration = Duration::from_secs(5);

pub struct Outages {
    known: Mutex<Known>,
    /// When the ring may next be asked, if the spans are to be learnt from it. One lane asks for all.
    next_survey: Option<tokio::sync::Mutex<Instant>>,
}

#[derive(Default)]
struct Known {
    spans: Vec<Span>,
    /// `None` if they hold for good.
    trusted_until: Option<Instant>,
}

impl Outages {
    /// These and no others.
    pub fn given(spans: Vec<Span>) -> Outages {
        Outages { known: Mutex::new(Known { spans, trusted_until: None }), next_survey: None }
    }

    /// Whichever turn out to be unavailable.
    pub fn as_found() -> Outages {
        Outages { known: Mutex::default(), next_survey: Some(Instant::now().into()) }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The first stretch of `span` that is to be left out untried.
    pub fn first_in(&self, span: Span) -> Option<Span> {
        let known = self.known();
        let is_trusted = known.trusted_until.is_none_or(|until| Instant::now() < until);
        known.spans.iter().filter(|_| is_trusted).filter_map(|it| it.overlap(span)).min_by_key(|it| it.first)
    }

    /// The start of `span` that is to be left out, as its first page has failed so. With no patience left, and nothing to
    /// say where the trouble ends, that is all of it.
    pub async fn explain(
        &self,
        error: &HttpError,
        span: Span,
        is_last_try: bool,
        (client, prefix): (&Client, &Blob),
    ) -> Option<Span> {
        let next_survey = self.next_survey.as_ref().filter(|_| error.is_unavailable())?;
        let mut next_survey = next_survey.lock().await;
        let began = Instant::now();
        if self.around(span.first).is_none() && began >= *next_survey {
            if let Ok(spans) = survey(client, prefix).await {
                *self.known() = Known { spans, trusted_until: Some(Instant::now() + TRUSTED_TIME) };
            }
            *next_survey = Instant::now() + (REST_FACTOR * began.elapsed()).max(REST_MIN);
        }
        self.around(span.first).and_then(|it| it.overlap(span)).or(is_last_try.then_some(span))
    }

    fn around(&self, id: Id) -> Option<Span> {
        self.known().spans.iter().copied().find(|it| it.contains(id))
    }
}

async fn survey(client: &Client, prefix: &Blob) -> Result<Vec<Span>, HttpError> {
    match check::walk(client).await {
        // Such a token may still follow its keys.
        Err(error) if error.has_code("confined") => {
            Ok(Moment::of(&Moment::ask(client, &prefix.0).await?).map_or(Vec::new(), |it| it.spans_down()))
        }
        check => {
            let check = check?;
            let lost = check.no_quorum.iter().map(|it| (it.start, it.end));
            let arcs = lost.chain(check.awaiting_hosts.iter().map(|it| (it.start, it.end)));
            Ok(arcs.flat_map(|(start, end)| Span::of_arc(start.0, end.0)).collect())
        }
    }
}
