//! Work follows what has changed, and not what is stored. It is [counted](crate::Node::work), since virtual time shows none.

use std::time::Duration;

use embermesh_api::{Envelope, PortRequest, PortSubmission, Reply, Request, Submission};
use embermesh_bundle::{Class, NodeId, Port, Role};

use super::mesh::Mesh;

const POST: u32 = 1;
const FIRST_ABSENT: u32 = 100;

/// A post, with sensors 2 to 4 and truck 5 that are not yet linked to it, and so many `devices` that never start.
fn post_of(devices: u32, cap_bytes: u64) -> Mesh {
    let roles = [Role::Post, Role::Sensor, Role::Sensor, Role::Sensor, Role::Truck];
    let mut mesh = Mesh::with_caps(&roles, &[], &[(POST, cap_bytes), (5, cap_bytes)]);
    for node in FIRST_ABSENT..FIRST_ABSENT + devices {
        mesh.roster.insert(mesh.authority.certify(NodeId(node), Role::Sensor, false, 0));
    }
    mesh.start(POST);
    mesh
}

/// Submits one batch, and returns how many tasks were accepted and the work that it took.
fn order(mesh: &mut Mesh, devices: impl Iterator<Item = u32>) -> (u32, u64) {
    let (class, lifetime) = (Class::Task, Duration::from_secs(7200));
    let envelope = |to| Envelope {
        to: NodeId(to).into(),
        class,
        lifetime,
        key: None,
        booking: None,
        receipt: true,
        age: Duration::ZERO,
        may_be_older: false,
    };
    let batch = devices.map(|to| Submission { envelope: envelope(to), body: b"sample".to_vec() }).collect();
    let before = mesh.core(POST).common().flows.work();
    let Reply::Submitted(results) = mesh.call(POST, Request::Submit(batch)) else { panic!("no results") };
    (results.iter().flatten().count() as u32, mesh.core(POST).common().flows.work() - before)
}

#[test]
fn an_order_that_fills_a_post_takes_a_few_visits_for_each_task() {
    let mut mesh = post_of(3000, 500_000);
    let (accepted, work) = order(&mut mesh, FIRST_ABSENT..FIRST_ABSENT + 3000);
    assert!((1000..3000).contains(&accepted), "{accepted} were accepted");
    assert!(work < 50 * 3000, "{work} visits");
}

#[test]
fn a_batch_for_one_device_takes_a_few_visits_for_each_task() {
    let (accepted, work) = order(&mut post_of(1, 20_000_000), std::iter::repeat_n(FIRST_ABSENT, 2000));
    assert_eq!(accepted, 2000);
    assert!(work < 50 * 2000, "{work} visits");
}

#[test]
fn a_post_with_many_stranded_tasks_meets_sensors_without_planning_them_all_at_once() {
    let mut mesh = post_of(12_000, 100_000_000);
    assert_eq!(order(&mut mesh, FIRST_ABSENT..FIRST_ABSENT + 12_000).0, 12_000);
    // The first clock that a restarted node hears changes the age of everything that it holds.
    mesh.connect(POST, 2);
    mesh.run_for(15);
    mesh.hosts.get_mut(&POST).unwrap().most_work = 0;
    (3..=4).for_each(|sensor| mesh.connect(POST, sensor));
    mesh.send(4, POST, Class::Alert, b"fire");
    mesh.run_for(10);
    assert_eq!(mesh.bodies(POST), ["fire"]);
    assert!(mesh.hosts[&POST].most_work < 12_000, "{} visits for one datagram", mesh.hosts[&POST].most_work);
}

#[test]
fn a_survey_finds_every_flow_that_was_waiting_for_a_second_disk() {
    let mut mesh = post_of(2500, 100_000_000);
    order(&mut mesh, FIRST_ABSENT..FIRST_ABSENT + 2500);
    mesh.run_for(15);
    assert_eq!(mesh.status(POST).on_one_disk, 2500);
    mesh.connect(POST, 2);
    mesh.run_for(40);
    assert_eq!(mesh.status(POST).on_one_disk, 0);
    assert_eq!(mesh.core(POST).common().survey.deadline(), None);
}

#[test]
fn a_carrier_gets_every_task_of_a_large_store_without_a_search_of_it_for_each_page() {
    let mut mesh = post_of(8000, 100_000_000);
    mesh.connect(POST, 5);
    // The second order lies behind the point that the search has reached.
    for first in [FIRST_ABSENT + 4000, FIRST_ABSENT] {
        order(&mut mesh, first..first + 4000);
        mesh.run_for(60);
    }
    assert_eq!(mesh.core(5).holdings().len(), 8000);
    let work = mesh.core(POST).common().flows.work();
    assert!(work < 200 * 8000, "{work} visits");
}

#[test]
fn a_task_lists_the_same_predecessors_in_a_batch_as_alone() {
    let lists = |batch_len| {
        let mut mesh = post_of(2, 20_000_000);
        let task = |index: u32| {
            // Lifetimes that fall for long enough leave too many spans, unless their ends are mixed.
            let lifetime = Duration::from_secs(if index < 100 { 600 + index * 37 % 11 } else { 9000 - index }.into());
            let to = NodeId(FIRST_ABSENT + u32::from(index.is_multiple_of(5)));
            let envelope = Envelope {
                to: to.into(),
                class: Class::Task,
                lifetime,
                key: None,
                booking: None,
                receipt: true,
                age: Duration::ZERO,
                may_be_older: false,
            };
            Submission { envelope, body: vec![7; if index % 40 == 3 { 5000 } else { 9 }] }
        };
        for batch in (0..600).map(task).collect::<Vec<_>>().chunks(batch_len) {
            mesh.call(POST, Request::Submit(batch.to_vec()));
        }
        let common = mesh.core(POST).common_mut();
        let firsts = common.flows.values().flat_map(|flow| flow.all()).filter(|held| held.is_first);
        firsts
            .map(|held| common.vault.get_piece(held.record).unwrap().piece.head.order.unwrap().after)
            .collect::<Vec<_>>()
    };
    let alone = lists(1);
    assert_eq!(alone.len(), 600);
    assert_eq!(lists(250), alone);
}

#[test]
fn sending_on_a_port_reads_no_other_flows() {
    let mut mesh = post_of(500, 20_000_000);
    for to in (FIRST_ABSENT..FIRST_ABSENT + 500).map(NodeId) {
        let lifetime = Duration::from_secs(7200);
        let message = PortSubmission { to, class: Class::Bulk, lifetime, is_mirrored: true, body: vec![7] };
        assert!(matches!(
            mesh.call(POST, Request::Port(Port::new(200).unwrap(), PortRequest::Send(message))),
            Reply::Done
        ));
    }
    let work = mesh.core(POST).common().flows.work();
    assert!(work < 100 * 500, "{work} visits");
}

#[test]
fn a_carrier_answers_a_posts_offers_without_reading_its_load() {
    let work_with = |senders: &[u32]| {
        let mut mesh = post_of(3000, 100_000_000);
        mesh.connect(POST, 5);
        order(&mut mesh, FIRST_ABSENT..FIRST_ABSENT + 3000);
        mesh.set_application_stuck(POST, true);
        (2..=4).for_each(|sensor| mesh.connect(POST, sensor));
        mesh.run_for(60);
        senders.iter().for_each(|sensor| _ = mesh.send(*sensor, POST, Class::Reading, b"dry"));
        mesh.run_for(2);
        (2..=4).for_each(|sensor| mesh.cut(POST, sensor));
        mesh.run_for(200);
        assert_eq!(mesh.core(5).holdings().len(), 3000 + senders.len());
        mesh.core(5).common().flows.work()
    };
    let (idle, asked) = (work_with(&[]), work_with(&[2, 3, 4]));
    assert!(asked < idle + 3000, "{asked} visits, against {idle}");
}
