//! One exchange over TCP with a seed that is known only by its address.
//!
//! It is also where a new node is admitted. The seed checks its invitation, and seals the ring's
//! secret to its key. From then on the node is a member, whatever becomes of the invitation.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use minicbor::bytes::{ByteArray, ByteVec};
use minicbor::{Decode, Encode};
use ringkeep_core::{Contact, NodeKey, REPLICAS_MIN, Release, codec};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::address::{Scope, scope};
use super::framing::{self, OPENING_TIMEOUT, SEALED_LEN_MAX, invalid, read_frame, with_len, within};
use super::housemates::is_across_router;
use super::reach::ProbeRequest;
use super::{Shared, State};
use crate::crypto::{Cipher, MAC_LEN, Purpose, Secret, fingerprint, random};
use crate::keys::{Credential, InvitationId, Membership, Notice, Refusal, RingId};
use crate::session::{TICKS_A_SECOND, Tick};
use crate::wire::{WIRE_VERSION, canonical};

const HELLO_LEN_MAX: usize = 4096;
/// So many notices fit in a hello.
const PEDIGREE_MAX: usize = 16;
const OUTSIDERS_MAX: usize = 3;
const OUTSIDER_LIFE: Tick = 30 * TICKS_A_SECOND;
const MEMBERS_ASKED: usize = 3;
/// Enough to outvote the seed's own clock.
const OPINIONS_AWAITED: usize = 2;
/// Well within the time that the newcomer waits.
const OPINION_WAIT: Duration = Duration::from_secs(2);
/// So that a crowd with one invitation costs few questions.
const CLEARANCE_LIFE: Tick = TICKS_A_SECOND;

/// A seed may have been away, or have a wrong clock. So it asks other members what they would say to a newcomer.
pub struct Opinions {
    pub remembered_peers: Vec<Contact>,
    pub last_cleared: Option<(InvitationId, Tick)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// May be this very node.
    pub contact: Contact,
    /// The IP address that the seed saw, with this node's port.
    pub seen_as: SocketAddr,
    /// The seed, or if that is on this node's LAN, a peer outside it.
    pub witness: SocketAddr,
}

#[derive(Debug, thiserror::Error)]
pub enum HelloError {
    #[error("no answer: {0}")]
    Unreachable(#[from] io::Error),
    /// Asking this seed again is of no use.
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "{0} is on {family}, where this node does not listen; if the machine has {family}, use --listen {any}:7402",
        family = if .0.is_ipv4() { "IPv4" } else { "IPv6" },
        any = if .0.is_ipv4() { "0.0.0.0" } else { "[::]" },
    )]
    OtherFamily(SocketAddr),
    #[error(
        "it answers, but the ring needs {family}, and this machine does not reach the seed there, at {announced}: {cause}",
        family = if .announced.is_ipv4() { "IPv4" } else { "IPv6" },
    )]
    RingOutOfReach { announced: SocketAddr, cause: io::Error },
}

#[derive(Encode, Decode)]
struct Hello {
    #[n(0)]
    ring: RingId,
    #[n(1)]
    credential: ByteVec,
    #[n(2)]
    nonce: ByteArray<16>,
    #[n(3)]
    probe: Option<ProbeRequest>,
    /// Of the caller's notices.
    #[n(4)]
    digest: Option<u32>,
    /// For a seed that has not heard of the key that invited the caller.
    #[n(5)]
    pedigree: Option<Vec<Notice>>,
    /// Releases before 0.4.0 are known by the lack of it.
    #[n(6)]
    is_gateway: Option<bool>,
    /// From 0.5.0 on.
    #[n(7)]
    release: Option<Release>,
}

#[derive(Encode, Decode)]
struct Request {
    /// An encoded [`Hello`].
    #[n(0)]
    hello: ByteVec,
    /// The ring's MAC of it, which shows that the caller was admitted before.
    #[n(1)]
    mac: Option<ByteArray<MAC_LEN>>,
    /// Another, from a seed that passes a newcomer's hello on. It goes no further.
    #[n(2)]
    seeds_mac: Option<ByteArray<MAC_LEN>>,
}

#[derive(Encode, Decode)]
enum Reply {
    /// A member that is put out gets the notices that it lacks, which prove it.
    #[n(0)]
    Refused(#[n(0)] Refusal, #[n(1)] Option<Vec<Notice>>),
    #[n(1)]
    Welcome {
        #[n(0)]
        credential: ByteVec,
        #[n(1)]
        nonce: ByteArray<16>,
        /// A [`Welcome`], which also authenticates the hello.
        #[n(2)]
        sealed: ByteVec,
    },
}

#[derive(Encode, Decode)]
struct Welcome {
    #[n(0)]
    ring_secret: ByteArray<32>,
    #[n(1)]
    seen: IpAddr,
    /// Those that the caller may lack.
    #[n(2)]
    notices: Vec<Notice>,
    #[n(3)]
    directions: Option<Directions>,
    /// How many copies the seed keeps. Releases before 0.3.0 are known by the lack of it.
    #[n(4)]
    replicas: Option<u8>,
    /// From 0.5.0 on.
    #[n(5)]
    release: Option<Release>,
}

/// A seed may be greeted at an address that the rest of the ring can't use.
#[derive(Encode, Decode)]
pub struct Directions {
    /// Where the ring reaches the seed.
    #[n(0)]
    announced: SocketAddr,
    /// Peers that see the caller as the world does, if the seed does not.
    #[n(1)]
    outsiders: Vec<SocketAddr>,
}

fn decode<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> io::Result<T> {
    minicbor::decode(bytes).map_err(|_| invalid("a hello or its reply is malformed"))
}

/// Loopback says nothing of a ring's family.
fn is_other_family(greeted: SocketAddr, announced: SocketAddr) -> bool {
    greeted.is_ipv4() != announced.is_ipv4() && scope(announced.ip()) > Scope::Machine
}

fn own_credential(membership: &Membership) -> ByteVec {
    let mut bytes = Vec::new();
    membership.credential().write(&mut bytes);
    bytes.into()
}

fn read_credential(mut bytes: &[u8]) -> io::Result<Credential> {
    Credential::read(&mut bytes).ok_or_else(|| invalid("a credential is cut short"))
}

/// An invitation has expired only if no member that answers in time says otherwise, as the first may have wrong clocks.
async fn weigh(mut opinions: JoinSet<Option<Reply>>) -> Option<Refusal> {
    let (mut welcomes, mut expiries, deadline) = (0, 0, Instant::now() + OPINION_WAIT);
    while (welcomes == 0 || welcomes + expiries < OPINIONS_AWAITED)
        && let Ok(Some(opinion)) = timeout_at(deadline, opinions.join_next()).await
    {
        match opinion.ok().flatten() {
            Some(Reply::Refused(Refusal::InvitationRevoked, _)) => return Some(Refusal::InvitationRevoked),
            Some(Reply::Refused(Refusal::InvitationExpired, _)) => expiries += 1,
            Some(Reply::Welcome { .. }) => welcomes += 1,
            _ => {}
        }
    }
    (welcomes == 0 && expiries >= OPINIONS_AWAITED).then_some(Refusal::InvitationExpired)
}

impl Shared {
    /// Greets a seed, and goes on to whoever can show this node the address at which the whole ring sees it.
    pub async fn greet_ring(
        self: &Arc<Self>,
        seed: SocketAddr,
        needs_witness: bool,
    ) -> Result<Greeting, HelloError> {
        let (mut greeting, Directions { announced, outsiders }) = self.hello(seed, None).await?;
        if is_other_family(greeting.contact.addr, announced) && self.state.lock().votes.is_open {
            return match self.hello(announced, None).await {
                Err(HelloError::Unreachable(cause)) => Err(HelloError::RingOutOfReach { announced, cause }),
                greeted => Ok(greeted?.0),
            };
        }
        if needs_witness || scope(self.me().addr.ip()) < scope(announced.ip()) {
            greeting.witness = self.first_to_answer(outsiders).await.unwrap_or(seed);
        }
        if announced.ip() == self.me().addr.ip() && is_across_router(announced, seed) {
            greeting.contact.addr = announced;
        }
        Ok(greeting)
    }

    async fn first_to_answer(self: &Arc<Self>, peers: Vec<SocketAddr>) -> Option<SocketAddr> {
        let greet = |peer| {
            let shared = self.clone();
            async move { shared.hello(peer, None).await.map(|_| peer) }
        };
        let mut greetings: JoinSet<_> = peers.into_iter().take(OUTSIDERS_MAX).map(greet).collect();
        loop {
            if let Ok(Ok(peer)) = greetings.join_next().await? {
                return Some(peer);
            }
        }
    }

    pub async fn hello(
        self: &Arc<Self>,
        seed: SocketAddr,
        probe: Option<ProbeRequest>,
    ) -> Result<(Greeting, Directions), HelloError> {
        let seed = canonical(seed);
        if !self.sockets.speaks(seed.ip()) {
            return Err(HelloError::OtherFamily(seed));
        }
        let request = {
            let membership = &mut self.state.lock().sessions.membership;
            let (ring, credential) = (membership.identity().ring(), own_credential(membership));
            let (digest, is_gateway) = (Some(membership.digest()), Some(self.is_gateway));
            let pedigree = membership.pedigree().rchunks(PEDIGREE_MAX).next().map(<[Notice]>::to_vec);
            let hello = codec::encode(&Hello {
                ring,
                credential,
                nonce: random().into(),
                probe,
                digest,
                pedigree,
                is_gateway,
                release: Some(Release::CURRENT),
            });
            let mac = membership.ring_mac().map(|key| key.mac(Purpose::Admitted, &[&hello]).into());
            Request { hello: hello.into(), mac, seeds_mac: None }
        };
        match decode(&self.exchange(seed, &request).await?)? {
            Reply::Refused(refusal, notices) => {
                self.learn(&mut self.state.lock(), notices.unwrap_or_default()).unwrap_or_default();
                Err(refusal.into())
            }
            Reply::Welcome { credential, nonce, mut sealed } => {
                let (state, credential) = (&mut *self.state.lock(), read_credential(&credential)?);
                let (key, me) = (credential.node(), state.sessions.me.key);
                let secret = state.sessions.membership.welcome_secret(&key);
                let cipher =
                    secret.map(|secret| Cipher::gcm(&secret.derive(Purpose::Welcome, &key, &me, &*nonce)));
                let plain = cipher.and_then(|cipher| cipher.open((0, 0), &request.hello, &mut sealed));
                let mut welcome: Welcome =
                    decode(plain.ok_or_else(|| invalid("the reply is not authentic"))?)?;
                // Notices come first: they speak for themselves, and may name the authority that invited the seed.
                self.learn(state, std::mem::take(&mut welcome.notices)).unwrap_or_default();
                let terms = welcome.directions.take().zip(welcome.replicas);
                let Some((directions, replicas)) =
                    terms.filter(|_| !self.is_outdated(state, &key, welcome.release))
                else {
                    state.report_outdated(seed.ip(), self.now());
                    return Err(Refusal::Outdated.into());
                };
                let seen = welcome.seen;
                self.take_welcome(state, &credential, welcome, replicas)?;
                if !is_other_family(seed, directions.announced) {
                    self.note_seen(state, key, seen);
                } else if !self.sockets.speaks(directions.announced.ip()) {
                    return Err(HelloError::OtherFamily(directions.announced));
                }
                let contact = Contact { key, addr: seed };
                state.housemates.note_greeted(contact, self.now());
                self.ask_for_new_flow(state, contact);
                let seen_as = SocketAddr::new(seen, state.sessions.me.addr.port());
                Ok((Greeting { contact, seen_as, witness: seed }, directions))
            }
        }
    }

    async fn exchange(&self, seed: SocketAddr, request: &Request) -> Result<Vec<u8>, HelloError> {
        let (mut stream, len) = within(OPENING_TIMEOUT, self.send_hello(seed, request)).await?;
        Ok(framing::read_in_parts(&mut stream, len).await?)
    }

    /// Returns the length of the reply, which is left to read.
    async fn send_hello(
        &self,
        seed: SocketAddr,
        request: &Request,
    ) -> Result<(TcpStream, usize), HelloError> {
        self.emulate_round_trip(seed).await?;
        let from = self.state.lock().source_for(seed);
        let mut stream = self.sockets.connect(seed, from).await?;
        self.emulate_round_trip(seed).await?;
        let request = [framing::banner(framing::HELLO), with_len(&codec::encode(request))].concat();
        stream.write_all(&request).await?;
        let (theirs, _) = framing::read_banner(&mut stream).await?;
        if theirs != WIRE_VERSION {
            return Err(Refusal::IncompatibleVersion { ours: WIRE_VERSION, theirs }.into());
        }
        let len = framing::read_len(&mut stream, SEALED_LEN_MAX).await?;
        self.state.lock().meter.count_exchange(request.len(), len);
        Ok((stream, len))
    }

    /// The hellos of 0.4.0 and 0.4.1 are alike, so only their datagrams tell the two apart.
    fn is_outdated(&self, state: &State, node: &NodeKey, told: Option<Release>) -> bool {
        let heard = || state.sessions.release_of(node, self.now()).filter(|it| *it < Release::SWITCH);
        told.or_else(heard).unwrap_or(Release::OLDEST_FELLOW)
            < state.sessions.membership.identity().oldest_fellow()
    }

    fn take_welcome(
        &self,
        state: &mut State,
        seed: &Credential,
        welcome: Welcome,
        replicas: u8,
    ) -> Result<(), HelloError> {
        let membership = &mut state.sessions.membership;
        if membership.verify(seed).is_none() || membership.is_shut_out(&seed.node(), Some(seed.invitation()))
        {
            return Err(invalid("the seed is no member of the ring").into());
        }
        let invitation = membership.identity().replicas();
        match membership.ring_secret() {
            Some(own) if own.0 == *welcome.ring_secret => Ok(()),
            Some(_) => Err(Refusal::AnotherRing.into()),
            None if replicas != invitation => Err(Refusal::OtherCount { ring: replicas, invitation }.into()),
            None => Ok(membership.enter(Secret(*welcome.ring_secret)).map_err(io::Error::other)?),
        }
    }

    pub async fn reply_to_hello(self: &Arc<Self>, stream: &mut TcpStream, ip: IpAddr) -> io::Result<Vec<u8>> {
        let request = read_frame(stream, HELLO_LEN_MAX).await?;
        let asked: Request = decode(&request)?;
        let mut reply = self.reply(&mut self.state.lock(), &asked, ip)?;
        if matches!(reply, Reply::Welcome { .. })
            && let Some(refusal) = self.find_objection(asked).await
        {
            reply = Reply::Refused(refusal, None);
        }
        // A founder that listens on every address learns its first one here.
        if self.me().addr.ip().is_unspecified() && matches!(reply, Reply::Welcome { .. }) {
            self.move_to(&mut self.state.lock(), canonical(stream.local_addr()?));
        }
        let reply = [framing::banner(framing::HELLO), with_len(&codec::encode(&reply))].concat();
        self.state.lock().meter.count_exchange(reply.len(), request.len());
        Ok(reply)
    }

    /// Silence is no objection, since the last node of a ring must be able to admit those that will mend it.
    async fn find_objection(self: &Arc<Self>, Request { hello, mac, seeds_mac }: Request) -> Option<Refusal> {
        let key = self.state.lock().sessions.membership.ring_mac()?.clone();
        let holds = |purpose, mac: Option<ByteArray<MAC_LEN>>| {
            mac.is_some_and(|it| key.matches(purpose, &[&hello], &*it))
        };
        let invitation = read_credential(&decode::<Hello>(&hello).ok()?.credential).ok()?.invitation();
        let is_fresh = |(cleared, at)| cleared == invitation && self.now() < at + CLEARANCE_LIFE;
        let is_cleared = self.state.lock().opinions.last_cleared.is_some_and(is_fresh);
        if is_cleared || holds(Purpose::Admitted, mac) || holds(Purpose::Opinion, seeds_mac) {
            return None;
        }
        let seeds_mac = Some(key.mac(Purpose::Opinion, &[&hello]).into());
        let request = Arc::new(Request { hello, mac: None, seeds_mac });
        let ask = |member| {
            let (shared, request) = (self.clone(), request.clone());
            async move { decode(&shared.exchange(member, &request).await.ok()?).ok() }
        };
        let opinions = self.members_to_ask().into_iter().map(ask).collect();
        let objection = weigh(opinions).await;
        self.state.lock().opinions.last_cleared = objection.is_none().then(|| (invitation, self.now()));
        objection
    }

    fn members_to_ask(&self) -> Vec<SocketAddr> {
        let (me, directory) = (self.me().key, self.state.lock().sessions.directory().clone());
        let open = directory.members().filter(|peer| !peer.is_hidden() && peer.contact.key != me);
        let mut members = fastrand::choose_multiple(open.map(|peer| peer.contact), MEMBERS_ASKED);
        let state = &mut *self.state.lock();
        if members.is_empty() {
            members =
                fastrand::choose_multiple(state.opinions.remembered_peers.iter().copied(), MEMBERS_ASKED);
        }
        members.into_iter().map(|member| state.inside(member, self.now()).addr).collect()
    }

    fn directions_for(&self, state: &State, caller: IpAddr) -> Directions {
        let (announced, mut outsiders) = (state.sessions.me.addr, Vec::new());
        if scope(caller) < scope(announced.ip()) && !caller.is_loopback() {
            let peers = state.sessions.listeners_since(self.now().saturating_sub(OUTSIDER_LIFE));
            let is_outside =
                |addr: &SocketAddr| state.is_as_far_as_any(addr.ip()) && addr.ip() != announced.ip();
            outsiders.extend(peers.map(|peer| peer.addr).filter(is_outside).take(OUTSIDERS_MAX));
        }
        Directions { announced, outsiders }
    }

    fn reply(self: &Arc<Self>, state: &mut State, request: &Request, ip: IpAddr) -> io::Result<Reply> {
        let hello: Hello = decode(&request.hello)?;
        let caller = read_credential(&hello.credential)?;
        let directions = Some(self.directions_for(state, ip));
        let (me, membership) = (state.sessions.me, &mut state.sessions.membership);
        if hello.ring != membership.identity().ring() {
            return Ok(Reply::Refused(Refusal::AnotherRing, None));
        }
        let (Some(ring_secret), Some(ring_mac)) = (membership.ring_secret(), membership.ring_mac()) else {
            return Err(io::Error::other("this node is not admitted itself"));
        };
        let is_member =
            request.mac.is_some_and(|mac| ring_mac.matches(Purpose::Admitted, &[&request.hello], &*mac));
        self.learn(state, hello.pedigree.filter(|_| is_member).unwrap_or_default()).unwrap_or_default();
        let membership = &mut state.sessions.membership;
        let verdict = membership.judge(&caller, is_member, SystemTime::now());
        // A seed that asks for an opinion reads only the verdict.
        let digest = if request.seeds_mac.is_some() { Some(membership.digest()) } else { hello.digest };
        let lacked = digest.and_then(|digest| membership.notices_after(digest));
        let notices = lacked.unwrap_or(membership.identity().notices()).to_vec();
        let is_named = membership.is_revoked(&caller.node(), caller.invitation());
        let is_outdated =
            hello.is_gateway.is_none() || self.is_outdated(state, &caller.node(), hello.release);
        // A member that has lost all its peers sends datagrams only after a welcome, and only they get a dismissal.
        let may_hold = is_member && hello.is_gateway == Some(false);
        let is_to_be_dismissed =
            is_outdated && may_hold && state.sessions.membership.identity().is_past_switch();
        let is_put_out = verdict.is_err();
        match verdict {
            // It may not understand a roll, or a retirement that leaves its invitation out.
            Err(Refusal::OffRoll { .. }) if is_to_be_dismissed => {}
            Err(Refusal::NodeRevoked) if is_to_be_dismissed && !is_named => {}
            Err(refusal) => {
                let proof = refusal.puts_out().then_some(notices);
                return Ok(Reply::Refused(refusal, proof));
            }
            Ok(()) if is_outdated => state.report_outdated(ip, self.now()),
            Ok(()) => {}
        }
        if is_outdated && !is_to_be_dismissed {
            // Of the refusals that it can read, this one tells it to upgrade. The notices name the release.
            let refusal = Refusal::IncompatibleVersion { ours: 1, theirs: 2 };
            return Ok(Reply::Refused(refusal, is_member.then_some(notices)));
        }
        let membership = &state.sessions.membership;
        let would_hold = !is_member && hello.is_gateway != Some(true);
        if would_hold
            && membership.identity().replicas() < REPLICAS_MIN
            && state.is_ring_lone.ok_or_else(|| io::Error::other("this node has yet to find its ring"))?
        {
            tracing::warn!("refused a new member at {ip}: {}", Refusal::LoneNode);
            return Ok(Reply::Refused(Refusal::LoneNode, None));
        }

        let secret =
            membership.welcome_secret(&caller.node()).ok_or_else(|| invalid("a key of small order"))?;
        let (ring_secret, replicas) = (ring_secret.0.into(), Some(membership.identity().replicas()));
        let release = Some(Release::CURRENT);
        let welcome =
            codec::encode(&Welcome { ring_secret, seen: ip, notices, directions, replicas, release });
        let mut sealed = [&request.hello[..], &welcome].concat();
        // Even if the random bytes repeat, two different texts never share a key.
        let nonce = fingerprint(&[&random::<32>()[..], &secret.0, &sealed].concat());
        let key = secret.derive(Purpose::Welcome, &me.key, &caller.node(), &nonce);
        Cipher::gcm(&key).seal((0, 0), &mut sealed, request.hello.len());
        let sealed = sealed.split_off(request.hello.len()).into();
        let credential = own_credential(membership);

        if let Some(probe) = hello.probe.filter(|_| is_member && !is_put_out) {
            self.arrange_probes(state, caller.node(), &probe);
        }
        Ok(Reply::Welcome { credential, nonce: nonce.into(), sealed })
    }
}
