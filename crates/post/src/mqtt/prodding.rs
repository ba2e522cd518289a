//! A broker may answer nothing while it has given as many publications as it allows, as rumqttd does. A post that waits for
//! it then saves the oldest request in its folder, and acknowledges that before its turn.

use std::convert::Infallible;
use std::time::Duration;

use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::Publish;
use tokio::time::sleep;

use super::fence::MOST_AT_ONCE;
use super::session::{Broker, Publications};
use super::submitting::Heading;
use crate::Post;

const PATIENCE: Duration = Duration::from_secs(1);

/// `head` has been taken from `rest`. What is acknowledged here is left with QoS 0, so that it is not acknowledged again.
/// What `may_be_lost` is no request, and is not saved.
pub async fn prod(
    (post, broker, topic, may_be_lost): (&Post, &Broker, &str, impl Fn(&Publish) -> bool),
    mut head: Option<&mut Publish>,
    rest: &mut Publications,
    is_waiting: impl Fn() -> bool,
) -> Infallible {
    loop {
        sleep(PATIENCE).await;
        if !is_waiting() || rest.peek(MOST_AT_ONCE).count() < MOST_AT_ONCE {
            continue;
        }
        let acknowledged = rest.peek(0).filter(|it| it.qos == QoS::AtMostOnce).count();
        let oldest =
            head.as_deref_mut().into_iter().chain(rest.peek(acknowledged + 1)).find(|it| it.qos != QoS::AtMostOnce);
        let Some(oldest) = oldest else { continue };
        let is_request = oldest.topic == topic && !oldest.retain;
        is_request.then(|| post.with(|picture, _| picture.intake.keep_early(&oldest.payload)));
        if may_be_lost(oldest) || (is_request && post.save().await.is_ok()) {
            broker.acknowledge(oldest);
            oldest.qos = QoS::AtMostOnce;
        }
    }
}

/// Puts what an earlier connection acknowledged, and did not answer, back at the head of the queue.
pub fn resume(post: &Post, topic: &str, is_in_step: bool, publications: &mut Publications) {
    post.with(|picture, _| {
        for payload in picture.intake.early.values().rev() {
            if publications.peek(0).any(|it| it.qos == QoS::AtMostOnce && it.payload == *payload) {
                continue;
            }
            if !is_in_step && picture.intake.has_doubts() {
                // This may be a copy, whose original has sent it under another booking.
                Heading::of(payload).key.inspect(|key| picture.bookings.forget(key));
            }
            publications.put_back(Publish { dup: true, ..Publish::new(topic, QoS::AtMostOnce, payload.clone(), None) });
        }
    });
}
