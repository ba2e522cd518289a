//! A peer that refuses for now, as a gateway does until it has passed a bundle on.

use embermesh_api::Delivery;
use embermesh_bundle::{Class, Instant};
use embermesh_gateway::agent::{Sender, Transferred};
use embermesh_gateway::bp::Bundle;

use crate::rig::*;

fn number(bundle: &Bundle) -> u64 {
    bundle.primary.id.timestamp.sequence_number()
}

#[test]
fn refused_readings_hold_up_no_later_file() {
    let mut rig = Rig::new("", "", "");
    (0..400).for_each(|number| rig.receive(0, &bundle("ipn:100.1", "ipn:200.3", number, b"wind")).unwrap());
    let refuse_a_window = |rig: &mut Rig| {
        rig.wait(SECOND);
        let window: Vec<_> = std::iter::from_fn(|| rig.agent.next_for_peer(1, usize::MAX)).take(40).collect();
        window.iter().for_each(|it| rig.agent.transferred(1, it.ticket, Transferred::RefusedForNow));
    };
    (0..30).for_each(|_| refuse_a_window(&mut rig));
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.4", 999, &payload(40_000))).unwrap();
    rig.wait(SECOND / 10);
    assert_eq!(rig.offer(1, usize::MAX, Transferred::Acknowledged).as_ref().map(number), Some(999));
}

#[test]
fn what_is_refused_again_and_again_is_offered_once_a_minute_and_in_each_new_session() {
    for to in ["ipn:200.1", "ipn:200.2", "ipn:200.4"] {
        let mut rig = Rig::new("", "", "");
        rig.receive(0, &bundle("ipn:100.1", to, 1, b"x")).unwrap();
        let is_offered = |_: &u32| {
            rig.wait(SECOND);
            rig.offer(1, usize::MAX, Transferred::RefusedForNow).is_some()
        };
        assert_eq!(Vec::from_iter((0..200).filter(is_offered)), [0, 5, 15, 35, 75, 135, 195], "{to}");
        rig.agent.handle_new_session(1);
        assert_eq!(rig.sent_to(1).len(), 1, "{to}");
    }
}

#[test]
fn a_refused_alert_still_goes_before_a_backlog() {
    let mut rig = Rig::new("", "", "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.2", 1, b"fire")).unwrap();
    rig.offer(1, usize::MAX, Transferred::RefusedForNow).unwrap();
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.3", 2, b"wind")).unwrap();
    rig.wait(5 * SECOND);
    assert_eq!(rig.sent_to(1).iter().map(number).collect::<Vec<_>>(), [1, 2]);
}

#[test]
fn refused_fragments_keep_their_turns_through_restarts() {
    let mut rig = Rig::new("", "one_disk = true", "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.4", 1, &payload(9000))).unwrap();
    for _ in 0..2 {
        let run = |_| {
            let fragment = rig.offer(1, 2000, Transferred::RefusedForNow).unwrap();
            rig.wait(SECOND);
            rig.lose_power();
            fragment.span().unwrap().0.start
        };
        let offsets = Vec::from_iter((0..5).map(run));
        assert!(offsets.is_sorted_by(|a, b| a < b), "{offsets:?}");
    }
}

/// Plays the search of the node's inbox.
fn spool_what_fits(rig: &mut Rig, file: &Delivery, body: &[u8]) {
    let step = rig.agent.export_step_bytes(Class::Bulk, file.len) as usize;
    for offset in (rig.agent.wants_from(file).unwrap_or(file.len) as usize..body.len()).step_by(step) {
        if rig.agent.export(file, offset as u64, body[offset..body.len().min(offset + step)].to_vec()).is_err() {
            return;
        }
    }
}

#[test]
fn a_file_of_several_times_the_spools_share_crosses_to_another_gateway_through_restarts_and_a_lost_spool() {
    for (limit_bytes, restart_every, lost_after) in
        [(usize::MAX, 0, 0), (30_000, 0, 0), (usize::MAX, 7, 0), (usize::MAX, 0, 9)]
    {
        let text = settings_text("spool_bytes = 4_000_000\nmax_bundle_bytes = 100_000", r#"reaches = ["ipn:42"]"#, "");
        let mut first = Rig::with(load(&text.replace("ipn:100.7", "ipn:42.4"), &[]).unwrap());
        let (mut second, body) = (Rig::new("", "", ""), payload(2_450_000));
        let (file, mut bodies, mut transfers) = (delivery(Class::Bulk, 0, body.len()), Vec::new(), 0);
        while !first.agent.has_passed_on(file.id) {
            assert!(
                first.now.mono - Instant::ZERO < HOUR / 4,
                "{limit_bytes} {restart_every} {lost_after}: it is stuck"
            );
            spool_what_fits(&mut first, &file, &body);
            first.wait(SECOND);
            let Some(outgoing) = first.agent.next_for_peer(0, limit_bytes) else { continue };
            let taken = second.agent.receive(Sender::Peer(0), &outgoing.bytes).unwrap();
            bodies.extend(second.bodies_sent_to_mesh());
            let is_taken = second.agent.may_acknowledge(taken).unwrap();
            let how = if is_taken { Transferred::Acknowledged } else { Transferred::RefusedForNow };
            first.agent.transferred(0, outgoing.ticket, how);
            assert!(!first.agent.withdraw(file.id), "the peer may have it");
            transfers += 1;
            if transfers == lost_after {
                second = Rig::new("", "", "");
            } else if restart_every > 0 && transfers % restart_every == 0 && bodies.is_empty() {
                first.wait(SECOND);
                first.lose_power_unseen();
            }
        }
        assert!(bodies == [body]);
    }
}
