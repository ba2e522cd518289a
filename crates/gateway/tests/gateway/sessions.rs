//! Real sockets on loopback, between a gateway and a scripted peer or a second gateway.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::NodeId;
use embermesh_gateway::bp::Bundle;
use embermesh_gateway::tcpcl::message::{Codec, END, Init, Message, START, Segment, ending, refusal};
use embermesh_gateway::{Gateway, Settings};
use embermesh_store::SimDisk;
use futures_util::{SinkExt, StreamExt};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    SanType,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::codec::Framed;

use crate::rig::*;

/// Only so that a failure does not hang.
const DEADLINE: Duration = Duration::from_secs(60);

async fn start(settings: Settings, node: u32, disk: &SimDisk) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let store = store(disk, &settings);
    let gateway = Gateway::open(settings, NodeId(node), store).unwrap();
    tokio::spawn(async move { gateway.serve_peers(Some(listener), pending()).await });
    address
}

/// No node runs here, so bundles go between peers, and often the second has yet to come.
const ONE_DISK: &str = "one_disk = true";

pub async fn start_plain(top: &str) -> SocketAddr {
    start(load(&settings_text(top, ONE_DISK, ONE_DISK), &[]).unwrap(), NODE.0, &SimDisk::new()).await
}

pub struct Peer(pub Framed<TcpStream, Codec>);

impl Peer {
    /// `None` if the gateway hangs up without a word.
    async fn greet(address: SocketAddr, version: u8) -> Option<Self> {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&[b'd', b't', b'n', b'!', version, 0]).await.ok()?;
        stream.read_exact(&mut [0; 6]).await.ok()?;
        Some(Self(Framed::new(stream, Codec)))
    }

    async fn introduce(address: SocketAddr, id: &str) -> (Self, Option<Message>) {
        let mut peer = Self::greet(address, 4).await.unwrap();
        let init = Init {
            keepalive_s: 0,
            segment_limit_bytes: 5000,
            transfer_limit_bytes: 1 << 24,
            node_id: id.into(),
            needs_extension: false,
        };
        peer.0.send(Message::Init(init)).await.unwrap();
        let answer = peer.next().await;
        (peer, answer)
    }

    pub async fn join(address: SocketAddr, id: &str) -> Self {
        let (peer, answer) = Self::introduce(address, id).await;
        assert!(matches!(answer, Some(Message::Init(_))), "{answer:?}");
        peer
    }

    pub async fn next(&mut self) -> Option<Message> {
        timeout(DEADLINE, self.0.next()).await.unwrap()?.ok()
    }

    async fn segment(&mut self, flags: u8, transfer: u64, data: &[u8]) -> Option<Message> {
        let segment =
            Segment { flags, transfer, data: data.to_vec().into(), needs_extension: false, announced_len: None };
        self.0.send(Message::Segment(segment)).await.unwrap();
        self.next().await
    }

    pub async fn hand_over(&mut self, bundle: &Bundle) {
        let bytes = bundle.encode();
        for (index, part) in bytes.chunks(50_000).enumerate() {
            let len = index * 50_000 + part.len();
            let flags = if index == 0 { START } else { 0 } | if len == bytes.len() { END } else { 0 };
            assert_eq!(self.segment(flags, 1, part).await, Some(Message::Ack { flags, transfer: 1, len: len as u64 }));
        }
    }

    /// Acknowledges as dtn7 does, with no flags.
    pub async fn collect(&mut self) -> Bundle {
        let mut bytes = Vec::new();
        loop {
            let Some(Message::Segment(Segment { flags, transfer, data, .. })) = self.next().await else {
                panic!("no segment")
            };
            assert!(data.len() <= 5000);
            bytes.extend(data);
            self.0.send(Message::Ack { flags: 0, transfer, len: bytes.len() as u64 }).await.unwrap();
            if flags & END != 0 {
                return Bundle::decode(&bytes).unwrap();
            }
        }
    }
}

fn turned_away(reason: u8) -> Option<Message> {
    Some(Message::Terminate { reply: false, reason })
}

#[tokio::test]
async fn what_is_acknowledged_is_on_disk_and_a_cut_transfer_is_sent_again() {
    let (disk, text) = (SimDisk::new(), settings_text("", ONE_DISK, ONE_DISK));
    let address = start(load(&text, &[]).unwrap(), NODE.0, &disk).await;
    Peer::join(address, "ipn:100.0").await.hand_over(&bundle("ipn:100.1", "ipn:200.1", 1, &payload(200_000))).await;
    let after_a_power_cut = disk.snapshot();
    after_a_power_cut.power_loss(1);

    let address = start(load(&text, &[]).unwrap(), NODE.0, &after_a_power_cut).await;
    assert!(matches!(Peer::join(address, "ipn:200.0").await.next().await, Some(Message::Segment(_))));
    assert_eq!(Peer::join(address, "ipn:200.0").await.collect().await.payload.data, payload(200_000));
}

#[tokio::test]
async fn a_failed_sync_is_never_acknowledged() {
    let disk = SimDisk::new();
    let address = start(load(&settings_text("", "", ""), &[]).unwrap(), NODE.0, &disk).await;
    let mut peer = Peer::join(address, "ipn:100.0").await;
    disk.fail_next_sync();
    assert_eq!(peer.segment(START | END, 1, &bundle("ipn:100.1", "ipn:200.1", 1, b"x").encode()).await, None);
}

#[tokio::test]
async fn only_listed_peers_get_a_session() {
    let address = start_plain("").await;
    assert_eq!(Peer::introduce(address, "ipn:666.0").await.1, turned_away(ending::CONTACT_FAILURE));
    assert_eq!(Peer::greet(address, 3).await.unwrap().next().await, turned_away(ending::VERSION_MISMATCH));

    let elsewhere = settings_text("", "", "").replace(r#"["127.0.0.1"]"#, r#"["127.0.0.2"]"#);
    assert!(Peer::greet(start(load(&elsewhere, &[]).unwrap(), NODE.0, &SimDisk::new()).await, 4).await.is_none());
}

#[tokio::test]
async fn connections_beyond_the_limit_are_closed_and_the_others_go_on() {
    let address = start_plain("").await;
    let mut peers = Vec::new();
    for _ in 0..8 {
        peers.push(Peer::join(address, "ipn:100.0").await);
    }
    assert!(Peer::greet(address, 4).await.is_none());
    peers[0].hand_over(&bundle("ipn:100.1", "ipn:200.1", 1, b"x")).await;
}

#[tokio::test]
async fn a_bad_transfer_is_refused_and_the_session_goes_on() {
    let mut peer = Peer::join(start_plain("max_bundle_bytes = 2000").await, "ipn:100.0").await;
    let refused = |transfer| Some(Message::Refuse { reason: refusal::NOT_ACCEPTABLE, transfer });
    assert_eq!(peer.segment(START | END, 1, b"not a bundle").await, refused(1));
    assert_eq!(peer.segment(START, 2, &[0; 2001]).await, refused(2));
    assert_eq!(peer.segment(END, 2, &[0; 10]).await, refused(2));
    peer.hand_over(&bundle("ipn:100.1", "ipn:200.1", 1, b"x")).await;
    peer.0.send(Message::Terminate { reply: false, reason: 3 }).await.unwrap();
    assert_eq!(peer.next().await, Some(Message::Terminate { reply: true, reason: 3 }));
}

#[tokio::test]
async fn transfers_that_are_under_way_finish_after_the_peer_has_asked_to_end() {
    let address = start_plain("").await;
    let (first, second) = (bundle("ipn:100.1", "ipn:200.1", 1, b"first"), bundle("ipn:100.1", "ipn:200.1", 2, b"2"));
    let (ending, agreed) = [false, true].map(|reply| Message::Terminate { reply, reason: 3 }).into();
    let (mut sender, bytes) = (Peer::join(address, "ipn:100.0").await, first.encode());
    sender.segment(START, 1, &bytes[..10]).await.unwrap();
    sender.0.send(ending.clone()).await.unwrap();
    assert_eq!(sender.next().await, Some(agreed.clone()));
    let whole = Message::Ack { flags: END, transfer: 1, len: bytes.len() as u64 };
    assert_eq!((sender.segment(END, 1, &bytes[10..]).await, sender.next().await), (Some(whole), None));

    let mut receiver = Peer::join(address, "ipn:200.0").await;
    let Some(Message::Segment(Segment { transfer, data, .. })) = receiver.next().await else { panic!("no segment") };
    receiver.0.send(ending).await.unwrap();
    assert_eq!(receiver.next().await, Some(agreed));
    let too_late = Message::Refuse { reason: refusal::SESSION_ENDING, transfer: 9 };
    assert_eq!(receiver.segment(START | END, 9, &second.encode()).await, Some(too_late));
    receiver.0.send(Message::Ack { flags: START | END, transfer, len: data.len() as u64 }).await.unwrap();
    assert_eq!(receiver.next().await, None);

    Peer::join(address, "ipn:100.0").await.hand_over(&second).await;
    assert_eq!(Peer::join(address, "ipn:200.0").await.collect().await.payload.data, b"2", "the first is not repeated");
}

#[tokio::test]
async fn a_broken_stream_ends_the_session_with_a_reason() {
    let address = start_plain("").await;
    let endless_segment = [&[1, 0][..], &[0; 8], &[0xff; 8]].concat();
    let cases = [
        (&endless_segment[..], turned_away(ending::UNKNOWN)),
        (&[99], Some(Message::Reject { reason: 1, message_type: 99 })),
    ];
    for (bytes, expected) in cases {
        let mut peer = Peer::join(address, "ipn:100.0").await;
        peer.0.get_mut().write_all(bytes).await.unwrap();
        assert_eq!((peer.next().await, peer.next().await), (expected, None));
    }
}

/// With what it puts in the certificates that it issues: key usages, further names, and a list that replaces all names.
struct Authority(
    CertifiedIssuer<'static, KeyPair>,
    Vec<ExtendedKeyUsagePurpose>,
    Vec<SanType>,
    Option<CustomExtension>,
);

impl Authority {
    fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap(), Vec::new(), Vec::new(), None)
    }

    /// A gateway that the scripted peer `local` and a gateway of node `other` can reach, the latter only over TLS.
    fn settings(&self, trusted: &Self, name: &str, local: u32, other: u32, other_table: &str) -> Settings {
        let key = KeyPair::generate().unwrap();
        let mut params = CertificateParams::new([name.to_owned()]).unwrap();
        params.extended_key_usages = self.1.clone();
        params.subject_alt_names.extend(self.2.clone());
        if let Some(names) = self.3.clone() {
            (params.subject_alt_names, params.custom_extensions) = (Vec::new(), vec![names]);
        }
        let certificate = params.signed_by(&key, &self.0).unwrap();
        let text = format!(
            r#"
            socket = "api.sock"
            spool = "spool"
            listen = "127.0.0.1:0"
            export.to = "ipn:{local}.1"
            tls = {{ certificate = "own.pem", key = "own.key", authorities = "trusted.pem" }}
            [[peers]]
            id = "ipn:{local}.0"
            accept_from = ["127.0.0.1"]
            plaintext = true
            one_disk = true
            [[peers]]
            id = "ipn:{other}.0"
            reaches = ["*"]
            custody = true
            one_disk = true
            tls_name = "node{other}.example"
            {other_table}
            "#
        );
        let files =
            [("own.pem", certificate.pem()), ("own.key", key.serialize_pem()), ("trusted.pem", trusted.0.pem())];
        load(&text, &files.each_ref().map(|(name, content)| (*name, content.as_str()))).unwrap()
    }
}

#[tokio::test]
async fn two_gateways_pass_bundles_both_ways_over_tls_and_no_impostor_joins_in() {
    let (fleet, stranger) = (Authority::new(), Authority::new());
    let east =
        start(fleet.settings(&fleet, "node2.example", 200, 1, "accept_from = ['127.0.0.1']"), 2, &SimDisk::new()).await;
    assert_eq!(Peer::introduce(east, "ipn:1.0").await.1, turned_away(ending::CONTACT_FAILURE), "TLS cannot be skipped");

    let dial_east = format!("connect = '{east}'");
    let mut senders = Vec::new();
    for (signer, name) in [(&stranger, "node1.example"), (&fleet, "node3.example"), (&fleet, "node1.example")] {
        let west = start(signer.settings(&fleet, name, 100, 2, &dial_east), 1, &SimDisk::new()).await;
        let mut sender = Peer::join(west, "ipn:100.0").await;
        sender.hand_over(&bundle("ipn:100.1", "ipn:200.1", senders.len() as u64, &payload(2_000_000))).await;
        senders.push(sender);
    }
    let mut receiver = Peer::join(east, "ipn:200.0").await;
    let arrived = receiver.collect().await;
    assert_eq!(arrived.primary.id.timestamp.sequence_number(), 2);
    assert!(arrived.payload.data == payload(2_000_000));
    receiver.hand_over(&bundle("ipn:200.1", "ipn:100.1", 1, b"back")).await;
    assert_eq!(senders[2].collect().await.payload.data, b"back");
}

#[tokio::test]
async fn a_certificate_for_bundle_security_alone_is_enough_and_one_for_email_is_not() {
    let mut fleet = Authority::new();
    let for_bundles = ExtendedKeyUsagePurpose::Other(vec![1, 3, 6, 1, 5, 5, 7, 3, 35]);
    fleet.1 = vec![for_bundles.clone()];
    let east = fleet.settings(&fleet, "node2.example", 200, 1, "accept_from = ['127.0.0.1']");
    let east = start(east, 2, &SimDisk::new()).await;
    for (number, usage) in (0..).zip([ExtendedKeyUsagePurpose::EmailProtection, for_bundles]) {
        fleet.1 = vec![usage];
        let west = fleet.settings(&fleet, "node1.example", 100, 2, &format!("connect = '{east}'"));
        let mut sender = Peer::join(start(west, 1, &SimDisk::new()).await, "ipn:100.0").await;
        sender.hand_over(&bundle("ipn:100.1", "ipn:200.1", number, b"x")).await;
    }
    assert_eq!(Peer::join(east, "ipn:200.0").await.collect().await.primary.id.timestamp.sequence_number(), 1);
}

#[tokio::test]
async fn a_certificate_that_names_another_node_is_refused_though_its_host_name_fits() {
    let mut fleet = Authority::new();
    let east = fleet.settings(&fleet, "node2.example", 200, 1, "accept_from = ['127.0.0.1']");
    let east = start(east, 2, &SimDisk::new()).await;
    // rcgen can write another name only as UTF-8, so the RFC's IA5 form is laid out here.
    let by_rfc = |id: &str| {
        let host = [&[0x82, 13][..], b"node1.example"].concat();
        let id = [&[0xa0, 21, 6, 8, 0x2b, 6, 1, 5, 5, 7, 8, 11, 0xa0, 9, 0x16, 7][..], id.as_bytes()].concat();
        CustomExtension::from_oid_content(&[2, 5, 29, 17], [&[0x30, 38][..], &host, &id].concat())
    };
    let by_draft = |id: &str| SanType::URI(id.try_into().unwrap());
    let in_utf8 = SanType::OtherName((vec![1, 3, 6, 1, 5, 5, 7, 8, 11], "ipn:3.0".into()));
    let (issued, mut senders) = (
        [
            (None, Some(in_utf8)),
            (None, Some(by_draft("ipn:3.0"))),
            (Some(by_rfc("ipn:3.0")), None),
            (Some(by_rfc("ipn:1.0")), None),
        ],
        Vec::new(),
    );
    for (number, (names, uri)) in (0..).zip(issued) {
        (fleet.2, fleet.3) = (Vec::from_iter(uri), names);
        let west = fleet.settings(&fleet, "node1.example", 100, 2, &format!("connect = '{east}'"));
        senders.push(Peer::join(start(west, 1, &SimDisk::new()).await, "ipn:100.0").await);
        senders.last_mut().unwrap().hand_over(&bundle("ipn:100.1", "ipn:200.1", number, b"x")).await;
    }
    assert_eq!(Peer::join(east, "ipn:200.0").await.collect().await.primary.id.timestamp.sequence_number(), 3);
}

#[tokio::test]
async fn a_transfer_is_taken_only_at_the_length_that_it_announces() {
    let mut peer = Peer::join(start_plain("").await, "ipn:100.0").await;
    let bytes = bundle("ipn:100.1", "ipn:200.1", 1, b"x").encode();
    let len = bytes.len() as u64;
    for (transfer, lengths) in (0u64..).zip([&[len - 1][..], &[len + 1], &[len, len], &[len]]) {
        let items = lengths.iter().flat_map(|len| [&[0, 0, 1, 0, 8][..], &len.to_be_bytes()].concat());
        let items: Vec<u8> = items.collect();
        let (items_len, (first, rest)) = ((items.len() as u32).to_be_bytes(), bytes.split_at(10));
        let start = [&[1, START][..], &transfer.to_be_bytes(), &items_len, &items, &10u64.to_be_bytes(), first];
        peer.0.get_mut().write_all(&start.concat()).await.unwrap();
        peer.next().await.unwrap();
        let expected = match lengths == [len] {
            true => Message::Ack { flags: END, transfer, len },
            false => Message::Refuse { reason: refusal::NOT_ACCEPTABLE, transfer },
        };
        assert_eq!(peer.segment(END, transfer, rest).await, Some(expected));
    }
}

#[tokio::test]
async fn by_default_a_bundle_for_another_peer_is_acknowledged_only_once_that_has_it() {
    let address = start(load(&settings_text("", "", ""), &[]).unwrap(), NODE.0, &SimDisk::new()).await;
    let (mut near, wind) = (Peer::join(address, "ipn:100.0").await, bundle("ipn:100.1", "ipn:200.3", 1, b"wind"));
    let refused = Some(Message::Refuse { reason: refusal::NO_RESOURCES, transfer: 1 });
    assert_eq!(near.segment(START | END, 1, &wind.encode()).await, refused);
    let mut far = Peer::join(address, "ipn:200.0").await;
    assert_eq!(far.collect().await.payload.data, b"wind");
    while near.segment(START | END, 1, &wind.encode()).await == refused {}
    near.hand_over(&wind).await;
}
