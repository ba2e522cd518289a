//! A neighbour that lies about routes or custody delays messages, loses none, and shows in status.

use embermesh_api::Outcome::Delivered;
use embermesh_bundle::Class::{Bulk, Reading, Task};
use embermesh_bundle::NodeId;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_clock::Age;
use embermesh_routing::{Gossip, Way};
use embermesh_wire::piece::Piece;
use embermesh_wire::{Answer, Purpose, Reason, Record};

use super::mesh::{Mesh, ROGUE};
use super::rogue::{Conduct, Voice, black_hole, numbers};

/// A post, two relays and sensor 4 in a line, and a rogue that is on no path of theirs.
fn line(rogues_neighbours: &[u32], conduct: impl Conduct) -> Mesh {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (3, 4)]);
    mesh.capture(rogues_neighbours, conduct);
    mesh.run_for(30);
    mesh
}

#[track_caller]
fn delays_a_reading_and_is_suspected(next_to: u32, conduct: impl Conduct) {
    let mut mesh = line(&[next_to], conduct);
    let id = mesh.send(4, 1, Reading, b"fire");
    mesh.run_for(60);
    assert!(mesh.bodies(1).is_empty(), "the rogue was not believed, so this tests nothing");
    mesh.run_for(120);
    assert_eq!((mesh.bodies(1), mesh.outcomes(id)), (vec!["fire"], vec![Delivered]));
    let suspects: Vec<_> = (1..=4).flat_map(|node| mesh.suspects(node)).collect();
    assert_eq!(suspects, [ROGUE]);

    mesh.send(4, 1, Reading, b"more fire");
    mesh.run_for(5);
    assert_eq!(mesh.bodies(1).len(), 2);
}

fn only_claims(voice: &mut Voice, from: NodeId, record: &Record, _: &[Piece]) {
    if let Record::Hello(_) = record {
        voice.claim_route(from, NodeId(1), Post);
    }
}

#[test]
fn one_that_takes_custody_and_discards() {
    delays_a_reading_and_is_suspected(4, black_hole);
}

#[test]
fn one_that_takes_custody_from_a_relay_and_discards() {
    delays_a_reading_and_is_suspected(3, black_hole);
}

#[test]
#[should_panic(expected = "the rogue delays it")]
fn a_reading_beside_an_honest_path_arrives_within_thirty_seconds() {
    let mut mesh = line(&[4], black_hole);
    mesh.run_for(30);
    mesh.send(4, 1, Reading, b"fire");
    mesh.run_for(30);
    assert_eq!(mesh.bodies(1), ["fire"], "the rogue delays it");
}

#[test]
fn one_that_claims_a_route_and_never_answers() {
    delays_a_reading_and_is_suspected(4, only_claims);
}

#[test]
fn one_that_claims_a_route_and_refuses_everything() {
    delays_a_reading_and_is_suspected(4, |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        only_claims(voice, from, record, pieces);
        let (terms, offered_bytes, pieces) = match record {
            Record::Offer(offer) => (offer.terms, offer.bytes, offer.pieces.clone()),
            Record::Run(run) => (run.terms, 0, numbers(pieces)),
            _ => return,
        };
        let refused = Some((Reason::StoreFull, pieces));
        voice.say(from, &Record::Answer(Answer { offered_bytes, refused, ..Answer::new(terms) }));
    });
}

#[test]
fn one_that_claims_a_route_and_asks_for_everything_to_be_held() {
    let mut mesh = line(&[4], |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        only_claims(voice, from, record, pieces);
        if let Record::Hello(_) = record {
            voice.say(
                from,
                &Record::Hold {
                    queue: embermesh_wire::Queue { destination: NodeId(1), class: Bulk, is_fresh: false },
                    held: true,
                },
            );
        }
    });
    mesh.send(4, 1, Bulk, b"photograph");
    mesh.run_for(900);
    assert_eq!((mesh.suspects(4), mesh.bodies(1)), (vec![ROGUE], vec!["photograph"]));
}

#[test]
fn one_that_claims_a_trail_to_a_device() {
    // Trucks pass on no gradient to a sensor, so only a search finds it.
    let mut mesh = Mesh::new(&[Post, Truck, Truck, Sensor], &[(1, 2), (2, 3), (3, 4)]);
    mesh.capture(&[1], |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        if !matches!(record, Record::Hello(_) | Record::Gossip(Gossip::Lookup(_))) {
            return voice.swallow(from, record, pieces);
        }
        voice.say(from, &Record::Gossip(Gossip::Trails(vec![Way { destination: NodeId(4), cost: 0 }])));
    });
    mesh.run_for(30);
    let id = mesh.send(1, 4, Task, b"land");
    mesh.run_for(60);
    assert!(mesh.bodies(4).is_empty(), "the rogue was not believed, so this tests nothing");
    mesh.run_for(120);
    assert_eq!((mesh.suspects(1), mesh.bodies(4), mesh.outcomes(id)), (vec![ROGUE], vec!["land"], vec![Delivered]));
}

#[test]
fn one_that_claims_a_carrier_while_there_is_no_path() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.capture(&[2], |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        if let Record::Hello(_) = record {
            voice.claim_route(from, NodeId(77), Truck);
        }
        voice.swallow(from, record, pieces);
    });
    mesh.send(2, 1, Reading, b"fire");
    mesh.send(2, 1, Bulk, b"fire");
    mesh.run_for(600);
    mesh.connect(1, 2);
    mesh.run_for(60);
    assert!(mesh.bodies(1).is_empty(), "the rogue was not believed, so this tests nothing");
    mesh.run_for(120);
    assert_eq!((mesh.suspects(2), mesh.bodies(1)), (vec![ROGUE], vec!["fire"; 2]));
}

/// Carries whatever `spoil` leaves of sensor 4's readings to the post, and the notices back.
fn relays(spoil: impl Fn(&Piece) -> Option<Age> + 'static) -> impl Conduct {
    move |voice: &mut Voice, from: NodeId, record: &Record, pieces: &[Piece]| {
        black_hole(voice, from, record, pieces);
        match record {
            Record::Run(run) => {
                for (piece, age) in pieces.iter().filter_map(|piece| Some((piece, spoil(piece)?))) {
                    voice.pass(NodeId(1), run.terms.flow, Purpose::Forward, piece.clone(), age);
                }
            }
            Record::Notice(_) if from == NodeId(1) => voice.say(NodeId(4), record),
            _ => {}
        }
    }
}

#[test]
fn one_that_discards_only_the_reading_that_matters() {
    let mut mesh =
        line(&[1, 4], relays(|piece| (piece.seq != 0 || piece.body().len() != b"fire".len()).then(Age::default)));
    mesh.send(4, 1, Reading, b"fire");
    for _ in 0..30 {
        mesh.send(4, 1, Reading, b"calm");
        mesh.run_for(30);
    }
    assert_eq!((mesh.bodies(1)[0], mesh.bodies(1).len()), ("calm", 31));
}

#[test]
fn one_that_makes_a_reading_look_too_old_to_deliver() {
    for age in [Age::default().plus(1 << 30), Age { most: 1 << 30, ..Age::default() }] {
        let mut mesh = line(&[1, 4], relays(move |_| Some(age)));
        let id = mesh.send(4, 1, Reading, b"fire");
        mesh.run_for(60);
        assert!(mesh.bodies(1).is_empty(), "the rogue was not believed, so this tests nothing");
        mesh.run_for(240);
        assert_eq!((mesh.bodies(1), mesh.outcomes(id)), (vec!["fire"], vec![Delivered]), "{age:?}");
    }
}

/// The post's task for sensor 4 is lost in a rogue. That may bring sensor 4's readings all the same.
fn suspects_of_a_post(brings_readings: bool, after_s: u64) -> Vec<u32> {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[]);
    let mut relay = relays(move |_| brings_readings.then(Age::default));
    mesh.capture(&[1, 4], move |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| match record {
        Record::Hello(_) if from == NodeId(1) => voice.claim_route(from, NodeId(4), Sensor),
        _ if from == NodeId(1) => voice.swallow(from, record, pieces),
        _ => relay(voice, from, record, pieces),
    });
    mesh.run_for(30);
    mesh.send(1, 4, Task, b"land");
    for _ in 0..after_s / 30 {
        mesh.send(4, 1, Reading, b"calm");
        mesh.run_for(30);
    }
    assert_eq!(mesh.bodies(1).is_empty(), !brings_readings);
    mesh.suspects(1)
}

/// It may be an honest mast with a full modem, and to suspect that would flood the modem with lookups.
#[test]
fn a_neighbour_that_brings_others_readings_has_ten_minutes_for_a_task_and_one_that_brings_none_has_two() {
    let suspects =
        [(false, 180), (true, 570), (true, 660)].map(|(brings, after_s)| suspects_of_a_post(brings, after_s));
    assert_eq!(suspects, [vec![ROGUE], vec![], vec![ROGUE]]);
}

#[test]
fn a_post_whose_application_is_down_makes_nobody_suspect() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (3, 4)]);
    mesh.run_for(30);
    mesh.set_application_stuck(1, true);
    for _ in 0..40 {
        mesh.send(4, 1, Reading, b"calm");
        mesh.run_for(30);
        assert!((2..=4).all(|node| mesh.suspects(node).is_empty()));
    }
    mesh.set_application_stuck(1, false);
    mesh.run_for(30);
    assert_eq!((mesh.bodies(1).len(), mesh.hosts[&4].reports.len()), (40, 40));
}

/// Sensor 7, at the end of a line, sends "fire" and then a reading at each of the rogue's restarts.
#[track_caller]
fn assert_restarts_do_not_help<C: Conduct>(next_to: &[u32], stays_s: u64, within_s: u64, conduct: impl Fn() -> C) {
    let links: Vec<_> = (1..7).map(|node| (node, node + 1)).collect();
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor, Sensor, Sensor, Sensor], &links);
    mesh.capture(next_to, conduct());
    mesh.run_for(30);
    mesh.send(7, 1, Reading, b"fire");
    for _ in 0..within_s / stays_s {
        mesh.run_for(stays_s);
        mesh.capture(next_to, conduct());
        mesh.send(7, 1, Reading, b"calm");
    }
    assert!(mesh.bodies(1).contains(&"fire"), "{next_to:?}, {stays_s}");
}

#[test]
fn one_that_is_believed_by_every_neighbour_that_could_take_its_place() {
    assert_restarts_do_not_help(&[6, 7], 400, 400, || black_hole);
    assert_restarts_do_not_help(&[4, 5, 6, 7], 900, 900, || black_hole);
}

#[test]
fn one_that_keeps_ending_its_meetings() {
    for stays_s in [5, 15, 45, 100] {
        assert_restarts_do_not_help(&[6, 7], stays_s, 400, || black_hole);
        // Each neighbour in turn must find it out.
        assert_restarts_do_not_help(&[4, 5, 6, 7], stays_s, 900, || black_hole);
    }
}

#[test]
#[should_panic(expected = "lost with its source")]
fn a_reading_outlives_its_source_though_its_mirror_is_captured() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[]);
    mesh.capture(&[3], black_hole);
    mesh.send(3, 1, Reading, b"fire");
    mesh.run_for(30);
    assert_eq!(mesh.status(3).on_one_disk, 0, "the rogue was not believed, so this tests nothing");
    mesh.connect(2, 3);
    mesh.run_for(45);
    mesh.burn(3);
    mesh.connect(1, 2);
    mesh.run_for(300);
    assert_eq!(mesh.bodies(1), ["fire"], "lost with its source");
}
