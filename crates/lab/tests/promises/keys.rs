//! A key names one message, for an hour and on one disk.

use embermesh_api::Accepted;
use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_bundle::Role::{Post, Sensor};

use crate::*;

fn keyed(key: &str, class: Class, bytes: usize) -> Submission {
    Submission { envelope: envelope(2, class, Some(key)), body: vec![7; bytes] }
}

#[test]
fn a_key_is_refused_for_any_other_body_destination_or_class() {
    for (class, bytes) in [(Class::Task, 300), (Class::Reading, 10_000), (Class::Bulk, 100_000)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        let message = keyed("k", class, bytes);
        let id = answer(&mut mesh, &message).unwrap().id;
        let mut others = [(); 4].map(|()| message.clone());
        others[0].body[bytes - 1] ^= 1;
        others[1].body.push(7);
        others[2].envelope.to = NodeId(3).into();
        others[3].envelope.class = Class::Alert;
        for _ in 0..2 {
            others.iter().for_each(|other| assert_eq!(answer(&mut mesh, other), Err(Refusal::KeyInUse { id })));
            assert_eq!(answer(&mut mesh, &message).map(|repeat| (repeat.id, repeat.is_repeat)), Ok((id, true)));
            mesh.meet(1, 2, 30.0);
            mesh.act(1, POWER_CUT);
        }
        assert_eq!((mesh.delivered(2), mesh.holdings(1)), (vec![id], vec![]));
    }
}

#[test]
fn a_repeat_says_so_with_the_latest_news() {
    let mut mesh = pair();
    let (mut brief, lasting) = (keyed("brief", Class::Task, 300), keyed("lasting", Class::Task, 300));
    brief.envelope.lifetime = Duration::from_secs(5);
    let firsts = [&brief, &lasting].map(|message| answer(&mut mesh, message).unwrap());
    assert!(firsts.iter().all(|first| !first.is_repeat && first.outcome.is_none()));
    mesh.act(1, POWER_CUT);
    mesh.run_for(60.0);
    brief.envelope.lifetime = lasting.envelope.lifetime;
    for news in [[Some(Overdue), None], [Some(Expired), Some(Delivered)]] {
        for ((message, first), outcome) in [&brief, &lasting].into_iter().zip(&firsts).zip(news) {
            assert_eq!(answer(&mut mesh, message), Ok(Accepted { id: first.id, is_repeat: true, outcome }));
        }
        mesh.meet(1, 2, 60.0);
    }
}

#[test]
fn a_key_makes_a_new_message_after_a_lost_disk_or_an_hour() {
    for (fault, after_s) in [(&WIPE[..], 0.0), (&[], HOUR_S + 60.0)] {
        let mut mesh = pair();
        let message = keyed("t-1", Class::Task, 300);
        let first = answer(&mut mesh, &message).unwrap().id;
        mesh.meet(1, 2, 30.0);
        mesh.act(1, fault.iter().copied());
        mesh.run_for(after_s);
        let second = answer(&mut mesh, &message).unwrap();
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.delivered(2), second.is_repeat), (vec![first, second.id], false));
    }
}

#[test]
fn a_booked_tasks_brief_key_makes_a_new_task_after_an_hour() {
    let mut mesh = pair();
    let [first, second] = [(); 2].map(|()| {
        let mut message = keyed("photo", Class::Task, 300);
        message.envelope.lifetime = Duration::from_secs_f64(24.0 * HOUR_S);
        message.envelope.booking = Some(crate::bookings::book(&mut mesh, &message).unwrap().with_brief_key());
        let id = answer(&mut mesh, &message).unwrap().id;
        mesh.run_for(1.2 * HOUR_S);
        id
    });
    assert_ne!(first, second);
}

#[test]
fn a_booked_task_keeps_its_key_as_long_as_it_lives_and_keeps_no_other() {
    for tasks in [1, 30] {
        let mut mesh = pair();
        let send = |mesh: &mut Harness, key: &str, class| {
            let mut message = keyed(key, class, 300);
            message.envelope.lifetime = Duration::from_secs_f64(3.5 * HOUR_S);
            message.envelope.booking = Some(crate::bookings::book(mesh, &message).unwrap());
            answer(mesh, &message).unwrap().id
        };
        let reading = send(&mut mesh, "wind", Class::Reading);
        let send_tasks = |mesh: &mut Harness| -> Vec<_> {
            (0..tasks).map(|number| send(mesh, &number.to_string(), Class::Task)).collect()
        };
        let ids = send_tasks(&mut mesh);
        mesh.meet(1, 2, 30.0);
        for _ in 0..3 {
            mesh.run_for(1.15 * HOUR_S);
            assert_eq!(send_tasks(&mut mesh), ids, "a task was sent twice");
            mesh.act(1, POWER_CUT);
        }
        assert_ne!(answer(&mut mesh, &keyed("wind", Class::Reading, 300)).unwrap().id, reading);
        mesh.run_for(1.2 * HOUR_S);
        assert!(send_tasks(&mut mesh).iter().all(|id| !ids.contains(id)));
    }
}

#[test]
fn a_small_busy_store_keeps_every_key_for_its_hour_and_refuses_more() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[1]);
    mesh.connect(1, 2);
    let (numbered, mut ids) = (|number: usize| keyed(&number.to_string(), Class::Reading, 300), Vec::new());
    let refusal = loop {
        match answer(&mut mesh, &numbered(ids.len())) {
            Ok(accepted) => ids.push(accepted.id),
            Err(refusal) => break refusal,
        }
        mesh.run_for(0.5);
    };
    assert_eq!((refusal, ids.len() > 500), (Refusal::TooManyKeys, true));
    let urgent = answer(&mut mesh, &keyed("fire", Class::Alert, 300)).unwrap().id;
    let keyless = mesh.readings(1, 2, 50);
    mesh.run_for(HOUR_S - 10.0 - ids.len() as f64 * 0.6);
    mesh.act(1, POWER_CUT);
    for (number, &id) in ids.iter().enumerate() {
        assert_eq!(answer(&mut mesh, &numbered(number)).map(|repeat| repeat.id), Ok(id));
    }
    assert_eq!(mesh.received(2), sorted(ids.iter().copied().chain([urgent]).chain(keyless)));
    mesh.run_for(600.0);
    assert!(answer(&mut mesh, &numbered(ids.len())).is_ok());
}
