//! Choosing among several nodes. A frozen node accepts connections, so only an answer shows that one is alive.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, select_ok};
use tokio::time::{sleep, sleep_until, timeout};

use super::{Client, HttpError, Node, Request, STATUS_PATH};

/// How long an answer vouches for its node.
const TRUST_TIME: Duration = Duration::from_secs(1);
/// A node's head start over the next one, as in Happy Eyeballs.
pub const HEAD_START: Duration = Duration::from_millis(250);
/// A node that has a request, and has answered nothing at all for this long, is given up.
pub const SILENCE_MAX: Duration = Duration::from_secs(3);
const SHUN_TIME: Duration = Duration::from_secs(10);
const READINESS_GAP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Liveness(Mutex<Times>);

#[derive(Clone, Copy, Default)]
struct Times {
    answered: Option<Instant>,
    /// Since its last answer.
    passed_over: Option<Instant>,
    /// When its proxy will take requests again.
    welcome: Option<Instant>,
    /// By its own word, if it is watched.
    is_unready: bool,
    is_watched: bool,
}

impl Liveness {
    fn update(&self, change: impl FnOnce(&mut Times)) -> Times {
        let mut times = self.0.lock().expect("nothing panics under this lock");
        change(&mut times);
        *times
    }

    pub fn note_answer(&self) {
        self.update(|times| (times.answered, times.passed_over) = (Some(Instant::now()), None));
    }

    pub fn leave_alone(&self, time: Duration) {
        let until = Some(Instant::now() + time);
        self.update(|times| (times.answered, times.welcome) = (None, times.welcome.max(until)));
    }

    pub fn was_left_alone_after(&self, moment: Instant) -> bool {
        self.update(|_| ()).welcome > Some(moment)
    }

    pub async fn await_welcome(&self) {
        if let Some(at) = self.update(|_| ()).welcome.filter(|&at| at > Instant::now()) {
            sleep_until(at.into()).await;
        }
    }

    fn note_passed_over(&self) {
        self.update(|times| times.passed_over = Some(Instant::now()));
    }

    fn has_answered_within(&self, time: Duration) -> bool {
        self.update(|_| ()).answered.is_some_and(|at| at.elapsed() < time)
    }

    pub fn is_answering(&self) -> bool {
        self.has_answered_within(SHUN_TIME) && !self.is_shunned()
    }

    fn is_shunned(&self) -> bool {
        self.update(|_| ()).passed_over.is_some_and(|at| at.elapsed() < SHUN_TIME)
    }
}

impl Client {
    pub(super) async fn choose_first<'a>(
        &self,
        nodes: &mut Vec<&'a Node>,
        needs_ring: bool,
    ) -> Result<&'a Node, HttpError> {
        if needs_ring && self.ring.lineage().is_none() {
            self.survey().await;
            // They have had their head start.
            let silent = nodes.iter().filter(|node| !node.liveness.has_answered_within(TRUST_TIME));
            silent.for_each(|node| node.liveness.note_passed_over());
        }
        let node = self.choose(nodes, needs_ring).await?;
        self.refuse_mixed_rings()?;
        Ok(node)
    }

    /// Takes the first of the nodes to show life, with a preference for the earlier ones. Even the last
    /// must, so that a write to a frozen node is "not applied" rather than unknown.
    async fn choose<'a>(&self, nodes: &mut Vec<&'a Node>, needs_ring: bool) -> Result<&'a Node, HttpError> {
        nodes
            .sort_by_cached_key(|node| (node.liveness.is_shunned(), node.liveness.update(|_| ()).is_unready));
        let probes = nodes.iter().enumerate().map(|(place, &node)| {
            Box::pin(async move {
                if place > 0 {
                    sleep(HEAD_START * place as u32).await;
                }
                if !node.liveness.has_answered_within(TRUST_TIME) {
                    self.probe(node).await?;
                }
                if needs_ring {
                    self.learn_ring(node).await?;
                }
                Ok::<_, HttpError>(place)
            })
        });
        let (place, _) = select_ok(probes).await?;
        nodes[..place].iter().for_each(|node| node.liveness.note_passed_over());
        Ok(nodes.remove(place))
    }

    /// After a failure, which is the better news to give if no other node shows life soon.
    pub(super) async fn choose_another<'a>(
        &self,
        nodes: &mut Vec<&'a Node>,
        needs_ring: bool,
    ) -> Option<&'a Node> {
        let wait = if nodes.iter().all(|node| node.liveness.is_shunned()) { HEAD_START } else { SILENCE_MAX };
        let wait = wait + HEAD_START * nodes.len().checked_sub(1)? as u32;
        timeout(wait, self.choose(nodes, needs_ring)).await.ok()?.ok()
    }

    /// For a command that spreads many requests. A node that is cut off from its ring still answers, but only at each
    /// request's deadline. From now on such a node comes last.
    pub async fn watch_readiness(&self) {
        let mut first_answers = Vec::new();
        for (turn, node) in self.nodes.iter().enumerate().filter(|_| self.nodes.len() > 1) {
            let mut is_watched = false;
            node.liveness.update(|times| is_watched = std::mem::replace(&mut times.is_watched, true));
            if is_watched {
                continue;
            }
            // It takes a while to find that it reaches nobody.
            node.liveness.update(|times| times.is_unready = true);
            let (client, (answered, answer)) = (self.clone(), tokio::sync::oneshot::channel::<()>());
            first_answers.extend(Some(answer).filter(|_| !node.liveness.is_shunned()));
            tokio::spawn(async move {
                let (node, mut answered) = (&client.nodes[turn], Some(answered));
                loop {
                    if node.liveness.has_answered_within(TRUST_TIME) || client.probe(node).await.is_ok() {
                        let reply = client.read_from(node, &Request::get("/readyz")).await;
                        let is_unready = reply.is_err_and(|it| it.has_code("not_ready"));
                        node.liveness.update(|times| times.is_unready = is_unready);
                    }
                    answered.take();
                    sleep(READINESS_GAP).await;
                }
            });
        }
        let _ = timeout(HEAD_START, join_all(first_answers)).await;
    }

    /// The first of those nodes to show life, unless all are silent.
    pub async fn first_alive(&self, turns: &[usize]) -> Option<usize> {
        let probe =
            |&turn: &usize| Box::pin(async move { self.probe(&self.nodes[turn]).await.map(|()| turn) });
        Some(timeout(SILENCE_MAX, select_ok(turns.iter().map(probe))).await.ok()?.ok()?.0)
    }

    pub(super) async fn probe(&self, node: &Node) -> Result<(), HttpError> {
        self.greet(node, STATUS_PATH).await.map(drop)
    }

    /// Returns once the node has stopped answering. A slow request alone is no sign of that.
    pub(super) async fn silence(&self, node: &Node) {
        loop {
            sleep(TRUST_TIME).await;
            if !node.liveness.has_answered_within(TRUST_TIME)
                && timeout(SILENCE_MAX - TRUST_TIME, self.probe(node)).await.is_err()
                && !node.liveness.has_answered_within(SILENCE_MAX)
            {
                return node.liveness.note_passed_over();
            }
        }
    }
}
