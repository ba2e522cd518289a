//! A message is delivered once, and `expired` is said only of what was never served.

use embermesh_bundle::Class::{Reading, Task};
use embermesh_bundle::Ranges;
use embermesh_wire::control::Control;
use embermesh_wire::piece::Order;

use super::device::Seen::{Message, Skipped};
use super::device::{Device, LIFETIME_S, flow, span};
use crate::inbox::deferred::Deferred;

const START: u64 = 1;

#[test]
fn a_message_is_signed_for_only_once_a_position_has_passed_it() {
    let mut device = Device::new();
    device.read_all();
    device.receive_reading(START, 0, 0);
    assert_eq!([device.read_page(), device.read_page()], [0, 1]);
    assert_eq!(device.seen, [Message(START, 0)]);
    assert!(device.signed(flow(Reading, START)).delivered.is_empty());
    device.read_page();
    assert_eq!(device.signed(flow(Reading, START)).delivered, (0..1).into());
}

#[test]
fn a_second_copy_gets_no_entry() {
    let mut device = Device::new();
    for _ in 0..2 {
        device.receive_reading(START, 0, 0);
        device.read_all();
    }
    assert_eq!(device.seen, [Message(START, 0)]);
}

#[test]
fn a_cancelled_task_expires_unless_it_was_served() {
    for (was_served, seen, expired) in [(false, Skipped(START, 0), 0..1), (true, Message(START, 0), 0..0)] {
        let (mut device, id) = (Device::new(), flow(Task, START));
        device.read_all();
        device.receive_task(START, 0, Order::default());
        if was_served {
            assert_eq!([device.read_page(), device.read_page()], [0, 1]);
        }
        assert_eq!(device.close(id, span(0, LIFETIME_S)), Ok(()));
        device.read_all();
        assert_eq!(device.seen, [seen]);
        let Some(Control::Outcomes(notice)) = device.sent().last() else { panic!("the issuer was not told") };
        assert_eq!((&notice.0.tally.expired, notice.0.tally.closed()), (&Ranges::from(expired), (0..1).into()));
    }
}

#[test]
fn nothing_is_closed_before_the_owner_has_shown_its_position() {
    let mut device = Device::new();
    assert_eq!(device.close(flow(Task, START), span(0, 0)), Err(Deferred::ForOwner));
    assert!(device.sent().is_empty());
}

#[test]
fn a_step_that_finds_no_room_changes_nothing_and_succeeds_later() {
    let (mut device, id) = (Device::new(), flow(Task, START));
    device.read_all();
    device.with_a_full_store(|device| assert_eq!(device.close(id, span(0, 0)), Err(Deferred::ForRoom)));
    device.read_all();
    assert!(device.sent().is_empty() && device.seen.is_empty() && device.signed(id).closed().is_empty());
    assert_eq!(device.close(id, span(0, 0)), Ok(()));
    device.read_all();
    assert_eq!(device.seen, [Skipped(START, 0)]);
}

/// Its floor would otherwise end the second at a source on an old disk, with no report.
#[test]
fn an_answer_about_what_a_source_has_known_names_the_other_outcomes_below_the_floor() {
    let (mut device, id) = (Device::new(), flow(Reading, START));
    (0..2).for_each(|seq| device.receive_reading(START, seq, 0));
    device.read_all();
    device.call(|inbox| inbox.hear_floor(id, 2, &Ranges::default())).unwrap();
    assert!(device.close(id, span(0, 0)).is_ok());
    let Some(Control::Outcomes(answer)) = device.sent().last() else { panic!() };
    assert_eq!((answer.0.tally.floor, answer.0.tally.delivered.count()), (2, 2));
}
