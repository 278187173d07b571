//! Makes one page of many short ones.
//!
//! An orderer's page ends with its range, or once it has read enough, however little passed the filter. A client
//! that followed each would wait for them all in turn.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ringkeep_core::{Failure, Filter, Id, Page, Record, Request, Span};
use ringkeep_node::Deadline;
use tokio::time::{Instant, timeout_at};

use crate::service::Service;

/// No more than an orderer's shortest full page, so that one which is pacing its upload is asked for nothing ahead.
const ENOUGH_LEN: usize = 16 << 10;
const SCANS_AT_ONCE: usize = 16;

pub(crate) struct Query {
    pub span: Span,
    pub limit: u32,
    pub keys_only: bool,
    pub filter: Filter,
}

impl Query {
    /// One orderer's page, from the start of `span`.
    pub async fn scan(&self, service: &Service, span: Span, deadline: Deadline) -> Result<Page, Failure> {
        let Query { limit, keys_only, .. } = *self;
        let scan = Request::Scan { span, limit, keys_only, filter: self.filter.clone() };
        let page: Page = service.call(scan, deadline).await?;
        let moves_on = page.next.is_none_or(|next| span.first < next && next <= span.last);
        moves_on.then_some(page).ok_or(Failure::Unavailable)
    }

    /// Fails only if the first page does. A later failure ends the page, and the next request meets it.
    pub async fn gather(&self, service: &Service, deadline: Deadline) -> Result<Page, Failure> {
        let until = Instant::now() + deadline.begin_by.left() / 2;
        let mut found = Found::default();
        found.add(self.span, self.scan(service, self.span, deadline).await?);
        let mut scans = FuturesUnordered::new();
        while let Some(wanted) = found.scans_to_fill(self.limit) {
            let allowed = if service.has_pages_to_spare() { SCANS_AT_ONCE } else { 1 };
            while scans.len() < wanted.min(allowed)
                && let Some(span) = found.cut()
            {
                scans.push(async move { (span, self.scan(service, span, deadline).await) });
            }
            let Ok(Some((span, Ok(page)))) = timeout_at(until, scans.next()).await else { break };
            found.add(span, page);
        }
        Ok(found.into_page(self.span, self.limit as usize))
    }
}

#[derive(Default)]
struct Found {
    /// By their first ID, with their last.
    pages: BTreeMap<Id, (Id, Vec<Record>)>,
    /// The spans that nobody has been asked for, likewise.
    unasked: BTreeMap<Id, Id>,
    /// About how many IDs one page covers.
    width: u128,
    count: usize,
    len: usize,
}

impl Found {
    fn add(&mut self, asked: Span, page: Page) {
        let next = page.next;
        let last = next.map_or(asked.last, Id::previous);
        let width = asked.first.distance_to(last);
        self.width = match next {
            Some(_) => width.max(self.width / 4 * 3),
            None => width.saturating_mul(2).saturating_add(1).max(self.width),
        };
        self.unasked.extend(next.map(|next| (next, asked.last)));
        self.count += page.records.len();
        self.len += page.records.iter().map(|record| record.key.len() + record.value.len()).sum::<usize>();
        self.pages.insert(asked.first, (last, page.records));
    }

    /// How many more pages like these it would take, or `None` if they are enough.
    fn scans_to_fill(&self, limit: u32) -> Option<usize> {
        let share = (self.count as f64 / f64::from(limit)).max(self.len as f64 / ENOUGH_LEN as f64);
        (share < 1.0).then(|| ((1.0 / share - 1.0) * self.pages.len() as f64).ceil() as usize)
    }

    fn cut(&mut self) -> Option<Span> {
        let (first, last) = self.unasked.pop_first()?;
        // The first page may have begun just before a range's end, so only the second tells a width.
        let width = if self.pages.len() < 2 { u128::MAX } else { self.width };
        let end = Id(first.0.saturating_add(width)).min(last);
        self.unasked.extend((end < last).then(|| (end.next(), last)));
        Some(Span::new(first, end))
    }

    /// The records up to the first gap.
    fn into_page(mut self, span: Span, limit: usize) -> Page {
        let (mut records, mut next) = (Vec::new(), Some(span.first));
        while let Some((last, more)) = next.and_then(|first| self.pages.remove(&first)) {
            records.extend(more);
            next = (last < span.last).then(|| last.next());
        }
        next = records.get(limit).map(|over| Id::of_key(&over.key)).or(next);
        records.truncate(limit);
        Page { records, next, left_out: None }
    }
}
