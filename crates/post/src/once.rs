//! Submitting on somebody else's behalf, so that their retry is the same message even if the node has lost its disk.

use std::time::Duration;

use embermesh_api::{Booking, Envelope, Refusal, Reply, Request, Submission};
use embermesh_bundle::MessageId;
use embermesh_daemon::http::Failure;

use crate::orders::Desk;

/// For one task. Any other for its device lapses a booking while that is being saved.
pub const MOST_BOOKINGS: usize = 16;

type Answer<T> = Result<Result<T, Refusal>, Failure>;

/// The message has a key, which stands for it for `memory` from its first try.
pub async fn submit(desk: &impl Desk, message: &Submission, memory: Duration) -> Answer<MessageId> {
    for _ in 1..MOST_BOOKINGS {
        match try_once(desk, message, memory).await? {
            // A booking that has lapsed was never used, so the message can have another. A caller that keeps its own must get that.
            Err(Refusal::BookingLapsed) if message.envelope.booking.is_none() => {}
            answer => return Ok(answer),
        }
    }
    try_once(desk, message, memory).await
}

async fn try_once(desk: &impl Desk, message: &Submission, memory: Duration) -> Answer<MessageId> {
    let booking = match book(desk, message, memory).await? {
        Ok(booking) => booking,
        Err(refusal) => return Ok(Err(refusal)),
    };
    // Tasks must not wait for a failing folder, and the node's keys cover a retry unless its disk fails too.
    let _ = desk.save().await;
    submit_as(desk, message, booking).await
}

/// The `booking` is from [`book`], and has been saved.
pub async fn submit_as(desk: &impl Desk, message: &Submission, booking: Booking) -> Answer<MessageId> {
    let own = desk.with(|picture, _| picture.bookings.to_submit(key_of(message), booking.with_brief_key()));
    let envelope = Envelope { booking: message.envelope.booking.or(Some(own)), ..message.envelope.clone() };
    let refusal = match desk.call(Request::Submit(vec![Submission { envelope, body: message.body.clone() }])).await? {
        Reply::Submitted(mut results) => match results.remove(0) {
            Ok(accepted) => return Ok(Ok(accepted.id)),
            Err(Refusal::WrongBooking) if message.envelope.booking.is_none() => Refusal::KeyInUse { id: booking.id() },
            Err(refusal) => refusal,
        },
        other => return Err(other.into()),
    };
    // A message that was surely never accepted does not use up its key.
    if booking.is_first_try() || matches!(refusal, Refusal::BookingLapsed | Refusal::WrongBooking) {
        desk.with(|picture, _| picture.bookings.forget(key_of(message)));
    }
    Ok(Err(refusal))
}

/// Finds the message's booking, or makes one and keeps it.
pub async fn book(desk: &impl Desk, message: &Submission, memory: Duration) -> Answer<Booking> {
    let kept = || desk.with(|picture, now| picture.bookings.get(key_of(message), now));
    match message.envelope.booking.inspect(|&given| keep(desk, message, given, memory)).or_else(kept) {
        Some(known) => Ok(Ok(known)),
        None => Ok(book_all(desk, std::slice::from_ref(message), memory).await?.remove(0)),
    }
}

/// Makes a new booking for each message, and keeps it.
pub async fn book_all(
    desk: &impl Desk,
    messages: &[Submission],
    memory: Duration,
) -> Result<Vec<Result<Booking, Refusal>>, Failure> {
    let results = match desk.call(Request::Book(messages.iter().map(Submission::intent).collect())).await? {
        Reply::Booked(results) => results,
        other => return Err(other.into()),
    };
    let each = |(message, result): (_, Result<Booking, _>)| {
        result.inspect(|&booking| keep(desk, message, booking, memory)).map(|booking| booking.for_first_try(true))
    };
    Ok(messages.iter().zip(results).map(each).collect())
}

fn keep(desk: &impl Desk, message: &Submission, booking: Booking, memory: Duration) {
    desk.with(|picture, now| picture.bookings.keep(key_of(message).clone(), booking, now.plus(memory)));
}

pub fn key_of(message: &Submission) -> &String {
    message.envelope.key.as_ref().expect("only a message with a key is submitted once")
}
