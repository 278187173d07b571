//! Moves one client's bytes: reads, parses, collects answers and writes, all without blocking each other.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ringkeep_core::{Failure, Gate, VALUE_LEN_MAX};
use ringkeep_node::Moment;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::time::{Sleep, sleep};

use super::commands;
use super::output::Output;
use super::parser::Parser;
use super::pipeline::{Pipeline, Unpushed};
use super::plan::Plan;
use super::reply::{Reply, Shape};
use super::session::Session;
use crate::listener::{Client, PATIENCE};
use crate::memory::{ALLOWANCE, Lease};
use crate::permit::Right;
use crate::service::Service;

const READ_MIN: usize = 2 << 10;
const READ_MAX: usize = 64 << 10;
/// Some clients send a whole pipeline before they read any of it, so unsent replies may pile up past
/// this, but only while memory is plentiful.
const BACKLOG_ASSURED: usize = 4 << 10;
/// The most work before other connections get a turn, so that a flood on some delays the rest but little.
const TURN_ROUNDS: usize = 4;
const TURN_COMMANDS: usize = 256;
/// How long a connection that has fallen behind has its writes refused one by one. A stream that never ends would never
/// catch up, so it is then closed, and its client can start afresh.
const REFUSING_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn serve(service: Arc<Service>, client: Client) {
    let mut stopping = client.stopping.clone();
    let mut stopping = pin!(stopping.changed());
    let mut connection = Connection {
        session: Session::new(service.clone(), client.is_owner),
        pipeline: Pipeline::new(service.clone(), client.pool.clone()),
        parser: Parser::default(),
        input: BytesMut::new(),
        output: Output::default(),
        input_lease: client.pool.lease(),
        output_lease: client.pool.lease(),
        turn: Turn::Unused,
        waited: Duration::ZERO,
        read_size: READ_MIN,
        was_read_full: false,
        needs_input: true,
        closing: false,
        stall: None,
        standing_back: None,
        client,
        service,
    };
    let served = poll_fn(|cx| {
        connection.closing = connection.closing || stopping.poll_unpin(cx).is_ready();
        connection.poll(cx)
    });
    if served.await.is_ok() {
        connection.client.close().await;
    }
}

/// A command that finds no memory to spare gets one turn in the pool's line.
enum Turn {
    Unused,
    /// The future has the input's lease, and gives it back once the turn is taken.
    Awaited(BoxFuture<'static, (Lease, Turn)>),
    Taken {
        bytes: usize,
        waited: Duration,
    },
}

struct Connection {
    service: Arc<Service>,
    client: Client,
    session: Session,
    pipeline: Pipeline,
    parser: Parser,
    input: BytesMut,
    output: Output,
    input_lease: Lease,
    output_lease: Lease,
    turn: Turn,
    /// The longest that any part of the command being read has waited for the node. It counts against the deadline.
    waited: Duration,
    read_size: usize,
    was_read_full: bool,
    /// Whether the parser has taken all that it can.
    needs_input: bool,
    /// No more commands are taken. Those under way still get their replies.
    closing: bool,
    /// Runs while the client owes us the rest of a command, or a token.
    stall: Option<Pin<Box<Sleep>>>,
    /// Its wait at the turnstile.
    standing_back: Option<BoxFuture<'static, ()>>,
}

impl Connection {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(wait) = &mut self.standing_back {
            ready!(wait.poll_unpin(cx));
            self.standing_back = None;
        }
        let mut commands_left = TURN_COMMANDS;
        self.pipeline.begin_turn();
        for _ in 0..TURN_ROUNDS {
            let read = self.read(cx)?;
            let parsed = self.parse(&mut commands_left);
            // The rest of a pipeline may still be on its way.
            let unpushed = || if self.session.is_go_redis { Unpushed::Something } else { self.unpushed() };
            let resender = self.session.may_resend_pipelines.then(unpushed);
            let answered = self.pipeline.advance(cx, &mut self.output, resender);
            let (wrote, flushed) = self.write(cx)?;
            if (parsed || answered) && self.session.permit.right > Right::None {
                self.client.activity.set_busy(!self.pipeline.is_empty());
            }
            if self.pipeline.is_empty() && flushed {
                self.client.pool.note_old_values_sent();
                if self.closing {
                    return Poll::Ready(Ok(()));
                }
            }
            if self.pipeline.has_had_its_turn() {
                let service = self.service.clone();
                self.standing_back = Some(Box::pin(async move { service.stand_back().await }));
            }
            if commands_left == 0 || self.standing_back.is_some() {
                break;
            }
            if !(read || parsed || answered || wrote) {
                return self.poll_stall(cx).map(Err);
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn read(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        if self.closing || !self.needs_input {
            return Ok(false);
        }
        let held = self.parser.held_bytes() + self.input.len();
        if self.session.permit.right == Right::None && held > ALLOWANCE {
            self.quit("NOAUTH Authentication required.".into());
            return Ok(true);
        }
        let Poll::Ready(has_memory) = self.poll_input_memory(cx, held) else { return Ok(false) };
        if !has_memory {
            if self.parser.abandon() {
                self.needs_input = false;
                self.push(Plan::Reply(Failure::Overloaded(Gate::Port).into()), Moment::now());
            } else {
                self.quit(format!("TRYAGAIN {}", Failure::Overloaded(Gate::Port)));
            }
            return Ok(true);
        }
        self.input.reserve(self.read_size);
        // The buffer may have far more room than has been leased.
        let mut room = (&mut self.input).limit(self.read_size);
        let Poll::Ready(count) = pin!(self.client.stream.read_buf(&mut room)).poll(cx)? else {
            if self.input.is_empty() && self.pipeline.is_empty() {
                self.input = BytesMut::new();
                self.read_size = READ_MIN;
                if matches!(self.turn, Turn::Unused) {
                    self.input_lease.resize(held);
                }
            }
            return Ok(false);
        };
        self.was_read_full = count >= self.read_size;
        if self.was_read_full {
            self.read_size = READ_MAX;
        }
        (self.needs_input, self.closing) = (false, count == 0);
        Ok(true)
    }

    /// Whether there is memory for another read.
    fn poll_input_memory(&mut self, cx: &mut Context<'_>, held: usize) -> Poll<bool> {
        match &mut self.turn {
            Turn::Awaited(turn) => {
                (self.input_lease, self.turn) = ready!(turn.poll_unpin(cx));
                return self.poll_input_memory(cx, held);
            }
            Turn::Taken { bytes, .. } if held + self.read_size <= *bytes => return Poll::Ready(true),
            _ => {}
        }
        if !self.input_lease.resize(held + self.read_size) {
            self.read_size = READ_MIN;
        }
        let has_memory = self.input_lease.resize(held + self.read_size);
        if has_memory || !matches!(self.turn, Turn::Unused) {
            return Poll::Ready(has_memory);
        }
        let mut lease = std::mem::replace(&mut self.input_lease, self.client.pool.lease());
        let (bytes, since, wait_max) =
            (held + VALUE_LEN_MAX + READ_MAX, Moment::now(), self.service.resp_limit.wait_max());
        self.turn = Turn::Awaited(Box::pin(async move {
            let is_granted = lease.resize_in_turn(bytes, since + wait_max).await;
            (lease, Turn::Taken { bytes: if is_granted { bytes } else { 0 }, waited: since.elapsed() })
        }));
        self.poll_input_memory(cx, held)
    }

    fn parse(&mut self, commands_left: &mut usize) -> bool {
        let backlog = self.output.remaining();
        if self.needs_input || backlog > BACKLOG_ASSURED && !self.may_pile_up() {
            return false;
        }
        if self.client.arrival.ends_backlog() {
            self.waited = Duration::ZERO;
        }
        if let Turn::Taken { waited, .. } = self.turn {
            self.waited = self.waited.max(waited);
        }
        let (now, read_arrived, mut parsed_any) =
            (Moment::now(), self.client.arrival.of_latest_read(), false);
        // A pause makes commands look stuck, and must not count against the reads behind them.
        let reads_wait_from = read_arrived.max(self.client.arrival.awake_since(now));
        // One that sends all before it reads could take no news of a closing.
        let is_lost = backlog == 0
            && self.client.arrival.behind_since().is_some_and(|since| now - since > REFUSING_TIME);
        while *commands_left > 0 && !self.closing && self.pipeline.has_room() {
            match self.parser.parse(&mut self.input) {
                Ok(Some(parsed)) => {
                    let plan = commands::plan(&mut self.session, parsed);
                    self.closing |= plan.writes() && is_lost;
                    let arrived = match plan.writes() {
                        true => read_arrived.min(now - self.waited),
                        false => self.pipeline.start_of_read(reads_wait_from, now),
                    };
                    self.push(plan, arrived);
                }
                Ok(None) => {
                    self.needs_input = true;
                    if self.owes_bytes() {
                        self.waited = self.waited.max(now - read_arrived);
                    }
                    return true;
                }
                Err(error) => self.quit(format!("ERR Protocol error: {error}")),
            }
            *commands_left -= 1;
            parsed_any = true;
        }
        parsed_any
    }

    fn unpushed(&self) -> Unpushed {
        match self.was_read_full || self.parser.is_inside_command() || !self.input.is_empty() {
            true => Unpushed::Something,
            false => Unpushed::Nothing,
        }
    }

    fn may_pile_up(&self) -> bool {
        self.session.permit.right > Right::None && self.service.pool.is_roomy()
    }

    fn push(&mut self, plan: Plan, arrived: Moment) {
        self.closing |= matches!(plan, Plan::Quit(_));
        if let Plan::Keys(Shape::Previous, actions) = &plan
            && !self.client.pool.expect_old_values()
        {
            self.service.metrics.count_refused(actions[0].operation(), 1);
            return self.push(Plan::Reply(Failure::Overloaded(Gate::Port).into()), arrived);
        }
        (self.turn, self.waited) = (Turn::Unused, Duration::ZERO);
        if self.session.permit.right > Right::None {
            self.stall = None;
        }
        self.pipeline.push(plan, self.session.dialect, &self.session.permit, arrived);
    }

    fn quit(&mut self, error: String) {
        self.push(Plan::Quit(Reply::error(error)), Moment::now());
    }

    /// Returns whether any bytes went out, and whether all have.
    fn write(&mut self, cx: &mut Context<'_>) -> io::Result<(bool, bool)> {
        let mut stream = Pin::new(&mut self.client.stream);
        let mut wrote = false;
        while self.output.has_remaining() {
            match stream.as_mut().poll_write(cx, self.output.chunk()?)? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(count) => self.output.advance(count)?,
                Poll::Pending => break,
            }
            wrote = true;
        }
        self.output.hold();
        // The pipeline has just given these bytes back, so only a pool that others have emptied refuses.
        if !self.output_lease.take_over(self.output.remaining()) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok((wrote, !self.output.has_remaining() && stream.poll_flush(cx)?.is_ready()))
    }

    fn owes_bytes(&self) -> bool {
        self.needs_input && (self.parser.is_inside_command() || !self.input.is_empty())
    }

    fn poll_stall(&mut self, cx: &mut Context<'_>) -> Poll<io::Error> {
        if !self.owes_bytes() && self.session.permit.right > Right::None {
            self.stall = None;
            return Poll::Pending;
        }
        let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(PATIENCE)));
        stall.poll_unpin(cx).map(|()| io::ErrorKind::TimedOut.into())
    }
}
