//! The test plays the node's part.

use std::cell::RefCell;
use std::sync::Arc;

use embermesh_api as api;
use embermesh_api::{Delivery, Entry, Page, Position, Refusal, Reply, Request, RequestId, Submission};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Role};
use embermesh_lab::EventKind::{self, *};
use embermesh_lab::sim::Harness;
use embermesh_lab::{Application, Failure, Log, Msg, Script, after};
use embermesh_workload::Traffic;

const POST: NodeId = NodeId(1);
const SENSOR: NodeId = NodeId(2);

/// The sensor sends the post one reading a second from `first_s`.
fn script(first_s: f64, bytes: u64, count: u64) -> Arc<Script> {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor]);
    let kind = Class::Reading;
    workload.traffic = vec![Traffic {
        at_s: first_s,
        from: SENSOR,
        to: POST,
        kind,
        bytes,
        lifetime_s: 60.0,
        count,
        every_s: 1.0,
        group: None,
    }];
    Arc::new(Script::new(workload))
}

fn started(script: &Arc<Script>, node: NodeId) -> Application {
    let mut application = Application::new(script, node);
    application.start_clock(Instant::ZERO);
    application
}

fn at(t_s: f64) -> Instant {
    after(Instant::ZERO, t_s)
}

fn id(seq: u64) -> MessageId {
    MessageId { flow: FlowId { destination: POST, source: SENSOR, class: Class::Reading, epoch: Epoch::new(9) }, seq }
}

fn position(index: usize) -> Position {
    format!("000000000009.0.{index}").parse().unwrap()
}

/// Bookings are answered at once, by a real node.
fn requests(application: &mut Application, t_s: f64) -> Vec<(RequestId, Request)> {
    thread_local!(static NODE: RefCell<Harness> = RefCell::new(Harness::unpacked(&[Role::Post, Role::Sensor])));
    let mut requests = Vec::new();
    while let Some((call, request)) = application.poll_request(at(t_s)) {
        if let Request::Book(_) = request {
            let reply = NODE.with_borrow_mut(|mesh| mesh.call(SENSOR.0, request));
            application.handle_reply(at(t_s), call, reply, &mut Log::default());
        } else {
            requests.push((call, request));
        }
    }
    requests
}

fn accepted(seqs: std::ops::Range<u64>) -> Reply {
    Reply::Submitted(seqs.map(|seq| Ok(api::Accepted { id: id(seq), is_repeat: false, outcome: None })).collect())
}

fn submit(application: &mut Application, t_s: f64) -> Option<(RequestId, Vec<Submission>)> {
    let batch = |(call, request)| if let Request::Submit(batch) = request { Some((call, batch)) } else { None };
    requests(application, t_s).into_iter().find_map(batch)
}

fn booked(batch: &[Submission]) -> Vec<u64> {
    batch.iter().map(|submission| submission.envelope.booking.unwrap().id().seq).collect()
}

fn page(entries: Vec<Entry>) -> Reply {
    let next = position(entries.len());
    Reply::Inbox(Page {
        items: entries.into_iter().zip((1..).map(position)).collect(),
        next,
        continuity: Default::default(),
    })
}

fn message(seq: u64, len: usize, body: Option<Vec<u8>>) -> Entry {
    Entry::Message(Delivery {
        id: id(seq),
        len: len as u64,
        body,
        hops: 3,
        lifetime: std::time::Duration::from_secs(600),
        later_start: None,
        source_date_s: None,
        prior_age: None,
        name: None,
        health: None,
        age: Default::default(),
        may_be_older: false,
    })
}

fn rows(script: &Script, log: Log) -> Vec<(EventKind, Option<Msg>, f64)> {
    log.into_record(script, Vec::new()).events.iter().map(|event| (event.kind, event.msg, event.value)).collect()
}

#[test]
fn a_submit_is_retried_each_second_in_order_under_the_same_booking() {
    let (script, mut log) = (script(1.0, 300, 2), Log::default());
    let sensor = &mut started(&script, SENSOR);
    let (call, _) = submit(sensor, 1.0).unwrap();
    sensor.handle_reply(at(1.5), call, Reply::Submitted(vec![Err(Refusal::StoreFull)]), &mut log);
    assert!(submit(sensor, 2.0).is_none());
    assert_eq!(sensor.poll_deadline(), Some(at(2.5)));

    let (call, batch) = submit(sensor, 2.5).unwrap();
    assert_eq!(booked(&batch), [0]);
    sensor.handle_failure(at(2.5), call, Failure::Unanswered);
    let (call, batch) = submit(sensor, 3.5).unwrap();
    assert_eq!(booked(&batch), [0]);
    sensor.handle_reply(at(3.5), call, accepted(0..1), &mut log);
    assert_eq!(booked(&submit(sensor, 3.5).unwrap().1), [1]);
    assert_eq!(rows(&script, log), [(Refused, Some(0), 0.0), (Accepted, Some(0), 2.5)]);
}

#[test]
fn only_the_backlog_is_sent_before_the_clock_starts_and_its_times_are_negative() {
    let (script, mut log) = (script(-2.0, 300, 4), Log::default());
    let sensor = &mut Application::new(&script, SENSOR);
    let (call, batch) = submit(sensor, 7.0).unwrap();
    assert_eq!((booked(&batch), sensor.backlog_is_loaded()), (vec![0, 1], false));
    sensor.handle_reply(at(8.0), call, accepted(0..2), &mut log);
    assert!(sensor.backlog_is_loaded() && submit(sensor, 9.0).is_none());

    sensor.start_clock(at(10.0));
    log.start_clock(at(10.0));
    assert_eq!(booked(&submit(sensor, 10.0).unwrap().1), [2]);
    assert_eq!((log.events()[0].t_s, log.events()[0].value), (-2.0, -3.0));
}

#[test]
fn deliveries_are_named_by_their_bytes_and_skips_by_an_id_learnt_later_and_elsewhere() {
    let (script, mut here, mut there) = (script(0.0, 300, 2), Log::default(), Log::default());
    let (sensor, post) = (&mut started(&script, SENSOR), &mut started(&script, POST));
    let (call, batch) = submit(sensor, 1.0).unwrap();
    let (body, mut spoilt) = (batch[1].body.clone(), batch[1].body.clone());
    spoilt[299] ^= 1;
    let entries = vec![Entry::Skipped(id(0)), message(1, 300, Some(body)), message(1, 300, Some(spoilt))];
    let (read, _) = requests(post, 1.0)[0];
    post.handle_reply(at(2.0), read, page(entries), &mut here);
    assert!(matches!(requests(post, 2.0)[..], [(_, Request::ReadInbox(read))] if read.from == Some(position(3))));

    sensor.handle_reply(at(3.0), call, accepted(0..2), &mut there);
    there.merge(serde_json::from_str(&serde_json::to_string(&here).unwrap()).unwrap());
    assert_eq!(rows(&script, there)[..3], [(Skipped, Some(0), 0.0), (Delivered, Some(1), 3.0), (Delivered, None, 3.0)]);
}

#[test]
fn given_bodies_are_compared_and_equal_ones_are_told_apart_by_id() {
    let mut workload = script(0.0, 300, 3).workload.clone();
    workload.bodies = ["41.5 C", "41.5 C", "42.0 C"].map(Vec::from).into_iter().collect();
    let (script, mut log) = (Arc::new(Script::new(workload)), Log::default());
    let (sensor, post) = (&mut started(&script, SENSOR), &mut started(&script, POST));
    let (call, batch) = submit(sensor, 2.0).unwrap();
    assert_eq!(batch[2].body, b"42.0 C");
    sensor.handle_reply(at(2.0), call, accepted(0..3), &mut log);
    let handed = [(1, "41.5 C"), (0, "41.5 C"), (2, "41.5 C"), (2, "42.1 C"), (2, "42.0 C")];
    let (read, _) = requests(post, 3.0)[0];
    post.handle_reply(
        at(3.0),
        read,
        page(handed.map(|(seq, body)| message(seq, 6, Some(body.into()))).into()),
        &mut log,
    );
    let named: Vec<_> = rows(&script, log)[3..].iter().map(|&(_, msg, _)| msg).collect();
    assert_eq!(named, [Some(1), Some(0), None, None, Some(2)]);
}

#[test]
fn a_large_body_goes_in_chunks_and_is_acknowledged_only_once_it_is_all_read() {
    let (script, mut log) = (script(0.0, 600_000, 1), Log::default());
    let (sensor, post) = (&mut started(&script, SENSOR), &mut started(&script, POST));
    let mut file = Vec::new();
    while file.len() < 600_000 {
        let (call, request) = requests(sensor, 0.0).pop().unwrap();
        if let Request::ContinueUpload { bytes, .. } = request {
            file.extend(bytes);
        }
        let reply = if file.len() < 600_000 { Reply::Uploading(id(0)) } else { accepted(0..1) };
        sensor.handle_reply(at(0.0), call, reply, &mut log);
    }

    let mut served = false;
    while log.delivered_count() == 0 {
        let (call, request) = requests(post, 1.0).remove(0);
        let reply = match request {
            Request::ReadBody { offset, .. } => {
                Reply::Body(file[offset as usize..].iter().copied().take(99_999).collect())
            }
            _ if !std::mem::replace(&mut served, true) => page(vec![message(0, file.len(), None)]),
            early => panic!("{early:?}"),
        };
        post.handle_reply(at(1.0), call, reply, &mut log);
    }
    assert_eq!(rows(&script, log), [(Accepted, Some(0), 0.0), (Delivered, Some(0), 3.0)]);
}

#[test]
fn an_application_that_is_down_loses_its_replies_and_reads_again_from_where_it_was() {
    let (script, mut log) = (script(0.0, 300, 1), Log::default());
    let post = &mut started(&script, POST);
    let (read, _) = requests(post, 0.0)[0];
    post.set_down(true);
    post.handle_reply(at(1.0), read, page(vec![Entry::Skipped(id(0))]), &mut log);
    assert!(log.events().is_empty());
    assert!(matches!(requests(post, 1.0)[..], [(_, Request::HangUp(_)), (_, Request::HangUp(call))] if call == read));
    post.set_down(false);
    assert!(matches!(requests(post, 2.0)[0].1, Request::ReadInbox(read) if read.from.is_none()));
}
