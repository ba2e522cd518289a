//! Plans steer copies, and a wrong one costs no message.

use embermesh_api::{Refusal, Reply, Request, Visit};
use embermesh_bundle::{NodeId, Role};
use embermesh_lab::sim::Harness;

use crate::{Field, POWER_CUT};

const OFFICE: u32 = 1;
const FAR_POST: u32 = 2;
const PLANNED: u32 = 3;
const OTHER: u32 = 4;

fn publish(mesh: &mut Harness, by: u32, post: u32, from_s: &[u32]) -> Reply {
    let visit = |&from_s: &u32| Visit { post: NodeId(post), from_s, until_s: from_s + 30 };
    mesh.call(by, Request::Plan { carrier: NodeId(PLANNED), visits: from_s.iter().map(visit).collect() })
}

/// Neither drone has ever met the far post.
fn briefed(from_s: &[u32]) -> Harness {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Post, Role::Drone, Role::Drone]);
    assert!(matches!(publish(&mut mesh, OFFICE, FAR_POST, from_s), Reply::Done));
    mesh.meet(OFFICE, PLANNED, 20.0);
    mesh
}

/// Whether a short pass is enough for the planned drone to be given a new reading for the far post.
fn is_favoured(mesh: &mut Harness) -> bool {
    mesh.connect(OTHER, PLANNED);
    mesh.run_for(10.0);
    let id = mesh.reading(OTHER, FAR_POST, 86_400.0);
    mesh.run_for(10.0);
    mesh.cut(OTHER, PLANNED);
    mesh.holdings(PLANNED).iter().any(|holding| holding.flow == id.flow && holding.copies.contains(id.seq))
}

#[test]
fn a_carrier_is_favoured_for_a_post_that_only_its_plan_names() {
    assert!(!is_favoured(&mut briefed(&[])));
    assert!(is_favoured(&mut briefed(&[600])));
}

#[test]
fn a_plan_outlasts_a_power_cut() {
    let mut mesh = briefed(&[600]);
    mesh.act(PLANNED, POWER_CUT);
    assert!(is_favoured(&mut mesh));
}

#[test]
fn an_empty_plan_withdraws_the_last() {
    let mut mesh = briefed(&[600]);
    publish(&mut mesh, OFFICE, FAR_POST, &[]);
    mesh.meet(OFFICE, PLANNED, 20.0);
    assert!(!is_favoured(&mut mesh));
}

#[test]
fn a_plan_that_arrives_after_a_newer_one_is_ignored() {
    let mut mesh = Harness::new(&[Role::Post, Role::Post, Role::Drone, Role::Drone, Role::Post]);
    publish(&mut mesh, 5, FAR_POST, &[]);
    mesh.run_for(60.0);
    publish(&mut mesh, OFFICE, FAR_POST, &[600]);
    mesh.meet(OFFICE, PLANNED, 20.0);
    mesh.meet(5, PLANNED, 20.0);
    assert!(is_favoured(&mut mesh));
}

#[test]
fn a_plan_that_was_wrong_twice_is_no_longer_believed() {
    let mut mesh = briefed(&[100, 300, 900]);
    mesh.run_for(500.0);
    assert!(!is_favoured(&mut mesh));
}

#[test]
fn a_reading_given_to_a_carrier_that_never_comes_still_arrives() {
    let mut mesh = briefed(&[600]);
    assert!(is_favoured(&mut mesh));
    mesh.run_for(100.0);
    mesh.meet(OTHER, FAR_POST, 20.0);
    assert_eq!(mesh.delivered(FAR_POST).len(), 1);
}

#[test]
fn only_an_issuing_post_publishes_plans_and_only_about_posts() {
    let mut mesh = briefed(&[]);
    assert!(matches!(publish(&mut mesh, OTHER, FAR_POST, &[600]), Reply::Refused(Refusal::NotAPlanner)));
    for (post, from_s) in [(OTHER, &[600][..]), (FAR_POST, &[200_000]), (FAR_POST, &[600; 129])] {
        assert!(matches!(publish(&mut mesh, OFFICE, post, from_s), Reply::Refused(Refusal::BadPlan { .. })));
    }
}

#[test]
fn a_plan_for_a_carrier_that_is_not_enrolled_is_refused() {
    let plan = Request::Plan { carrier: NodeId(301_302), visits: Vec::new() };
    assert!(matches!(briefed(&[]).call(OFFICE, plan), Reply::Refused(Refusal::UnknownNode)));
}
