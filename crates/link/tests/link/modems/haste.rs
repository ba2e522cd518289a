//! What a calm channel need not wait for, and what waits for a caster's turn.

use std::time::Duration;

use embermesh_link::{CastingTurns, Lane};

use super::*;

#[test]
fn no_poll_follows_a_backlog_that_has_ended() {
    let mut mesh = met_pair(SUB_GHZ, 0.0);
    mesh.tape = Some(Vec::new());
    mesh.send(1, 0, Lane::Normal, 1000, 1);
    mesh.run_until(62.0);
    assert_eq!(mesh.nodes[0].received.len(), 1);
    let replies = mesh.tape.iter().flatten().filter(|datagram| datagram.from.0 == 0 && datagram.is_of_a_meeting());
    assert_eq!(replies.count(), 2, "an invitation and an acknowledgement");
}

#[test]
fn a_record_of_two_frames_takes_one_round_trip() {
    for lane in Lane::ALL {
        let mut mesh = met_pair(SUB_GHZ, 0.0);
        mesh.send(1, 0, lane, 260, 1);
        mesh.run_until(62.0);
        within("wait", mesh.nodes[0].waits(lane)[0], ..0.14);
    }
}

#[test]
fn a_relay_passes_a_record_on_straight_after_its_reply_and_nothing_is_repeated() {
    let mut mesh = chain(9, 0.0);
    mesh.tape = Some(Vec::new());
    for _ in 0..20 {
        mesh.send(8, 7, Lane::Normal, 34, 1);
        mesh.run_until(mesh.seconds() + 2.0);
    }
    within("median wait for each hop", quantile(&mesh.nodes[0].waits(Lane::Normal), 0.5) / 8.0, ..0.055);
    let frames = mesh.tape.iter().flatten().filter(|datagram| datagram.is_of_a_meeting());
    within("frames for each hop", frames.count() as f64 / 160.0, ..2.2);
}

/// How long records wait that a sensor so many `hops` out sends at 200 s, if its peer's next turn is from 201.5 s to 202 s.
fn wait_amid_casts(hops: u64, lane: Lane, until: f64) -> f64 {
    let mut mesh = met_pair(SUB_GHZ, 0.0);
    mesh.set_hops(1, hops);
    mesh.run_until(200.0);
    let (length, every) = (Duration::from_millis(500), Duration::from_secs(2));
    mesh.nodes[1]
        .link
        .expect_casts(0, CastingTurns { peer: id(0), began_at: at(199.5), length, every, until: at(until) });
    mesh.send(1, 0, lane, 34, 1);
    mesh.run_until(210.0);
    mesh.nodes[0].waits(lane)[0]
}

#[test]
fn only_the_normal_lane_near_a_post_waits_for_a_casters_turn() {
    within("a reading's wait", wait_amid_casts(1, Lane::Normal, 210.0), 1.5..2.0);
    within("a task's", wait_amid_casts(1, Lane::Urgent, 210.0), ..0.1);
    within("a reading's, far out", wait_amid_casts(30, Lane::Normal, 210.0), ..0.1);
    within("a reading's, after the casts", wait_amid_casts(1, Lane::Normal, 200.0), ..0.1);
}
