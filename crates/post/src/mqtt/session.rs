//! One MQTT 5 connection. It uses only the library's codec, to tie each acknowledgement to its message.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use embermesh_client::net::{self, Pulse};
use futures_util::{FutureExt, SinkExt, StreamExt};
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{
    Codec, ConnAckProperties, Connect, ConnectProperties, ConnectReturnCode, Filter, Login, Packet, PingReq, PubAck,
    Publish, PublishProperties, RetainForwardRule, Subscribe, SubscribeReasonCode, UnsubAckReason, Unsubscribe,
};
use socket2::Socket;
use tokio::io::{AsyncRead, AsyncWrite, ReadHalf, WriteHalf, split};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::codec::{FramedRead, FramedWrite};

use super::packets::{Incoming, Packets, Verdict};
use super::requests::{Awaited, Request};
use crate::settings;
use crate::troubles::{Part, Troubles};

const KEEP_ALIVE_S: u16 = 30;
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
/// The most unacknowledged publications that the broker is to send.
const MOST_WAITING: u16 = 256;
/// Mosquitto 2.0.11 sends its whole backlog all the same. Its answers are behind that, so reading must go on.
const MOST_WAITING_BYTES: usize = 128 << 20;
const WAITING_OVERHEAD_BYTES: usize = 512;
/// For room among those. Whoever would make it may be waiting for one of the answers.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);
/// The most that a publication adds to its topic and payload.
const FRAMING_BYTES: usize = 15;
/// For a request that the broker has surely read, since it has answered a later ping.
const PASSED_PATIENCE: Duration = Duration::from_secs(30);
/// For a broker that answers nothing at all, and yet sends. On a slow link, its answers can be far behind its publications.
const ANSWER_PATIENCE: Duration = Duration::from_secs(120);
const SLOW_ANSWER_SHOWN_AFTER: Duration = Duration::from_secs(10);
/// A broker that hangs up on the first requests of each connection must not show as working.
const SOUND_AFTER: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(500);

/// Sees each publication as it arrives, on any connection, and returns whether that has dealt with it.
pub type Sieve = Arc<dyn Fn(&mut Publish) -> bool + Send + Sync>;

/// Where the broker is, and how to be let in.
pub struct Door {
    address: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    login: Option<Login>,
    refused_bytes: RefusedBytes,
    troubles: Troubles,
    sieve: Sieve,
}

/// The smallest payload that the broker has refused as too large. Mosquitto does not state its `message_size_limit`,
/// and may hang up after a refusal, so this outlasts a connection.
type RefusedBytes = Arc<AtomicUsize>;

/// Whether the broker keeps a client's subscriptions, and what is published to them, while the client is away.
///
/// A broker may put the user's name in place of every client id. Each connection is then to the same session, and ends
/// the one before.
#[derive(Clone, Copy, PartialEq)]
pub enum Memory {
    Lasting,
    /// Lasting, and with publications that this client looks past and leaves unacknowledged.
    Shared,
    /// It ends whatever session there was.
    Fleeting,
}

#[derive(Debug, thiserror::Error)]
#[error("it refused the connection: {0:?}")]
struct TurnedAway(ConnectReturnCode);

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Session {
    /// Whether the broker remembered this client.
    pub is_resumed: bool,
    terms: Option<ConnAckProperties>,
    refused_bytes: RefusedBytes,
    troubles: Troubles,
    sieve: Sieve,
    socket: Socket,
    pulse: Pulse,
    incoming: FramedRead<ReadHalf<Box<dyn Stream>>, Packets>,
    outgoing: FramedWrite<WriteHalf<Box<dyn Stream>>, Codec>,
}

/// Sends on a session, in the order of the calls. Callers bound the queue, by waiting for their acknowledgements.
pub struct Broker {
    packets: mpsc::UnboundedSender<(Packet, Option<oneshot::Sender<Verdict>>)>,
    max_packet_bytes: usize,
    can_retain: bool,
    refused_bytes: RefusedBytes,
}

/// What the broker sends. Each holds some of the room for such things.
pub struct Publications {
    seen: VecDeque<Publish>,
    rest: mpsc::UnboundedReceiver<(Publish, OwnedSemaphorePermit)>,
}

impl Publications {
    pub async fn recv(&mut self) -> Option<Publish> {
        if self.seen.is_empty() {
            self.rest.recv().await.map(|(publication, _)| publication)
        } else {
            self.seen.pop_front()
        }
    }

    /// The next ones, at least `wanted` if so many have come. They stay in the queue.
    pub fn peek(&mut self, wanted: usize) -> impl Iterator<Item = &mut Publish> {
        let lacking = wanted.saturating_sub(self.seen.len());
        self.seen.extend(std::iter::from_fn(|| Some(self.rest.try_recv().ok()?.0)).take(lacking));
        self.seen.iter_mut()
    }

    pub fn put_back(&mut self, publication: Publish) {
        self.seen.push_front(publication);
    }
}

impl Door {
    pub fn new(settings: &settings::Mqtt, troubles: Troubles, sieve: Sieve) -> Result<Self> {
        let (address, refused_bytes) = (settings.broker.clone(), Arc::new(usize::MAX.into()));
        Ok(Self { address, tls: settings.tls()?, login: settings.login()?, refused_bytes, troubles, sieve })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub async fn open(&self, client_id: &str, memory: Memory) -> Result<Session> {
        timeout(CONNECT_PATIENCE, self.connect(client_id, memory)).await.context("it does not answer")?
    }

    async fn connect(&self, client_id: &str, memory: Memory) -> Result<Session> {
        let tcp = net::dial(&self.address).await?;
        let socket = tcp.as_fd().try_clone_to_owned()?.into();
        let (tcp, pulse) = Pulse::of(tcp);
        let stream: Box<dyn Stream> = match &self.tls {
            Some((connector, name)) => Box::new(connector.connect(name.clone(), tcp).await.context("TLS failed")?),
            None => Box::new(tcp),
        };
        let (read, write) = split(stream);
        let mut incoming = FramedRead::new(read, Packets::default());
        let mut outgoing = FramedWrite::new(write, Codec { max_incoming_size: None, max_outgoing_size: None });
        let properties = Some(ConnectProperties {
            session_expiry_interval: (memory != Memory::Fleeting).then_some(u32::MAX),
            receive_maximum: Some(if memory == Memory::Shared { u16::MAX } else { MOST_WAITING }),
            ..ConnectProperties::new()
        });
        let (client_id, clean_start) = (client_id.to_owned(), memory == Memory::Fleeting);
        let connect = Connect { keep_alive: KEEP_ALIVE_S, client_id, clean_start, properties };
        outgoing.send(Packet::Connect(connect, None, self.login.clone())).await?;
        let reply = incoming.next().await.context("it closed the connection").and_then(|reply| Ok(reply?));
        let Incoming::Other(Packet::ConnAck(reply)) = reply.context("it must speak MQTT 5, and may expect TLS")? else {
            bail!("it does not speak MQTT")
        };
        ensure!(reply.code == ConnectReturnCode::Success, TurnedAway(reply.code));
        ensure!(reply.properties.as_ref().is_none_or(|terms| terms.max_qos != Some(0)), "it does not offer QoS 1");
        Ok(Session {
            is_resumed: reply.session_present,
            terms: reply.properties,
            refused_bytes: self.refused_bytes.clone(),
            troubles: self.troubles.clone(),
            sieve: self.sieve.clone(),
            socket,
            pulse,
            incoming,
            outgoing,
        })
    }
}

impl Session {
    /// Moves the bytes until `work` is done or the connection ends.
    pub async fn run<T, Work>(self, work: impl FnOnce(Broker, Publications) -> Work) -> Result<T>
    where
        Work: Future<Output = Result<T>>,
    {
        let Self { terms, refused_bytes, troubles, sieve, socket, pulse, mut incoming, mut outgoing, .. } = self;
        let terms = terms.as_ref();
        let window = Semaphore::new(terms.and_then(|it| it.receive_max).unwrap_or(u16::MAX).into());
        let keep_alive_s = terms.and_then(|it| it.server_keep_alive).filter(|s| (1..KEEP_ALIVE_S).contains(s));
        let max_packet_bytes = terms.and_then(|it| it.max_packet_size).unwrap_or(u32::MAX) as usize;
        let can_retain = terms.and_then(|it| it.retain_available) != Some(0);
        let (packets, mut to_send) = mpsc::unbounded_channel();
        let (publications, received) = mpsc::unbounded_channel();
        let (received, room) =
            (Publications { seen: VecDeque::new(), rest: received }, Arc::new(Semaphore::new(MOST_WAITING_BYTES)));
        let awaited = Mutex::new(HashMap::<u16, Awaited>::new());
        let awaited = || awaited.lock().expect("nothing panics while it is held");
        let (began, pings_answered) = (Instant::now(), AtomicU64::new(0));
        let read = async {
            let mut publications = Some(publications);
            loop {
                if incoming.read_buffer().is_empty() {
                    // Otherwise Nagle's algorithm at the broker holds each page's last replies for 40 ms.
                    socket.set_tcp_quickack(true)?;
                }
                let packet = pulse.while_alive(Duration::from_secs(KEEP_ALIVE_S.into()), incoming.next()).await;
                let packet = packet.context("it has fallen silent")?;
                let (id, verdict) = match packet.context("it hung up")?? {
                    Incoming::Verdict(id, verdict) => (id, verdict),
                    Incoming::Other(Packet::UnsubAck(reply)) => match reply.reasons[..] {
                        [UnsubAckReason::NoSubscriptionExisted] => (reply.pkid, Verdict::Unheard),
                        _ => (reply.pkid, Verdict::Taken),
                    },
                    Incoming::Other(Packet::SubAck(reply)) => {
                        let is_granted = match (&reply.return_codes[..], awaited().get(&reply.pkid)) {
                            (
                                [SubscribeReasonCode::Success(granted)],
                                Some(Awaited { request: Request::Subscription { qos, .. }, .. }),
                            ) => granted >= qos,
                            _ => false,
                        };
                        (reply.pkid, if is_granted { Verdict::Taken } else { Verdict::Forbidden })
                    }
                    Incoming::Other(Packet::PingResp(_)) => {
                        let before = pings_answered.fetch_add(1, Relaxed);
                        // Some brokers say nothing of a subscription that they did not have.
                        let is_passed = |_: &u16, it: &mut Awaited| {
                            matches!(it.request, Request::Unsubscription) && it.pings_before <= before
                        };
                        awaited().extract_if(is_passed).for_each(|(_, it)| _ = it.done.send(Verdict::Unheard));
                        continue;
                    }
                    Incoming::Other(Packet::Publish(mut publication)) => {
                        if sieve(&mut publication) {
                            continue;
                        }
                        let bytes = publication.topic.len() + publication.payload.len() + WAITING_OVERHEAD_BYTES;
                        let Some(queue) = &publications else { continue };
                        match timeout(ROOM_PATIENCE, room.clone().acquire_many_owned(bytes as u32)).await {
                            Ok(place) => _ = queue.send((publication, place?)),
                            // The queue ends here, and the broker gives the next connection the rest, in order.
                            Err(_) => publications = None,
                        }
                        continue;
                    }
                    Incoming::Farewell(reason) => bail!("it hung up, with reason code {reason:#x}"),
                    Incoming::Other(_) => continue,
                };
                if let Some(Awaited { request, done, .. }) = awaited().remove(&id) {
                    if let Request::Publication { bytes } = request {
                        (verdict == Verdict::TooLarge).then(|| refused_bytes.fetch_min(bytes, Relaxed));
                        window.add_permits(1);
                    }
                    let _ = done.send(verdict);
                }
            }
        };
        let check = async {
            loop {
                sleep(CHECK_EVERY).await;
                let awaited = awaited();
                match awaited.values().min_by_key(|it| it.sent_at) {
                    Some(it) if it.sent_at.elapsed() >= SLOW_ANSWER_SHOWN_AFTER => {
                        let is_passed = pings_answered.load(Relaxed) > it.pings_before;
                        let patience = if is_passed { PASSED_PATIENCE } else { ANSWER_PATIENCE };
                        ensure!(it.sent_at.elapsed() < patience, it.request.complaint());
                        troubles.begin(Part::Broker, it.request.complaint());
                    }
                    oldest if oldest.is_none_or(|it| it.sent_at > began + SOUND_AFTER) => {
                        (began.elapsed() >= SOUND_AFTER).then(|| troubles.end(Part::Broker));
                    }
                    _ => {}
                }
            }
        };
        let write = async {
            let mut pings = interval(Duration::from_secs(keep_alive_s.unwrap_or(KEEP_ALIVE_S).into()) / 3);
            let (mut last_id, mut pings_before, mut batch) = (0_u16, 0, Vec::new());
            loop {
                tokio::select! {
                    _ = pings.tick() => batch.push((Packet::PingReq(PingReq), None)),
                    1.. = to_send.recv_many(&mut batch, usize::MAX) => {}
                }
                for (mut packet, done) in batch.drain(..) {
                    pings_before += u64::from(matches!(packet, Packet::PingReq(_)));
                    if let Some((done, (request, id))) = done.zip(Request::of(&mut packet)) {
                        if window.available_permits() == 0 {
                            outgoing.flush().await?;
                        }
                        while let Request::Publication { .. } = request {
                            tokio::select! {
                                biased;
                                place = window.acquire() => {
                                    place?.forget();
                                    break;
                                }
                                _ = pings.tick() => outgoing.send(Packet::PingReq(PingReq)).await?,
                            }
                            pings_before += 1;
                        }
                        last_id = last_id % u16::MAX + 1;
                        *id = last_id;
                        let new = Awaited { request, sent_at: Instant::now(), pings_before, done };
                        awaited().insert(last_id, new).map_or(Ok(()), |old| Err(anyhow!(old.request.complaint())))?;
                    }
                    outgoing.feed(packet).await?;
                }
                outgoing.flush().await?;
            }
        };
        let mut work = pin!(work(
            Broker { packets, max_packet_bytes, can_retain, refused_bytes: refused_bytes.clone() },
            received
        ));
        let failure: Result<Infallible> = tokio::select! {
            done = &mut work => return done,
            failure = read => failure,
            failure = write => failure,
            failure = check => failure,
        };
        // The work still learns of the broker's last verdicts, which may be all that it needed.
        work.now_or_never().filter(Result::is_ok).unwrap_or(failure.map(|never| match never {}))
    }
}

/// Each call is sent at once. Its future ends when the broker has answered it.
impl Broker {
    pub fn may_fit(&self, topic: &str, payload: &[u8]) -> bool {
        FRAMING_BYTES + topic.len() + payload.len() <= self.max_packet_bytes
            && payload.len() < self.refused_bytes.load(Relaxed)
    }

    /// Whether it is so little shorter than one that was refused that the broker would most likely hang up again.
    pub fn is_like_a_refusal(&self, payload: &[u8]) -> bool {
        payload.len() > self.refused_bytes.load(Relaxed) / 4 * 3
    }

    /// For when the broker's settings may have been mended.
    pub fn forget_refusals(&self) {
        self.refused_bytes.store(usize::MAX, Relaxed);
    }

    pub fn publish(&self, topic: &str, payload: Vec<u8>) -> impl Future<Output = Result<Verdict>> + use<> {
        self.publish_for(None, topic, payload)
    }

    /// The broker drops it once it has held it for the whole seconds of `expiry`, or for one second if there are none.
    pub fn publish_for(
        &self,
        expiry: Option<Duration>,
        topic: &str,
        payload: Vec<u8>,
    ) -> impl Future<Output = Result<Verdict>> + use<> {
        let message_expiry_interval = expiry.map(|expiry| expiry.as_secs().clamp(1, u32::MAX.into()) as u32);
        let properties = expiry.map(|_| PublishProperties { message_expiry_interval, ..Default::default() });
        let asked = self
            .may_fit(topic, &payload)
            .then(|| self.ask(Packet::Publish(Publish::new(topic, QoS::AtLeastOnce, payload, properties))));
        async { if let Some(asked) = asked { asked.await } else { Ok(Verdict::TooLarge) } }
    }

    pub fn can_retain(&self) -> bool {
        self.can_retain
    }

    /// Returns whether the broker has it.
    pub async fn retain(&self, topic: &str, payload: Vec<u8>) -> Result<bool> {
        let publication = Publish { retain: true, ..Publish::new(topic, QoS::AtLeastOnce, payload, None) };
        Ok(self.can_retain && self.ask(Packet::Publish(publication)).await?.is_taken())
    }

    /// What the broker has retained comes each time.
    pub fn subscribe(&self, topic: &str) -> impl Future<Output = Result<Verdict>> + use<> {
        self.ask(Packet::Subscribe(Subscribe::new(Filter::new(topic, QoS::AtLeastOnce), None)))
    }

    /// A retained publication comes only once, and shows that it is retained.
    pub fn subscribe_once(&self, topic: &str) -> impl Future<Output = Result<Verdict>> + use<> {
        let (preserve_retain, retain_forward_rule) = (true, RetainForwardRule::OnNewSubscribe);
        let filter = Filter { preserve_retain, retain_forward_rule, ..Filter::new(topic, QoS::AtLeastOnce) };
        self.ask(Packet::Subscribe(Subscribe::new(filter, None)))
    }

    /// Subscribes to what is published while this client is connected, and to what is retained.
    pub fn overhear(&self, topic: &str) -> impl Future<Output = Result<Verdict>> + use<> {
        self.ask(Packet::Subscribe(Subscribe::new(Filter::new(topic, QoS::AtMostOnce), None)))
    }

    /// The verdict is `Unheard` unless the broker says that there was such a subscription before it answers a ping.
    pub fn unsubscribe(&self, topic: &str) -> impl Future<Output = Result<Verdict>> + use<> {
        let answered = self.ask(Packet::Unsubscribe(Unsubscribe::new(topic, None)));
        let _ = self.packets.send((Packet::PingReq(PingReq), None));
        answered
    }

    pub fn acknowledge(&self, publication: &Publish) {
        if publication.qos != QoS::AtMostOnce {
            let _ = self.packets.send((Packet::PubAck(PubAck::new(publication.pkid, None)), None));
        }
    }

    fn ask(&self, packet: Packet) -> impl Future<Output = Result<Verdict>> + use<> {
        let (done, answered) = oneshot::channel();
        let _ = self.packets.send((packet, Some(done)));
        async { answered.await.context("the connection ended") }
    }
}
