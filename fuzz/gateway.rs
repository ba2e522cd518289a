//! Reads the same bytes as each thing that a peer can send. Seed it with `crates/gateway/tests/vectors`.

#![no_main]

use std::sync::LazyLock;

use bytes::BytesMut;
use embermesh_gateway::bp::custody::{Claim, Signal};
use embermesh_gateway::bp::security::Keys;
use embermesh_gateway::bp::{Bundle, fragments};
use embermesh_gateway::tcpcl::message::Codec;
use tokio_util::codec::Decoder;

/// The public example keys of RFC 9173, A.3.
static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys {
    integrity: serde_json::from_str(r#"{"kty": "oct", "alg": "HS256", "k": "GisaKxorGisaKxorGisaKw"}"#).unwrap(),
    confidentiality: serde_json::from_str(r#"{"kty": "oct", "enc": "A128GCM", "k": "cXdlcnR5dWlvcGFzZGZnaA"}"#)
        .unwrap(),
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut stream = BytesMut::from(bytes);
    while let Ok(Some(_)) = Codec.decode(&mut stream) {}

    Claim::decode(bytes).ok();
    if let Ok(Some(signal)) = Signal::decode(bytes) {
        assert_eq!(Signal::decode(&signal.encode()), Ok(Some(signal)));
    }

    let Ok(bundle) = Bundle::decode(bytes) else { return };
    assert_eq!(Bundle::decode(&bundle.encode()).as_ref(), Ok(&bundle));
    // Endpoints are shown in the log.
    drop(format!("{} {}", bundle.primary.id.source, bundle.primary.destination));
    Claim::of(&bundle).ok();
    KEYS.open(bundle.clone()).ok();
    KEYS.protect(bundle.clone(), &bundle.primary.report_to).ok();
    let parts = bundle.encode_fragments(600).unwrap_or_default();
    fragments::join(parts.iter().filter_map(|part| Bundle::decode(part).ok()));
});
