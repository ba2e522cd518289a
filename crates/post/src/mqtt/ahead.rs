//! Keeps the turn of the tasks that [the fence](super::fence) has booked, through a crash.
//!
//! The next start must take each for a retry, and a device skips a retry that a newer task has passed. So the folder has the
//! tasks themselves, and a start gives them to its node before anybody else is served, without waiting for the broker.
//!
//! That start may be a copy, whose original has booked a task again and sent it. Or its node may have lost its disk, and must
//! book again what it may have sent. So each task names its first booking as its errand, and the device runs only one of them.

use std::collections::HashSet;
use std::time::Duration;

use embermesh_api::{Address, Envelope, MAX_LIFETIME, Refusal, Reply, Request, Submission};
use embermesh_bundle::Class;
use embermesh_client::json::Base64;
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::inward::KEY_MEMORY;
use crate::clock::Moment;
use crate::picture::intake::{Ahead, Planned};
use crate::{Post, once};

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Notes the task that the request `key` is to send under the bookings that are kept for `booked`.
pub fn keep(
    post: &Post,
    key: &str,
    booked: Vec<String>,
    (age, may_be_older, lifetime): (Duration, bool, Duration),
    body: &[u8],
    order: Option<Planned>,
) {
    if (Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime) && !booked.is_empty() {
        let (body, wall_lead_ms) = (Base64(body.into()), post.clock.wall_lead_ms());
        post.with(|picture, now| {
            picture.bookings.note_firsts(&booked, now, KEY_MEMORY);
            picture.intake.keep_ahead(Ahead {
                key: key.into(),
                booked,
                body,
                age,
                may_be_older,
                until: now.plus(lifetime),
                wall_lead_ms,
                order,
                names_its_errand: true,
            });
        });
    }
}

/// The first try joins the node's queue during this call. The replies wait for the broker to repeat the requests.
pub fn resume(post: &Post) -> impl Future<Output = ()> + use<> {
    let submit = |post: &Post| {
        let tasks = tasks(post);
        (
            try_join_all(Vec::from_iter(tasks.iter().map(|task| post.node.call(Request::Submit(vec![task.clone()]))))),
            tasks,
        )
    };
    let ((mut submitted, mut tasks), post) = (submit(post), post.clone());
    async move {
        let mut bookings = 1..once::MOST_BOOKINGS;
        let outlived = loop {
            if let Ok(replies) = submitted.await {
                let refused_as = |cause: Refusal| {
                    let refused = tasks.iter().zip(&replies).filter(|(_, reply)| is_refusal(reply, &cause));
                    Vec::from_iter(refused.map(|(task, _)| task.clone()))
                };
                // Under their keys, this only fetches the ids that the node has given them.
                let moved = tasks.iter().zip(&replies).filter(|(task, reply)| has_a_new_id(task, reply));
                book_again(&post, &Vec::from_iter(moved.map(|(task, _)| task.clone()))).await;
                let overtaken = refused_as(Refusal::BookingLapsed);
                if overtaken.is_empty() || bookings.next().is_none() {
                    break refused_as(Refusal::BadLifetime);
                }
                book_again(&post, &overtaken).await;
            } else {
                sleep(RETRY_AFTER).await;
            }
            (submitted, tasks) = submit(&post);
        };
        give_up(&post, &outlived.iter().map(once::key_of).collect());
        // An operator must be able to see and cancel an order whose tasks have left.
        for (key, planned, body) in orders(&post) {
            let _ = post.send_planned(key, planned, body).await;
        }
        post.with(|picture, _| picture.intake.forget_ahead(|_| true));
    }
}

async fn book_again(post: &Post, tasks: &[Submission]) {
    let Some(first) = tasks.first() else { return };
    let is_order = first.envelope.booking.is_some_and(|booking| !booking.has_brief_key());
    let _ = once::book_all(post, tasks, if is_order { MAX_LIFETIME } else { KEY_MEMORY }).await;
    let _ = post.save().await;
}

fn has_a_new_id(task: &Submission, reply: &Reply) -> bool {
    let booked = task.envelope.booking.map(|booking| booking.id());
    matches!(reply, Reply::Submitted(results) if results.iter().flatten().any(|it| Some(it.id) != booked))
}

/// The broker's repeat must not give these tasks a new lifetime. Their bookings stay, since a lost disk may have sent them.
fn give_up(post: &Post, outlived: &HashSet<&String>) {
    post.with(|picture, _| {
        let requests = picture.intake.ahead.values().filter(|it| it.booked.iter().any(|key| outlived.contains(key)));
        for key in Vec::from_iter(requests.map(|it| it.key.clone())) {
            picture.intake.forget_ahead(|it| *it == key);
            picture.intake.note_outlived(key);
        }
    });
}

fn orders(post: &Post) -> Vec<(String, Planned, Vec<u8>)> {
    post.with(|picture, _| {
        let each = |it: &Ahead| Some((it.key.clone(), it.order.clone()?, it.body.0.clone()));
        picture.intake.ahead.values().filter_map(each).collect()
    })
}

fn is_refusal(reply: &Reply, cause: &Refusal) -> bool {
    matches!(reply, Reply::Submitted(results) if results.iter().any(|it| it.as_ref().err() == Some(cause)))
}

/// Each has what is left of its lifetime, since it may have been accepted before. If that is nothing, the node takes
/// it only as a repeat.
fn tasks(post: &Post) -> Vec<Submission> {
    let (wall_lead_ms, mut tasks) = (post.clock.wall_lead_ms(), Vec::new());
    post.with(|picture, now| {
        for ahead in picture.intake.ahead.values() {
            // Only the date may show that this folder is an old copy.
            let untimed = Duration::from_millis((wall_lead_ms - ahead.wall_lead_ms).try_into().unwrap_or(0));
            for key in &ahead.booked {
                let Some(first) = picture.bookings.first(key) else { continue };
                let lifetime = ahead.until.since(now.plus(untimed));
                let booking = picture.bookings.to_submit(key, picture.bookings.get(key, Moment(0)).unwrap_or(first));
                let booking = booking.replaceable(ahead.names_its_errand && lifetime >= Duration::from_secs(1));
                let envelope = Envelope {
                    to: Address::Node(booking.id().flow.destination),
                    class: Class::Task,
                    lifetime,
                    key: Some(key.clone()),
                    booking: Some(if *key == ahead.key { booking.with_brief_key() } else { booking }),
                    receipt: true,
                    age: ahead.age,
                    may_be_older: ahead.may_be_older,
                };
                tasks.push(Submission { envelope, body: ahead.body.0.clone() });
            }
        }
    });
    tasks
}
