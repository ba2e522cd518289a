//! Reads a request that has come over MQTT, and takes it to the node.

use std::time::Duration;

use axum::http::StatusCode;
use embermesh_api::{Refusal, Submission};
use embermesh_client::json::{Message, Problem};
use embermesh_daemon::http::Failure;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::fence::Pass;
use super::inward::KEY_MEMORY;
use crate::http::groups::{NewOrder, OrderView};
use crate::orders::group_key;
use crate::troubles::Part;
use crate::{Post, once, without_byte_order_mark};

pub const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What can be read even of a request that is wrong.
#[derive(Default, Deserialize)]
pub struct Heading {
    pub key: Option<String>,
    group: Option<IgnoredAny>,
    members: Option<IgnoredAny>,
    #[serde(alias = "bookings")]
    pub booking: Option<IgnoredAny>,
}

impl Heading {
    pub fn of(payload: &[u8]) -> Self {
        serde_json::from_slice(without_byte_order_mark(payload)).unwrap_or_default()
    }

    pub fn is_order(&self) -> bool {
        self.group.or(self.members).is_some()
    }
}

pub fn message_in(payload: &[u8]) -> Result<Submission, Failure> {
    let message: Message = serde_json::from_slice(without_byte_order_mark(payload)).map_err(Failure::bad_request)?;
    message.key.as_ref().ok_or_else(|| Failure::bad_request("`key` is needed, since MQTT may repeat a message"))?;
    // The publisher cannot know whether the broker has given this before, and a broker does not mark every repeat.
    Submission::try_from(Message { first_try: false, ..message }).map_err(Failure::bad_request)
}

pub fn order_in(payload: &[u8]) -> Result<NewOrder, Failure> {
    serde_json::from_slice(without_byte_order_mark(payload)).map_err(Failure::bad_request)
}

pub async fn submit(post: &Post, payload: &[u8], mut pass: Pass) -> Result<Value, Problem> {
    let is_order = Heading::of(payload).is_order();
    if let Pass::Refused(problem) = pass {
        return Err(doubt_about(post, payload, &problem).unwrap_or(problem));
    }
    loop {
        let outcome = if is_order { send_order(post, payload).await } else { send_message(post, payload, &pass).await };
        match outcome.map_err(Problem::from) {
            // It may have taken effect, so it can be called neither accepted nor refused.
            // But an order needs the post's folder, and tasks that need only the node must not wait behind it.
            Err(problem) if problem.cause == "unavailable" && !(is_order && post.troubles.has(Part::Folder)) => {
                match &mut pass {
                    // The folder has whichever booking was tried last.
                    Pass::Booked(_) => pass = Pass::Free,
                    Pass::Order(unused) => unused.clear(),
                    _ => {}
                }
                sleep(RETRY_AFTER).await;
            }
            outcome => {
                if let Pass::Order(unused) = pass {
                    // A member that was refused must not have its next try taken for a retry.
                    post.with(|picture, _| unused.iter().for_each(|key| picture.bookings.forget(key)));
                }
                return outcome.map_err(|refusal| doubt_about(post, payload, &refusal).unwrap_or(refusal));
            }
        }
    }
}

/// A start sends [the booked tasks](super::ahead) of an order before it has the order, which it may then have no room for.
fn doubt_about(post: &Post, payload: &[u8], refusal: &Problem) -> Option<Problem> {
    (refusal.cause == "too_many_orders").then_some(())?;
    let key = Some(Heading::of(payload)).filter(|it| it.is_order() && it.booking.is_none())?.key?;
    let may_have_been_sent = post.with(|picture, _| {
        !picture.groups.orders.contains_key(&key) && picture.bookings.has_any_under(&group_key(&key, ""))
    });
    let why = "it can no longer be accepted, but its tasks may have been sent after a crash";
    may_have_been_sent.then(|| Failure::new(StatusCode::CONFLICT, "in_doubt", why).into())
}

async fn send_message(post: &Post, payload: &[u8], pass: &Pass) -> Result<Value, Failure> {
    let message = message_in(payload)?;
    let id = match pass {
        Pass::Booked(booking) => match once::submit_as(post, &message, *booking).await? {
            Err(Refusal::BookingLapsed) => once::submit(post, &message, KEY_MEMORY).await?,
            answer => answer,
        },
        _ => once::submit(post, &message, KEY_MEMORY).await?,
    };
    Ok(json!({ "key": once::key_of(&message), "id": id? }))
}

async fn send_order(post: &Post, payload: &[u8]) -> Result<Value, Failure> {
    let order = order_in(payload)?;
    let key = order.key.clone();
    post.send_order(order).await?;
    Ok(json!(OrderView::current(post, &key).await?))
}
