//! Seeded property tests of everything that reads a peer's bytes.

use bytes::BytesMut;
use embermesh_gateway::agent::Sender;
use embermesh_gateway::bp::custody::{CUSTODY_BLOCK, Claim, Counter, Signal};
use embermesh_gateway::bp::{Bundle, HopInfo, MAX_BLOCKS, MAX_HEADER_BYTES, Type, fragments};
use embermesh_gateway::tcpcl::message::{Codec, Init, MAX_SEGMENT_BYTES, Message, Segment};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tokio_util::codec::{Decoder, Encoder};

use crate::bpsec::{VECTORS, vector_keys};
use crate::rig::*;

fn any_bundle() -> impl Strategy<Value = Bundle> {
    let to = prop::sample::select(&["ipn:41.3", "ipn:200.1", "ipn:300.1", "ipn:9.0", "dtn://x/y", "ipn:5.6.7"][..]);
    (to, any::<u64>(), vec(any::<u8>(), 0..2000), any::<Option<(u8, u64)>>(), any::<bool>()).prop_map(
        |(to, number, payload, extras, reports)| {
            let mut bundle = bundle("ipn:100.1", to, number, &payload);
            bundle.primary.flags.delete_report_requested = reports;
            if let Some((count, number)) = extras {
                bundle.set(Type::HopCount, &HopInfo { limit: 100, count: count.into() });
                bundle.set(CUSTODY_BLOCK, &Claim { number, sequence_id: count.into(), custodian: eid("ipn:100.0") });
            }
            bundle
        },
    )
}

fn any_signal() -> impl Strategy<Value = Signal> {
    vec((0..3u64, prop_oneof![0..40u64, 0..u64::MAX], any::<bool>()), 0..40).prop_map(|claims| {
        let mut signal = Signal::default();
        for (id, number, accepted) in claims {
            signal.add(if id == 0 { Counter::Destination(eid("ipn:1.2")) } else { Counter::Id(id) }, number, accepted);
        }
        signal
    })
}

fn any_message() -> impl Strategy<Value = Message> {
    prop_oneof![
        (0..4u8, any::<u64>(), vec(any::<u8>(), 0..300)).prop_map(|(flags, transfer, data)| {
            Message::Segment(Segment {
                flags,
                transfer,
                data: data.into(),
                needs_extension: false,
                announced_len: None,
            })
        }),
        any::<(u8, u64, u64)>().prop_map(|(flags, transfer, len)| Message::Ack { flags, transfer, len }),
        any::<(u8, u64)>().prop_map(|(reason, transfer)| Message::Refuse { reason, transfer }),
        Just(Message::Keepalive),
        any::<(bool, u8)>().prop_map(|(reply, reason)| Message::Terminate { reply, reason }),
        any::<(u8, u8)>().prop_map(|(reason, message_type)| Message::Reject { reason, message_type }),
        any::<(u16, u64, u64, String)>().prop_map(
            |(keepalive_s, segment_limit_bytes, transfer_limit_bytes, node_id)| {
                Message::Init(Init {
                    keepalive_s,
                    segment_limit_bytes,
                    transfer_limit_bytes,
                    node_id,
                    needs_extension: false,
                })
            }
        ),
    ]
}

fn encode_all(messages: &[Message]) -> Vec<u8> {
    let mut out = BytesMut::new();
    messages.iter().for_each(|message| Codec.encode(message.clone(), &mut out).unwrap());
    out.to_vec()
}

/// Well-formed bytes with a few replaced, inserted or removed, which gets deeper than noise does.
fn damaged(good: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let huge = Just([&[0x1b][..], &[0xff; 8]].concat());
    let edit = (any::<Index>(), 0..3usize, prop_oneof![4 => vec(any::<u8>(), 0..3), 1 => huge]);
    (good, vec(edit, 0..3)).prop_map(|(mut bytes, edits)| {
        for (place, removed, added) in edits {
            let start = place.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + removed), added);
        }
        bytes
    })
}

/// A bundle with no CRCs, so that damage to its fields gets past the decoder.
fn bare_bundle() -> impl Strategy<Value = Vec<u8>> {
    (prop::sample::select(&[41u32, 200, 300, 9][..]), 0..4u8, 0..3u8, any_signal()).prop_map(
        |(node, kind, offset, signal)| {
            use hardy_cbor::encode::{Bytes, emit, emit_array};
            let (to, from) = (eid(&format!("ipn:{node}.3")), eid("ipn:100.1"));
            emit_array(None, |blocks| {
                match kind {
                    0 => blocks.emit(&(7, 1, 0, &to, &from, &from, (0, 1), 60_000, offset * 2, 6)),
                    1 => blocks.emit(&(7, 2, 0, &to, &from, &from, (0, 1), 60_000)),
                    _ => blocks.emit(&(7, 0x7_4040, 0, &to, &from, &from, (u64::from(offset) << 62, 1), 60_000)),
                }
                blocks.emit(&(7, 2, 0, 0, Bytes(&emit(&offset).0)));
                blocks.emit(&(10, 3, 0, 0, Bytes(&emit(&(9, 1)).0)));
                blocks.emit(&(13, 4, 1, 0, Bytes(&emit(&(5, 0, &from)).0)));
                blocks.emit(&(1, 1, 0, 0, Bytes(&if kind == 1 { signal.encode() } else { vec![1, 2] })));
            })
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(9171), failure_persistence: None, ..Default::default() })]

    #[test]
    fn bundles_decode_to_what_was_encoded(bundle in any_bundle()) {
        prop_assert_eq!(Bundle::decode(&bundle.encode()), Ok(bundle));
    }

    #[test]
    fn fragments_fit_their_limit_and_join_to_the_original(bundle in any_bundle(), limit in 400..1000usize) {
        prop_assume!(!bundle.payload.data.is_empty());
        let parts = bundle.clone().encode_fragments(limit).unwrap();
        prop_assert!(parts.iter().all(|part| part.len() <= limit));
        prop_assert_eq!(fragments::join(parts.iter().map(|part| Bundle::decode(part).unwrap())), Some(bundle));
    }

    #[test]
    fn a_damaged_secure_bundle_is_refused_or_decodes_for_good(bytes in damaged(prop::sample::select(&VECTORS[..]).prop_map(Vec::from))) {
        if let Ok(bundle) = Bundle::decode(&bytes) {
            prop_assert_eq!(Bundle::decode(&bundle.encode()), Ok(bundle.clone()));
            vector_keys().iter().for_each(|keys| drop(keys.open(bundle.clone())));
        }
    }

    #[test]
    fn whatever_a_peer_sends_only_sound_bundles_come_out(inputs in vec(damaged(bare_bundle()), 1..12)) {
        let mut rig = Rig::new("status_reports = true\nmax_bundle_bytes = 9000\nspool_bytes = 500000", "", "custody = true");
        inputs.iter().for_each(|bytes| drop(rig.agent.receive(Sender::Peer(0), bytes)));
        for _ in 0..2 {
            let sent = [rig.sent_to(0), rig.sent_within(1, 400)].concat();
            prop_assert!(sent.iter().all(|bundle| bundle.age().is_some_and(|age| age < bundle.primary.lifetime)));
            prop_assert!(rig.sent_to_mesh().len() <= inputs.len());
            rig.lose_power();
            rig.wait(HOUR);
        }
    }

    #[test]
    fn custody_signals_decode_to_what_was_encoded(signal in any_signal()) {
        prop_assert_eq!(Signal::decode(&signal.encode()), Ok(Some(signal)));
    }

    #[test]
    fn a_damaged_signal_is_refused_or_decodes_for_good(bytes in damaged(any_signal().prop_map(|signal| signal.encode()))) {
        if let Ok(Some(signal)) = Signal::decode(&bytes) {
            prop_assert_eq!(Signal::decode(&signal.encode()), Ok(Some(signal)));
        }
    }

    #[test]
    fn session_messages_decode_however_the_stream_is_split(messages in vec(any_message(), 0..8), step in 1..50usize) {
        let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
        for part in encode_all(&messages).chunks(step) {
            buffer.extend_from_slice(part);
            decoded.extend(std::iter::from_fn(|| Codec.decode(&mut buffer).unwrap()));
        }
        prop_assert_eq!(decoded, messages);
    }

    #[test]
    fn a_damaged_stream_never_makes_the_decoder_wait_for_much(bytes in damaged(vec(any_message(), 1..4).prop_map(|it| encode_all(&it)))) {
        let mut buffer = BytesMut::from(&[bytes, vec![0; 2 * MAX_SEGMENT_BYTES]].concat()[..]);
        while let Ok(message) = Codec.decode(&mut buffer) {
            prop_assert!(message.is_some() || buffer.len() < MAX_SEGMENT_BYTES);
            if message.is_none() {
                break;
            }
        }
    }
}

#[test]
fn bundles_beyond_the_limits_on_blocks_size_and_nesting_are_refused() {
    let with_blocks = |count: usize, len: usize| {
        let mut bundle = bundle("ipn:100.1", "ipn:41.3", 1, b"x");
        (0..count as u64).for_each(|kind| bundle.set(Type::Unrecognised(200 + kind), &"x".repeat(len)));
        Bundle::decode(&bundle.encode())
    };
    assert!(with_blocks(MAX_BLOCKS - 3, 1).is_ok() && with_blocks(MAX_BLOCKS - 2, 1).is_err());
    assert!(with_blocks(1, MAX_HEADER_BYTES - 200).is_ok() && with_blocks(1, MAX_HEADER_BYTES).is_err());
    for opening in [0x81, 0x9f, 0xbf, 0xc1, 0x5f] {
        assert!(Bundle::decode(&[vec![0x9f], vec![opening; 1 << 20]].concat()).is_err());
        assert!(Signal::decode(&[vec![0x82, 1], vec![opening; 60_000]].concat()).is_err());
    }
}

#[test]
fn a_failed_crc_is_refused() {
    let mut bytes = bundle("ipn:100.1", "ipn:41.3", 1, b"payload").encode();
    *bytes.iter_mut().rfind(|byte| **byte == b'y').unwrap() = b'Y';
    assert!(Bundle::decode(&bytes).is_err());
}
