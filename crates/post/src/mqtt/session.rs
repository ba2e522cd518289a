//! One MQTT 3.1.1 connection. It uses only the library's codec, to tie each acknowledgement to its message.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use futures_util::{SinkExt, StreamExt};
use rumqttc::{Connect, ConnectReturnCode, FixedHeader, Packet, PubAck, Publish, QoS, Subscribe, SubscribeReasonCode};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{interval, timeout};
use tokio_util::codec::{Decoder, FramedRead, FramedWrite};

const KEEP_ALIVE: Duration = Duration::from_secs(30);
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
/// Of a longer publication, only this much is read.
pub const MAX_PACKET_BYTES: usize = 512 << 10;
/// A broker stops sending when far fewer than this are unacknowledged.
const MOST_WAITING: usize = 256;

pub struct Session {
    incoming: FramedRead<OwnedReadHalf, Truncating>,
    outgoing: FramedWrite<OwnedWriteHalf, rumqttc::Codec>,
}

/// Sends on a session, in the order of the calls. Callers bound the queue, by waiting for their acknowledgements.
pub struct Broker(mpsc::UnboundedSender<(Packet, Option<oneshot::Sender<()>>)>);

impl Session {
    pub async fn open(address: &str, connect: Connect) -> Result<Self> {
        let open = async {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            let (read, write) = stream.into_split();
            let codec = rumqttc::Codec { max_incoming_size: 0, max_outgoing_size: usize::MAX };
            let (mut incoming, mut outgoing) =
                (FramedRead::new(read, Truncating::default()), FramedWrite::new(write, codec));
            outgoing.send(Packet::Connect(Connect { keep_alive: KEEP_ALIVE.as_secs() as u16, ..connect })).await?;
            match incoming.next().await.context("it closed the connection")?? {
                Packet::ConnAck(reply) if reply.code == ConnectReturnCode::Success => Ok(Self { incoming, outgoing }),
                Packet::ConnAck(reply) => bail!("it refused the connection: {:?}", reply.code),
                _ => bail!("it does not speak MQTT"),
            }
        };
        timeout(CONNECT_PATIENCE, open).await.context("it does not answer")?
    }

    /// The future moves the bytes, and ends when the connection does.
    pub fn split(self) -> (Broker, mpsc::Receiver<Publish>, impl Future<Output = Result<Infallible>>) {
        let Self { mut incoming, mut outgoing } = self;
        let (packets, mut to_send) = mpsc::unbounded_channel();
        let (publications, received) = mpsc::channel(MOST_WAITING);
        let connection = async move {
            let awaited = std::sync::Mutex::new(HashMap::<u16, oneshot::Sender<()>>::new());
            let awaited = || awaited.lock().expect("nothing panics while it is held");
            let read = async {
                loop {
                    if incoming.read_buffer().is_empty() {
                        // Otherwise Nagle's algorithm at the broker holds each page's last replies for 40 ms.
                        incoming.get_ref().as_ref().set_quickack(true)?;
                    }
                    let packet = timeout(KEEP_ALIVE, incoming.next()).await.context("it has fallen silent")?;
                    let id = match packet.context("it closed the connection")?? {
                        Packet::Publish(publication) => {
                            publications.send(publication).await?;
                            continue;
                        }
                        Packet::SubAck(reply) => {
                            let refused = reply.return_codes.contains(&SubscribeReasonCode::Failure);
                            ensure!(!refused, "it refused the subscription; check its access list");
                            reply.pkid
                        }
                        Packet::PubAck(reply) => reply.pkid,
                        _ => continue,
                    };
                    awaited().remove(&id).map(|done| done.send(()));
                }
            };
            let write = async {
                let (mut pings, mut last_id, mut batch) = (interval(KEEP_ALIVE / 3), 0_u16, Vec::new());
                loop {
                    tokio::select! {
                        _ = pings.tick() => batch.push((Packet::PingReq, None)),
                        1.. = to_send.recv_many(&mut batch, usize::MAX) => {}
                    }
                    for (mut packet, done) in batch.drain(..) {
                        if let (
                            Some(done),
                            Packet::Publish(Publish { pkid, .. }) | Packet::Subscribe(Subscribe { pkid, .. }),
                        ) = (done, &mut packet)
                        {
                            last_id = last_id % u16::MAX + 1;
                            *pkid = last_id;
                            ensure!(awaited().insert(last_id, done).is_none(), "it left a publication unanswered");
                        }
                        outgoing.feed(packet).await?;
                    }
                    outgoing.flush().await?;
                }
            };
            tokio::select! { failure = read => failure, failure = write => failure }
        };
        (Broker(packets), received, connection)
    }
}

impl Broker {
    /// Sends at once. The future ends when the broker has acknowledged it.
    pub fn publish(&self, topic: &str, payload: &[u8]) -> impl Future<Output = Result<()>> + use<> {
        self.ask(Packet::Publish(Publish::new(topic, QoS::AtLeastOnce, payload)))
    }

    pub async fn subscribe(&self, topic: &str) -> Result<()> {
        self.ask(Packet::Subscribe(Subscribe::new(topic, QoS::AtLeastOnce))).await
    }

    pub fn acknowledge(&self, publication: &Publish) {
        if publication.qos != QoS::AtMostOnce {
            let _ = self.0.send((Packet::PubAck(PubAck::new(publication.pkid)), None));
        }
    }

    fn ask(&self, packet: Packet) -> impl Future<Output = Result<()>> + use<> {
        let (done, answered) = oneshot::channel();
        let _ = self.0.send((packet, Some(done)));
        async { answered.await.context("the connection ended") }
    }
}

/// Cuts an oversized publication short, so that it can be refused. Hanging up would only bring it back.
#[derive(Default)]
struct Truncating {
    bytes_to_skip: usize,
}

impl Decoder for Truncating {
    type Item = Packet;
    type Error = rumqttc::Error;

    fn decode(&mut self, bytes: &mut BytesMut) -> Result<Option<Packet>, Self::Error> {
        let skipped = self.bytes_to_skip.min(bytes.len());
        bytes.advance(skipped);
        self.bytes_to_skip -= skipped;
        match Packet::read(bytes, MAX_PACKET_BYTES) {
            Err(rumqttc::Error::InsufficientBytes(_)) => Ok(None),
            Err(rumqttc::Error::PayloadSizeLimitExceeded(_)) if bytes.len() < MAX_PACKET_BYTES => Ok(None),
            Err(rumqttc::Error::PayloadSizeLimitExceeded(len)) => {
                let length_bytes = 1 + bytes[1..].iter().take_while(|&byte| byte & 0x80 != 0).count();
                let header = FixedHeader::new(bytes[0], length_bytes, len);
                self.bytes_to_skip = header.frame_length() - MAX_PACKET_BYTES;
                Publish::read(header, bytes.split_to(MAX_PACKET_BYTES).freeze()).map(|it| Some(Packet::Publish(it)))
            }
            other => other.map(Some),
        }
    }
}
