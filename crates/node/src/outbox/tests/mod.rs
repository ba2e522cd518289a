//! The outbox's promises, with the outbox [by itself](alone).

mod alone;

use std::time::Duration;

use embermesh_api::status::State;
use embermesh_api::{Outcome, Refusal};
use embermesh_bundle::{Class, MessageId};
use embermesh_vault::NoRoom;
use embermesh_wire::Tally;
use embermesh_wire::control::Control;

use super::Ending;
use super::reports::UnreadSinceNote;
use alone::{Alone, LIFETIME, TRUCK, pieces_of};

const MOMENT: Duration = Duration::from_secs(3);

/// The destination's answer about one message.
fn answer(outbox: &mut Alone, id: MessageId, ending: Ending) -> Result<(), NoRoom> {
    let mut tally = Tally::default();
    *match ending {
        Ending::Delivered => &mut tally.delivered,
        Ending::Expired => &mut tally.expired,
        Ending::InDoubt => &mut tally.in_doubt,
        Ending::Forgotten => &mut tally.forgotten,
    } = pieces_of(id);
    outbox.source().reporter().conclude(id.flow, &tally)
}

fn with_one(class: Class) -> (Alone, MessageId) {
    let mut outbox = Alone::new();
    let id = outbox.submit(class, "first").unwrap().id;
    (outbox, id)
}

/// What a repeat of the first message is told, and what `trace` shows of it.
fn repeat_and_trace(outbox: &mut Alone, id: MessageId) -> (Option<Outcome>, Option<State>) {
    let repeat = outbox.submit(id.flow.class, "first").unwrap();
    assert_eq!((repeat.id, repeat.is_repeat), (id, true));
    (repeat.outcome, outbox.fate(id).state())
}

#[test]
fn a_receipt_is_reported_once_and_then_answers_repeats_and_traces() {
    let (mut outbox, task) = with_one(Class::Task);
    assert_eq!(repeat_and_trace(&mut outbox, task), (None, None));
    (0..2).for_each(|_| answer(&mut outbox, task, Ending::Delivered).unwrap());
    assert_eq!(outbox.reports(), [(task, Outcome::Delivered)]);
    assert_eq!(repeat_and_trace(&mut outbox, task), (Some(Outcome::Delivered), Some(State::Delivered)));
}

#[test]
fn a_message_that_never_left_expires_with_no_question() {
    let (mut outbox, reading) = with_one(Class::Reading);
    outbox.wait(LIFETIME + MOMENT);
    outbox.source().reporter().expire_own(reading.flow, &pieces_of(reading)).unwrap();
    outbox.wait(LIFETIME);
    assert_eq!((outbox.reports(), outbox.controls()), (vec![(reading, Outcome::Expired)], vec![]));
    assert_eq!(repeat_and_trace(&mut outbox, reading), (Some(Outcome::Expired), Some(State::Expired)));
}

#[test]
fn a_cancelled_task_is_overdue_at_the_end_of_its_lifetime_and_expired_only_on_its_devices_word() {
    let (mut outbox, task) = with_one(Class::Task);
    outbox.source().cancel(task).unwrap();
    outbox.wait(LIFETIME - MOMENT);
    assert_eq!(outbox.reports(), []);
    outbox.wait(2 * MOMENT);
    assert_eq!(outbox.reports(), [(task, Outcome::Overdue)]);
    assert!(matches!(outbox.controls()[..], [Control::Close { flow, .. }] if flow == task.flow));
    answer(&mut outbox, task, Ending::Expired).unwrap();
    assert_eq!(outbox.reports(), [(task, Outcome::Expired)]);
    assert_eq!(outbox.source().cancel(task), Err(Refusal::UnknownMessage));
}

#[test]
fn a_reading_has_a_receipt_that_it_did_not_ask_for_only_after_a_warning() {
    let (mut outbox, doubted) = with_one(Class::Reading);
    let plain = outbox.submit(Class::Reading, "second").unwrap().id;
    (0..2).for_each(|_| answer(&mut outbox, doubted, Ending::InDoubt).unwrap());
    [doubted, plain].into_iter().for_each(|id| answer(&mut outbox, id, Ending::Delivered).unwrap());
    assert_eq!(outbox.reports(), [(doubted, Outcome::InDoubt), (doubted, Outcome::Delivered)]);
}

#[test]
fn a_store_that_is_full_of_readings_takes_an_alert_and_its_cancellation() {
    let mut outbox = Alone::new();
    let refusal = (0..200).find_map(|key| outbox.submit(Class::Reading, &key.to_string()).err());
    assert_eq!(refusal, Some(Refusal::StoreFull));
    let alert = outbox.submit(Class::Alert, "alert").unwrap().id;
    outbox.source().cancel(alert).unwrap();
    // In a full store, cancellations gather for a moment.
    outbox.wait(MOMENT);
    assert_eq!(outbox.controls().len(), 1);
}

#[test]
fn a_message_is_kept_until_there_is_room_for_its_report() {
    let (mut outbox, task) = with_one(Class::Task);
    let vault = &mut outbox.common.vault;
    let fill = || vault.permit_to_settle(0).ok().map(|permit| vault.write_note(&permit, &UnreadSinceNote(0)));
    let filler: Vec<_> = std::iter::from_fn(fill).collect();
    assert!(answer(&mut outbox, task, Ending::Delivered).is_err());
    assert!(outbox.common.io().is_holding(task));
    filler.into_iter().for_each(|slot| outbox.common.vault.erase(slot));
    assert_eq!(outbox.reports(), []);
    answer(&mut outbox, task, Ending::Delivered).unwrap();
    assert_eq!(outbox.reports(), [(task, Outcome::Delivered)]);
    assert!(!outbox.common.io().is_holding(task));
}

#[test]
fn a_repeat_and_a_trace_agree_on_a_cancelled_task_that_is_in_doubt() {
    let (mut outbox, task) = with_one(Class::Task);
    outbox.source().cancel(task).unwrap();
    answer(&mut outbox, task, Ending::InDoubt).unwrap();
    assert_eq!(outbox.reports(), [(task, Outcome::InDoubt)]);
    assert_eq!(repeat_and_trace(&mut outbox, task), (Some(Outcome::InDoubt), Some(State::InDoubt)));
}

#[test]
fn a_copy_that_comes_back_does_not_reopen_a_delivered_task() {
    let (mut outbox, task) = with_one(Class::Task);
    let copy = outbox.copy_of(task);
    answer(&mut outbox, task, Ending::Delivered).unwrap();
    outbox.bring_back(&copy);
    let delivered = (Some(Outcome::Delivered), Some(State::Delivered));
    assert_eq!(repeat_and_trace(&mut outbox, task), delivered);
    outbox.wait(LIFETIME + MOMENT);
    outbox.source().reporter().expire_own(task.flow, &pieces_of(task)).unwrap();
    assert_eq!(repeat_and_trace(&mut outbox, task), delivered);
    assert_eq!(outbox.reports(), [(task, Outcome::Delivered)]);
}

#[test]
fn other_control_messages_do_not_use_up_the_allowance_of_questions() {
    let (mut outbox, task) = with_one(Class::Task);
    outbox.lose_track_of(task);
    (0..40).for_each(|_| _ = outbox.source().send_control(TRUCK, &Control::Time(Vec::new())).unwrap());
    outbox.wait(LIFETIME + MOMENT);
    outbox.source().reporter().expire_own(task.flow, &pieces_of(task)).unwrap();
    outbox.wait(LIFETIME);
    assert_eq!(outbox.reports(), [(task, Outcome::Overdue)]);
    assert_eq!(outbox.controls().iter().filter(|control| matches!(control, Control::Close { .. })).count(), 1);
}
