//! Open bugs: waits and refusals on IP radios that have room to spare. docs/known-issues.md describes each.

use embermesh_api::Group;
use embermesh_workload::{Radio, Workload};

use crate::*;

/// Each burst needs under a third of the time until the next.
#[test]
#[should_panic(expected = "readings were refused")]
fn batches_after_a_short_cut_are_taken_whole() {
    let mut mesh = unpacked_pair();
    let batch = vec![Submission { envelope: envelope(1, Class::Reading, None), body: READING.to_vec() }; 500];
    let mut refused = 0;
    let mut offer = |mesh: &mut Harness| match mesh.call(2, Request::Submit(batch.clone())) {
        Reply::Submitted(results) => refused += results.iter().filter(|&it| it == &Err(Refusal::RateLimited)).count(),
        other => panic!("{other:?}"),
    };
    mesh.connect(1, 2);
    for _ in 0..10 {
        mesh.run_for(30.0);
        mesh.cut(1, 2);
        offer(&mut mesh);
        mesh.run_for(2.5);
        mesh.connect(1, 2);
        for _ in 0..5 {
            offer(&mut mesh);
            mesh.run_for(0.5);
        }
    }
    assert!(refused == 0, "{refused} readings were refused");
}

#[test]
#[should_panic(expected = "a reading waited")]
fn readings_are_prompt_while_a_post_copies_its_waiting_tasks() {
    const PRESENT: u32 = 20;
    const ABSENT: u32 = 500;
    let roles = [vec![Role::Post], vec![Role::Sensor; (PRESENT + ABSENT) as usize]].concat();
    let radios = vec![Radio { shared: true, overhead_us: 1000.0, ..Radio::ideal("field", 50_000, 5.0, 1200) }];
    let mut workload = Workload { radios, ..Harness::workload(&roles) };
    workload.nodes[0].storage_bytes = 1 << 30;
    let mut mesh = Harness::of(workload, Options::default());
    let (present, absent) = (2..2 + PRESENT, 2 + PRESENT..2 + PRESENT + ABSENT);
    absent.clone().for_each(|node| mesh.act(node, [Action::Kill, Action::StopApplication]));
    for _ in 0..40 {
        let group = Group::new(absent.clone().map(NodeId), Class::Task, Duration::from_secs_f64(DAY_S));
        assert!(matches!(mesh.call(1, Request::SubmitGroup { group, body: vec![7; 100] }), Reply::Submitted(_)));
    }
    present.clone().for_each(|node| mesh.connect(1, node));
    for round in 1..=20 {
        present.clone().for_each(|node| _ = mesh.reading(node, 1, DAY_S));
        mesh.run_for(30.0);
        assert!(mesh.delivered(1).len() == round * PRESENT as usize, "a reading waited for over 30 s");
    }
}
