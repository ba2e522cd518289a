//! Submitting on somebody else's behalf, so that their retry is the same message even if the node has lost its disk.

use std::time::Duration;

use embermesh_api::{Booking, Refusal, Reply, Request, Submission};
use embermesh_bundle::MessageId;
use embermesh_daemon::http::Failure;

use crate::orders::Desk;

type Answer = Result<MessageId, Refusal>;

/// Each message has a key, and a destination of its own. The key stands for it for `memory` from its first try.
pub async fn submit(desk: &impl Desk, batch: &[Submission], memory: Duration) -> Result<Vec<Answer>, Failure> {
    let mut answers = try_all(desk, batch.iter().collect(), memory, true).await?;
    // A booking that has lapsed was never used, so the message can have another. A caller that keeps its own must get that.
    let lapsed: Vec<_> = (0..batch.len())
        .filter(|&index| answers[index] == Err(Refusal::BookingLapsed) && batch[index].envelope.booking.is_none())
        .collect();
    if !lapsed.is_empty() {
        let again = try_all(desk, lapsed.iter().map(|&index| &batch[index]).collect(), memory, true).await?;
        lapsed.into_iter().zip(again).for_each(|(index, answer)| answers[index] = answer);
    }
    Ok(answers)
}

/// For a caller that keeps the bookings. A message for which it has none is refused, with the reason or as lapsed.
pub async fn submit_booked(desk: &impl Desk, batch: &[Submission], memory: Duration) -> Result<Vec<Answer>, Failure> {
    try_all(desk, batch.iter().collect(), memory, false).await
}

async fn try_all(
    desk: &impl Desk,
    batch: Vec<&Submission>,
    memory: Duration,
    may_book: bool,
) -> Result<Vec<Answer>, Failure> {
    let mut bookings = book(desk, &batch, memory).await?;
    for (message, booking) in batch.iter().zip(&mut bookings) {
        if !may_book && message.envelope.booking.is_none() && booking.is_ok() {
            *booking = Err(Refusal::BookingLapsed);
        }
    }
    let booked = batch.iter().zip(&bookings).filter_map(|(&message, booking)| {
        let mut message = message.clone();
        message.envelope.booking = Some(*booking.as_ref().ok()?);
        Some(message)
    });
    let mut results = match desk.call(Request::Submit(booked.collect())).await? {
        Reply::Submitted(results) => results.into_iter(),
        other => return Err(other.into()),
    };
    let answer = |(message, booking): (&Submission, Result<Booking, Refusal>)| {
        let booking = booking?;
        let refusal = match results.next().expect("the node answers each submission") {
            Ok(accepted) => return Ok(accepted.id),
            Err(Refusal::WrongBooking) if message.envelope.booking.is_none() => Refusal::KeyInUse { id: booking.id() },
            Err(refusal) => refusal,
        };
        // A message that was surely never accepted does not use up its key.
        if booking.is_first_try() || matches!(refusal, Refusal::BookingLapsed | Refusal::WrongBooking) {
            desk.with(|picture, _| picture.bookings.forget(key_of(message)));
        }
        Err(refusal)
    };
    Ok(batch.into_iter().zip(bookings).map(answer).collect())
}

/// Finds each message's booking, or makes one and saves it.
pub async fn book(
    desk: &impl Desk,
    batch: &[&Submission],
    memory: Duration,
) -> Result<Vec<Result<Booking, Refusal>>, Failure> {
    let known: Vec<_> = desk.with(|picture, now| {
        let find = |message: &&Submission| {
            let keep = |&given: &Booking| picture.bookings.keep(key_of(message).clone(), given, now.plus(memory));
            message.envelope.booking.inspect(keep).or_else(|| picture.bookings.get(key_of(message), now))
        };
        batch.iter().map(find).collect()
    });
    let intents = batch.iter().zip(&known).filter(|(_, known)| known.is_none()).map(|(message, _)| message.intent());
    let mut new = match desk.call(Request::Book(intents.collect())).await? {
        Reply::Booked(results) => results.into_iter(),
        other => return Err(other.into()),
    };
    let bookings = desk.with(|picture, now| {
        let choose = |(message, known): (&&Submission, Option<Booking>)| {
            let Some(known) = known else {
                let booking = new.next().expect("the node answers each intent")?;
                picture.bookings.keep(key_of(message).clone(), booking, now.plus(memory));
                return Ok(booking.for_first_try(true));
            };
            Ok(known)
        };
        batch.iter().zip(known).map(choose).collect()
    });
    // Tasks must not wait for a failing folder, and the node's keys cover a retry unless its disk fails too.
    let _ = desk.save().await;
    Ok(bookings)
}

pub fn key_of(message: &Submission) -> &String {
    message.envelope.key.as_ref().expect("only a message with a key is submitted once")
}
