//! Plants one fault at a time in a faultless record, and sees that it is caught, and that its excuse is honoured.

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::EventKind::{self, *};
use embermesh_lab::check::{Inside, Sighting};
use embermesh_lab::sim::Harness;
use embermesh_lab::{AirRow, Event, Msg, Record, Script, Summary};
use embermesh_workload::{Contact, Fault, FaultKind, Traffic, Workload};

const POST: NodeId = NodeId(1);
const RELAY: NodeId = NodeId(2);
const SENSOR: NodeId = NodeId(3);
const NOTHING: [&str; 0] = [];

const READING: Msg = 0;
const SHORT_TASK: Msg = 1;
const TASK: Msg = 2;
const NEXT_TASK: Msg = 3;

struct Run {
    workload: Workload,
    record: Record,
    inside: Inside,
}

/// The sensor always hears the relay, which reaches the post from 100 s on. The first task expires before then.
fn faultless() -> Run {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor]);
    workload.duration_s = 600.0;
    let contact = |start_s, a, b| Contact { start_s, end_s: 600.0, a, b, radio: 0, loss: 0.0 };
    workload.contacts = vec![contact(0.0, SENSOR, RELAY), contact(100.0, RELAY, POST)];
    let row = |at_s, from, to, kind, lifetime_s| Traffic {
        at_s,
        from,
        to,
        kind,
        bytes: 300,
        lifetime_s,
        count: 1,
        every_s: 0.0,
        group: None,
    };
    workload.traffic = vec![
        row(10.0, SENSOR, POST, Class::Reading, 3600.0),
        row(11.0, POST, SENSOR, Class::Task, 20.0),
        row(12.0, POST, SENSOR, Class::Task, 3600.0),
        row(13.0, POST, SENSOR, Class::Task, 3600.0),
    ];
    let air = vec![AirRow {
        start_s: 100,
        node: RELAY,
        radio: 0,
        busy_s: 0.5,
        sent_bytes: 3600,
        dropped: 0,
        overheard_s: 0.0,
        sending_s: 0.0,
        asleep_s: 0.0,
    }];
    let mut run = Run { workload, record: Record { events: Vec::new(), air }, inside: Inside::default() };
    for (msg, sent) in (0..).zip(run.workload.messages()) {
        run.record.events.push(Event {
            t_s: sent.at_s,
            kind: Accepted,
            node: sent.from,
            msg: Some(msg),
            value: sent.at_s,
        });
    }
    for node in [POST, RELAY, SENSOR] {
        run.record.events.push(Event { t_s: 600.0, kind: Disk, node, msg: None, value: 10_000.0 });
    }
    run.add(31.0, ReportOverdue, SHORT_TASK)
        .add(102.0, Delivered, READING)
        .add(103.0, Skipped, SHORT_TASK)
        .add(104.0, Delivered, TASK)
        .add(105.0, Delivered, NEXT_TASK)
        .add(106.0, ReportExpired, SHORT_TASK)
        .add(107.0, ReportDelivered, TASK)
        .add(107.0, ReportDelivered, NEXT_TASK)
}

impl Run {
    fn add(mut self, t_s: f64, kind: EventKind, msg: Msg) -> Self {
        let sent = self.workload.traffic[msg as usize];
        let node = if matches!(kind, Delivered | Skipped) { sent.to } else { sent.from };
        self.record.events.push(Event {
            t_s,
            kind,
            node,
            msg: Some(msg),
            value: if kind == Delivered { 2.0 } else { 0.0 },
        });
        self
    }

    fn without(mut self, kind: EventKind, msg: Msg) -> Self {
        self.record.events.retain(|event| (event.kind, event.msg) != (kind, Some(msg)));
        self
    }

    fn edit(mut self, kind: EventKind, msg: Option<Msg>, change: impl FnOnce(&mut Event)) -> Self {
        change(self.record.events.iter_mut().find(|event| (event.kind, event.msg) == (kind, msg)).unwrap());
        self
    }

    fn moved(self, t_s: f64, kind: EventKind, msg: Msg) -> Self {
        self.edit(kind, Some(msg), |event| event.t_s = t_s)
    }

    fn fault(mut self, at_s: f64, node: NodeId, kind: FaultKind, for_s: f64) -> Self {
        self.workload.faults.push(Fault { at_s, node, kind, for_s, value: 0.0 });
        self
    }

    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn summary(mut self) -> Summary {
        self.record.events.sort_by(|one, other| one.t_s.total_cmp(&other.t_s));
        Summary::new(&Script::new(self.workload), &self.record, Some(&self.inside))
    }

    fn broken(self) -> Vec<&'static str> {
        let summary = self.summary();
        assert_eq!(summary.kept(), summary.failings().all(|finding| finding.needless_doubt));
        summary.failings().map(|finding| finding.what).collect()
    }
}

#[test]
fn a_faultless_record_passes_with_its_waits_against_the_floor() {
    let summary = faultless().summary();
    assert!(summary.is_flawless(), "{summary}");
    let (readings, tasks) = (&summary.kinds[&Class::Reading], &summary.kinds[&Class::Task]);
    assert_eq!((readings.wait_s.max, readings.floor_s.max, readings.over_floor_s.max), (92.0, 90.0, 2.0));
    assert_eq!((tasks.accepted, tasks.delivered, tasks.missed, tasks.over_floor_s.mean), (3, 2, 0, 4.5));
    assert_eq!((summary.air.per_delivered_byte, summary.air.per_delivered_byte_and_link), (4.0, 2.0));
}

#[test]
fn the_floor_carries_messages_across_contacts_that_never_overlap() {
    let ferried = faultless().with(|run| {
        let (near, far) = (run.workload.contacts[0], run.workload.contacts[1]);
        let spans = [(near, 5.0, 20.0), (far, 40.5, 50.0), (near, 70.0, 80.0)];
        run.workload.contacts = spans.map(|(link, start_s, end_s)| Contact { start_s, end_s, ..link }).into();
    });
    assert_eq!(ferried.summary().lives.iter().map(|life| life.floor_s).collect::<Vec<_>>(), [41.0, 70.0, 70.0, 70.0]);
}

#[test]
fn a_task_in_doubt_is_skipped_only_once_it_is_cancelled_and_the_next_then_runs_in_thirty_seconds() {
    let skipped = |at_s: f64| {
        let run = faultless().without(Delivered, TASK).without(ReportDelivered, TASK).add(at_s, Skipped, TASK);
        let run = run.moved(at_s + 1.0, Delivered, NEXT_TASK).moved(at_s + 2.0, ReportDelivered, NEXT_TASK);
        let run = run.edit(Accepted, Some(NEXT_TASK), |event| (event.t_s, event.value) = (50.0, 50.0));
        let run = run.with(|run| run.workload.traffic[3].at_s = 50.0);
        run.add(104.0, ReportInDoubt, TASK).fault(20.0, SENSOR, FaultKind::Wipe, 1.0)
    };
    let cancelled = |at_s| skipped(at_s).add(200.0, Cancelled, TASK);
    assert_eq!(skipped(400.0).broken(), ["lost", "expired early"]);
    assert_eq!(cancelled(225.0).broken(), NOTHING);
    assert!(cancelled(225.0).add(240.0, Delivered, TASK).broken().contains(&"both skipped and delivered"));
    assert_eq!(cancelled(235.0).broken(), ["task held up by a lost disk"]);
}

#[test]
fn a_task_that_went_with_its_issuers_disk_is_passed_only_unseen_and_skipped_only_after_that() {
    let passed = || {
        let run = faultless().without(Delivered, TASK).without(ReportDelivered, TASK);
        let run = run.edit(Accepted, Some(NEXT_TASK), |event| (event.t_s, event.value) = (70.0, 70.0));
        let run = run.with(|run| run.workload.traffic[3].at_s = 70.0);
        run.fault(60.0, POST, FaultKind::Wipe, 1.0)
    };
    assert_eq!(passed().add(150.0, Skipped, TASK).broken(), NOTHING);
    assert!(passed().add(90.0, Skipped, TASK).broken().contains(&"expired early"));
    let seen_by = |holder, t_s| {
        passed().add(150.0, Skipped, TASK).with(|run| run.inside.known_tasks.push(Sighting { t_s, holder, msg: TASK }))
    };
    assert_eq!(seen_by(POST, 12.0).broken(), NOTHING);
    for seen in [seen_by(POST, 65.0), seen_by(SENSOR, 30.0)] {
        assert_eq!(seen.broken(), ["task ran before its predecessor was reported expired"]);
    }
}

#[test]
fn a_doubt_needs_an_earlier_loss_and_no_warning_follows_a_final_report() {
    let doubted = |at_s| faultless().add(at_s, ReportInDoubt, TASK);
    assert_eq!(doubted(103.0).fault(50.0, SENSOR, FaultKind::Wipe, 1.0).broken(), NOTHING);
    assert_eq!(doubted(103.0).fault(200.0, SENSOR, FaultKind::Wipe, 1.0).broken(), ["in doubt with no disk lost"]);
    let late = || doubted(300.0).fault(200.0, SENSOR, FaultKind::Wipe, 1.0);
    assert_eq!(late().broken(), ["in doubt after a final report"]);
    assert_eq!(late().fault(200.0, POST, FaultKind::Rollback, 1.0).broken(), ["in doubt after a final report"]);
    assert!(late().fault(5.0, POST, FaultKind::Rollback, 1.0).broken().contains(&"in doubt after a final report"));
    let again = faultless().add(300.0, ReportOverdue, SHORT_TASK).fault(200.0, POST, FaultKind::Rollback, 1.0);
    assert_eq!(again.broken(), ["overdue after a final report"]);
}

#[test]
fn needless_doubt_breaks_no_promise_only_if_its_destination_has_restarted() {
    let is_needless = |summary: &Summary| summary.failings().map(|finding| finding.needless_doubt).collect::<Vec<_>>();
    let doubted = |at_s| faultless().add(at_s, ReportInDoubt, NEXT_TASK);
    let wiped = doubted(103.0).fault(1.0, SENSOR, FaultKind::Wipe, 1.0).summary();
    assert!(is_needless(&wiped) == [true] && wiped.kept() && !wiped.is_flawless());
    for run in [
        doubted(103.0).fault(1.0, SENSOR, FaultKind::Pause, 1.0),
        doubted(103.0).fault(1.0, RELAY, FaultKind::Kill, 1.0),
        doubted(300.0).fault(1.0, SENSOR, FaultKind::Kill, 1.0),
    ] {
        let summary = run.summary();
        assert!(is_needless(&summary) == [false] && !summary.kept());
    }
}

#[test]
fn a_message_from_after_a_loss_is_in_doubt_for_a_while_only_if_some_node_has_restarted() {
    let doubted = || faultless().add(103.0, ReportInDoubt, NEXT_TASK).fault(1.0, SENSOR, FaultKind::Wipe, 1.0);
    assert_eq!(doubted().broken(), ["in doubt for a while though newer than the loss"]);
    assert_eq!(doubted().fault(50.0, RELAY, FaultKind::Kill, 1.0).broken(), NOTHING);
}

#[test]
fn only_its_sources_time_off_on_a_wrong_clock_excuses_a_late_overdue() {
    let off = |node| {
        let run = faultless().without(ReportOverdue, SHORT_TASK).fault(14.0, node, FaultKind::Clock, 30.0);
        run.fault(14.0, node, FaultKind::Kill, 16.0).broken()
    };
    assert_eq!((off(POST), off(RELAY)), (vec![], vec!["no expiry report"]));
}

#[test]
fn a_skipped_task_is_in_doubt_with_no_disk_lost_only_after_a_crash_that_could_take_its_page() {
    let doubted = || faultless().edit(ReportExpired, Some(SHORT_TASK), |event| event.kind = ReportInDoubt);
    let reachable = || {
        doubted()
            .with(|run| run.workload.contacts.push(Contact { start_s: 15.0, end_s: 16.0, ..run.workload.contacts[1] }))
    };
    let seen = |served| reachable().with(|run| run.inside.served = Some(vec![served; 4]));
    assert_eq!(reachable().fault(20.0, SENSOR, FaultKind::Kill, 1.0).broken(), NOTHING);
    assert_eq!(seen(true).broken(), NOTHING);
    let crashes = [(5.0, SENSOR), (12.0, SENSOR), (50.0, SENSOR), (200.0, SENSOR), (20.0, RELAY)];
    let others = [
        doubted().fault(20.0, SENSOR, FaultKind::Kill, 1.0),
        reachable().fault(20.0, SENSOR, FaultKind::Pause, 1.0),
        seen(false).fault(20.0, SENSOR, FaultKind::Kill, 1.0),
    ];
    for run in crashes.map(|(at_s, node)| reachable().fault(at_s, node, FaultKind::Kill, 1.0)).into_iter().chain(others)
    {
        assert_eq!(run.broken(), ["in doubt with no disk lost", "no final expiry report on a connected path"]);
    }
}

#[test]
fn wrong_deliveries_are_caught() {
    assert_eq!(faultless().add(110.0, Delivered, READING).broken(), ["delivered twice"]);
    let astray = faultless().edit(Delivered, Some(READING), |event| event.node = RELAY);
    assert_eq!(astray.broken(), ["delivered to the wrong node"]);
    let garbled =
        faultless().add(110.0, Delivered, READING).with(|run| run.record.events.last_mut().unwrap().msg = None);
    assert_eq!(garbled.broken(), ["delivered bytes that nobody sent"]);
}

fn stranded_reading() -> Run {
    faultless().without(Delivered, READING).with(|run| run.workload.contacts[1].end_s = 110.0)
}

#[test]
fn a_message_on_no_disk_is_lost() {
    assert_eq!(stranded_reading().broken(), ["lost"]);
    assert_eq!(stranded_reading().add(600.0, Held, READING).broken(), NOTHING);
}

#[test]
fn a_burnt_source_excuses_a_loss_only_before_the_second_copy_was_due() {
    assert_eq!(stranded_reading().fault(35.0, SENSOR, FaultKind::Wipe, 1.0).broken(), NOTHING);
    assert_eq!(stranded_reading().fault(45.0, SENSOR, FaultKind::Wipe, 1.0).broken(), ["lost"]);
    let lossy = stranded_reading().with(|run| run.workload.contacts[0].loss = 0.3);
    assert_eq!(lossy.fault(45.0, SENSOR, FaultKind::Wipe, 1.0).broken(), ["lost"]);
    let neighbour_was_off = stranded_reading().fault(20.0, RELAY, FaultKind::Kill, 5.0);
    assert_eq!(neighbour_was_off.fault(45.0, SENSOR, FaultKind::Wipe, 1.0).broken(), NOTHING);
}

#[test]
fn two_lost_disks_excuse_a_loss_only_without_time_for_a_repair() {
    let both = |second_s| {
        stranded_reading().fault(200.0, RELAY, FaultKind::Wipe, 1.0).fault(second_s, SENSOR, FaultKind::Wipe, 1.0)
    };
    assert_eq!(both(260.0).broken(), NOTHING);
    assert_eq!(both(400.0).broken(), ["lost"]);
    let out_of_reach = stranded_reading().fault(50.0, POST, FaultKind::Wipe, 1.0);
    assert_eq!(out_of_reach.fault(60.0, SENSOR, FaultKind::Wipe, 1.0).broken(), ["lost"]);
}

#[test]
fn a_gap_in_custody_is_caught_even_if_the_message_turns_up() {
    let gap = |msg| faultless().with(|run| run.inside.without_custodian.push((50.0, msg)));
    assert_eq!(gap(READING).broken(), ["owed by no synced disk"]);
    assert_eq!(gap(SHORT_TASK).broken(), NOTHING);
}

#[test]
fn overrun_limits_are_caught() {
    assert_eq!(faultless().edit(Disk, None, |event| event.value = 4_000_001.0).broken(), ["store over its cap"]);
    assert_eq!(faultless().with(|run| _ = run.record.events.remove(4)).broken(), ["no disk figure"]);
    assert_eq!(faultless().with(|run| run.record.air[0].busy_s = 9.01).broken(), ["radio saturated"]);
}

#[test]
fn a_source_with_room_must_accept_unless_it_is_down() {
    let slow = || faultless().moved(50.0, Accepted, READING);
    assert_eq!(slow().broken(), ["kept waiting by a source with room"]);
    assert_eq!(slow().fault(9.0, SENSOR, FaultKind::Pause, 40.0).broken(), NOTHING);
}

/// A group is accepted whole, so the message to the post waits too. The sensor must have the relay's key at 90 s.
#[test]
fn a_group_may_wait_only_until_every_members_key_is_due() {
    let is_blamed = |accepted_s, group, lacks_identity_keys| {
        let run = faultless().with(|run| {
            let file = Traffic { kind: Class::Bulk, group, ..run.workload.traffic[READING as usize] };
            run.workload.traffic.extend([file, Traffic { to: RELAY, ..file }]);
            run.inside.lacks_identity_keys = lacks_identity_keys;
        });
        let broken = run.add(accepted_s, Accepted, 4).add(accepted_s, Accepted, 5).broken();
        broken.contains(&"kept waiting by a source with room")
    };
    assert!(!is_blamed(119.0, Some(0), true));
    assert!(is_blamed(121.0, Some(0), true));
    assert!(is_blamed(41.0, Some(0), false));
    assert!(is_blamed(41.0, None, true));
}

#[test]
fn untrue_reports_are_caught() {
    assert_eq!(faultless().moved(20.0, ReportOverdue, SHORT_TASK).broken(), ["expired early"]);
    assert_eq!(
        faultless().add(200.0, ReportExpired, TASK).broken(),
        ["a second final report with no restart", "expired early", "reported expired but delivered"]
    );
    assert_eq!(
        faultless().add(200.0, ReportDelivered, SHORT_TASK).broken(),
        ["a second final report with no restart", "reported delivered but not"]
    );
    assert_eq!(faultless().without(ReportOverdue, SHORT_TASK).broken(), ["no expiry report"]);
    let stale = faultless().without(ReportExpired, SHORT_TASK).add(103.5, Delivered, SHORT_TASK);
    let stale = stale.add(107.0, ReportDelivered, SHORT_TASK);
    assert_eq!(stale.broken(), ["delivered after its lifetime", "both skipped and delivered"]);
}

#[test]
fn a_cancelled_task_may_expire_early() {
    assert_eq!(faultless().add(15.0, Cancelled, SHORT_TASK).moved(15.0, ReportOverdue, SHORT_TASK).broken(), NOTHING);
}

#[test]
fn disorder_is_caught() {
    assert_eq!(faultless().moved(106.0, Delivered, TASK).broken(), ["task out of order"]);
    let unannounced = faultless().without(Skipped, SHORT_TASK);
    assert_eq!(unannounced.broken(), ["task ran before its predecessor was reported expired"]);
    let issuer_knew = faultless().without(Skipped, SHORT_TASK).moved(32.0, ReportExpired, SHORT_TASK);
    assert_eq!(issuer_knew.broken(), NOTHING);
}

#[test]
fn lateness_counts_from_when_the_path_is_a_minute_old() {
    assert_eq!(faultless().moved(189.0, Delivered, READING).broken(), NOTHING);
    let late = || faultless().moved(191.0, Delivered, READING);
    assert_eq!(late().broken(), ["reading late on a connected path"]);
    assert_eq!(late().fault(150.0, RELAY, FaultKind::Kill, 1.0).broken(), NOTHING);
    assert_eq!(late().fault(150.0, POST, FaultKind::AppDown, 1.0).broken(), NOTHING);
    assert_eq!(late().with(|run| run.workload.capacity_bound = true).broken(), NOTHING);
}

#[test]
fn a_lack_of_capacity_does_not_excuse_a_late_task() {
    let late = faultless().moved(191.0, Delivered, NEXT_TASK).with(|run| run.workload.capacity_bound = true);
    assert_eq!(late.broken(), ["task late on a connected path"]);
}

#[test]
fn a_late_reading_does_not_excuse_a_late_alert() {
    let late = faultless().moved(191.0, Delivered, READING).with(|run| {
        run.workload.capacity_bound = true;
        run.workload.traffic.push(Traffic { at_s: 14.0, ..run.workload.traffic[0] });
        run.workload.traffic[0].kind = Class::Alert;
    });
    let late = late.add(14.0, Accepted, 4).edit(Accepted, Some(4), |event| event.value = 14.0).add(192.0, Delivered, 4);
    assert_eq!(late.broken(), ["alert late on a connected path"]);
}

#[test]
fn a_slow_radio_excuses_only_the_paths_that_need_it() {
    let late = |radio| {
        faultless().moved(191.0, Delivered, READING).with(|run| {
            run.workload.radios.push(run.workload.radios[0].clone());
            run.workload.radios[1].rate_bps = 20_000;
            (run.workload.traffic[0].bytes, run.workload.contacts[1].radio) = (8000, radio);
        })
    };
    assert_eq!(late(0).broken(), ["reading late on a connected path"]);
    assert_eq!(late(1).broken(), NOTHING);
}

#[test]
fn a_link_whose_loss_changes_is_still_one_link() {
    let late = faultless().moved(191.0, Delivered, READING).with(|run| {
        let whole = run.workload.contacts.pop().unwrap();
        let part = |n: u32| (100.0 + 20.0 * f64::from(n), 0.01 * f64::from(n % 2));
        let row = |(start_s, loss)| Contact { start_s, end_s: start_s + 20.0, loss, ..whole };
        run.workload.contacts.extend((0..25).map(part).map(row));
    });
    assert_eq!(late.broken(), ["reading late on a connected path"]);
}

#[test]
fn a_late_receipt_is_caught() {
    assert_eq!(faultless().moved(191.0, ReportDelivered, NEXT_TASK).broken(), ["receipt late on a connected path"]);
}

#[test]
fn a_late_receipt_does_not_hide_that_its_task_was_late() {
    let run = faultless().moved(191.0, Delivered, NEXT_TASK).moved(222.0, ReportDelivered, NEXT_TASK);
    assert_eq!(run.broken(), ["receipt late on a connected path", "task late on a connected path"]);
}

#[test]
fn a_path_that_changes_still_counts() {
    let late = faultless().moved(191.0, Delivered, READING).with(|run| {
        run.workload.contacts[1].end_s = 150.0;
        run.workload.contacts.push(Contact { start_s: 140.0, a: SENSOR, b: POST, ..run.workload.contacts[0] });
    });
    assert_eq!(late.broken(), ["reading late on a connected path"]);
}

#[test]
fn a_path_from_any_holder_counts() {
    let source_gone =
        || faultless().moved(191.0, Delivered, READING).with(|run| run.workload.contacts[0].end_s = 110.0);
    assert_eq!(source_gone().broken(), NOTHING);
    let seen =
        source_gone().with(|run| run.inside.sightings.push(Sighting { t_s: 160.0, holder: RELAY, msg: READING }));
    assert_eq!(seen.broken(), ["reading late from a holder"]);
}

#[test]
fn missing_outcomes_on_a_connected_path_are_caught() {
    assert_eq!(faultless().without(ReportDelivered, TASK).broken(), ["no receipt on a connected path"]);
    assert_eq!(faultless().without(ReportExpired, SHORT_TASK).broken(), ["no final expiry report on a connected path"]);
    let unsent = faultless().without(Accepted, READING).without(Delivered, READING);
    assert_eq!(unsent.broken(), ["kept waiting by a source with room", "never accepted on a connected path"]);
}

#[test]
fn a_source_may_refuse_only_what_cannot_fit_beside_all_that_it_must_keep() {
    let never_accepted = |kept_bytes, kept_from_s, is_delivered: bool| {
        let run = faultless().without(Accepted, READING).without(Delivered, READING).with(|run| {
            run.workload.nodes[2].storage_bytes = 100_000;
            let file = Traffic { kind: Class::Bulk, bytes: kept_bytes, ..run.workload.traffic[READING as usize] };
            run.workload.traffic.push(file);
        });
        let run = run.add(kept_from_s, Accepted, 4);
        let run = if is_delivered { run.add(110.0, Delivered, 4) } else { run };
        run.broken().contains(&"never accepted on a connected path")
    };
    // Of 80,000 bytes for records, 9,920 are for notes. The reading and these 32 pieces leave 20.
    assert!(never_accepted(65_536, 10.0, false));
    assert!(!never_accepted(65_537, 10.0, false));
    assert!(never_accepted(65_537, 10.0, true));
    assert!(never_accepted(65_537, 300.0, false));
}

/// Whether the sensor, with a store of 128 kB, is blamed for refusing a task of 64 KiB after message 4 was accepted.
fn is_blamed_for_a_large_task(from: NodeId, to: NodeId, kept_bytes: u64, trouble: impl FnOnce(Run) -> Run) -> bool {
    let run = faultless().with(|run| {
        run.workload.nodes[2].storage_bytes = 128_000;
        let row = run.workload.traffic[READING as usize];
        run.workload.traffic.push(Traffic { from, to, kind: Class::Bulk, bytes: kept_bytes, ..row });
        run.workload.traffic.push(Traffic { at_s: 50.0, kind: Class::Task, bytes: 65_536, ..row });
    });
    trouble(run.add(10.0, Accepted, 4)).broken().contains(&"never accepted on a connected path")
}

#[test]
fn a_large_task_must_be_taken_unless_what_its_source_keeps_leaves_no_room() {
    let sensor_loses = |kind, value| {
        move |run: Run| {
            run.with(|run| run.workload.faults.push(Fault { at_s: 40.0, node: SENSOR, kind, for_s: 1.0, value }))
        }
    };
    assert!(is_blamed_for_a_large_task(SENSOR, POST, 14_336, |run| run));
    assert!(!is_blamed_for_a_large_task(SENSOR, POST, 14_337, |run| run));
    assert!(is_blamed_for_a_large_task(SENSOR, POST, 30_000, sensor_loses(FaultKind::Wipe, 0.0)));
    assert!(is_blamed_for_a_large_task(SENSOR, POST, 30_000, sensor_loses(FaultKind::Rollback, 35.0)));
    assert!(!is_blamed_for_a_large_task(SENSOR, POST, 30_000, sensor_loses(FaultKind::Rollback, 25.0)));

    let wiped = sensor_loses(FaultKind::Wipe, 0.0);
    assert!(is_blamed_for_a_large_task(POST, SENSOR, 30_000, wiped));
    assert!(!is_blamed_for_a_large_task(POST, SENSOR, 30_000, |run| wiped(run).add(105.0, ReportInDoubt, 4)));
    assert!(is_blamed_for_a_large_task(POST, SENSOR, 30_000, |run| run.add(105.0, ReportInDoubt, 4)));

    // Doubt alone never fills a store, however much of it is reported.
    let shrunk = |run: Run| run.with(|run| run.workload.traffic[5].bytes = 300);
    assert!(is_blamed_for_a_large_task(POST, SENSOR, 100_000, |run| shrunk(wiped(run)).add(105.0, ReportInDoubt, 4)));
}

#[test]
fn a_record_reads_back_as_it_was_saved() {
    let (Run { workload, record, .. }, folder) = (faultless(), tempfile::tempdir().unwrap());
    let script = Script::new(workload);
    record.save(&script, folder.path()).unwrap();
    assert_eq!(Record::load(&script, folder.path()).unwrap(), record);
}

#[test]
fn a_file_gets_30_s_and_the_time_to_carry_what_is_under_way() {
    let broken = |bytes, other_bytes, delivered_s| {
        let run = faultless().with(|run| {
            run.workload.radios[0].rate_bps = 1_000_000;
            run.workload.nodes[0].storage_bytes = 8_000_000;
            let file = Traffic { kind: Class::Bulk, bytes, ..run.workload.traffic[READING as usize] };
            run.workload.traffic.extend([file, Traffic { bytes: other_bytes, ..file }]);
        });
        let run = run.add(10.0, Accepted, 4).add(10.0, Accepted, 5);
        run.add(delivered_s, Delivered, 4).add(189.0, Delivered, 5).broken()
    };
    // The 30 s end at 190 s. A megabyte takes 8 s on a clean link, and is allowed 91.
    assert_eq!(broken(10_000, 10_000, 191.0), NOTHING);
    assert_eq!(broken(10_000, 10_000, 193.0), ["large message late on a connected path"]);
    assert_eq!(broken(1_000_000, 10_000, 280.0), NOTHING);
    assert_eq!(broken(1_000_000, 10_000, 285.0), ["large message late on a connected path"]);
    assert_eq!(broken(10_000, 1_000_000, 280.0), NOTHING);
    assert_eq!(broken(3_000_000, 10_000, 590.0), NOTHING, "it may not fit its destination");
}

#[test]
fn a_reading_may_be_refused_only_while_others_wait_for_the_air() {
    let is_blamed = |other_bytes, delivered_s, busy_s: [f64; 3]| {
        let run = faultless().moved(50.0, Accepted, READING).with(|run| {
            run.workload.traffic.push(Traffic { at_s: 1.0, bytes: other_bytes, ..run.workload.traffic[0] });
            let windows = [10, 20, 30].into_iter().zip(busy_s);
            let air = run.record.air[0];
            run.record.air.extend(windows.map(|(start_s, busy_s)| AirRow { start_s, node: SENSOR, busy_s, ..air }));
        });
        let broken = run.add(1.0, Accepted, 4).add(delivered_s, Delivered, 4).broken();
        broken.contains(&"kept waiting by a source with room")
    };
    assert!(!is_blamed(5000, 102.0, [5.0; 3]));
    assert!(is_blamed(5000, 102.0, [2.0; 3]));
    assert!(is_blamed(5000, 102.0, [0.0, 4.0, 0.0]));
    assert!(is_blamed(3000, 102.0, [5.0; 3]));
    assert!(is_blamed(5000, 30.0, [5.0; 3]));
}

#[test]
fn but_a_duty_cycle_alone_excuses_no_refusal() {
    for (duty_cycle, bytes) in [(0.1, 4), (0.01, 4), (0.01, 3000)] {
        let run = faultless().moved(50.0, Accepted, READING).with(|run| {
            (run.workload.radios[0].rate_bps, run.workload.radios[0].duty_cycle) = (5470, duty_cycle);
            run.workload.traffic.push(Traffic { at_s: 1.0, bytes, ..run.workload.traffic[0] });
            run.record.air.push(AirRow { start_s: 10, node: SENSOR, sent_bytes: 100, ..run.record.air[0] });
        });
        let broken = run.add(1.0, Accepted, 4).add(102.0, Delivered, 4).broken();
        assert!(broken.contains(&"kept waiting by a source with room"), "{bytes} B at {duty_cycle}");
    }
}

#[test]
fn a_duty_cycle_holds_for_every_hour_and_a_record_that_does_not_say_breaks_it() {
    let sending = |windows: &[(u32, f64)]| {
        let mut run = faultless();
        run.workload.radios[0].duty_cycle = 0.001;
        let row = |&(start_s, sending_s)| AirRow { start_s, sending_s, ..run.record.air[0] };
        run.record.air = windows.iter().map(row).collect();
        run.broken()
    };
    assert_eq!(sending(&[(100, 2.0), (3700, 2.0)]), NOTHING);
    assert_eq!(sending(&[(100, 2.0), (3690, 2.0)]), ["over its duty cycle"]);
    assert_eq!(sending(&[(100, f64::INFINITY)]), ["over its duty cycle"]);
}

#[test]
fn a_group_must_be_accepted_whole() {
    let run = faultless().with(|run| {
        run.workload.traffic[NEXT_TASK as usize].group = Some(0);
        run.workload.traffic.push(Traffic { to: RELAY, ..run.workload.traffic[NEXT_TASK as usize] });
    });
    assert!(run.broken().contains(&"group accepted in part"));
}

/// The reading is for any post, and the relay is a second post, which delivers it at once.
fn for_any_post() -> Run {
    let run = faultless().with(|run| {
        (run.workload.is_for_any_post, run.workload.nodes[1].role) = (true, Role::Post);
        run.workload.traffic[READING as usize].to = NodeId::ANY_POST;
    });
    seen_at(run.without(Delivered, READING), 11.0, Delivered, RELAY)
}

fn seen_at(run: Run, t_s: f64, kind: EventKind, node: NodeId) -> Run {
    run.with(|run| run.record.events.push(Event { t_s, kind, node, msg: Some(READING), value: 1.0 }))
}

#[test]
fn each_post_may_have_a_message_for_any_post_once_and_none_speaks_for_another() {
    for (kind, node, broken) in [
        (Delivered, POST, None),
        (Skipped, POST, None),
        (Delivered, RELAY, Some("delivered twice")),
        (Delivered, SENSOR, Some("delivered to the wrong node")),
        (Skipped, RELAY, Some("both skipped and delivered")),
        (ReportExpired, SENSOR, Some("reported expired but delivered")),
        (ReportInDoubt, SENSOR, Some("in doubt with no disk lost")),
    ] {
        let run = for_any_post().with(|run| run.workload.traffic[READING as usize].lifetime_s = 100.0);
        assert_eq!(seen_at(run, 110.0, kind, node).broken(), Vec::from_iter(broken), "{kind:?} at {node}");
    }
    let twice = [102.0, 103.0].into_iter().fold(for_any_post(), |run, t_s| seen_at(run, t_s, Delivered, POST));
    assert_eq!(twice.broken(), ["delivered twice"]);
}

#[test]
fn a_path_to_any_post_counts_and_one_that_has_burnt_excuses_nothing() {
    let run = for_any_post().moved(200.0, Delivered, READING).fault(20.0, POST, FaultKind::Destroy, 0.0);
    assert!(run.broken().contains(&"reading late on a connected path"));
    let run = seen_at(for_any_post().without(Delivered, READING), 102.0, Delivered, POST);
    assert_eq!(run.broken(), ["reading late on a connected path"]);
}

#[test]
fn another_posts_application_being_down_excuses_only_the_time_to_pass_it_over() {
    for (at_s, is_late) in [(150.0, false), (200.0, true)] {
        let run = for_any_post().moved(at_s, Delivered, READING).fault(0.0, POST, FaultKind::AppDown, 250.0);
        assert_eq!(run.broken().contains(&"reading late on a connected path"), is_late, "at {at_s} s");
    }
}
