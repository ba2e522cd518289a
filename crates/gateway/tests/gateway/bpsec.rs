use embermesh_bundle::Class;
use embermesh_gateway::agent::{Rejection, Sender};
use embermesh_gateway::bp::security::Keys;
use embermesh_gateway::bp::{Bundle, CreationTimestamp, ReasonCode, Type};
use hardy_bpv7::bpsec::key::KeySet;
use hardy_bpv7::builder::Builder;
use hardy_bpv7::bundle::ParsedBundle;
use hardy_bpv7::crc::CrcType;

use crate::rig::*;

pub const VECTORS: [&[u8]; 4] = [
    include_bytes!("../vectors/rfc9173-a1.cbor"),
    include_bytes!("../vectors/rfc9173-a2.cbor"),
    include_bytes!("../vectors/rfc9173-a3.cbor"),
    include_bytes!("../vectors/rfc9173-a4.cbor"),
];
const PLAINTEXT: &[u8] = b"Ready to generate a 32-byte payload";
pub const HS256: &str = r#"{"kty": "oct", "alg": "HS256", "k": "GisaKxorGisaKxorGisaKw"}"#;
pub const A256GCM: &str = r#"{"kty": "oct", "enc": "A256GCM", "k": "cXdlcnR5dWlvcGFzZGZnaHF3ZXJ0eXVpb3Bhc2RmZ2g"}"#;
const BOTH_KEYS: &str = "integrity_key = 'sign.jwk'\nconfidentiality_key = 'seal.jwk'";

fn keys(integrity: Option<&str>, confidentiality: Option<&str>) -> Keys {
    let parse = |text| serde_json::from_str(text).unwrap();
    Keys { integrity: integrity.map(parse), confidentiality: confidentiality.map(parse) }
}

pub fn vector_keys() -> [Keys; 4] {
    [
        keys(Some(&HS256.replace("HS256", "HS512")), None),
        keys(None, Some(r#"{"kty": "oct", "alg": "A128KW", "enc": "A128GCM", "k": "YWJjZGVmZ2hpamtsbW5vcA"}"#)),
        keys(Some(HS256), Some(r#"{"kty": "oct", "enc": "A128GCM", "k": "cXdlcnR5dWlvcGFzZGZnaA"}"#)),
        keys(Some(&HS256.replace("HS256", "HS384")), Some(A256GCM)),
    ]
}

fn rig_with_keys_for_the_first_peer() -> Rig {
    Rig::with(load(&settings_text("", BOTH_KEYS, ""), &[("sign.jwk", HS256), ("seal.jwk", A256GCM)]).unwrap())
}

#[test]
fn the_vectors_of_rfc_9173_open_and_encode_to_the_same_bytes() {
    for (vector, keys) in VECTORS.into_iter().zip(vector_keys()) {
        let bundle = Bundle::decode(vector).unwrap();
        assert_eq!(bundle.encode(), vector);
        let opened = keys.open(bundle).unwrap();
        assert_eq!(opened.payload.data, PLAINTEXT);
        assert!(opened.extensions.iter().all(|block| block.kind == Type::BundleAge));
    }
}

#[test]
fn no_changed_bit_in_a_vector_changes_the_payload_unnoticed() {
    for (vector, keys) in VECTORS.into_iter().zip(vector_keys()) {
        for bit in 0..vector.len() * 8 {
            let mut changed = vector.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            let opened = Bundle::decode(&changed).and_then(|bundle| keys.open(bundle));
            assert!(opened.is_err() || opened.unwrap().payload.data == PLAINTEXT, "bit {bit}");
        }
    }
}

#[test]
fn a_signed_age_block_is_verified_although_the_payload_is_not_signed() {
    let mut bundle = Bundle::decode(VECTORS[2]).unwrap();
    bundle.extensions.iter_mut().find(|block| block.kind == Type::BundleAge).unwrap().data = vec![0];
    assert_eq!(vector_keys()[2].open(bundle).unwrap_err().reason, ReasonCode::FailedSecurityOperation);
}

#[test]
fn a_peer_with_keys_must_use_them() {
    let mut rig = rig_with_keys_for_the_first_peer();
    let plain = bundle("ipn:100.1", "ipn:41.3", 1, b"secret");
    let mut send = |keys: Keys| rig.receive(0, &keys.protect(plain.clone(), &eid("ipn:100.0")).unwrap());
    let reason = |outcome| if let Err(Rejection::Unacceptable(cause)) = outcome { Some(cause.reason) } else { None };
    assert_eq!(reason(send(keys(None, None))), Some(ReasonCode::MissingSecurityOperation));
    assert_eq!(reason(send(keys(Some(HS256), None))), Some(ReasonCode::MissingSecurityOperation));
    assert_eq!(
        reason(send(keys(None, Some(&A256GCM.replace("cXdl", "AAAA"))))),
        Some(ReasonCode::FailedSecurityOperation)
    );
    send(keys(Some(HS256), Some(A256GCM))).unwrap();
    assert_eq!(rig.bodies_sent_to_mesh(), [b"secret"]);
}

#[test]
fn a_protected_bundle_survives_being_cut_into_fragments() {
    let mut sender = rig_with_keys_for_the_first_peer();
    sender.export(&delivery(Class::Bulk, 0, 5000), 0, payload(5000)).unwrap();
    let fragments = sender.sent_within(0, 1500);
    assert!(fragments.len() > 1 && !payload(5000).starts_with(&fragments[0].payload.data));

    let text = settings_text("", "", BOTH_KEYS);
    let mut receiver = Rig::with(load(&text, &[("sign.jwk", HS256), ("seal.jwk", A256GCM)]).unwrap());
    fragments.iter().rev().for_each(|fragment| receiver.receive(1, fragment).unwrap());
    assert_eq!(receiver.sent_to(0)[0].payload.data, payload(5000));
}

#[test]
fn without_keys_security_passes_through_intact_but_no_ciphertext_reaches_an_application() {
    let mut rig = Rig::new("", "", r#"reaches = ["ipn:1"]"#);
    rig.agent.receive(Sender::Peer(0), VECTORS[2]).unwrap();
    rig.wait(HOUR / 60);
    assert_eq!(vector_keys()[2].open(rig.sent_to(1).remove(0)).unwrap().payload.data, PLAINTEXT);

    let sealed =
        keys(None, Some(A256GCM)).protect(bundle("ipn:100.1", "ipn:41.3", 1, b"x"), &eid("ipn:100.0")).unwrap();
    rig.receive(0, &sealed).unwrap_err();
}

pub const OTHER_HS256: &str = r#"{"kty": "oct", "alg": "HS256", "k": "AAAAAAAAAAAAAAAAAAAAAA"}"#;

fn rig_with(first_peer: &str, second_peer: &str) -> Rig {
    let files = [("sign.jwk", HS256), ("seal.jwk", A256GCM)];
    Rig::with(load(&settings_text("", first_peer, second_peer), &files).unwrap())
}

fn signed_with(key: &str) -> Bundle {
    keys(Some(key), None).protect(bundle("ipn:300.1", "ipn:200.1", 1, b"signed"), &eid("ipn:300.0")).unwrap()
}

#[test]
fn a_signed_bundle_reaches_a_keyed_peer_with_its_signature() {
    let mut sender = rig_with("", BOTH_KEYS);
    sender.receive(0, &signed_with(OTHER_HS256)).unwrap();
    let mut receiver = rig_with(BOTH_KEYS, "");
    receiver.receive(0, &sender.sent_to(1)[0]).unwrap();
    let opened = keys(Some(OTHER_HS256), None).open(receiver.sent_to(1).remove(0)).unwrap();
    assert_eq!(opened.payload.data, b"signed");

    let mut sender = rig_with("", "integrity_key = 'sign.jwk'");
    sender.receive(0, &signed_with(HS256)).unwrap();
    keys(Some(HS256), None).open(sender.sent_to(1).remove(0)).unwrap();
}

#[test]
fn a_peers_own_wrong_signature_is_refused_even_when_encrypted() {
    let sealed =
        keys(Some(OTHER_HS256), Some(A256GCM)).protect(bundle("ipn:100.1", "ipn:41.3", 1, b"x"), &eid("ipn:100.0"));
    rig_with(BOTH_KEYS, "").receive(0, &sealed.unwrap()).unwrap_err();
}

#[test]
fn a_bundle_that_cannot_be_protected_is_refused_or_kept_and_never_acknowledged_and_deleted() {
    let encrypted = keys(None, Some(A256GCM)).protect(bundle("ipn:300.1", "ipn:200.1", 1, b"x"), &eid("ipn:300.0"));
    for (settings, awkward) in
        [("integrity_key = 'sign.jwk'", signed_with(OTHER_HS256)), (BOTH_KEYS, encrypted.unwrap())]
    {
        let mut rig = rig_with("", settings);
        let Err(Rejection::Unacceptable(cause)) = rig.receive(0, &awkward) else { panic!("it was taken") };
        assert_eq!(cause.reason, ReasonCode::ConflictingSecurityOperation);

        rig.carry(&awkward.encode(), HOUR / 60, HOUR);
        assert_eq!(rig.sent_to(1), []);
        rig.wait(HOUR / 60);
        rig.restart_with(load(&settings_text("", "", ""), &[]).unwrap());
        assert_eq!(rig.sent_to(1)[0].payload, awkward.payload);
    }
}

#[test]
fn opening_gives_a_crc_to_what_was_protected_and_leaves_any_other_primary_block_alone() {
    let parse = |bytes: &[u8]| ParsedBundle::parse_with_keys(bytes, &KeySet::EMPTY).unwrap().bundle;
    for (index, (vector, keys)) in VECTORS.into_iter().zip(vector_keys()).enumerate() {
        let opened = parse(&keys.open(Bundle::decode(vector).unwrap()).unwrap().encode());
        assert_ne!(opened.blocks[&1].crc_type, CrcType::None);
        assert_eq!(opened.crc_type != CrcType::None, index == 2, "only the third has a signed primary block");
    }
    let builder = Builder::new(eid("ipn:100.1"), eid("ipn:200.1")).with_crc_type(CrcType::CRC16_X25);
    let (_, bytes) = builder.with_payload(b"x"[..].into()).build(CreationTimestamp::now()).unwrap();
    let (original, keys) = (Bundle::decode(&bytes).unwrap(), keys(Some(HS256), None));
    let opened = keys.open(keys.protect(original.clone(), &eid("ipn:100.0")).unwrap()).unwrap();
    assert_eq!(opened.primary, original.primary);
}

#[test]
fn the_library_is_given_no_signature_to_compare_and_no_changed_bit_passes_the_gateways_own_check() {
    use hardy_bpv7::bpsec::key::{KeySource, Operation};
    for key in [HS256.to_owned(), HS256.replace("HS256", "HS512+A128KW")] {
        let keys = keys(Some(&key), None);
        assert!(keys.key(&eid("ipn:100.0"), &[Operation::Verify]).is_none());
        let signed = keys.protect(bundle("ipn:100.1", "ipn:41.3", 1, b"x"), &eid("ipn:100.0")).unwrap();
        keys.open(signed.clone()).unwrap();
        let changes: [fn(&mut Bundle); 4] = [
            |it| it.payload.data[0] ^= 1,
            |it| it.payload.flags.must_replicate ^= true,
            |it| it.primary.flags.do_not_fragment ^= true,
            |it| {
                let signature = it.extensions.iter_mut().find(|block| block.kind == Type::BlockIntegrity).unwrap();
                *signature.data.last_mut().unwrap() ^= 1;
            },
        ];
        for change in changes {
            let mut forged = signed.clone();
            change(&mut forged);
            assert_eq!(keys.open(forged).unwrap_err().reason, ReasonCode::FailedSecurityOperation);
        }
    }
}

#[test]
fn the_limit_on_a_class_is_for_the_decrypted_payload() {
    for (to, limit) in [("ipn:41.1", 64 << 10), ("ipn:41.2", 2 << 10)] {
        for (len, is_cut) in [(limit, false), (limit, true), (limit + 1, false), (limit + 1, true)] {
            let text = settings_text("", "confidentiality_key = 'seal.jwk'\nclasses = ['task', 'alert']", "");
            let mut rig = Rig::with(load(&text, &[("seal.jwk", A256GCM)]).unwrap());
            let plain = bundle("ipn:100.1", to, 1, &payload(len));
            let sealed = keys(None, Some(A256GCM)).protect(plain, &eid("ipn:100.0")).unwrap();
            let transfers = if is_cut { sealed.encode_fragments(limit / 2).unwrap() } else { vec![sealed.encode()] };
            let is_taken = transfers.iter().all(|bytes| rig.agent.receive(Sender::Peer(0), bytes).is_ok());
            assert_eq!(
                (is_taken, rig.sent_to_mesh().len()),
                (len == limit, usize::from(len == limit)),
                "{len} {is_cut}"
            );
        }
    }
}
