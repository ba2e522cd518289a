//! A next hop is a reading's second disk once it has signalled custody, and only for as long as it answers for it.

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action::{Kill, StopApplication};
use embermesh_workload::{Contact, Radio};

use crate::*;

const POST: u32 = 1;
const SOURCE: u32 = 2;
const HOP: u32 = 3;
const BYSTANDER: u32 = 4;

fn modem() -> Radio {
    Radio { shared: true, collisions: true, overhead_us: 2000.0, ..Radio::ideal("field", 50_000, 1.0, 240) }
}

/// A chain on each kind of radio, with the source between its next hop and a bystander. No receipt ever comes.
fn chains() -> [Harness; 2] {
    [Radio::ideal("field", 1_000_000, 5.0, 1200), modem()].map(|radio| {
        let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Post]);
        workload.radios = vec![radio];
        workload.nodes[HOP as usize - 1].storage_bytes = 128_000;
        let mut mesh = Harness::of(workload, Options::default());
        [(POST, HOP), (HOP, SOURCE), (SOURCE, BYSTANDER)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(60.0);
        mesh.act(POST, [StopApplication]);
        mesh
    })
}

fn owes(mesh: &Harness, node: u32, id: MessageId) -> bool {
    mesh.holdings(node).iter().any(|holding| holding.flow == id.flow && holding.owed.contains(id.seq))
}

fn gets_a_second_disk_in_time(mesh: &mut Harness, id: MessageId, among: &[u32]) -> bool {
    mesh.run_for(30.0);
    among.iter().any(|&node| {
        mesh.act(node, POWER_CUT);
        mesh.holds(node, id)
    })
}

#[test]
fn what_a_next_hop_has_taken_over_a_modem_gets_no_mirror() {
    let [_, mut mesh] = chains();
    let id = mesh.reading(SOURCE, POST, DAY_S);
    mesh.run_for(25.0);
    assert_eq!([POST, SOURCE, HOP, BYSTANDER].map(|node| owes(&mesh, node, id)), [true, true, false, false]);
}

#[test]
fn a_modems_next_hop_that_is_lost_with_all_beyond_it_is_replaced() {
    for (fault, left) in [(&[Kill][..], &[BYSTANDER][..]), (&WIPE, &[HOP, BYSTANDER]), (&POWER_CUT, &[HOP, BYSTANDER])]
    {
        let [_, mut mesh] = chains();
        let id = mesh.reading(SOURCE, POST, DAY_S);
        mesh.run_for(20.0);
        mesh.act(POST, [Kill]);
        mesh.act(HOP, fault.to_vec());
        // A modem notices a silent neighbour when it next has something to send.
        mesh.reading(SOURCE, POST, DAY_S);
        assert!(gets_a_second_disk_in_time(&mut mesh, id, left), "{fault:?}");
    }
}

#[test]
fn a_next_hop_that_cannot_sync_is_no_second_disk() {
    for mut mesh in chains() {
        mesh.mesh().delay_commits(NodeId(HOP), Duration::from_secs(3600)).unwrap();
        let id = mesh.reading(SOURCE, POST, DAY_S);
        assert!(gets_a_second_disk_in_time(&mut mesh, id, &[BYSTANDER]));
    }
}

#[test]
fn a_next_hop_that_is_full_is_no_second_disk() {
    for mut mesh in chains() {
        mesh.cut(HOP, SOURCE);
        mesh.fill(HOP, 5);
        mesh.connect(HOP, SOURCE);
        mesh.run_for(600.0);
        mesh.mesh().delay_commits(NodeId(POST), Duration::from_secs(3600)).unwrap();
        let ids = mesh.readings(SOURCE, POST, 10);
        assert!(gets_a_second_disk_in_time(&mut mesh, ids[9], &[HOP, BYSTANDER]));
    }
}

#[test]
fn a_modems_signal_comes_with_its_reply() {
    let [_, mut mesh] = chains();
    mesh.reading(SOURCE, POST, DAY_S);
    mesh.run_for(0.5);
    assert_eq!(mesh.status(SOURCE).on_one_disk, 0);
}

#[test]
fn a_next_hop_whose_way_is_full_takes_the_place_of_a_lost_source() {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Sensor]);
    (workload.radios, workload.nodes[0].storage_bytes) = (vec![modem()], 128_000);
    let mut mesh = Harness::of(workload, Options::default());
    [(POST, HOP), (HOP, SOURCE), (HOP, BYSTANDER), (POST, 5)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.act(POST, [StopApplication]);
    for source in [5; 600].into_iter().chain([SOURCE; 300]) {
        mesh.reading(source, POST, DAY_S);
        mesh.run_for(2.0);
    }
    let id = mesh.reading(SOURCE, POST, DAY_S);
    mesh.run_for(25.0);
    assert!(owes(&mesh, HOP, id) && !mesh.holds(POST, id));
    mesh.act(SOURCE, [Kill]);
    // A modem takes minutes to miss a neighbour for which it has nothing.
    assert!(mesh.run_until(300.0, |mesh| mesh.status(HOP).neighbours.iter().all(|one| one.node.0 != SOURCE)));
    mesh.run_for(120.0);
    assert!(owes(&mesh, BYSTANDER, id));
}

#[test]
fn a_relay_on_a_trunk_syncs_and_signals_many_patient_readings_at_once() {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor]);
    workload.radios = vec![Radio::ideal("trunk", 20_000_000, 2.0, 1400), modem()];
    workload.nodes.iter_mut().for_each(|node| node.radios = vec![0, 1]);
    let (a, b) = (NodeId(SOURCE), NodeId(HOP));
    workload.contacts = vec![Contact { start_s: 0.0, end_s: HOUR_S, a, b, radio: 1, loss: 0.0 }];
    let (mut mesh, relay) = (Harness::of(workload, Options::default()), 4);
    [HOP, POST].into_iter().for_each(|node| mesh.connect(relay, node));
    mesh.run_for(60.0);
    let syncs_of_the_log = |mesh: &Harness| mesh.disk(relay).stats().syncs - mesh.disk(relay).stats().note_syncs;
    let before = syncs_of_the_log(&mesh);
    for _ in 0..40 {
        accepted(mesh.call(SOURCE, submit(Envelope { receipt: false, ..envelope(POST, Class::Reading, None) })));
        mesh.run_for(2.0);
    }
    assert_eq!(mesh.delivered(POST).len(), 40);
    let syncs = syncs_of_the_log(&mesh) - before;
    assert!((9..15).contains(&syncs), "{syncs}");
}

/// Five nodes on LoRa, an hour after they met. The `small` one has the least store.
fn on_lora(links: &[(u32, u32)], small: u32) -> Harness {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Sensor]);
    workload.radios = vec![Radio { rate_bps: 5400, overhead_us: 20_000.0, ..modem() }];
    workload.nodes[small as usize - 1].storage_bytes = 128_000;
    let mut mesh = Harness::of(workload, Options::default());
    links.iter().for_each(|&(a, b)| mesh.connect(a, b));
    mesh.run_for(HOUR_S);
    mesh
}

fn patient_reading(mesh: &mut Harness, lifetime_s: f64) -> MessageId {
    let lifetime = Duration::from_secs_f64(lifetime_s);
    accepted(mesh.call(SOURCE, submit(Envelope { receipt: false, lifetime, ..envelope(POST, Class::Reading, None) })))
}

/// The source and its next hop burn, `first` one and then the other, with a reading that has gone no further.
fn survives_two_fires(first: u32, last: u32, apart_s: f64) -> bool {
    let mut mesh = on_lora(&[(POST, HOP), (HOP, SOURCE), (last, BYSTANDER)], HOP);
    mesh.cut(POST, HOP);
    let id = patient_reading(&mut mesh, DAY_S);
    assert!(mesh.run_until(30.0, |mesh| owes(mesh, HOP, id)));
    mesh.run_for(2.0);
    assert_eq!(mesh.status(SOURCE).on_one_disk, 0);
    mesh.act(first, [Kill]);
    mesh.run_for(apart_s);
    mesh.act(last, [Kill]);
    mesh.connect(BYSTANDER, POST);
    mesh.run_until(HOUR_S, |mesh| mesh.delivered(POST) == [id])
}

#[test]
fn a_reading_outlives_its_idle_source_and_its_next_hop_if_they_burn_minutes_apart() {
    assert!(survives_two_fires(SOURCE, HOP, 150.0));
    assert!(survives_two_fires(HOP, SOURCE, 240.0));
}

#[test]
fn an_idle_source_on_lora_replaces_a_burnt_next_hop_in_about_two_minutes() {
    assert!(survives_two_fires(HOP, SOURCE, 150.0), "the reading is lost");
}

/// The same with a source that reads every ten minutes, and so trusts its next hop for as long. The hop is cut off from the post
/// as it takes the last reading. After a wait, the nodes of `fires` burn 150 s apart.
fn slow_flow_outlives(fires: &[u32], wait_s: f64) -> bool {
    let mut mesh = on_lora(&[(POST, HOP), (HOP, SOURCE), (SOURCE, BYSTANDER)], HOP);
    for _ in 0..12 {
        patient_reading(&mut mesh, 30.0 * DAY_S);
        mesh.run_for(600.0);
    }
    mesh.cut(POST, HOP);
    let id = patient_reading(&mut mesh, 30.0 * DAY_S);
    assert!(mesh.run_until(30.0, |mesh| owes(mesh, HOP, id)));
    mesh.run_for(wait_s);
    for &node in fires {
        mesh.act(node, [Kill]);
        mesh.run_for(150.0);
    }
    [HOP, SOURCE, BYSTANDER].into_iter().for_each(|node| mesh.connect(node, POST));
    mesh.run_until(HOUR_S, |mesh| mesh.delivered(POST).contains(&id))
}

#[test]
fn a_slow_flows_reading_outlives_one_fire_while_its_next_hop_stands_for_a_mirror() {
    for wait_s in [0.0, 2.0, 30.0, 120.0, 600.0] {
        assert!(slow_flow_outlives(&[SOURCE], wait_s) && slow_flow_outlives(&[HOP], wait_s), "after {wait_s} s");
    }
}

#[test]
fn and_two_fires_that_are_minutes_apart() {
    for wait_s in [0.0, 2.0, 30.0, 120.0, 600.0] {
        assert!(slow_flow_outlives(&[HOP, SOURCE], wait_s), "it is lost if the hop burns after {wait_s} s");
    }
}

/// An open bug: the survivor probes only after 50 s of silence, and then waits for the other to come back.
#[test]
#[should_panic(expected = "the reading is lost")]
fn a_reading_on_lora_outlives_two_fires_that_are_a_minute_apart() {
    assert!(survives_two_fires(HOP, SOURCE, 60.0) && survives_two_fires(SOURCE, HOP, 60.0), "the reading is lost");
}

/// A reading that its next hop has taken, after so many `earlier` ones, and that the post has no room for. The bystander hears only the `survivor`.
fn stuck_at_the_next_hop(survivor: u32, earlier: usize) -> (Harness, MessageId) {
    let mut mesh = on_lora(&[(POST, HOP), (HOP, SOURCE), (survivor, BYSTANDER), (POST, 5)], POST);
    mesh.act(POST, [StopApplication]);
    for source in [5; 600].into_iter().chain(vec![SOURCE; earlier]) {
        mesh.reading(source, POST, DAY_S);
        mesh.run_for(20.0);
    }
    let id = patient_reading(&mut mesh, DAY_S);
    mesh.run_for(40.0);
    assert!(owes(&mesh, HOP, id) && !mesh.holds(POST, id));
    (mesh, id)
}

#[test]
fn a_next_hop_on_lora_whose_way_is_full_replaces_a_burnt_source_in_about_two_minutes() {
    for idle_s in [0.0, 20.0, 45.0, HOUR_S] {
        let (mut mesh, id) = stuck_at_the_next_hop(HOP, 5);
        mesh.run_for(idle_s);
        mesh.act(SOURCE, [Kill]);
        mesh.run_for(150.0);
        assert!(owes(&mesh, BYSTANDER, id), "it is still on one disk after {idle_s} s of waiting");
    }
}

/// These 301 readings take 160 s of bare airtime.
#[test]
fn a_burnt_sources_backlog_gets_its_second_disk_at_the_pace_of_the_link() {
    let (mut mesh, last) = stuck_at_the_next_hop(HOP, 300);
    mesh.act(SOURCE, [Kill]);
    mesh.run_for(150.0);
    assert!(owes(&mesh, BYSTANDER, MessageId { seq: 50, ..last }));
    mesh.run_for(160.0);
    assert!(owes(&mesh, BYSTANDER, last));
}

#[test]
fn an_idle_source_on_lora_whose_way_is_full_replaces_a_burnt_next_hop_in_about_two_minutes() {
    for idle_s in [0.0, 200.0, 220.0, HOUR_S] {
        let (mut mesh, id) = stuck_at_the_next_hop(SOURCE, 5);
        mesh.run_for(idle_s);
        mesh.act(HOP, [Kill]);
        mesh.run_for(150.0);
        assert!(owes(&mesh, BYSTANDER, id), "it is still on one disk after {idle_s} s of waiting");
    }
}

#[test]
fn a_post_that_is_left_with_an_unread_reading_does_not_count_on_a_relays_spare() {
    let mut mesh = on_lora(&[(POST, HOP), (HOP, SOURCE)], HOP);
    mesh.act(POST, [StopApplication]);
    let id = patient_reading(&mut mesh, DAY_S);
    mesh.run_for(40.0);
    assert!(owes(&mesh, POST, id));
    mesh.act(SOURCE, [Kill]);
    mesh.run_for(2.0 * HOUR_S);
    assert!(owes(&mesh, HOP, id), "nobody else must keep it");
}

#[test]
fn readings_for_any_post_outlive_one_fire_that_takes_their_source_and_a_stalled_post_on_lora() {
    const OTHER_POST: u32 = 5;
    let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Post]);
    workload.radios = vec![Radio { rate_bps: 5400, overhead_us: 20_000.0, ..modem() }];
    let mut mesh = Harness::of(workload, Options::default());
    [(POST, SOURCE), (SOURCE, BYSTANDER)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(HOUR_S);
    mesh.act(POST, [StopApplication]);
    let sent = [(); 4].map(|()| {
        let reading = Envelope { receipt: false, ..envelope(NodeId::ANY_POST.0, Class::Reading, None) };
        let id = accepted(mesh.call(SOURCE, submit(Envelope { lifetime: Duration::from_secs_f64(DAY_S), ..reading })));
        mesh.run_for(30.0);
        id
    });
    [POST, SOURCE].into_iter().for_each(|node| mesh.act(node, [Kill]));
    mesh.connect(BYSTANDER, OTHER_POST);
    mesh.run_until(HOUR_S, |mesh| mesh.delivered(OTHER_POST).len() == sent.len());
    let mut delivered = mesh.delivered(OTHER_POST);
    delivered.sort();
    assert_eq!(delivered, sent);
}

/// The source burns behind a modem, and the post's application has stopped behind a trunk.
fn unread_reading_is_kept_beyond_a_trunk(receipt: bool) -> bool {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
    workload.radios = vec![Radio::ideal("trunk", 20_000_000, 2.0, 1400), modem()];
    workload.nodes.iter_mut().for_each(|node| node.radios = vec![0, 1]);
    let (a, b) = (NodeId(SOURCE), NodeId(HOP));
    workload.contacts = vec![Contact { start_s: 0.0, end_s: HOUR_S, a, b, radio: 1, loss: 0.0 }];
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect(HOP, POST);
    mesh.run_for(60.0);
    mesh.act(POST, [StopApplication]);
    let id = accepted(mesh.call(SOURCE, submit(Envelope { receipt, ..envelope(POST, Class::Reading, None) })));
    mesh.run_for(20.0);
    assert!(owes(&mesh, POST, id));
    mesh.act(SOURCE, [Kill]);
    mesh.run_for(120.0);
    owes(&mesh, HOP, id)
}

#[test]
fn a_post_on_a_trunk_finds_a_keeper_for_an_unread_reading_from_a_modem() {
    assert!(unread_reading_is_kept_beyond_a_trunk(false));
}

#[test]
fn a_post_on_a_trunk_finds_a_keeper_for_one_whose_receipt_was_asked_for() {
    assert!(unread_reading_is_kept_beyond_a_trunk(true), "nobody else must keep it");
}

#[test]
fn receipts_that_are_held_back_make_nothing_overdue_and_delay_none_that_is_asked_for() {
    let mut mesh = on_lora(&[(POST, HOP), (HOP, SOURCE)], SOURCE);
    for lifetime_s in [20.0, 60.0, 200.0, 700.0, 3000.0] {
        for lifetime_s in [DAY_S, DAY_S, lifetime_s].into_iter().chain([DAY_S; 25]) {
            patient_reading(&mut mesh, lifetime_s);
            mesh.run_for(30.0);
        }
        let asked = mesh.reading(SOURCE, POST, DAY_S);
        mesh.run_for(30.0);
        assert_eq!(mesh.outcomes(asked), [embermesh_api::Outcome::Delivered]);
    }
    mesh.run_for(HOUR_S);
    assert_eq!((mesh.delivered(POST).len(), mesh.reports(SOURCE).len()), (5 * 29, 5));
}
