//! A task that an earlier release held for a file runs only after it, within its lifetime, at most once, and never if it
//! was called off.

use std::time::Duration;

use embermesh_api::{Entry, Group, HeldFor, Hold, Outcome, Record, Reply, Request, Stage};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_lab::explore::{Case, FIRST_ROLLOUT};
use embermesh_lab::faults::Action::{
    Erase, Kill, Restore, SetClock, Snapshot, Start, StartApplication, StopApplication,
};
use embermesh_lab::sim::Harness;

const DAY_S: u64 = 86_400;

/// Node 1 holds a task for node 2, which is away. Node 3 is its neighbour.
struct Rollout {
    mesh: Harness,
    file: MessageId,
    lifetime: Duration,
    /// All that the folder learns.
    ends_ms: Option<i64>,
}

impl Rollout {
    fn new(lifetime_s: u64) -> Self {
        let mut mesh = Harness::new(&[Post, Sensor, Truck]);
        mesh.connect(1, 3);
        mesh.run_for(30.0);
        let file = mesh.send(1, 2, Class::Bulk, b"image", DAY_S as f64).unwrap();
        let mut rollout = Self { mesh, file, lifetime: Duration::from_secs(lifetime_s), ends_ms: None };
        assert_eq!(rollout.tell(Stage::Waits), Stage::Waits);
        rollout.mesh.run_for(5.0);
        rollout
    }

    fn tell(&mut self, stage: Stage) -> Stage {
        let members = [(NodeId(2), HeldFor { file: Some(self.file), stage })].into();
        let Self { lifetime, ends_ms, .. } = *self;
        let hold = Hold { key: "go".into(), body: b"install".into(), lifetime, age: None, ends_ms, members };
        match self.mesh.call(1, Request::Hold(Box::new(hold))) {
            Reply::Held { members, ends_ms, .. } => {
                self.ends_ms = ends_ms.or(self.ends_ms);
                members[&NodeId(2)]
            }
            other => panic!("{other:?}"),
        }
    }

    /// Plays a post whose folder never learns anything.
    fn run_for(&mut self, seconds: u32) -> Stage {
        for _ in 0..seconds {
            self.tell(Stage::Waits);
            self.mesh.call(1, Request::ReleaseHeld);
            self.mesh.run_for(1.0);
        }
        self.tell(Stage::Waits)
    }

    fn meet(&mut self) -> Stage {
        self.mesh.connect(1, 2);
        self.run_for(90)
    }

    /// Node 2 has had the file and `more` after it, and no task has been ordered yet.
    fn with_file_delivered(more: usize) -> Self {
        let mut mesh = Harness::new(&[Post, Sensor, Truck]);
        [2, 3].into_iter().for_each(|node| mesh.connect(1, node));
        mesh.run_for(30.0);
        mesh.act(2, [Snapshot(0)]);
        let file = send_files(&mut mesh, 1 + more);
        Self { mesh, file, lifetime: Duration::from_secs(DAY_S), ends_ms: None }
    }

    /// Node 2 loses its disk, and its application presents a record.
    fn lose_disk_but_not_record(&mut self) {
        self.mesh.act(2, [Kill, Erase, Start]);
        let mut record = Record::default();
        self.mesh.inbox(2).iter().for_each(|entry| record.note(entry));
        self.mesh.run_for(20.0);
        self.mesh.call(2, Request::PresentRecord(Box::new(record)));
    }

    fn runs(&self) -> usize {
        self.mesh.delivered(2).iter().filter(|id| id.flow.class == Class::Task).count()
    }
}

/// Returns the first. Their ids are not consecutive.
fn send_files(mesh: &mut Harness, count: usize) -> MessageId {
    let before = mesh.delivered(2).len();
    for number in 0..count {
        let group = Group::new([NodeId(2), NodeId(3)], Class::Bulk, Duration::from_secs(DAY_S));
        mesh.call(1, Request::SubmitGroup { group, body: vec![number as u8; 9000] });
        mesh.run_for(30.0);
    }
    assert_eq!(mesh.delivered(2).len(), before + count);
    mesh.delivered(2)[before]
}

#[test]
fn it_expires_on_a_member_whose_file_went_with_its_disk() {
    for (loss, later_files) in [(Erase, 0), (Restore(0), 0), (Erase, 1), (Erase, 40)] {
        let mut rollout = Rollout::with_file_delivered(0);
        rollout.mesh.act(2, [Kill, loss, Start]);
        rollout.mesh.run_for(60.0);
        (later_files > 0).then(|| send_files(&mut rollout.mesh, later_files));
        rollout.tell(Stage::Due);
        let task = rollout.run_for(1).task().unwrap();
        let next = rollout.mesh.send(1, 2, Class::Task, b"evacuate", 3600.0).unwrap();
        rollout.run_for(30);
        assert_eq!(rollout.mesh.outcomes(task).last(), Some(&Outcome::Expired), "{loss:?} {later_files}");
        assert_eq!((rollout.mesh.outcomes(next), rollout.runs()), (vec![Outcome::Delivered], 1));
    }
}

#[test]
fn it_is_sent_although_its_issuer_has_lost_all_trace_of_the_file() {
    for (loss, is_read_first) in [(Erase, false), (Erase, true), (Restore(0), false), (Restore(0), true)] {
        let mut mesh = Harness::new(&[Post, Sensor]);
        mesh.connect(1, 2);
        mesh.run_for(30.0);
        mesh.act(1, [Snapshot(0), Kill, Start]);
        mesh.act(2, [StopApplication]);
        let file = mesh.send(1, 2, Class::Bulk, b"image", DAY_S as f64).unwrap();
        is_read_first.then(|| mesh.act(2, [StartApplication]));
        mesh.run_for(60.0);
        mesh.act(1, [Kill, loss, Start]);
        let mut rollout = Rollout { mesh, file, lifetime: Duration::from_secs(DAY_S), ends_ms: None };
        if !is_read_first {
            rollout.run_for(600);
            rollout.mesh.act(2, [StartApplication]);
        }
        rollout.run_for(30);
        assert_eq!(rollout.runs(), 1, "{loss:?} {is_read_first}");
    }
}

#[test]
fn it_runs_there_if_the_record_has_the_file() {
    let mut rollout = Rollout::with_file_delivered(0);
    rollout.lose_disk_but_not_record();
    rollout.tell(Stage::Due);
    rollout.run_for(60);
    assert_eq!(rollout.runs(), 1);
}

#[test]
fn it_runs_however_many_files_have_followed_its_own() {
    for (is_successor, more) in [(false, 40), (true, 8), (true, 40)] {
        let mut rollout = Rollout::with_file_delivered(more);
        if is_successor {
            rollout.mesh.act(2, [Kill, Erase, Start]);
            rollout.mesh.run_for(60.0);
            rollout.file = send_files(&mut rollout.mesh, 1 + more);
        }
        rollout.mesh.act(2, [Kill, Start]);
        rollout.tell(Stage::Due);
        rollout.run_for(60);
        assert_eq!(rollout.runs(), 1, "{is_successor} {more}");
    }
}

#[test]
fn a_cancelled_one_is_expired_only_once_no_restore_can_make_it_run() {
    for loss in [Restore(0), Erase] {
        let mut rollout = Rollout::new(DAY_S);
        rollout.mesh.act(1, [Snapshot(0)]);
        rollout.tell(Stage::Stopped);
        assert_eq!(rollout.run_for(60), Stage::Stopped);
        assert_eq!(rollout.meet(), Stage::Expired);
        rollout.mesh.act(1, [Kill, loss, Start]);
        rollout.mesh.run_for(30.0);
        rollout.tell(Stage::Due);
        assert!(rollout.run_for(90).task().is_some());
        assert_eq!(rollout.runs(), 0);
    }
}

#[test]
fn the_end_of_its_lifetime_does_as_well_as_the_members_answer_if_it_never_had_a_file() {
    let mut mesh = Harness::new(&[Post, Sensor]);
    let (members, lifetime) = ([(NodeId(2), HeldFor { file: None, stage: Stage::Stopped })], Duration::from_secs(100));
    let hold =
        Hold { key: "go".into(), body: b"install".into(), lifetime, age: None, ends_ms: None, members: members.into() };
    for stage in [Stage::Stopped, Stage::Expired] {
        let reply = mesh.call(1, Request::Hold(Box::new(hold.clone())));
        assert!(matches!(&reply, Reply::Held { members, .. } if members[&NodeId(2)] == stage), "{reply:?}");
        mesh.act(1, [Kill, Start]);
        mesh.run_for(120.0);
    }
}

#[test]
fn it_is_sent_at_once_and_later_tasks_wait_behind_it() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Kill, Start]);
    let task = rollout.run_for(5).task().unwrap();
    let later = rollout.mesh.send(1, 2, Class::Task, b"rollback", 3600.0).unwrap();
    for _ in 0..10 {
        rollout.mesh.act(1, [Kill, Start]);
        assert_eq!(rollout.run_for(5).task(), Some(task));
    }
    rollout.meet();
    assert_eq!(rollout.mesh.delivered(2), [rollout.file, task, later]);
}

#[test]
fn a_cancellation_outlasts_the_folder_that_made_it() {
    let mut rollout = Rollout::new(DAY_S);
    assert_eq!(rollout.tell(Stage::Stopped), Stage::Stopped);
    rollout.mesh.act(1, [Kill, Start]);
    assert_eq!((rollout.meet(), rollout.runs()), (Stage::Expired, 0));
}

#[test]
fn so_it_does_if_the_disk_is_restored_too() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.tell(Stage::Stopped);
    rollout.run_for(60);
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    rollout.meet();
    assert_eq!(rollout.runs(), 0);
}

#[test]
fn a_fast_clock_does_not_end_it() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Kill, SetClock { offset_s: 2.0 * DAY_S as f64 }, Start]);
    rollout.run_for(10);
    rollout.meet();
    assert_eq!(rollout.runs(), 1);
}

#[test]
fn a_clock_that_stood_still_does_not_lengthen_its_life() {
    let mut rollout = Rollout::new(300);
    rollout.mesh.act(1, [Kill]);
    rollout.mesh.run_for(600.0);
    rollout.mesh.act(1, [SetClock { offset_s: -600.0 }, Start]);
    rollout.tell(Stage::Due);
    rollout.meet();
    assert_eq!((rollout.run_for(300), rollout.runs()), (Stage::Expired, 0));
}

#[test]
fn a_restored_disk_does_not_say_that_it_never_sent_it() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.meet();
    rollout.mesh.cut(1, 2);
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    assert_eq!(rollout.tell(Stage::Stopped), Stage::Stopped);
    assert_eq!((rollout.meet(), rollout.runs()), (Stage::InDoubt, 1));
}

#[test]
fn after_a_mere_restart_the_member_confirms_that_it_never_had_it() {
    for is_sent in [false, true] {
        let mut rollout = Rollout::new(DAY_S);
        rollout.mesh.act(1, [Kill, Start]);
        rollout.tell(if is_sent { Stage::Due } else { Stage::Stopped });
        let task = rollout.run_for(60).task();
        task.into_iter().for_each(|task| _ = rollout.mesh.call(1, Request::Cancel(task)));
        assert_eq!(rollout.run_for(10), task.map_or(Stage::Stopped, Stage::Resumed));
        assert_eq!((rollout.meet(), rollout.runs()), (task.map_or(Stage::Expired, Stage::Sent), 0));
    }
}

#[test]
fn it_does_not_run_again_after_both_ends_have_forgotten_it() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.meet();
    rollout.mesh.act(2, [Kill, Erase, Start]);
    rollout.run_for(120);
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    rollout.tell(Stage::Due);
    let again = rollout.run_for(120).task().unwrap();
    assert!(rollout.mesh.inbox(2).contains(&Entry::Skipped(again)));
    assert_eq!((rollout.mesh.outcomes(again), rollout.runs()), (vec![Outcome::InDoubt], 1));
}

#[test]
fn it_runs_on_a_member_that_lost_its_disk_before_it_had_the_file() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Kill, Start]);
    rollout.mesh.act(2, [Kill, Erase, Start]);
    rollout.meet();
    rollout.mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![rollout.file] });
    rollout.mesh.run_for(10.0);
    rollout.mesh.act(2, [Kill, Start]);
    rollout.run_for(90);
    assert_eq!(rollout.runs(), 1);
}

#[test]
fn a_file_of_any_length_can_be_cancelled_after_a_lost_disk() {
    for (len, has_arrived) in [(16, false), (16, true), (9000, false), (9000, true)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Truck]);
        mesh.connect(1, 3);
        mesh.act(2, [StopApplication]);
        has_arrived.then(|| mesh.connect(2, 3));
        let file = mesh.send(1, 2, Class::Bulk, &vec![7; len], DAY_S as f64).unwrap();
        mesh.run_for(60.0);
        mesh.cut(1, 3);
        mesh.act(1, [Kill, Erase, Start]);
        mesh.call(1, Request::CancelIfLost(file));
        mesh.connect(1, 3);
        mesh.run_for(60.0);
        mesh.connect(2, 3);
        mesh.act(2, [StartApplication]);
        let next = mesh.send(1, 2, Class::Bulk, b"next", DAY_S as f64).unwrap();
        mesh.run_for(600.0);
        assert_eq!(mesh.delivered(2), [next], "{len} {has_arrived}");
        let kept: Vec<_> = (1..=3).flat_map(|node| mesh.holdings(node)).filter(|one| one.flow == file.flow).collect();
        assert!(kept.is_empty(), "{len} {has_arrived} {kept:?}");
    }
}

/// Returns how often the task runs, if the post restarts and the member loses its disk before the task is sent.
fn runs_after_a_restart_and_a_lost_disk(mut rollout: Rollout) -> usize {
    rollout.mesh.act(1, [Kill, Start]);
    rollout.mesh.connect(2, 3);
    rollout.mesh.run_for(90.0);
    let before = rollout.runs();
    rollout.lose_disk_but_not_record();
    assert!(rollout.run_for(90).task().is_some());
    rollout.runs() - before
}

#[test]
fn a_record_clears_a_member_that_lost_its_disk_between_the_file_and_the_task() {
    assert_eq!(runs_after_a_restart_and_a_lost_disk(Rollout::new(DAY_S)), 1);
}

#[test]
fn so_does_one_that_has_another_task_from_before_the_restart() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.send(1, 2, Class::Task, b"evacuate", 3600.0).unwrap();
    assert_eq!(runs_after_a_restart_and_a_lost_disk(rollout), 1);
}

/// The changelog lists this among what earlier releases leave behind.
#[test]
#[should_panic(expected = "a record knows no errands")]
fn so_does_one_that_has_tasks_from_four_starts() {
    let mut rollout = Rollout::new(DAY_S);
    for _ in 0..4 {
        rollout.mesh.act(1, [Kill, Start]);
        rollout.mesh.send(1, 2, Class::Task, b"evacuate", 3600.0).unwrap();
        rollout.mesh.run_for(30.0);
    }
    assert_eq!(runs_after_a_restart_and_a_lost_disk(rollout), 1, "a record knows no errands");
}

#[test]
fn the_issuers_word_on_the_other_tasks_of_a_start_clears_no_repeat() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.send(1, 2, Class::Task, b"evacuate", 3600.0).unwrap();
    rollout.mesh.run_for(5.0);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.meet();
    rollout.lose_disk_but_not_record();
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    rollout.tell(Stage::Due);
    let again = rollout.run_for(120).task().unwrap();
    assert_eq!((rollout.mesh.outcomes(again), rollout.runs()), (vec![Outcome::InDoubt], 2));
}

#[test]
fn a_record_that_has_the_task_clears_no_repeat_of_it() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.meet();
    rollout.lose_disk_but_not_record();
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    rollout.tell(Stage::Due);
    let again = rollout.run_for(120).task().unwrap();
    assert_eq!((rollout.mesh.outcomes(again), rollout.runs()), (vec![Outcome::InDoubt], 1));
}

#[test]
fn a_file_that_took_many_starts_can_be_waited_for() {
    for seed in [138, 1193, 2018, 2240, 500_987].map(|number| FIRST_ROLLOUT + number) {
        let trial = Case::from_seed(seed, Default::default()).play().unwrap();
        assert!(trial.summary.kept(), "{seed}");
    }
}

#[test]
fn it_runs_on_a_member_whose_disk_is_newer_than_the_order_and_older_than_its_file() {
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    mesh.connect(1, 3);
    mesh.run_for(30.0);
    let (members, lifetime) =
        ([(NodeId(2), HeldFor { file: None, stage: Stage::Waits })].into(), Duration::from_secs(DAY_S));
    mesh.call(
        1,
        Request::Hold(Box::new(Hold {
            key: "go".into(),
            body: b"install".into(),
            lifetime,
            age: None,
            ends_ms: None,
            members,
        })),
    );
    mesh.run_for(60.0);
    mesh.act(2, [Kill, Erase, Start]);
    mesh.act(1, [Kill, Start]);
    mesh.run_for(60.0);
    let file = mesh.send(1, 2, Class::Bulk, b"image", DAY_S as f64).unwrap();
    let mut rollout = Rollout { mesh, file, lifetime, ends_ms: None };
    rollout.meet();
    assert_eq!(rollout.runs(), 1);
}

#[test]
fn a_member_that_has_forgotten_an_errand_among_many_does_not_say_that_it_never_had_it() {
    let mut rollout = Rollout::new(300);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.meet();
    rollout.mesh.run_for(300.0);
    let mut free = Vec::new();
    for round in 0..2 {
        for number in 0..200 {
            let group = Group::new([NodeId(2)], Class::Task, Duration::from_secs(60));
            let group = Group { key: Some(format!("{round} {number}")), is_errand: true, ..group };
            rollout.mesh.call(1, Request::SubmitGroup { group, body: b"x".into() });
        }
        rollout.mesh.run_for(300.0);
        free.push(rollout.mesh.status(2).store_free_bytes);
    }
    assert!(free[0] < free[1] + 2000, "{free:?}");
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    assert_eq!((rollout.run_for(120), rollout.runs()), (Stage::InDoubt, 401));
}

#[test]
fn one_that_only_wall_clocks_call_over_holds_up_a_later_one_until_it_is_cancelled() {
    let mut rollout = Rollout::new(3600);
    [1, 3].into_iter().for_each(|node| rollout.mesh.act(node, [Kill]));
    rollout.mesh.run_for(4000.0);
    [1, 3].into_iter().for_each(|node| rollout.mesh.act(node, [Start]));
    rollout.meet();
    let members = [(NodeId(2), HeldFor { file: Some(rollout.file), stage: Stage::Due })].into();
    let hold = Hold {
        key: "next".into(),
        body: b"reboot".into(),
        lifetime: rollout.lifetime,
        age: None,
        ends_ms: None,
        members,
    };
    rollout.mesh.call(1, Request::Hold(Box::new(hold)));
    assert_eq!((rollout.run_for(600), rollout.runs()), (Stage::Waits, 0));
    rollout.tell(Stage::Stopped);
    assert_eq!((rollout.run_for(30), rollout.runs()), (Stage::Expired, 1));
}

#[test]
fn a_cancellation_that_a_restore_takes_before_it_has_left_was_never_shown_as_final() {
    let mut rollout = Rollout::new(DAY_S);
    rollout.mesh.act(1, [Snapshot(0)]);
    rollout.mesh.cut(1, 3);
    rollout.tell(Stage::Stopped);
    assert_eq!(rollout.run_for(600), Stage::Stopped);
    rollout.mesh.act(1, [Kill, Restore(0), Start]);
    rollout.mesh.connect(1, 3);
    let task = rollout.meet().task().unwrap();
    assert_eq!((rollout.mesh.outcomes(task), rollout.runs()), (vec![Outcome::Delivered], 1));
}

#[test]
fn nor_is_anything_false_shown_in_the_drills_that_found_that() {
    for seed in [FIRST_ROLLOUT + 500_320, FIRST_ROLLOUT + 504_264] {
        let symptoms = Case::from_seed(seed, Default::default()).symptoms();
        assert!(symptoms.iter().all(|it| it.name == "a held task ran though it was called off"), "{symptoms:?}");
    }
}

/// In the first a restored post retries a task, and in the second a member loses its disk just after a file.
#[test]
fn nor_in_those_that_showed_a_retry_out_of_turn_and_a_false_state_of_a_file() {
    for seed in [FIRST_ROLLOUT + 504_657, FIRST_ROLLOUT + 821_939] {
        assert_eq!(Case::from_seed(seed, Default::default()).symptoms(), [], "{seed}");
    }
}

#[test]
fn it_does_not_run_again_if_a_restored_post_is_given_the_order_after_its_lifetime() {
    let mut rollout = Rollout::with_file_delivered(0);
    rollout.lifetime = Duration::from_secs(60);
    rollout.mesh.act(1, [Snapshot(1)]);
    rollout.tell(Stage::Due);
    rollout.run_for(600);
    rollout.mesh.act(1, [Kill, Restore(1), Start]);
    rollout.mesh.run_for(30.0);
    rollout.ends_ms = None;
    rollout.tell(Stage::Due);
    let again = rollout.run_for(30).task().unwrap();
    assert_eq!((rollout.mesh.outcomes(again), rollout.runs()), (vec![Outcome::InDoubt], 1));
}

#[test]
fn nor_does_it_in_the_drill_that_showed_that() {
    assert!(Case::from_seed(FIRST_ROLLOUT + 701_705, Default::default()).play().unwrap().summary.kept());
}

#[test]
fn but_it_runs_then_if_it_had_expired_unread() {
    let mut rollout = Rollout::with_file_delivered(0);
    rollout.lifetime = Duration::from_secs(60);
    rollout.mesh.act(1, [Snapshot(1)]);
    rollout.mesh.act(2, [StopApplication]);
    rollout.tell(Stage::Due);
    rollout.run_for(600);
    rollout.mesh.act(2, [StartApplication]);
    rollout.mesh.act(1, [Kill, Restore(1), Start]);
    rollout.mesh.run_for(30.0);
    rollout.ends_ms = None;
    rollout.tell(Stage::Due);
    let again = rollout.run_for(30).task().unwrap();
    assert_eq!((rollout.mesh.outcomes(again), rollout.runs()), (vec![Outcome::Delivered], 1));
}

#[test]
fn it_runs_on_a_member_that_is_restored_from_a_copy_with_its_file_and_many_later_ones() {
    for more in [4, 6, 80] {
        let mut rollout = Rollout::with_file_delivered(more);
        rollout.mesh.act(2, [Snapshot(1), Kill, Start]);
        send_files(&mut rollout.mesh, 1);
        rollout.mesh.act(2, [Kill, Restore(1), Start]);
        rollout.mesh.run_for(60.0);
        send_files(&mut rollout.mesh, 5);
        rollout.tell(Stage::Due);
        rollout.run_for(60);
        assert_eq!(rollout.runs(), 1, "{more}");
    }
}

#[test]
fn it_expires_there_if_its_file_is_newer_than_the_copy() {
    let mut rollout = Rollout::with_file_delivered(6);
    rollout.mesh.act(2, [Snapshot(1), Kill, Start]);
    rollout.file = send_files(&mut rollout.mesh, 1);
    rollout.mesh.act(2, [Kill, Restore(1), Start]);
    rollout.mesh.run_for(60.0);
    send_files(&mut rollout.mesh, 6);
    rollout.tell(Stage::Due);
    let task = rollout.run_for(60).task().unwrap();
    assert_eq!((rollout.mesh.outcomes(task), rollout.runs()), (vec![Outcome::Expired], 0));
}

#[test]
fn a_new_disk_neither_lengthens_nor_shortens_its_life() {
    let day_s = DAY_S as f64;
    for (off_s, offset_s, runs) in
        [(1200.0, -1200.0, 0), (1200.0, 0.0, 0), (60.0, -60.0, 1), (60.0, day_s, 1), (60.0, -day_s, 1)]
    {
        for restarts in [false, true] {
            let mut rollout = Rollout::with_file_delivered(0);
            rollout.lifetime = Duration::from_secs(900);
            rollout.tell(Stage::Due);
            rollout.mesh.act(1, [Kill]);
            [2, 3].into_iter().for_each(|node| rollout.mesh.cut(1, node));
            rollout.mesh.run_for(off_s);
            rollout.mesh.act(1, [Erase, SetClock { offset_s }, Start]);
            rollout.tell(Stage::Due);
            assert_eq!(rollout.run_for(10), Stage::Due);
            restarts.then(|| rollout.mesh.act(1, [Kill, Start]));
            rollout.meet();
            let ends_unsent = rollout.run_for(1000) == Stage::Expired;
            assert_eq!((rollout.runs(), ends_unsent), (runs, runs == 0), "{off_s} {offset_s} {restarts}");
        }
    }
}
