use std::fs;
use std::os::unix::fs::PermissionsExt;

use embermesh_gateway::Settings;
use embermesh_gateway::routes::Hop;

use crate::rig::*;

#[test]
fn each_mistake_is_named() {
    let good = settings_text("", "", "");
    let cases = [
        (good.replace("plaintext = true", ""), "peer ipn:100.0: set either tls_name or plaintext"),
        (good.replace("plaintext = true", "tls_name = 'a.example'"), "needs a [tls] table"),
        (good.replace("ipn:200.0", "ipn:100.0"), "listed twice"),
        (good.replace("ipn:100.8", "ipn:41.3"), "no peer or other gateway reaches ipn:41.3"),
        (good.replace("ipn:1-50", "ipn:9.0"), "gateway.toml:5"),
        (settings_text("", "connect = 'ion.example'", ""), "HOST:PORT"),
        (settings_text("", "custardy = true", ""), "unknown field `custardy`"),
        (settings_text("spool_bytes = 1000", "", ""), "spool_bytes must be at least"),
        (settings_text("", "integrity_key = 'absent.jwk'", ""), "absent.jwk"),
    ];
    for (text, expected) in cases {
        let message = load(&text, &[]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_file_from_a_windows_editor_loads() {
    load(&format!("\u{feff}{}", settings_text("", "", "").replace('\n', "\r\n")), &[]).unwrap();
}

#[test]
fn a_bad_key_is_refused_without_being_quoted() {
    let text = settings_text("", "confidentiality_key = 'key.jwk'", "");
    for key in [r#"{"kty": "oct", "enc": "A256GCM", "k": "c2VjcmV0"}"#, r#""c2VjcmV0""#] {
        let message = load(&text, &[("key.jwk", key)]).unwrap_err().to_string();
        assert!(message.contains("key.jwk") && !message.contains("c2VjcmV0"), "{message}");
    }
}

#[test]
fn a_key_that_others_can_read_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let [settings, key] = ["gateway.toml", "key.jwk"].map(|name| folder.path().join(name));
    fs::write(&settings, settings_text("", "integrity_key = 'key.jwk'", "")).unwrap();
    fs::write(&key, "{}").unwrap();
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(Settings::load(&settings).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn the_smallest_set_of_nodes_decides_the_route() {
    let settings = load(&settings_text("", "reaches = ['*']", "reaches = ['ipn:40-45', 'dtn://ops']"), &[]).unwrap();
    let routes = settings.routes(Some(NODE));
    let hops =
        ["ipn:9.0", "ipn:39.3", "ipn:41.3", "dtn://ops/inbox", "ipn:51.1"].map(|to| routes.hop(&eid(to)).unwrap());
    assert_eq!(hops, [Hop::Own, Hop::Application, Hop::Peer(1), Hop::Peer(1), Hop::Peer(0)]);
}

#[test]
fn every_documented_kind_of_key_works() {
    let (short, long) = ("A".repeat(22), "A".repeat(43));
    let kinds = [
        ("integrity", r#""alg": "HS512""#, &long),
        ("integrity", r#""alg": "HS256+A128KW""#, &short),
        ("integrity", r#""alg": "HS384+A256KW""#, &long),
        ("confidentiality", r#""enc": "A128GCM""#, &short),
        ("confidentiality", r#""enc": "A256GCM", "alg": "A128KW""#, &short),
        ("confidentiality", r#""enc": "A128GCM", "alg": "A256KW""#, &long),
    ];
    for (role, kind, secret) in kinds {
        let key = format!(r#"{{"kty": "oct", {kind}, "k": "{secret}"}}"#);
        let settings = load(&settings_text("", &format!("{role}_key = 'key.jwk'"), ""), &[("key.jwk", &key)]).unwrap();
        assert!(!settings.peers[0].keys.is_empty());
    }
}
