use std::collections::VecDeque;

use embermesh_api::{Delivery, Outcome, Refusal, Report};
use embermesh_bundle::{Class, NodeId};
use embermesh_gateway::agent::{Rejection, Sender, Transferred};
use embermesh_gateway::bp::{Bundle, CreationTimestamp, DTN_EPOCH_UNIX_MS, Eid, HopInfo, Id, ReasonCode, Type};
use hardy_bpv7::dtn_time::DtnTime;

use crate::rig::*;

fn reason<T: std::fmt::Debug>(outcome: Result<T, Rejection>) -> ReasonCode {
    match outcome {
        Err(Rejection::Unacceptable(cause)) => cause.reason,
        other => panic!("{other:?} is not a final refusal"),
    }
}

fn asking_for_reports(mut bundle: Bundle) -> Bundle {
    let flags = &mut bundle.primary.flags;
    (flags.receipt_report_requested, flags.forward_report_requested) = (true, true);
    (flags.delivery_report_requested, flags.delete_report_requested) = (true, true);
    bundle
}

#[test]
fn a_bundle_becomes_a_message_of_its_services_class_with_the_lifetime_that_is_left() {
    let mut rig = Rig::new("", "", "");
    let mut reading = bundle("ipn:100.1", "ipn:41.3", 1, b"wind");
    reading.set_age(600 * SECOND);
    rig.receive(0, &reading).unwrap();
    rig.wait(60 * SECOND);
    let [(_, sent)] = &rig.sent_to_mesh()[..] else { panic!("one message") };
    assert_eq!(
        (sent.envelope.to, sent.envelope.class, &sent.body[..]),
        (NodeId(41).into(), Class::Reading, &b"wind"[..])
    );
    assert_eq!(sent.envelope.lifetime, HOUR - 660 * SECOND);
}

#[test]
fn a_message_expands_to_the_same_bundle_every_time() {
    let export = || {
        let mut rig = Rig::new("", "", "");
        rig.export(&delivery(Class::Reading, 7, 4), 0, b"wind".to_vec()).unwrap();
        rig.wait(SECOND);
        rig.sent_to(0).remove(0)
    };
    let sent = export();
    assert_eq!((&sent.primary.id.source, &sent.primary.destination), (&eid("ipn:41.3"), &eid("ipn:100.7")));
    let left = sent.primary.lifetime - sent.age().unwrap();
    assert_eq!((left, sent.hops().map(|hops| hops.count)), (744 * HOUR - 6 * SECOND, Some(1)));
    assert_eq!(sent.block(Type::PreviousNode).unwrap().data, [0x82, 2, 0x82, 9, 0]);
    assert_eq!(sent.payload.data, b"wind");
    assert_eq!(sent, export());
}

#[test]
fn an_alert_overtakes_readings_and_files() {
    let mut rig = Rig::new("", "", "");
    for (class, len) in [(Class::Bulk, 100_000), (Class::Reading, 300), (Class::Alert, 300)] {
        rig.export(&delivery(class, 0, len), 0, payload(len)).unwrap();
    }
    let sources: Vec<_> = rig.sent_to(0).into_iter().map(|sent| sent.primary.id.source.to_string()).collect();
    assert_eq!(sources, ["ipn:41.2", "ipn:41.3", "ipn:41.4"]);
}

#[test]
fn a_bundle_crosses_the_mesh_whole_and_older_by_its_time_there() {
    let mut near = Rig::new("", "", "");
    let mut original = bundle("ipn:100.1", "ipn:300.1", 1, b"across");
    original.set(Type::HopCount, &HopInfo { limit: 5, count: 1 });
    original.set(Type::Unrecognised(200), &[1, 2, 3]);
    near.receive(0, &original).unwrap();
    let [(_, sent)] = &near.sent_to_mesh()[..] else { panic!("one message") };
    assert_eq!(sent.envelope.to, NodeId(20).into());

    let mut far = Rig::with(
        load(&settings_text("", "", "").replace("ipn:300", "ipn:400").replace("ipn:200", "ipn:300"), &[]).unwrap(),
    );
    far.agent.receive(Sender::Gateway { transit: 90 * SECOND, left: HOUR }, &sent.body).unwrap();
    let [arrived] = &far.sent_to(1)[..] else { panic!("one bundle") };
    assert_eq!((&arrived.primary, &arrived.payload), (&original.primary, &original.payload));
    assert_eq!(arrived.block(Type::Unrecognised(200)), original.block(Type::Unrecognised(200)));
    assert_eq!((arrived.age(), arrived.hops().map(|hops| hops.count)), (Some(90 * SECOND), Some(3)));
}

#[test]
fn a_peer_reaches_only_what_the_settings_allow() {
    let mut rig = Rig::new("", "", r#"classes = ["task"]"#);
    let mut send = |peer, to| rig.receive(peer, &bundle("ipn:100.1", to, 1, b"x"));
    for to in ["ipn:41.1", "ipn:41.2", "ipn:41.0", "ipn:41.5", "ipn:9.3"] {
        assert_eq!(reason(send(0, to)), ReasonCode::DestinationEndpointIDUnavailable, "{to}");
    }
    for to in ["ipn:51.3", "ipn:100.2", "ipn:7.41.3", "dtn://elsewhere/x", "dtn:none"] {
        assert_eq!(reason(send(0, to)), ReasonCode::NoKnownRouteToDestinationFromHere, "{to}");
    }
    send(1, "ipn:41.1").unwrap();
    rig.agent
        .receive(Sender::Gateway { transit: SECOND, left: HOUR }, &bundle("ipn:300.1", "ipn:41.1", 2, b"x").encode())
        .unwrap();
    assert_eq!(rig.sent_to_mesh().len(), 1);
}

#[test]
fn a_bundle_past_its_lifetime_or_hop_limit_goes_no_further() {
    let mut rig = Rig::new("", "", "");
    let mut aged = bundle("ipn:100.1", "ipn:200.1", 1, b"x");
    aged.set_age(HOUR);
    assert_eq!(reason(rig.receive(0, &aged)), ReasonCode::LifetimeExpired);

    let created = DtnTime::new((rig.now.wall_ms - DTN_EPOCH_UNIX_MS) as u64 - 3_600_000);
    let id = Id {
        source: eid("ipn:100.1"),
        timestamp: CreationTimestamp::from_parts(Some(created), 0),
        fragment_info: None,
    };
    let dated = Bundle::new(id, eid("ipn:200.1"), Eid::Null, HOUR, Vec::new());
    assert_eq!(reason(rig.receive(0, &dated)), ReasonCode::LifetimeExpired);

    let mut travelled = bundle("ipn:100.1", "ipn:200.1", 2, b"x");
    travelled.set(Type::HopCount, &HopInfo { limit: 3, count: 4 });
    assert_eq!(reason(rig.receive(0, &travelled)), ReasonCode::HopLimitExceeded);
    travelled.set(Type::HopCount, &HopInfo { limit: 3, count: 3 });
    rig.receive(0, &travelled).unwrap();
    assert_eq!(rig.sent_to(1), []);
}

#[test]
fn a_bundle_with_neither_a_creation_time_nor_an_age_is_refused() {
    let mut ageless = bundle("ipn:100.1", "ipn:200.3", 1, b"x");
    ageless.extensions.clear();
    assert_eq!(reason(Rig::new("", "", "").receive(0, &ageless)), ReasonCode::BlockUnintelligible);
}

#[test]
fn what_was_committed_survives_a_power_cut_and_a_copy_is_passed_on_only_once() {
    let mut rig = Rig::new("", "", "");
    let file = bundle("ipn:100.1", "ipn:41.4", 1, &payload(3_000_000));
    rig.receive(0, &file).unwrap();
    assert!(rig.agent.next_for_mesh().is_empty(), "nothing leaves before it is on disk");
    rig.wait(SECOND);
    rig.lose_power();
    rig.receive(1, &file).unwrap();
    assert!(rig.bodies_sent_to_mesh() == [payload(3_000_000)]);
    rig.wait(SECOND);
    rig.lose_power();
    rig.receive(0, &file).unwrap();
    assert!(rig.sent_to_mesh().is_empty());
}

#[test]
fn a_submission_repeated_after_a_crash_has_the_same_key() {
    let mut rig = Rig::new("", "", "");
    (1..=2).for_each(|number| rig.receive(0, &bundle("ipn:100.1", "ipn:41.3", number, b"x")).unwrap());
    let keys =
        |rig: &mut Rig| rig.sent_to_mesh().into_iter().map(|(_, it)| it.envelope.key.unwrap()).collect::<Vec<_>>();
    let first = keys(&mut rig);
    rig.lose_power();
    assert_eq!(keys(&mut rig), first);
    assert_ne!(first[0], first[1]);
}

#[test]
fn a_jump_in_the_date_deletes_no_reading_but_lets_no_stale_task_run() {
    let mut rig = Rig::new("", r#"classes = ["task", "reading"]"#, "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 1, b"task")).unwrap();
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.3", 2, b"reading")).unwrap();
    rig.wait(SECOND);
    rig.now.wall_ms += 3 * 86_400_000;
    rig.lose_power();
    assert_eq!(rig.bodies_sent_to_mesh(), [b"reading"]);
}

#[test]
fn a_full_node_delays_one_lane_and_keeps_its_order() {
    let mut rig = Rig::new("", "", "");
    for (number, to) in [(1, "ipn:41.3"), (2, "ipn:41.3"), (3, "ipn:42.3"), (4, "ipn:42.3")] {
        rig.receive(0, &bundle("ipn:100.1", to, number, &[number as u8])).unwrap();
    }
    rig.wait(SECOND);
    let refuse = |(ticket, it): (_, embermesh_api::Submission)| {
        (
            ticket,
            Err(if it.envelope.to == NodeId(41).into() {
                Refusal::StoreFull
            } else {
                Refusal::TooLarge { limit_bytes: 0 }
            }),
        )
    };
    let batch = rig.agent.next_for_mesh();
    rig.agent.submitted(batch.into_iter().map(refuse));
    assert_eq!(rig.bodies_sent_to_mesh(), [[4]], "only the first refusal in a lane is about its message");
    rig.wait(SECOND);
    assert_eq!(rig.bodies_sent_to_mesh(), [[1], [2]]);
    rig.wait(SECOND);
    assert_eq!(rig.bodies_sent_to_mesh(), [[3]]);
}

#[test]
fn a_peer_that_fills_its_share_is_refused_and_takes_no_room_from_others() {
    let mut rig = Rig::new("max_bundle_bytes = 20000\nspool_bytes = 1000000", "", "");
    let flood = |number| bundle("ipn:100.1", "ipn:200.1", number, &payload(10_000));
    let taken = (0..).take_while(|&number| rig.receive(0, &flood(number)).is_ok()).count();
    assert!((10..=20).contains(&taken), "{taken}");
    assert_eq!(rig.receive(0, &flood(99)), Err(Rejection::Full));
    rig.receive(1, &bundle("ipn:200.1", "ipn:41.3", 1, b"x")).unwrap();
    rig.export(&delivery(Class::Reading, 0, 1), 0, vec![0]).unwrap();
    assert_eq!(rig.sent_to(1).len(), taken);
    rig.receive(0, &flood(99)).unwrap();
}

#[test]
fn a_bundle_is_sent_again_after_a_cut_or_a_refusal() {
    let mut rig = Rig::new("", "", "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", 1, b"x")).unwrap();
    for how in [Transferred::Interrupted, Transferred::RefusedForNow, Transferred::NotAcceptable] {
        rig.wait(5 * SECOND);
        let ticket = rig.agent.next_for_peer(1, usize::MAX).unwrap().ticket;
        rig.agent.transferred(1, ticket, how);
    }
    rig.wait(600 * SECOND);
    assert_eq!(rig.sent_to(1).len(), 1);
}

#[test]
fn fragments_join_in_any_order_with_overlaps_across_a_restart() {
    let whole = bundle("ipn:100.1", "ipn:41.4", 1, &payload(10_000));
    let cut = |limit| whole.clone().encode_fragments(limit).unwrap();
    let mut rig = Rig::new("", "", "");
    cut(1000).iter().skip(1).step_by(2).rev().for_each(|it| _ = rig.agent.receive(Sender::Peer(0), it).unwrap());
    assert!(rig.sent_to_mesh().is_empty());
    rig.lose_power();
    cut(3000).iter().rev().for_each(|it| _ = rig.agent.receive(Sender::Peer(1), it).unwrap());
    assert_eq!(rig.bodies_sent_to_mesh(), [payload(10_000)]);
    cut(700).iter().for_each(|it| _ = rig.agent.receive(Sender::Peer(0), it).unwrap());
    assert!(rig.sent_to_mesh().is_empty());
}

#[test]
fn fragments_of_more_than_the_limit_are_refused_at_once() {
    let mut rig = Rig::new("max_bundle_bytes = 5000", "", "");
    let first = bundle("ipn:100.1", "ipn:41.4", 1, &payload(5001)).encode_fragments(1000).unwrap().remove(0);
    assert_eq!(reason(rig.agent.receive(Sender::Peer(0), &first)), ReasonCode::DepletedStorage);
}

#[test]
fn a_file_is_cut_to_fit_both_the_gateways_limit_and_the_peers() {
    let mut rig = Rig::new("max_bundle_bytes = 40000", "", "");
    let (file, message) = (payload(100_000), delivery(Class::Bulk, 0, 100_000));
    let step = rig.agent.export_step_bytes(Class::Bulk, message.len) as usize;
    for (part, offset) in file.chunks(step).zip((0..).step_by(step)) {
        rig.export(&message, offset, part.to_vec()).unwrap();
    }
    assert_eq!(joined(rig.sent_within(0, 9000)), file);
}

#[test]
fn status_reports_are_off_by_default() {
    let mut rig = Rig::new("", "", "");
    rig.receive(0, &asking_for_reports(bundle("ipn:100.1", "ipn:41.3", 1, b"x"))).unwrap();
    assert_eq!(rig.sent_to_mesh().len(), 1);
    assert_eq!(rig.sent_to(0), []);
}

#[test]
fn status_reports_wait_for_room_on_the_spools_disk() {
    no_status_report_is_lost_on_a_full_disk(|_| ());
}

#[test]
fn status_reports_that_wait_for_room_outlast_a_restart() {
    no_status_report_is_lost_on_a_full_disk(Rig::lose_power);
}

fn no_status_report_is_lost_on_a_full_disk(between_batches: fn(&mut Rig)) {
    let mut rig = Rig::new("status_reports = true", "", "");
    rig.disk.set_size_limit(Some(3_000_000));
    let reading = |number| asking_for_reports(bundle("ipn:100.1", "ipn:41.3", number, &payload(300)));
    let taken = (0..).take_while(|&number| rig.receive(0, &reading(number)).is_ok()).count();
    let (mut seqs, mut unread, mut reports) = (0.., VecDeque::new(), 0);
    // The peer takes no report until the disk has long been full of them.
    for round in 0..200 {
        rig.wait(SECOND);
        between_batches(&mut rig);
        let batch = rig.agent.next_for_mesh();
        let bookings = (&mut seqs).map(|seq| Ok(booking_of(message_id(9, 41, Class::Reading, seq))));
        let batch = rig.agent.booked(batch, bookings);
        let sent: Vec<_> = batch.iter().map(|(ticket, it)| (*ticket, it.envelope.booking.unwrap().id())).collect();
        rig.agent.submitted(sent.iter().map(|&(ticket, id)| (ticket, Ok(id))));
        unread.extend(sent.iter().map(|&(_, id)| Report::new(id, Outcome::Delivered)));
        while unread.pop_front_if(|report| rig.agent.handle_report(report)).is_some() {}
        reports += if round < 100 { 0 } else { rig.sent_to(0).len() };
    }
    assert_eq!(reports, 3 * taken, "reports were lost");
}

#[test]
fn status_reports_follow_a_bundle_to_its_end_in_the_mesh_or_the_spool() {
    let mut rig = Rig::new("status_reports = true", "", "");
    for (number, to) in [(1, "ipn:41.3"), (2, "ipn:42.3"), (3, "ipn:200.1")] {
        rig.receive(0, &asking_for_reports(bundle("ipn:100.1", to, number, b"x"))).unwrap();
    }
    let sent = rig.sent_to_mesh();
    assert!(sent[0].1.envelope.receipt);
    rig.wait(SECOND);
    rig.lose_power();
    for (index, outcome) in [(0, Outcome::Delivered), (1, Outcome::Overdue), (1, Outcome::Expired)] {
        rig.agent.handle_report(&Report::new(sent[index].0, outcome));
    }
    rig.wait(HOUR);
    let summary = |it: &Bundle| {
        let report = status_report(it);
        let statuses = [report.received, report.forwarded, report.delivered, report.deleted];
        let name =
            ["received", "forwarded", "delivered", "deleted"][statuses.iter().position(Option::is_some).unwrap()];
        format!("{} {name} {}", report.bundle_id.timestamp.sequence_number(), u64::from(report.reason))
    };
    let expected = "1 received 0, 2 received 0, 3 received 0, 1 forwarded 0, 2 forwarded 0, \
                    1 delivered 0, 2 deleted 1, 3 deleted 1";
    assert_eq!(rig.sent_to(0).iter().map(summary).collect::<Vec<_>>().join(", "), expected);
}

#[test]
fn an_unknown_block_is_dropped_or_fatal_as_its_flags_say() {
    let mut rig = Rig::new("", "", "");
    let mut flagged = bundle("ipn:100.1", "ipn:200.1", 1, b"x");
    flagged.set(Type::Unrecognised(200), &0);
    flagged.extensions[1].flags.delete_block_on_failure = true;
    rig.receive(0, &flagged).unwrap();
    assert_eq!(rig.sent_to(1)[0].block(Type::Unrecognised(200)), None);
    flagged.extensions[1].flags.delete_bundle_on_failure = true;
    assert_eq!(reason(rig.receive(0, &flagged)), ReasonCode::BlockUnsupported);
}

#[test]
fn a_peer_cannot_add_a_fragment_to_a_task_that_it_could_not_send() {
    let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
    let cut = |to, byte| bundle("ipn:100.1", to, 1, &[byte; 1000]).encode_fragments(700).unwrap();
    rig.agent.receive(Sender::Peer(1), &cut("ipn:41.3", 0)[1]).unwrap();
    cut("ipn:41.1", 1).iter().for_each(|it| _ = rig.agent.receive(Sender::Peer(0), it).unwrap());
    assert_eq!(rig.bodies_sent_to_mesh(), [[1; 1000]]);
}

fn brief_reading() -> Delivery {
    Delivery { lifetime: 600 * SECOND, ..delivery(Class::Reading, 7, 4) }
}

fn created_unix_ms(bundle: &Bundle) -> Option<i64> {
    bundle.primary.id.timestamp.creation_time().map(|time| time.millisecs() as i64 + DTN_EPOCH_UNIX_MS)
}

#[test]
fn an_export_is_dated_and_keeps_its_identity_when_it_is_sent_again() {
    let mut rig = Rig::new("", "", "");
    let accepted_ms = rig.now.wall_ms - 5000;
    let reading = Delivery { source_date_s: Some((accepted_ms / 1000) as u32), ..delivery(Class::Reading, 7, 4) };
    rig.export(&reading, 0, b"wind".to_vec()).unwrap();
    rig.wait(SECOND);
    let first = Bundle::decode(&rig.agent.next_for_peer(0, usize::MAX).unwrap().bytes).unwrap();
    assert!((10_000..11_000).contains(&(accepted_ms - created_unix_ms(&first).unwrap())));
    rig.now.wall_ms += 3_600_000;
    rig.lose_power();
    rig.export(&reading, 0, b"wind".to_vec()).unwrap();
    let [again] = &rig.sent_to(0)[..] else { panic!("one bundle") };
    assert_eq!(again.primary, first.primary);
}

#[test]
fn a_wrong_date_at_the_gateway_does_not_expire_an_export_at_the_peer() {
    for wrong_by_ms in [1_800_000_000_000, 3 * 86_400_000] {
        let mut rig = Rig::new("", "", "");
        rig.now.wall_ms -= wrong_by_ms;
        rig.wait(SECOND);
        rig.export(&brief_reading(), 0, b"wind".to_vec()).unwrap();
        rig.now.wall_ms += wrong_by_ms;
        let (sent, left) = (rig.sent_to(0).remove(0), 24 * HOUR + 595 * SECOND);
        assert_eq!(sent.primary.lifetime - sent.age().unwrap(), left);
        let ends_ms = created_unix_ms(&sent).unwrap() + sent.primary.lifetime.as_millis() as i64;
        assert!(ends_ms >= rig.now.wall_ms + left.as_millis() as i64);
    }
}

#[test]
fn an_export_is_aged_only_by_a_clock_that_others_bear_out() {
    const DAY_MS: i64 = 86_400_000;
    let exported = |neighbours_ahead_ms: &[i64], peer_ahead_ms: Option<i64>| {
        let mut rig = Rig::new("", "", "");
        let wall_ms = rig.now.wall_ms;
        rig.agent.hear_clocks(neighbours_ahead_ms.iter().map(|ms| wall_ms + ms));
        rig.agent.hear_clocks([].into_iter());
        if let Some(ms) = peer_ahead_ms {
            let mut dated = bundle("ipn:100.1", "ipn:41.3", 1, b"x");
            let since_2000_ms = wall_ms + ms - embermesh_gateway::bp::DTN_EPOCH_UNIX_MS;
            dated.primary.set_creation_time(Some(hardy_bpv7::dtn_time::DtnTime::new(since_2000_ms as u64)));
            rig.receive(0, &dated).unwrap();
        }
        rig.export(&delivery(Class::Reading, 7, 4), 0, b"wind".to_vec()).unwrap();
        rig.wait(SECOND);
        // The new start has heard no clocks, and must not judge afresh.
        rig.lose_power();
        let sent = rig.sent_to(0).remove(0);
        let left = sent.primary.lifetime - sent.age().unwrap();
        assert!((744 * HOUR - 9 * SECOND..=744 * HOUR).contains(&left), "{left:?}");
        let is_by_date = created_unix_ms(&sent).unwrap() + sent.age().unwrap().as_millis() as i64 == rig.now.wall_ms;
        assert!(is_by_date || sent.primary.lifetime > 876_000 * HOUR);
        is_by_date
    };
    assert!(exported(&[900, -900, 3 * DAY_MS, -20_000 * DAY_MS], None));
    assert!(exported(&[0], Some(-DAY_MS)) && exported(&[DAY_MS], Some(0)));
    assert!(!exported(&[3 * DAY_MS], None) && !exported(&[-3 * DAY_MS, 0], None) && !exported(&[], None));
    assert!(!exported(&[0], Some(DAY_MS)));
}

/// The gateway and its mesh are three days slow, which only the peer's first bundle shows.
#[test]
fn another_gateways_export_from_january_2000_hides_no_wrong_date() {
    let mut rig = Rig::new("", "", "");
    let peers_ms = rig.now.wall_ms + 3 * 86_400_000;
    rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
    for since_2000_ms in [peers_ms - embermesh_gateway::bp::DTN_EPOCH_UNIX_MS, 123_456] {
        let mut dated = bundle("ipn:100.1", "ipn:41.3", 1, b"x");
        dated.primary.set_creation_time(Some(hardy_bpv7::dtn_time::DtnTime::new(since_2000_ms as u64)));
        rig.receive(0, &dated).unwrap();
    }
    rig.export(&brief_reading(), 0, b"wind".to_vec()).unwrap();
    rig.wait(SECOND);
    let sent = rig.sent_to(0).remove(0);
    let ends_ms = created_unix_ms(&sent).unwrap() + sent.primary.lifetime.as_millis() as i64;
    assert!(ends_ms > peers_ms, "the peer would acknowledge it, and delete it");
}

#[test]
fn the_fragments_of_an_export_share_a_date_even_across_a_crash() {
    let mut rig = Rig::new("max_bundle_bytes = 40000", "", "");
    let (file, message) = (payload(100_000), delivery(Class::Bulk, 0, 100_000));
    for parts in [2, 3] {
        rig.lose_power();
        for (part, offset) in file.chunks(40_000).zip((0..).step_by(40_000)).take(parts) {
            rig.export(&message, offset, part.to_vec()).unwrap();
            rig.wait(SECOND);
        }
    }
    let mut sent = rig.sent_to(0);
    let last = created_unix_ms(sent.last().unwrap());
    sent.retain(|fragment| last.is_some() && created_unix_ms(fragment) == last);
    assert_eq!(joined(sent), file);
}

#[test]
fn a_report_is_dated_and_names_no_previous_node_and_a_foreign_bundle_keeps_its_time() {
    let mut rig = Rig::new("status_reports = true", "", "");
    let foreign = asking_for_reports(bundle("ipn:300.1", "ipn:100.1", 1, b"x"));
    rig.agent.receive(Sender::Gateway { transit: SECOND, left: HOUR }, &foreign.encode()).unwrap();
    assert_eq!(rig.sent_to(0)[0].primary, foreign.primary);
    let report = Bundle::decode(&rig.sent_to_mesh()[0].1.body).unwrap();
    assert_eq!((created_unix_ms(&report), report.block(Type::PreviousNode)), (Some(rig.now.wall_ms), None));
}

#[test]
fn a_retry_after_a_crash_has_the_same_booking_and_the_same_bytes() {
    let booking = "41-1-reading-00c0ffee1234-7.5.04d588cb41b8022d6b49d20069a0e02d".parse().unwrap();
    let mut rig = Rig::new("", "", "");
    for number in 1..=3 {
        rig.receive(0, &bundle("ipn:100.1", "ipn:300.3", number, b"across")).unwrap();
    }
    rig.wait(SECOND);
    let batch = rig.agent.next_for_mesh();
    rig.wait(SECOND);
    let [(_, first)] = &rig.agent.booked(batch, [Ok(booking), Err(Refusal::StoreFull), Ok(booking)])[..] else {
        panic!("a refusal holds up those behind it")
    };
    rig.wait(60 * SECOND);
    rig.lose_power();

    let mut batch = rig.agent.next_for_mesh();
    assert_eq!((batch[0].1.envelope.booking, &batch[0].1.body), (Some(booking), &first.body));
    assert!(batch[0].1.envelope.lifetime < first.envelope.lifetime);
    let refusals = [Refusal::BookingLapsed, Refusal::KeyInUse { id: booking.id() }, Refusal::StoreFull];
    rig.agent.submitted(batch.drain(..).zip(refusals).map(|((ticket, _), refusal)| (ticket, Err(refusal))));
    let left: Vec<_> = rig.agent.next_for_mesh().into_iter().map(|(_, it)| it.envelope.booking).collect();
    assert_eq!(left, [None, Some(booking)]);
}
