//! The HTTP interface: who may use it, its limits, and what it says to bad requests.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use embermesh_api::Refusal;
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_client::json::limits::{MAX_CONNECTIONS, MAX_JSON_BYTES, MAX_PAGES_UNDER_WAY};
use embermesh_client::{Address, Client, Error};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

use crate::rig::{Rig, envelope, eventually, reading};
use crate::shell::{attempt, run};

/// Sends the whole request before it reads, as simple clients do.
fn http(rig: &Rig, call: &str, body: &str) -> (u16, String) {
    let mut stream = UnixStream::connect(rig.path(1, "api.sock")).unwrap();
    let request = format!("{call} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.to_owned())
}

#[tokio::test]
async fn only_owner_and_group_can_open_the_socket() {
    let rig = Rig::new(&[Post]);
    let _post = rig.start(1, "").await;
    assert_eq!(fs::metadata(rig.path(1, "api.sock")).unwrap().permissions().mode() & 0o777, 0o660);
}

#[tokio::test]
async fn tcp_needs_the_token() {
    let rig = Rig::new(&[Post]);
    fs::write(rig.path(1, "token"), "correct-horse-battery\n").unwrap();
    fs::set_permissions(rig.path(1, "token"), Permissions::from_mode(0o600)).unwrap();
    let listen = rig.address(1).to_string();
    let _post = rig.start(1, &format!("[api.tcp]\nlisten = \"{listen}\"\ntoken_file = \"token\"")).await;

    for token in ["", "correct-horse-batter"] {
        let stranger = Client::new(Address::Tcp { host_and_port: listen.clone(), token: token.into() });
        assert_eq!(stranger.status().await.unwrap_err().problem().cause, "unauthorized");
    }
    assert!(run(&rig.path(1, ""), &format!("status --tcp {listen} --token-file token")).starts_with("node 1"));
}

#[tokio::test]
async fn a_bad_request_gets_its_cause_and_submits_nothing() {
    let rig = Rig::new(&[Sensor, Post]);
    let sensor = rig.start(1, "").await;
    let good = r#"{"to":2,"class":"reading","lifetime_s":60,"text":"x"}"#;
    let (one, batch) = ("POST /v1/messages", "POST /v1/batches");
    for (call, body, status, cause) in [
        (one, "{".to_owned(), 400, "bad_request"),
        (one, "[".repeat(100_000), 400, "bad_request"),
        (one, good.replace("text", "body"), 400, "bad_request"),
        (one, good.replace("text", "base64"), 400, "bad_request"),
        (one, good.replace("60", "-1"), 400, "bad_request"),
        (one, good.replace("60", "60,\"key\":\"\""), 400, "bad_request"),
        (one, good.replace("60", "1e12"), 400, "bad_lifetime"),
        (one, good.replace("reading", "task"), 403, "not_an_issuer"),
        (one, good.replace("reading", "control"), 400, "reserved_class"),
        (one, " ".repeat(MAX_JSON_BYTES + 1), 413, "request_too_large"),
        (batch, format!(r#"{{"messages":[{good},{}]}}"#, good.replace(":2", ":0")), 400, "bad_request"),
        ("POST /v1/files?to=2&class=task&lifetime_s=60", "x".repeat(2 << 20), 403, "not_an_issuer"),
        ("GET /v1/inbox?from=start", String::new(), 400, "bad_request"),
        ("GET /v1/messages/7", String::new(), 400, "bad_request"),
        ("GET /v1/messages/2-1-bulk-00c0ffee1234-7/body", String::new(), 404, "unknown_message"),
        ("GET /v1/messages", String::new(), 405, "no_such_call"),
    ] {
        let (got, problem) = http(&rig, call, &body);
        let problem: Value = serde_json::from_str(&problem).unwrap();
        assert_eq!(
            (got, &problem["cause"], &problem["retry"]),
            (status, &cause.into(), &false.into()),
            "{call}: {problem}"
        );
    }
    assert_eq!(sensor.client.status().await.unwrap().counters.accepted, 0);
    assert_eq!(http(&rig, one, good).0, 200);
}

#[tokio::test]
async fn many_oversized_requests_at_once_are_refused_within_a_memory_cap() {
    const CAP_BYTES: u64 = 96 << 20;
    let rig = Rig::new(&[Sensor, Post]);
    let sensor = rig.start(1, "").await;
    let cap = Rlimit { current: Some(CAP_BYTES), maximum: Some(CAP_BYTES) };
    prlimit(Some(Pid::from_child(&sensor.process.0)), Resource::Data, cap).unwrap();

    // Four times the cap in all.
    let bodies = [(" ".repeat(MAX_JSON_BYTES + 1), 413), ("[".repeat(MAX_JSON_BYTES), 400)];
    std::thread::scope(|scope| {
        for (body, status) in bodies.iter().cycle().take(96) {
            let rig = &rig;
            scope.spawn(move || assert_eq!(http(rig, "POST /v1/batches", body).0, *status));
        }
    });
    let results = sensor.client.submit_batch(vec![reading(2, b"still here")]).await.unwrap();
    assert!(results[0].is_ok());
}

#[tokio::test]
async fn a_caller_that_is_slow_to_send_a_body_which_is_not_needed_gets_its_reply() {
    let rig = Rig::new(&[Sensor, Post]);
    let sensor = rig.start(1, "").await;
    let id = sensor.client.submit(reading(2, b"x")).await.unwrap().id;
    let body = vec![b' '; MAX_JSON_BYTES + 1];
    for (call, status) in [("/v1/batches".to_owned(), b"413"), (format!("/v1/messages/{id}/cancel"), b"200")] {
        let (mut stream, mut start) = (UnixStream::connect(rig.path(1, "api.sock")).unwrap(), [0; 12]);
        write!(stream, "POST {call} HTTP/1.0\r\nContent-Length: {}\r\n\r\n", body.len()).unwrap();
        stream.read_exact(&mut start).unwrap();
        assert_eq!(&start[9..], status);
        stream.write_all(&body).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
}

#[tokio::test]
async fn a_full_store_says_so_and_says_to_retry() {
    let rig = Rig::new(&[Sensor, Post]);
    let sensor = rig.start(1, "storage_bytes = 131072").await;
    let results = sensor.client.submit_batch(vec![reading(2, &[b'x'; 300]); 1000]).await.unwrap();
    assert!(results[0].is_ok());
    assert_eq!(results[999], Err(Refusal::StoreFull));

    let refused = attempt(&rig.path(1, ""), &format!("send --to 2 --json {}", "x".repeat(2000)));
    assert_eq!(refused.status.code(), Some(75));
    assert_eq!(serde_json::from_slice::<Value>(&refused.stdout).unwrap()["cause"], "store_full");
}

#[tokio::test]
async fn an_upload_that_stops_short_gives_its_space_back() {
    let rig = Rig::new(&[Sensor, Post]);
    let sensor = rig.start(1, "storage_bytes = 20_000_000").await;
    let upload = |sent| sensor.client.upload(envelope(2, Class::Bulk), 4_000_000, std::io::Cursor::new(vec![7; sent]));
    for _ in 0..8 {
        eventually(async || matches!(upload(3_999_999).await.unwrap_err(), Error::Interrupted(_))).await;
    }
    eventually(async || upload(4_000_000).await.is_ok()).await;
    assert_eq!(sensor.client.status().await.unwrap().counters.accepted, 1);
}

#[tokio::test]
async fn a_connection_over_the_limit_is_told_to_come_back() {
    let rig = Rig::new(&[Post]);
    let _post = rig.start(1, "").await;
    let held: Vec<_> = (0..MAX_CONNECTIONS).map(|_| UnixStream::connect(rig.path(1, "api.sock")).unwrap()).collect();
    let (status, problem) = http(&rig, "GET /v1/status", "");
    assert_eq!(status, 503);
    assert!(problem.contains("too_many_connections"));
    drop(held);
    eventually(async || http(&rig, "GET /v1/status", "").0 == 200).await;
}

#[tokio::test]
async fn readers_that_take_no_reply_hold_only_a_few_pages() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, 100_000_000, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, 100_000_000, &[1])).await;
    http(&rig, "GET /v1/inbox", "");
    sensor.client.submit_batch(vec![reading(1, &[b'x'; 2000]); 1000]).await.unwrap();
    eventually(async || post.client.status().await.unwrap().inbox_unread == 1000).await;

    let mut stalled = Vec::new();
    while stalled.len() < MAX_PAGES_UNDER_WAY {
        let (mut stream, mut start) = (UnixStream::connect(rig.path(1, "api.sock")).unwrap(), [0; 512]);
        stream.write_all(b"GET /v1/inbox?wait_s=100 HTTP/1.0\r\n\r\n").unwrap();
        stream.read_exact(&mut start).unwrap();
        stalled.push(stream);
    }
    assert!(http(&rig, "GET /v1/inbox", "").1.contains("too_many_readers"));
    drop(stalled);
    eventually(async || http(&rig, "GET /v1/inbox", "").0 == 200).await;
}

#[tokio::test]
async fn metrics_carry_the_status() {
    let rig = Rig::new(&[Sensor, Post]);
    let sensor = rig.start(1, "").await;
    sensor.client.submit(reading(2, b"x")).await.unwrap();
    let (_, metrics) = http(&rig, "GET /metrics", "");
    for line in ["embermesh_accepted_total 1", "embermesh_owed_messages{class=\"reading\"} 1.0"] {
        assert!(metrics.lines().any(|it| it == line), "no {line} in {metrics}");
    }
}

#[tokio::test]
async fn every_call_in_the_openapi_document_exists() {
    let rig = Rig::new(&[Post]);
    let _post = rig.start(1, "").await;
    let text = http(&rig, "GET /v1/openapi.json", "").1;
    let document: Value = serde_json::from_str(&text).unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let call = format!("{} {}", method.to_uppercase(), path.replace("{id}", "2-1-task-00c0ffee1234-7"));
            let (status, reply) = http(&rig, &call, "");
            assert!(status == 200 || (status < 500 && !reply.contains("no_such_call")), "{call}: {reply}");
        }
    }
    for reference in text.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name} is not defined");
    }
}
