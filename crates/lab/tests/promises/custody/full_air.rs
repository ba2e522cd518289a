//! Where the air cannot carry readings to a second disk as fast as they come, their source refuses them.

use std::collections::BTreeSet;

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_workload::Radio;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::*;

/// Post 1 and `sensors` more nodes, all in earshot on one channel.
fn channel(rate_bps: u64, sensors: u32) -> Harness {
    retimed_channel(rate_bps, sensors, 0)
}

fn retimed_channel(rate_bps: u64, sensors: u32, timing: u64) -> Harness {
    let mut workload = Harness::workload(&[vec![Post], vec![Sensor; sensors as usize]].concat());
    workload.seed += timing;
    let ideal = Radio::ideal("field", rate_bps, 10.0, 1200);
    workload.radios[0] = Radio { shared: true, overhead_us: 1000.0, ..ideal };
    let mut mesh = Harness::of(workload, Options::default());
    (1..=sensors).for_each(|a| (a + 1..=sensors + 1).for_each(|b| mesh.connect_with_loss(a, b, 0.02)));
    mesh.run_for(60.0);
    mesh
}

/// Each of `sources` makes `a_second` readings for `seconds`, and offers all that it has made but not had accepted.
/// Returns the accepted ones, each with when it was.
fn offer(mesh: &mut Harness, sources: &[u32], a_second: f64, seconds: f64) -> Vec<(f64, MessageId)> {
    offer_and_watch(mesh, sources, a_second, seconds, |_, _| {})
}

/// The same, with a look at the mesh and at the accepted readings every second.
fn offer_and_watch(
    mesh: &mut Harness,
    sources: &[u32],
    a_second: f64,
    seconds: f64,
    mut watch: impl FnMut(&mut Harness, &[(f64, MessageId)]),
) -> Vec<(f64, MessageId)> {
    let (from_s, mut accepted, mut counts) = (mesh.mesh().now_s(), Vec::new(), vec![0; sources.len()]);
    let mut requests = vec![None; sources.len()];
    while mesh.mesh().now_s() < from_s + seconds {
        let now_s = mesh.mesh().now_s();
        // No source waits for the answer to another.
        for ((&source, count), request) in sources.iter().zip(&counts).zip(&mut requests) {
            let reading = Submission { envelope: envelope(1, Class::Reading, None), body: READING.to_vec() };
            let batch = vec![reading; (((now_s - from_s) * a_second) as usize + 1).saturating_sub(*count)];
            request
                .get_or_insert_with(|| (mesh.mesh().request(NodeId(source), Request::Submit(batch)).unwrap(), now_s));
        }
        mesh.run_for(1.0);
        for (count, request) in counts.iter_mut().zip(&mut requests) {
            let Some(reply) = request.and_then(|(id, _)| mesh.mesh().take_reply(id)) else { continue };
            let (Some(Reply::Submitted(results)), Some((_, asked_s))) = (reply, request.take()) else { panic!() };
            assert!(results.iter().all(|result| matches!(result, Ok(_) | Err(Refusal::RateLimited))), "{results:?}");
            *count += results.iter().flatten().map(|one| accepted.push((asked_s, one.id))).count();
        }
        accepted.sort_by(|one, other| one.0.total_cmp(&other.0));
        watch(mesh, &accepted);
    }
    accepted
}

/// How long the oldest of them has been on its source's disk alone.
fn longest_on_one_disk_s(mesh: &mut Harness, nodes: u32, accepted: &[(f64, MessageId)]) -> f64 {
    let mut safe: BTreeSet<_> = mesh.delivered(1).into_iter().collect();
    for node in 1..=nodes {
        for holding in mesh.holdings(node).into_iter().filter(|holding| holding.flow.source.0 != node) {
            safe.extend(holding.held.iter().flatten().map(|seq| MessageId { flow: holding.flow, seq }));
        }
    }
    accepted.iter().find(|(_, id)| !safe.contains(id)).map_or(0.0, |(at_s, _)| mesh.mesh().now_s() - at_s)
}

#[test]
fn an_overloaded_channel_leaves_no_backlog_on_one_disk() {
    for (rate_bps, sensors) in [(50_000, 1), (50_000, 5), (250_000, 30)] {
        let (mut mesh, sources) = (channel(rate_bps, sensors), Vec::from_iter(2..=sensors + 1));
        let channel_a_second = rate_bps as f64 / 8.0 / READING.len() as f64;
        let accepted = offer(&mut mesh, &sources, 2.0 * channel_a_second / f64::from(sensors), 400.0);
        let waited_s = longest_on_one_disk_s(&mut mesh, sensors + 1, &accepted);
        let share = mesh.delivered(1).len() as f64 / channel_a_second / 400.0;
        assert!(waited_s < 30.0, "{sensors} sensors: a reading has been on one disk for {waited_s} s");
        assert!(share > 0.3, "{sensors} sensors: refusals leave the channel idle: {share}");

        let sent = sources.iter().map(|&source| mesh.send(source, 1, Class::Alert, b"fire", DAY_S));
        assert!(sent.into_iter().all(|alert| alert.is_ok()));
        mesh.run_for(120.0);
        for &source in &sources {
            mesh.readings(source, 1, 100);
            // All of them at once would be another overload.
            mesh.run_for(2.0 * 100.0 / channel_a_second);
        }
    }
}

/// A post and a sensor on LoRa, whose savings are full. Sensor 3 is out of earshot.
fn rationed_pair(duty_cycle: f64, timing: u64) -> Harness {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
    workload.seed += timing;
    let ideal = Radio::ideal("lora", 5470, 20.0, 240);
    workload.radios[0] = Radio { shared: true, collisions: true, overhead_us: 20_000.0, duty_cycle, ..ideal };
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect_with_loss(1, 2, 0.02);
    mesh.run_for(HOUR_S);
    mesh
}

/// Offers a reading that cannot be packed.
fn offer_noise(mesh: &mut Harness, bytes: usize, dice: &mut impl Rng) -> Option<(f64, MessageId)> {
    let body = Vec::from_iter((0..bytes).map(|_| dice.random()));
    Some((mesh.mesh().now_s(), mesh.send(2, 1, Class::Reading, &body, DAY_S).ok()?))
}

/// The longest that a reading is on one disk, if one is offered every second.
fn worst_exposure_s(duty_cycle: f64, bytes: usize) -> f64 {
    worst_exposure_s_of(duty_cycle, bytes, 0.35)
}

/// The bodies that arrive must take over `least_share` of the duty cycle.
fn worst_exposure_s_of(duty_cycle: f64, bytes: usize, least_share: f64) -> f64 {
    let mut worst_s = 0.0;
    for timing in 0..5 {
        let (mesh, dice) = (&mut rationed_pair(duty_cycle, timing), &mut SmallRng::seed_from_u64(timing));
        let (mut accepted, mut longest_s) = (Vec::new(), 0.0);
        for _ in 0..900 {
            accepted.extend(offer_noise(mesh, bytes, dice));
            mesh.run_for(1.0);
            longest_s = longest_on_one_disk_s(mesh, 2, &accepted).max(longest_s);
        }
        let share = (mesh.delivered(1).len() * bytes * 8) as f64 / 5470.0 / 900.0 / duty_cycle;
        assert!(share > least_share, "{duty_cycle}: refusals leave airtime unspent: {share}");
        worst_s = longest_s.max(worst_s);
        assert!(mesh.send(2, 1, Class::Alert, b"fire", DAY_S).is_ok());
    }
    worst_s
}

#[test]
fn a_source_builds_up_no_backlog_that_its_duty_cycle_cannot_copy() {
    let waits_s = [worst_exposure_s(0.1, 300), worst_exposure_s(0.01, 40)];
    assert!(waits_s[0] < 50.0 && waits_s[1] < 180.0, "{waits_s:?}");
}

#[test]
fn nor_does_it_with_tiny_readings() {
    let waits_s = [worst_exposure_s_of(0.1, 2, 0.0), worst_exposure_s_of(0.01, 4, 0.0)];
    assert!(waits_s[0] < 50.0 && waits_s[1] < 180.0, "{waits_s:?}");
}

/// An open bug, in docs/known-issues.md. Talk and repeats take airtime that an accepted reading was to have.
#[test]
#[should_panic(expected = "on one disk")]
fn nor_does_it_accept_any_reading_that_is_copied_late() {
    assert!(worst_exposure_s(0.01, 40) < 30.0, "a reading is on one disk for too long");
}

#[test]
fn readings_that_fit_a_duty_cycle_are_never_refused() {
    for (duty_cycle, bytes, batch, every_s) in
        [(0.1, 300, 1, 12.0), (0.1, 300, 12, 180.0), (0.01, 40, 1, 30.0), (0.01, 40, 10, 300.0), (0.01, 300, 1, 120.0)]
    {
        let (mesh, dice) = (&mut rationed_pair(duty_cycle, 0), &mut SmallRng::seed_from_u64(0));
        for round in 0..100 {
            assert!(
                (0..batch).all(|_| offer_noise(mesh, bytes, dice).is_some()),
                "{duty_cycle}, {batch} of {bytes} B: round {round}"
            );
            mesh.run_for(every_s);
        }
    }
}

#[test]
fn nor_are_they_while_a_file_takes_the_airtime() {
    for (duty_cycle, bytes, every_s) in [(0.1, 60, 7.0), (0.1, 300, 30.0), (0.01, 40, 40.0)] {
        let (mesh, dice) = (&mut rationed_pair(duty_cycle, 0), &mut SmallRng::seed_from_u64(0));
        let file = Vec::from_iter((0..100_000).map(|_| dice.random()));
        mesh.send(2, 1, Class::Bulk, &file, DAY_S).unwrap();
        for round in 0..100 {
            assert!(offer_noise(mesh, bytes, dice).is_some(), "{duty_cycle}, {bytes} B: round {round}");
            mesh.run_for(every_s);
        }
    }
}

/// Some timings are still late, which is the open bug `file-shares-the-air-with-its-relay`.
#[test]
fn a_relay_on_a_modem_takes_a_file_whole_before_it_passes_any_on() {
    let outlives_its_source = |&timing: &u64| {
        let (mesh, dice) = (&mut rationed_pair(1.0, timing), &mut SmallRng::seed_from_u64(timing));
        mesh.connect(2, 3);
        mesh.run_for(300.0);
        let file = Vec::from_iter((0..60_000).map(|_| dice.random()));
        let id = mesh.send(3, 1, Class::Bulk, &file, DAY_S).unwrap();
        mesh.run_for(30.0 + 2.0 * 8.0 * file.len() as f64 / 5470.0);
        mesh.act(3, [Action::Kill]);
        mesh.run_for(600.0);
        mesh.delivered(1) == [id]
    };
    let in_time = (0..20).filter(outlives_its_source).count();
    assert!(in_time >= 12, "the file was copied in time at only {in_time} timings of 20");
}

#[test]
fn a_source_with_nobody_to_copy_to_goes_on_accepting() {
    let mut alone = unpacked_pair();
    assert!(offer(&mut alone, &[2], 20.0, 120.0).len() > 20 * 118);

    let mut beside_a_full_one = with_small_stores(&[Post, Sensor, Sensor], &[3]);
    beside_a_full_one.connect(2, 3);
    assert!(offer(&mut beside_a_full_one, &[2], 20.0, 120.0).len() > 20 * 118);
}

#[test]
fn a_brief_cut_does_not_get_later_batches_refused_on_idle_air() {
    let mut mesh = channel(250_000, 2);
    [1, 3].into_iter().for_each(|other| mesh.cut(2, other));
    mesh.readings(2, 1, 100);
    mesh.run_for(2.2);
    // This one may be refused, since the source cannot yet tell the cut from a full channel.
    _ = mesh.send(2, 1, Class::Reading, &[7; 300], DAY_S);
    [1, 3].into_iter().for_each(|other| mesh.connect(2, other));
    for _ in 0..3 {
        mesh.run_for(20.0);
        assert_eq!(mesh.readings(2, 1, 100).len(), 100);
    }
}

#[test]
fn a_backlog_from_a_time_alone_does_not_shut_out_fresh_readings() {
    let mut mesh = channel(20_000, 1);
    mesh.cut(1, 2);
    mesh.run_for(120.0);
    mesh.readings(2, 1, 3000);
    mesh.connect(1, 2);
    assert!(offer(&mut mesh, &[2], 1.0, 200.0).len() >= 198);
}

#[test]
fn readings_from_just_after_a_cut_count_as_part_of_the_backlog() {
    let mut mesh = channel(50_000, 1);
    offer(&mut mesh, &[2], 2.0, 5.0);
    mesh.run_for(3.0);
    mesh.cut(1, 2);
    mesh.readings(2, 1, 20);
    mesh.run_for(30.0);
    mesh.readings(2, 1, 1200);
    offer(&mut mesh, &[2], 2.0, 20.0);
    mesh.connect(1, 2);
    for _ in 0..200 {
        mesh.reading(2, 1, DAY_S);
        mesh.run_for(0.5);
    }
}

#[test]
fn readings_whose_mirror_has_gone_are_no_sign_of_full_air() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor, Sensor]);
    mesh.connect(4, 3);
    mesh.run_for(10.0);
    mesh.readings(4, 1, 20);
    mesh.run_for(15.0);
    mesh.connect(4, 2);
    mesh.cut(4, 3);
    let is_missed = |_| (mesh.run_for(1.0), mesh.status(4).on_one_disk == 20).1;
    assert!((0..200).any(is_missed), "the mirror was never missed, so this tests nothing");
    for _ in 0..20 {
        mesh.reading(4, 1, DAY_S);
        mesh.run_for(5.0);
    }
}

#[test]
fn a_source_with_no_route_takes_all_again_once_a_burst_has_gone() {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
    workload.radios[0].rate_bps = 50_000;
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect(2, 3);
    mesh.run_for(10.0);
    let (began_s, mut burst) = (mesh.mesh().now_s(), 0);
    while burst < 400 {
        assert!(mesh.mesh().now_s() < began_s + 30.0, "only {burst} were accepted");
        burst += (burst..400).take_while(|_| mesh.send(2, 1, Class::Reading, &READING, DAY_S).is_ok()).count();
        mesh.run_for(0.1);
    }
    let burst_s = mesh.mesh().now_s() - began_s;
    let refused = (0..400).filter(|_| (mesh.run_for(0.5), mesh.send(2, 1, Class::Reading, &READING, DAY_S)).1.is_err());
    let last = refused.last();
    assert!(last.is_none_or(|turn| burst_s + 0.5 * f64::from(turn) < 80.0), "{last:?} after {burst_s} s");
}

#[test]
fn a_batch_that_the_air_can_just_copy_in_time_does_not_wait_for_a_route() {
    let mut mesh = channel(50_000, 2);
    (2..=3).for_each(|sensor| mesh.cut(1, sensor));
    mesh.run_for(120.0);
    let ids = mesh.readings(2, 1, 320);
    mesh.run_for(30.0);
    assert_eq!(ids.into_iter().filter(|&id| !mesh.holds(3, id)).count(), 0);
}

#[test]
fn the_first_readings_of_an_overload_are_on_two_disks_in_time() {
    let mut mesh = channel(50_000, 1);
    let accepted = offer(&mut mesh, &[2], 100.0, 55.0);
    assert!(longest_on_one_disk_s(&mut mesh, 2, &accepted) < 30.0, "some are on one disk");
}

#[test]
fn a_file_is_on_two_disks_in_time_during_an_overload() {
    let mut mesh = channel(50_000, 1);
    offer(&mut mesh, &[2], 40.0, 60.0);
    let file = mesh.send(2, 1, Class::Bulk, &[1; 60_000], DAY_S).unwrap();
    offer(&mut mesh, &[2], 40.0, 60.0);
    assert!(mesh.delivered(1).contains(&file), "it is on one disk");
}

/// Offers `load` times what the channel could carry, and returns the longest that any reading was on one disk.
fn worst_wait_in_an_overload_s(rate_bps: u64, sensors: u32, load: f64, timing: u64) -> f64 {
    let (mut mesh, sources) = (retimed_channel(rate_bps, sensors, timing), Vec::from_iter(2..=sensors + 1));
    let a_second = load * rate_bps as f64 / 8.0 / READING.len() as f64 / f64::from(sensors);
    let mut worst_s = 0.0;
    offer_and_watch(&mut mesh, &sources, a_second, 400.0, |mesh, accepted| {
        worst_s = longest_on_one_disk_s(mesh, sensors + 1, accepted).max(worst_s);
    });
    worst_s
}

#[test]
fn no_reading_is_late_for_its_second_disk_at_any_moment_of_an_overload() {
    for (rate_bps, sensors, load) in [(10_000, 1, 2.0), (50_000, 1, 1.2), (50_000, 1, 5.0)] {
        let worst_s =
            Vec::from_iter((0..12).map(|timing| worst_wait_in_an_overload_s(rate_bps, sensors, load, timing)));
        let is_in_time = worst_s.iter().all(|&seconds| seconds < 30.0);
        assert!(is_in_time, "{sensors} sensors at {rate_bps} bit/s, with a load of {load}: {worst_s:?}");
    }
}

fn assert_in_time(rate_bps: u64, sensors: u32, load: f64, timings: u64) {
    (0..timings).into_par_iter().for_each(|timing| {
        let worst_s = worst_wait_in_an_overload_s(rate_bps, sensors, load, timing);
        assert!(worst_s < 30.0, "a second disk came late: {worst_s} s at timing {timing}");
    });
}

/// A source whose queue overflowed would take its link for poor, and its share of the air would fall to a third or less.
#[test]
fn nor_when_five_sources_share_the_channel() {
    assert_in_time(50_000, 5, 2.0, 6);
}

#[test]
#[ignore = "it takes four minutes of processor time, so CI runs it by itself"]
fn nor_at_any_timing_when_five_sources_share_the_channel() {
    assert_in_time(50_000, 5, 2.0, 200);
}

#[test]
fn nor_when_they_offer_five_times_what_it_carries() {
    assert_in_time(50_000, 5, 5.0, 6);
}

/// None can tell at first that the others have begun too.
#[test]
fn no_reading_is_late_when_thirty_begin_at_once() {
    assert_in_time(250_000, 30, 5.0, 2);
}

/// Only their post can tell each that the others have batches too.
#[test]
fn nor_if_each_of_them_begins_with_a_large_batch() {
    assert_in_time(250_000, 30, 20.0, 2);
}

#[test]
fn nor_if_the_first_batch_to_come_could_fill_the_channel_alone() {
    let (mut mesh, sources) = (channel(250_000, 30), Vec::from_iter(2..=31));
    offer_and_watch(&mut mesh, &sources, 300.0, 45.0, |mesh, accepted| {
        let waited_s = longest_on_one_disk_s(mesh, 31, accepted);
        assert!(waited_s < 30.0, "a reading has been on one disk for {waited_s} s");
    });
}

/// An open bug. The first of a few is given all that it asks for, and the others may each accept 4 KiB unasked.
#[test]
#[should_panic(expected = "on one disk")]
fn nor_if_that_happens_among_five_on_a_slow_channel() {
    let mut mesh = channel(50_000, 5);
    offer_and_watch(&mut mesh, &[2, 3, 4, 5, 6], 300.0, 45.0, |mesh, accepted| {
        assert!(longest_on_one_disk_s(mesh, 6, accepted) < 30.0, "a reading is on one disk for too long");
    });
}

#[test]
fn a_batch_is_accepted_though_the_neighbour_never_says_whether_it_has_the_air() {
    let mut mesh = channel(250_000, 30);
    mesh.cut(1, 2);
    let reading = Submission { envelope: envelope(1, Class::Reading, None), body: READING.to_vec() };
    let began_s = mesh.mesh().now_s();
    let Reply::Submitted(results) = mesh.call(2, Request::Submit(vec![reading; 100])) else { panic!() };
    assert!(results.iter().all(Result::is_ok) && mesh.mesh().now_s() < began_s + 3.0);
}

#[test]
fn one_of_those_thirty_gets_most_of_the_channel_while_the_others_are_silent() {
    let mut mesh = channel(250_000, 30);
    let accepted = offer(&mut mesh, &[2], 100.0, 60.0).len();
    assert!(accepted > 3000, "{accepted}");
}

/// Its first receipt takes over a second, which must not pass for a queue.
#[test]
fn and_is_refused_nothing_at_a_tenth_of_it() {
    let mut mesh = channel(250_000, 30);
    for _ in 0..200 {
        mesh.reading(2, 1, DAY_S);
        mesh.run_for(0.1);
    }
}

/// Each is on air for under a quarter of the time, which must not pass for idle air.
#[test]
fn none_of_those_five_takes_its_applications_whole_queue() {
    for timing in 0..12 {
        let (mut mesh, sources) = (retimed_channel(50_000, 5, timing), [2, 3, 4, 5, 6]);
        offer_and_watch(&mut mesh, &sources, 8.0, 400.0, |mesh, _| {
            let most = sources.map(|source| mesh.status(source).on_one_disk).into_iter().max().unwrap();
            assert!(most < 100, "timing {timing}: {most} readings are on one disk");
        });
    }
}

#[test]
fn a_slow_radio_takes_every_reading_that_it_can_carry() {
    for rate_bps in [3_000, 10_000, 50_000] {
        let mut mesh = channel(rate_bps, 1);
        mesh.readings(2, 1, 5);
        let a_second = 0.3 * rate_bps as f64 / 8.0 / READING.len() as f64;
        for _ in 0..200 {
            mesh.run_for(1.0 / a_second);
            mesh.reading(2, 1, DAY_S);
        }
    }
}

#[test]
fn readings_for_several_destinations_share_one_window() {
    let mut mesh = channel(50_000, 3);
    let mut accepted = 0;
    for to in [1, 3, 4] {
        accepted += (0..300).filter(|_| mesh.send(2, to, Class::Reading, &READING, DAY_S).is_ok()).count();
    }
    assert!((320..400).contains(&accepted), "{accepted}");
}

#[test]
fn a_fast_link_takes_a_large_batch_whole() {
    let mut mesh = channel(10_000_000, 1);
    let reading = Submission { envelope: envelope(1, Class::Reading, None), body: READING.to_vec() };
    let Reply::Submitted(results) = mesh.call(2, Request::Submit(vec![reading; 6000])) else { panic!() };
    assert_eq!(results.iter().flatten().count(), 6000);
}
