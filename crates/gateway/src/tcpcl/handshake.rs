//! From a TCP connection to a session with a listed peer: contact headers, TLS, and the session's terms.

use std::time::Duration;

use embermesh_client::net::{Pulse, Watched};
use futures_util::{SinkExt, StreamExt};
use hardy_bpv7::eid;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::codec::Framed;
use tokio_util::either::Either;

use super::Error;
use super::message::{Codec, Init, MAX_SEGMENT_BYTES, Message, ending};
use super::tls::Proof;
use crate::Gateway;
use crate::routes::{PeerIndex, node_endpoint};

const MAGIC: &[u8; 4] = b"dtn!";
const VERSION: u8 = 4;
const CAN_TLS: u8 = 1;
const KEEPALIVE_S: u16 = 15;
/// Smaller segments would be mostly headers.
const LEAST_SEGMENT_BYTES: u64 = 64;

pub type Connection = Framed<Either<Watched, Box<TlsStream<Watched>>>, Codec>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// We dialled this peer, and speak first.
    Active(PeerIndex),
    Passive,
}

pub struct Terms {
    pub peer: PeerIndex,
    pub keepalive: Option<Duration>,
    pub pulse: Pulse,
    pub segment_bytes: usize,
    pub transfer_limit_bytes: usize,
}

pub async fn handshake(gateway: &Gateway, mut stream: TcpStream, role: Role) -> Result<(Connection, Terms), Error> {
    let settings = gateway.settings();
    stream.set_nodelay(true)?;
    // On a slow link, answers would wait for minutes behind a full buffer.
    SockRef::from(&stream).set_tcp_notsent_lowat(MAX_SEGMENT_BYTES as u32)?;
    let candidates: Vec<_> = match role {
        Role::Active(peer) => vec![(peer, &settings.peers[peer])],
        Role::Passive => settings.peers_at(stream.peer_addr()?.ip()).collect(),
    };
    let tls = settings.tls.as_ref().zip(candidates.iter().find_map(|(_, peer)| peer.tls_name.as_deref()));
    let [version, flags] = exchange_headers(&mut stream, role, tls.is_some()).await?;

    let (stream, pulse) = Pulse::of(stream);
    let (stream, proof) = match tls.filter(|_| version == VERSION && flags & CAN_TLS != 0) {
        Some((tls, name)) => {
            let stream =
                if role == Role::Passive { tls.accept(stream).await } else { tls.connect(name, stream).await }?;
            let proof = Proof::of(&stream);
            (Either::Right(Box::new(stream)), proof)
        }
        None => (Either::Left(stream), None),
    };
    let mut connection = Framed::new(stream, Codec);
    if version != VERSION {
        return turn_away(connection, ending::VERSION_MISMATCH, format!("it speaks version {version}")).await;
    }
    if proof.is_none() && candidates.iter().all(|(_, peer)| peer.tls_name.is_some()) {
        return turn_away(connection, ending::CONTACT_FAILURE, "it does not offer TLS".into()).await;
    }

    let ours = Message::Init(Init {
        keepalive_s: KEEPALIVE_S,
        segment_limit_bytes: MAX_SEGMENT_BYTES as u64,
        transfer_limit_bytes: settings.max_bundle_bytes,
        node_id: node_endpoint(gateway.node()).to_string(),
        needs_extension: false,
    });
    if role != Role::Passive {
        connection.send(ours.clone()).await?;
    }
    let theirs = match connection.next().await.ok_or(Error::Closed)?? {
        Message::Init(init) => init,
        Message::Terminate { reason, .. } => return Err(Error::Terminated(reason)),
        _ => return Err(Error::Violation("it did not begin with SESS_INIT")),
    };
    let id = theirs.node_id.parse::<eid::NodeId>().ok();
    let is_proven = |name: &str| proof.as_ref().is_some_and(|proof| proof.is_for(name));
    let peer = match candidates.iter().find(|(_, peer)| Some(&peer.id) == id.as_ref()) {
        None => Err("is not listed at this address"),
        Some((_, peer)) if !peer.tls_name.as_deref().is_none_or(is_proven) => {
            Err("has no certificate for its tls_name")
        }
        Some((_, peer)) if proof.as_ref().is_some_and(|proof| !proof.admits(&peer.id)) => {
            Err("shows the certificate of another node")
        }
        Some(_) if theirs.needs_extension => Err("requires an unknown extension"),
        Some(_) if theirs.segment_limit_bytes < LEAST_SEGMENT_BYTES => Err("takes only tiny segments"),
        Some(&(index, _)) => Ok(index),
    };
    let peer = match peer {
        Ok(peer) => peer,
        Err(why) => return turn_away(connection, ending::CONTACT_FAILURE, format!("{:?} {why}", theirs.node_id)).await,
    };
    if role == Role::Passive {
        connection.send(ours).await?;
    }
    let terms = Terms {
        peer,
        keepalive: Some(theirs.keepalive_s.min(KEEPALIVE_S))
            .filter(|&it| it > 0)
            .map(|it| Duration::from_secs(it.into())),
        pulse,
        segment_bytes: theirs.segment_limit_bytes.min(MAX_SEGMENT_BYTES as u64) as usize,
        transfer_limit_bytes: theirs.transfer_limit_bytes.try_into().unwrap_or(usize::MAX),
    };
    Ok((connection, terms))
}

/// Returns the peer's version and flags.
async fn exchange_headers(stream: &mut TcpStream, role: Role, can_tls: bool) -> Result<[u8; 2], Error> {
    let ours = [&MAGIC[..], &[VERSION, if can_tls { CAN_TLS } else { 0 }]].concat();
    if role != Role::Passive {
        stream.write_all(&ours).await?;
    }
    let mut theirs = [0; 6];
    stream.read_exact(&mut theirs).await?;
    let [magic @ .., version, flags] = theirs;
    if magic != *MAGIC {
        return Err(Error::Violation("it does not speak TCPCL"));
    }
    if role == Role::Passive {
        stream.write_all(&ours).await?;
    }
    Ok([version, flags])
}

async fn turn_away<T>(mut connection: Connection, reason: u8, why: String) -> Result<T, Error> {
    // Our reason matters more than a failure to tell it.
    connection.send(Message::Terminate { reply: false, reason }).await.ok();
    Err(Error::Denied(why))
}
