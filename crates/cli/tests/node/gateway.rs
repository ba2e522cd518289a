//! The gateway with a real node.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::{Duration, SystemTime};

use embermesh_api::status::State;
use embermesh_api::{Entry, Envelope, Outcome, Sighting, Submission, Watch};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_client::Client;
use embermesh_gateway::bp::Bundle;
use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{BINARY, PATIENCE, Process, Rig, envelope, eventually, reading};

const FIRST: Watch = Watch { from: None, max_entries: 1, wait: PATIENCE };
const SMALL_SPOOL: &str = "spool_bytes = 1000000\nmax_bundle_bytes = 65536";
const BY_WAY_OF_NODE_1: &str =
    "socket = 'api.sock'\nspool = 'spool'\nexport.to = 'ipn:8.3'\ngateways = [{ node = 1, reaches = ['ipn:8'] }]";

/// Begins a TCPCL session as a peer with a number of one digit, with no keepalives and segments and transfers of 64 KiB.
fn dial(address: SocketAddr, peer: u8) -> Option<TcpStream> {
    let (mut stream, limit) = (TcpStream::connect(address).ok()?, 65_536u64.to_be_bytes());
    stream
        .write_all(
            &[&b"dtn!\x04\0\x07\0\0"[..], &limit, &limit, format!("\0\x07ipn:{peer}.0\0\0\0\0").as_bytes()].concat(),
        )
        .unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    Some(stream)
}

async fn session_with(rig: &Rig) -> TcpStream {
    session_as(rig, 8).await
}

/// With the gateway of node 1.
async fn session_as(rig: &Rig, peer: u8) -> TcpStream {
    let mut stream = None;
    eventually(async || {
        stream = dial(rig.address(1), peer);
        stream.is_some()
    })
    .await;
    let mut stream = stream.unwrap();
    stream.read_exact(&mut [0; 6 + 21 + "ipn:1.0".len() + 4]).unwrap();
    stream
}

fn contains(bundle: &[u8], text: &[u8]) -> bool {
    bundle.windows(text.len()).any(|bytes| bytes == text)
}

/// Returns the bundles that came before the one with `text`.
fn take_until(stream: &mut TcpStream, text: &[u8]) -> Vec<Vec<u8>> {
    std::iter::repeat_with(|| take_transfer(stream)).take_while(|bundle| !contains(bundle, text)).collect()
}

/// Takes fragments until it has every byte. They keep no order: a short last one passes the others.
fn take_file(stream: &mut TcpStream) -> Vec<u8> {
    let mut file = Vec::new();
    loop {
        let fragment = Bundle::decode(&take_transfer(stream)).unwrap();
        let (span, len) = fragment.span().unwrap();
        file.resize(len as usize, None);
        span.zip(fragment.payload.data).for_each(|(at, byte)| file[at as usize] = Some(byte));
        if let Some(whole) = file.iter().copied().collect() {
            return whole;
        }
    }
}

/// For the gateway of node 1, which exports everything to `ipn:8.0`.
fn settings_with_one_peer(rig: &Rig, more: &str) -> String {
    format!(
        "socket = 'api.sock'\nspool = 'spool'\nlisten = '{}'\nexport.to = 'ipn:8.3'\n{more}\n\
         peers = [{{ id = 'ipn:8.0', accept_from = ['127.0.0.1'], plaintext = true }}]",
        rig.address(1)
    )
}

/// Reads and acknowledges a transfer of one segment.
fn take_transfer(stream: &mut TcpStream) -> Vec<u8> {
    let (head, bundle) = read_transfer(stream);
    stream.write_all(&[&[2], &head[1..10], &head[14..]].concat()).unwrap();
    bundle
}

fn read_transfer(stream: &mut TcpStream) -> ([u8; 22], Vec<u8>) {
    let mut head = [0; 22];
    stream.read_exact(&mut head).unwrap();
    let mut bundle = vec![0; u64::from_be_bytes(head[14..].try_into().unwrap()) as usize];
    stream.read_exact(&mut bundle).unwrap();
    (head, bundle)
}

#[tokio::test]
async fn an_alert_passes_a_file_and_a_backlog_for_which_the_spool_has_no_room() {
    passes_a_file("", Class::Alert, Class::Reading, 1000).await;
}

#[tokio::test]
async fn a_reading_passes_a_file_that_is_larger_than_the_spool() {
    passes_a_file(", custody = true", Class::Reading, Class::Bulk, 10).await;
}

#[tokio::test]
async fn any_number_of_readings_pass_a_file_that_has_filled_the_spool() {
    passes_a_file("", Class::Reading, Class::Reading, 1500).await;
}

#[tokio::test]
async fn what_a_program_sends_from_another_gateways_node_is_exported() {
    let rig = Rig::new(&[Post, Sensor]);
    let _post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let other = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let _gateway = start_gateway(&rig, 1, settings_with_one_peer(&rig, "gateways = [{ node = 2 }]"));
    let mut session = session_with(&rig).await;
    for (class, body) in [(Class::Alert, &b"fire"[..]), (Class::Reading, b"wind"), (Class::Bulk, b"\x9fphoto")] {
        other.client.submit(Submission { envelope: envelope(1, class), body: body.to_vec() }).await.unwrap();
        take_until(&mut session, body);
    }
}

#[tokio::test]
async fn a_task_that_ends_while_it_waits_for_room_is_reported_expired() {
    let rig = Rig::new(&[Post, Post]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let issuer = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let _gateway = start_gateway(&rig, 1, settings_with_one_peer(&rig, SMALL_SPOOL));
    let large = Submission { envelope: envelope(1, Class::Task), body: vec![7; 60_000] };
    issuer.client.submit_batch(vec![large; 3]).await.unwrap();
    eventually(async || post.client.status().await.unwrap().inbox_unread == 3).await;
    let task = issuer.client.submit(brief_task(b"land")).await.unwrap().id;
    let is_final = |outcome: &Outcome| *outcome != Outcome::Overdue;
    eventually(async || has_report(&issuer.client, task, is_final).await).await;
    assert!(has_report(&issuer.client, task, |outcome| *outcome == Outcome::Expired).await);
}

#[tokio::test]
async fn tasks_pass_a_file_that_waits_for_room_in_order_and_never_late() {
    let rig = Rig::new(&[Post, Post]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let issuer = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    // Or the tasks would be entered before the file.
    post.client.watch_inbox(Watch { wait: Duration::ZERO, ..FIRST }).await.unwrap();
    issuer.client.submit(Submission { envelope: envelope(1, Class::Bulk), body: vec![7; 600_000] }).await.unwrap();
    eventually(async || post.client.status().await.unwrap().inbox_unread == 1).await;
    let tasks = vec![
        lasting(Class::Task, b"climb"),
        brief_task(b"drop"),
        lasting(Class::Task, b"turn"),
        lasting(Class::Task, b"land"),
    ];
    let ids: Vec<_> = issuer.client.submit_batch(tasks).await.unwrap().into_iter().map(|it| it.unwrap().id).collect();
    eventually(async || post.client.trace(ids[3]).await.unwrap().state != State::Unknown).await;
    let _gateway = start_gateway(&rig, 1, settings_with_one_peer(&rig, SMALL_SPOOL));
    eventually(async || has_report(&issuer.client, ids[1], |outcome| *outcome == Outcome::Expired).await).await;
    // It stays open, since closing a socket that has unread bytes drops the acknowledgements that it has yet to send.
    let mut session = session_with(&rig).await;
    let before = take_until(&mut session, b"land");
    assert!(matches!(&before[..], [first, second, ..] if contains(first, b"climb") && !contains(second, b"climb")));
    assert!(before.iter().any(|it| contains(it, b"turn")) && !before.iter().any(|it| contains(it, b"drop")));
    eventually(async || has_report(&issuer.client, ids[3], |outcome| *outcome == Outcome::Delivered).await).await;
}

#[tokio::test]
async fn a_task_that_ends_during_a_pause_of_the_gateway_is_not_exported() {
    let rig = Rig::new(&[Post, Post]);
    let _post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let issuer = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let gateway = start_gateway(&rig, 1, settings_with_one_peer(&rig, ""));
    let mut session = session_with(&rig).await;
    let first = issuer.client.submit(lasting(Class::Task, b"climb")).await.unwrap().id;
    take_until(&mut session, b"climb");
    eventually(async || has_report(&issuer.client, first, |outcome| *outcome == Outcome::Delivered).await).await;
    kill_process(Pid::from_child(&gateway.0), Signal::STOP).unwrap();
    let brief = issuer.client.submit(brief_task(b"drop")).await.unwrap().id;
    eventually(async || has_report(&issuer.client, brief, |_| true).await).await;
    // The node has left the time on the air out of its age.
    tokio::time::sleep(Duration::from_secs(2)).await;
    kill_process(Pid::from_child(&gateway.0), Signal::CONT).unwrap();
    issuer.client.submit(lasting(Class::Task, b"land")).await.unwrap();
    assert!(!take_until(&mut session, b"land").iter().any(|bundle| contains(bundle, b"drop")));
}

#[tokio::test]
async fn a_node_takes_no_batch_after_its_deadline() {
    let rig = Rig::new(&[Post, Post]);
    let post = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let submit = |deadline| post.client.submit_batch_before(Some(deadline), vec![brief_task(b"drop")]);
    submit(SystemTime::now() - Duration::from_secs(1)).await.unwrap_err();
    assert_eq!(post.client.status().await.unwrap().counters.accepted, 0);
    assert!(submit(SystemTime::now() + PATIENCE).await.unwrap()[0].is_ok());
}

#[tokio::test]
async fn a_gateway_that_waits_with_a_file_settles_its_nodes_doubts() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let settings = settings_with_one_peer(&rig, &format!("{SMALL_SPOOL}\nexport.bulk = 'ipn:7.4'"))
        .replace("peers = [", "peers = [{ id = 'ipn:7.0', accept_from = ['127.0.0.1'], plaintext = true }, ");
    let gateway = start_gateway(&rig, 1, settings);
    let mut session = session_with(&rig).await;
    let with_receipt = |class, body| Submission { envelope: Envelope { receipt: true, ..envelope(1, class) }, body };
    let is_delivered = async |id| has_report(&sensor.client, id, |outcome| *outcome == Outcome::Delivered).await;
    let body = [vec![7; 600_000], b"the end".to_vec()].concat();
    let file = sensor.client.submit(with_receipt(Class::Bulk, body.clone())).await.unwrap().id;
    eventually(async || post.client.status().await.unwrap().inbox_unread == 1).await;
    let early = sensor.client.submit(with_receipt(Class::Alert, b"smoke".to_vec())).await.unwrap().id;
    take_until(&mut session, b"smoke");
    eventually(async || is_delivered(early).await).await;

    // No call fails, so only the node's answers tell of the loss.
    kill_process(Pid::from_child(&gateway.0), Signal::STOP).unwrap();
    drop(post);
    fs::remove_dir_all(rig.path(1, "data")).unwrap();
    fs::create_dir(rig.path(1, "data")).unwrap();
    let fire = sensor.client.submit(with_receipt(Class::Alert, b"fire".to_vec())).await.unwrap().id;
    let _post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    kill_process(Pid::from_child(&gateway.0), Signal::CONT).unwrap();
    assert!(take_until(&mut session, b"fire").is_empty());
    eventually(async || is_delivered(fire).await).await;
    let mut session = session_as(&rig, 7).await;
    assert!(take_file(&mut session) == body);
    eventually(async || is_delivered(file).await).await;
}

#[tokio::test]
async fn kills_leave_no_gap_in_a_gateways_record() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let settings = settings_with_one_peer(&rig, "");
    for round in 0..30 {
        let _gateway = start_gateway(&rig, 1, settings.clone());
        let (mut session, text) = (session_with(&rig).await, format!("round {round}."));
        sensor.client.submit(reading(1, text.as_bytes())).await.unwrap();
        take_until(&mut session, text.as_bytes());
    }
    let _gateway = start_gateway(&rig, 1, settings);
    // The last kill may have hidden an acknowledgement.
    let mut session = session_with(&rig).await;
    sensor.client.submit(reading(1, b"last")).await.unwrap();
    take_until(&mut session, b"last");
    eventually(async || post.client.status().await.unwrap().inbox_unread == 0).await;
    let record = fs::read_to_string(rig.path(1, "spool/inbox.record")).unwrap();
    let last: serde_json::Value = record.lines().rev().find_map(|line| serde_json::from_str(line).ok()).unwrap();
    assert!(last["record"].is_object() && last["record"]["covers_s"].is_null(), "{last}");
}

fn brief_task(body: &[u8]) -> Submission {
    Submission {
        envelope: Envelope { lifetime: Duration::from_secs(5), ..envelope(1, Class::Task) },
        body: body.to_vec(),
    }
}

#[tokio::test]
async fn a_task_whose_peer_is_away_ends_expired_and_is_never_called_delivered() {
    let rig = Rig::new(&[Post, Post]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let issuer = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let _gateway = start_gateway(&rig, 1, settings_with_one_peer(&rig, ""));
    let tasks = vec![lasting(Class::Task, b"climb"), brief_task(b"drop"), lasting(Class::Task, b"land")];
    let ids: Vec<_> = issuer.client.submit_batch(tasks).await.unwrap().into_iter().map(|it| it.unwrap().id).collect();
    assert_eq!(final_outcome(&issuer.client, ids[1]).await, Outcome::Expired);
    assert_eq!(post.client.status().await.unwrap().counters.delivered, 0);
    issuer.client.cancel(ids[0]).await.unwrap();
    assert_eq!(final_outcome(&issuer.client, ids[0]).await, Outcome::Expired);
    assert!(take_until(&mut session_with(&rig).await, b"land").is_empty());
    assert_eq!(final_outcome(&issuer.client, ids[2]).await, Outcome::Delivered);
}

#[tokio::test]
async fn a_spool_that_is_restored_from_a_copy_loses_no_export_and_repeats_none() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let settings = settings_with_one_peer(&rig, "export.bulk = 'ipn:7.4'")
        .replace("peers = [", "peers = [{ id = 'ipn:7.0', accept_from = ['127.0.0.1'], plaintext = true }, ");
    let send = async |class, body| sensor.client.submit(lasting(class, body)).await.unwrap().id;
    let has_unread = async |count| post.client.status().await.unwrap().inbox_unread == count;
    let gateway = start_gateway(&rig, 1, settings.clone());
    // This stays at the head of the inbox.
    send(Class::Bulk, b"before the copy").await;
    eventually(async || has_unread(1).await).await;
    let gone = send(Class::Reading, b"gone").await;
    eventually(async || has_unread(2).await).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(gateway);
    copy_folder(&rig, "spool", "copy");

    let gateway = start_gateway(&rig, 1, settings.clone());
    let waiting = send(Class::Bulk, b"after the copy").await;
    take_until(&mut session_with(&rig).await, b"gone");
    assert_eq!(final_outcome(&sensor.client, gone).await, Outcome::Delivered);
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(gateway);
    copy_folder(&rig, "copy", "spool");

    let _gateway = start_gateway(&rig, 1, settings);
    assert_eq!(take_until(&mut session_as(&rig, 7).await, b"after the copy").len(), 1);
    assert_eq!(final_outcome(&sensor.client, waiting).await, Outcome::Delivered);
    send(Class::Reading, b"last").await;
    assert!(take_until(&mut session_with(&rig).await, b"last").is_empty());
}

#[tokio::test]
async fn a_spool_that_is_restored_from_a_copy_does_not_call_a_task_expired_that_its_peer_may_have() {
    let rig = Rig::new(&[Post, Post]);
    let _post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let issuer = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let start = || start_gateway(&rig, 1, settings_with_one_peer(&rig, ""));
    let gateway = start();
    drop(session_with(&rig).await);
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(gateway);
    copy_folder(&rig, "spool", "copy");
    let (gateway, mut session) = (start(), session_with(&rig).await);
    // The task's report must not wait for this, which stays at the head of the inbox.
    issuer.client.submit(lasting(Class::Reading, b"wind")).await.unwrap();
    read_transfer(&mut session);
    let task = issuer.client.submit(brief_task(b"drop")).await.unwrap().id;
    assert!(contains(&read_transfer(&mut session).1, b"drop"));
    drop(gateway);
    copy_folder(&rig, "copy", "spool");
    let _gateway = start();
    assert_eq!(final_outcome(&issuer.client, task).await, Outcome::InDoubt);
}

#[tokio::test]
async fn an_export_by_way_of_a_second_gateway_is_delivered_only_once_its_peer_has_it() {
    let rig = Rig::new(&[Post, Post, Post]);
    let far = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let _near = rig.start(2, &rig.radio(2, 20_000_000, &[1, 3])).await;
    let issuer = rig.start(3, &rig.radio(3, 20_000_000, &[2])).await;
    let _far = start_gateway(&rig, 1, settings_with_one_peer(&rig, "gateways = [{ node = 2 }]"));
    let _near = start_gateway(&rig, 2, BY_WAY_OF_NODE_1.into());
    let send = async |Submission { envelope, body }| {
        let envelope = Envelope { to: NodeId(2).into(), ..envelope };
        issuer.client.submit(Submission { envelope, body }).await.unwrap().id
    };
    let (alert, task) = (send(lasting(Class::Alert, b"fire")).await, send(brief_task(b"drop")).await);
    assert_eq!(final_outcome(&issuer.client, task).await, Outcome::Expired);
    assert!(!has_report(&issuer.client, alert, |_| true).await);
    assert_eq!(far.client.status().await.unwrap().counters.delivered, 0);
    assert!(take_until(&mut session_with(&rig).await, b"fire").is_empty());
    assert_eq!(final_outcome(&issuer.client, alert).await, Outcome::Delivered);
}

/// The gateway on `restarted`, if any, is down as the task is cancelled. Returns how the task ends.
async fn cancel_a_task_that_waits_at_a_second_gateway(restarted: Option<u32>) -> Outcome {
    let rig = Rig::new(&[Post, Post, Post]);
    let far = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let _near = rig.start(2, &rig.radio(2, 20_000_000, &[1, 3])).await;
    let issuer = rig.start(3, &rig.radio(3, 20_000_000, &[2])).await;
    let start = |node| match node {
        1 => start_gateway(&rig, 1, settings_with_one_peer(&rig, "gateways = [{ node = 2 }]")),
        _ => start_gateway(&rig, 2, BY_WAY_OF_NODE_1.into()),
    };
    let mut gateways = Vec::from([1, 2].map(|node| (node, start(node))));
    let task = |body: &[u8]| Submission { envelope: envelope(2, Class::Task), body: body.to_vec() };
    let cancelled = issuer.client.submit(task(b"drop")).await.unwrap().id;
    eventually(async || far.client.status().await.unwrap().inbox_unread == 1).await;
    tokio::time::sleep(Duration::from_secs(restarted.is_some().into())).await;
    gateways.retain(|&(node, _)| Some(node) != restarted);
    issuer.client.cancel(cancelled).await.unwrap();
    issuer.client.submit(task(b"land")).await.unwrap();
    gateways.extend(restarted.map(|node| (node, start(node))));
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(take_until(&mut session_with(&rig).await, b"land").is_empty(), "the cancelled task has left");
    final_outcome(&issuer.client, cancelled).await
}

#[tokio::test]
async fn a_task_that_is_cancelled_while_it_waits_at_a_second_gateway_does_not_leave() {
    assert_eq!(cancel_a_task_that_waits_at_a_second_gateway(None).await, Outcome::Expired);
}

#[tokio::test]
async fn nor_does_it_leave_or_hold_up_the_next_if_either_gateway_restarts() {
    for node in [1, 2] {
        assert_eq!(cancel_a_task_that_waits_at_a_second_gateway(Some(node)).await, Outcome::InDoubt);
    }
}

#[tokio::test]
async fn an_old_copy_of_the_spool_holds_up_no_task_for_a_second_gateway() {
    let rig = Rig::new(&[Post, Post, Post]);
    let far = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let near = rig.start(2, &rig.radio(2, 20_000_000, &[1, 3])).await;
    let issuer = rig.start(3, &rig.radio(3, 20_000_000, &[2])).await;
    let _far = start_gateway(&rig, 1, settings_with_one_peer(&rig, "gateways = [{ node = 2 }]"));
    let start = || start_gateway(&rig, 2, BY_WAY_OF_NODE_1.into());
    let task = |body: &[u8]| Submission { envelope: envelope(2, Class::Task), body: body.to_vec() };
    let gateway = start();
    let first = issuer.client.submit(task(b"climb")).await.unwrap().id;
    eventually(async || far.client.status().await.unwrap().inbox_unread == 1).await;
    drop(gateway);
    assert!(Command::new("cp").arg("-a").args([rig.path(2, "spool"), rig.path(2, "copy")]).status().unwrap().success());

    let (gateway, mut session) = (start(), session_with(&rig).await);
    take_until(&mut session, b"climb");
    assert_eq!(final_outcome(&issuer.client, first).await, Outcome::Delivered);
    eventually(async || near.client.status().await.unwrap().reports_unread == 0).await;
    drop(gateway);
    fs::remove_dir_all(rig.path(2, "spool")).unwrap();
    fs::rename(rig.path(2, "copy"), rig.path(2, "spool")).unwrap();

    let _gateway = start();
    issuer.client.submit(task(b"land")).await.unwrap();
    assert!(take_until(&mut session, b"land").is_empty());
}

fn lasting(class: Class, body: &[u8]) -> Submission {
    Submission { envelope: Envelope { receipt: true, ..envelope(1, class) }, body: body.to_vec() }
}

fn copy_folder(rig: &Rig, from: &str, to: &str) {
    fs::remove_dir_all(rig.path(1, to)).ok();
    assert!(Command::new("cp").arg("-a").args([rig.path(1, from), rig.path(1, to)]).status().unwrap().success());
}

async fn final_outcome(source: &Client, id: MessageId) -> Outcome {
    let finals = [Outcome::Delivered, Outcome::Expired, Outcome::InDoubt];
    eventually(async || has_report(source, id, |outcome| finals.contains(outcome)).await).await;
    let reports = source.watch_reports(Watch { max_entries: 10_000, ..FIRST }).await.unwrap().items.into_iter();
    reports.map(|(report, _)| report).find(|it| it.id == id && finals.contains(&it.outcome)).unwrap().outcome
}

async fn has_report(source: &Client, id: MessageId, is_meant: impl Fn(&Outcome) -> bool) -> bool {
    let reports =
        source.watch_reports(Watch { from: None, max_entries: 10_000, wait: Duration::ZERO }).await.unwrap().items;
    reports.iter().any(|(report, _)| report.id == id && is_meant(&report.outcome))
}

fn start_gateway(rig: &Rig, node: u32, settings: String) -> Process {
    let path = rig.path(node, "gateway.toml");
    fs::write(&path, settings).unwrap();
    Process(Command::new(BINARY).arg("gateway").arg("--settings").arg(path).spawn().unwrap())
}

/// Files go to a peer that is down, and `class` goes to one that is up.
async fn passes_a_file(peer_settings: &str, class: Class, backlog: Class, count: usize) {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let early = Submission { envelope: envelope(1, Class::Alert), body: b"smoke".to_vec() };
    let early = sensor.client.submit(early).await.unwrap().id;
    eventually(async || post.client.watch_inbox(FIRST).await.is_ok_and(|view| !view.items.is_empty())).await;
    let file = Submission { envelope: envelope(1, Class::Bulk), body: vec![7; 1_200_000] };
    sensor.client.submit(file).await.unwrap();
    eventually(async || post.client.status().await.unwrap().inbox_unread == 2).await;
    let peer = |node, more| format!("{{ id = 'ipn:{node}.0', accept_from = ['127.0.0.1'], plaintext = true{more} }}");
    let settings = format!(
        "socket = 'api.sock'\nspool = 'spool'\nspool_bytes = 1000000\nmax_bundle_bytes = 20000\nlisten = '{}'\n\
         export = {{ to = 'ipn:7.3', {class} = 'ipn:8.3' }}\npeers = [{}, {}]",
        rig.address(1),
        peer(7, peer_settings),
        peer(8, "")
    );
    sensor
        .client
        .submit_batch(vec![Submission { envelope: envelope(1, backlog), body: b"smoke=4".to_vec() }; count])
        .await
        .unwrap();
    eventually(async || post.client.status().await.unwrap().inbox_unread > count as u64 + 1).await;
    let fire = Submission { envelope: Envelope { receipt: true, ..envelope(1, class) }, body: b"fire".to_vec() };
    let fire = sensor.client.submit(fire).await.unwrap().id;
    let _gateway = start_gateway(&rig, 1, settings);

    let mut session = session_with(&rig).await;
    take_until(&mut session, b"fire");
    eventually(async || has_report(&sensor.client, fire, |outcome| *outcome == Outcome::Delivered).await).await;
    // The first alert is acknowledged only if its peer is the one that is up.
    let is_early = |seen: &Sighting| matches!(&seen.entry, Entry::Message(message) if message.id == early);
    let waits = async || {
        let head = post.client.watch_inbox(FIRST).await.unwrap().items;
        head.iter().any(|(seen, _)| is_early(seen) && !seen.is_acknowledged)
    };
    eventually(async || waits().await == (class != Class::Alert)).await;
}
