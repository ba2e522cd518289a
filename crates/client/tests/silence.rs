//! What a caller is told when the node gives no answer. The node is a script, and the time is virtual.

use std::io::{BufRead, BufReader, Read as _, Write};
use std::os::unix::net::UnixListener;
use std::time::Duration;

use embermesh_api::{Entry, Envelope, Read, Submission};
use embermesh_bundle::{Class, NodeId};
use embermesh_client::Client;
use tokio::time::{Instant, timeout};

/// From the fixture of 0.3.0.
const BOOKING: &str = "3-1-reading-1668c831bb95-1.13.84a08095176095a76b3df2c074806a04";

/// Answers each request with the next reply, and the rest with the last. An empty one closes the connection.
fn node(replies: Vec<(u16, String)>) -> (tempfile::TempDir, Client) {
    let folder = tempfile::tempdir().unwrap();
    let (listener, client) =
        (UnixListener::bind(folder.path().join("s")).unwrap(), Client::unix(folder.path().join("s")));
    std::thread::spawn(move || {
        for (number, stream) in listener.incoming().enumerate() {
            let mut stream = BufReader::new(stream.unwrap());
            let head: Vec<_> = (&mut stream).lines().map_while(|line| line.ok().filter(|it| !it.is_empty())).collect();
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            let (status, body) = &replies[number.min(replies.len() - 1)];
            if !body.is_empty() {
                let head = format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}", body.len());
                write!(stream.get_mut(), "{head}\r\n\r\n{body}").unwrap();
            }
        }
    });
    (folder, client)
}

async fn send_through(replies: &[(u16, &str)]) -> embermesh_client::Error {
    let id = BOOKING.split('.').next().unwrap();
    let booked = (200, format!(r#"{{"results": [{{"id": "{id}", "booking": "{BOOKING}"}}]}}"#));
    let (_folder, client) = node([booked].into_iter().chain(replies.iter().map(|&(at, it)| (at, it.into()))).collect());
    let (to, class, lifetime) = (NodeId(1), Class::Reading, Duration::from_secs(60));
    let envelope = Envelope {
        to: to.into(),
        class,
        lifetime,
        key: None,
        booking: None,
        receipt: false,
        age: Duration::ZERO,
        may_be_older: false,
    };
    client.send(&mut Submission { envelope, body: b"smoke".to_vec() }).await.unwrap_err()
}

#[tokio::test]
async fn a_refusal_does_not_hide_an_earlier_try_that_may_have_been_accepted() {
    let refusal = (400, r#"{"cause": "revoked_node", "message": "revoked", "retry": false}"#);
    let full = (503, r#"{"cause": "store_full", "message": "full", "retry": true}"#);
    assert!(!send_through(&[full]).await.may_have_taken_effect());
    for silence in [(0, ""), (502, "<h1>Bad Gateway</h1>")] {
        let error = send_through(&[silence, full, refusal]).await;
        assert!(error.is_unanswered() && error.may_have_taken_effect(), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_on_a_dead_connection_ends_but_not_before_its_wait() {
    let folder = tempfile::tempdir().unwrap();
    let deaf = UnixListener::bind(folder.path().join("s")).unwrap();
    let (client, wait, began) = (Client::unix(folder.path().join("s")), Duration::from_secs(600), Instant::now());
    // A paused clock jumps while the connection is being made, unless a blocking task runs.
    let connecting = tokio::task::spawn_blocking(move || deaf.accept().unwrap());
    let read = timeout(2 * wait, client.inbox(Read { from: None, max_entries: 1, wait })).await;
    assert!(read.expect("it waited for ever").unwrap_err().is_unanswered());
    assert!(began.elapsed() > wait);
    drop(connecting);
}

/// A page with one entry for a task. `more` has further fields of the page.
fn page(kind: &str, more: &str) -> (u16, String) {
    let (id, next) = ("1-3-task-00c0ffee1234-0", "00c0ffee1234.0.1");
    let entry = format!(r#""id": "{id}", "source": 1, "class": "task", "next": "{next}", "kind": {kind}"#);
    let rest = r#""follows_on": true, "uptime_s": 1, "wants_record": false"#;
    (200, format!(r#"{{"entries": [{{{entry}}}], "next": "{next}", {rest}{more}}}"#))
}

fn task(age_s: f64) -> String {
    format!(r#""message", "bytes": 0, "base64": "", "hops": 1, "age_s": {age_s}, "lifetime_s": 3600"#)
}

#[tokio::test]
async fn a_page_is_asked_for_again_if_its_task_may_have_ended_on_the_way() {
    for (age_s, is_skipped) in [(0.0, false), (3_599.999_999, true)] {
        let (_folder, client) = node(vec![page(&task(age_s), ""), page(r#""skipped""#, "")]);
        let page = client.inbox(Read { from: None, max_entries: 1, wait: Duration::ZERO }).await.unwrap();
        assert_eq!(matches!(page.items[0].0, Entry::Skipped(_)), is_skipped);
    }
}

#[tokio::test]
async fn the_wait_at_the_node_does_not_age_a_page_but_counts_only_as_far_as_it_was_asked_for() {
    for (wait_s, waited_s, is_skipped) in [(600, 600, false), (600, 0, true), (0, 600, true)] {
        let first = page(&task(3_599.999_999), &format!(r#", "waited_s": {waited_s}"#));
        let (_folder, client) = node(vec![first, page(r#""skipped""#, "")]);
        let page = client.inbox(Read { from: None, max_entries: 1, wait: Duration::from_secs(wait_s) }).await.unwrap();
        assert_eq!(matches!(page.items[0].0, Entry::Skipped(_)), is_skipped, "{wait_s}, {waited_s}");
    }
}
