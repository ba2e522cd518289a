//! A peer's task is timed through a reboot by the node, whatever becomes of the dates.

use std::time::Duration;

use embermesh_api::{Elapsed, Timer};
use embermesh_bundle::Epoch;
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS};
use hardy_bpv7::dtn_time::DtnTime;

use crate::rig::*;

fn task(number: u64, lifetime: Duration) -> Bundle {
    let mut task = bundle("ipn:100.1", "ipn:200.1", number, b"land");
    task.primary.readdress(eid("ipn:200.1"), lifetime);
    task
}

fn boot(rig: &mut Rig, number: u64) {
    rig.agent.name_boot(&number.to_le_bytes());
    rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
    rig.agent.handle_new_timer(Timer { epoch: Epoch::new(number), start: 0, uptime_ms: 0, lost_at: None });
    rig.wait(Duration::ZERO);
}

/// The tasks came an hour after the timer was set. Then the power failed, and every clock moved by `step_min`.
fn rebooted(lifetimes: &[Duration], step_min: i64) -> Rig {
    let mut rig = Rig::new("", "", "");
    boot(&mut rig, 1);
    rig.wait(HOUR);
    (1..).zip(lifetimes).for_each(|(number, &lifetime)| rig.receive(0, &task(number, lifetime)).unwrap());
    rig.wait(Duration::ZERO);
    rig.now.wall_ms += step_min * 60_000;
    rig.lose_power();
    boot(&mut rig, 2);
    rig
}

fn ages_sent(rig: &mut Rig, elapsed: Elapsed) -> Vec<Duration> {
    for timer in rig.agent.timers_of_earlier_boots() {
        rig.agent.handle_elapsed(timer, elapsed, rig.now.mono);
    }
    rig.wait(SECOND);
    rig.sent_to(1).iter().filter_map(Bundle::age).collect()
}

#[test]
fn a_task_lives_its_lifetime_and_no_longer_though_every_clock_is_mended_in_a_reboot() {
    for step_min in [-90, 1, 150] {
        for (off, count) in [(HOUR / 2, 2), (HOUR, 0)] {
            let ages = ages_sent(&mut rebooted(&[HOUR; 2], step_min), Elapsed::AtMost(HOUR + off));
            assert_eq!(ages, vec![off + SECOND; count], "{step_min}");
        }
    }
}

#[test]
fn tasks_that_the_date_would_end_wait_for_the_nodes_word_through_further_reboots() {
    let mut rig = rebooted(&[HOUR; 2], -90);
    assert!(ages_sent(&mut rig, Elapsed::Unconfirmed).is_empty());
    rig.lose_power();
    boot(&mut rig, 3);
    assert_eq!(rig.agent.timers_of_earlier_boots().len(), 1, "no task needs the second boot's");
    assert_eq!(ages_sent(&mut rig, Elapsed::AtMost(HOUR + HOUR / 2)).len(), 2);
}

#[test]
fn no_live_task_waits_for_a_node_that_cannot_tell() {
    for elapsed in [Elapsed::Unconfirmed, Elapsed::Unknown] {
        assert_eq!(ages_sent(&mut rebooted(&[HOUR, 9 * HOUR], 120), elapsed), [2 * HOUR + SECOND]);
        let mut rig = rebooted(&[HOUR], 120);
        rig.receive(0, &task(2, HOUR)).unwrap();
        assert_eq!(ages_sent(&mut rig, elapsed), [SECOND]);
    }
}

#[test]
fn tasks_wait_in_order_while_nothing_has_measured_a_power_cut() {
    for (off, count) in [(HOUR / 2, 2), (HOUR, 1)] {
        let mut rig = rebooted(&[HOUR], 0);
        rig.lose_power();
        rig.agent.name_boot(b"alone");
        rig.agent.hear_clocks([].into_iter());
        assert!(ages_sent(&mut rig, Elapsed::Uncounted { may_learn: true }).is_empty());
        rig.receive(0, &undated(task(2, HOUR))).unwrap();
        assert!(ages_sent(&mut rig, Elapsed::Uncounted { may_learn: true }).is_empty());
        assert_eq!(ages_sent(&mut rig, Elapsed::AtMost(HOUR + off)).len(), count);
    }
}

#[test]
fn a_task_that_no_neighbour_can_time_stays_unless_a_peer_bears_out_the_date() {
    for (is_dated, count) in [(false, 0), (true, 2)] {
        let mut rig = rebooted(&[HOUR], 10);
        assert!(ages_sent(&mut rig, Elapsed::Uncounted { may_learn: false }).is_empty());
        let mut later = undated(task(2, HOUR));
        let created_ms = (rig.now.wall_ms - DTN_EPOCH_UNIX_MS) as u64;
        later.primary.set_creation_time(is_dated.then(|| DtnTime::new(created_ms)));
        rig.receive(0, &later).unwrap();
        assert_eq!(ages_sent(&mut rig, Elapsed::Uncounted { may_learn: false }).len(), count);
    }
}

fn undated(mut task: Bundle) -> Bundle {
    task.primary.set_creation_time(None);
    task.set_age(Duration::ZERO);
    task
}
