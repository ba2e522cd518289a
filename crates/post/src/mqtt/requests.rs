//! What a session has asked of its broker.

use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{Packet, Subscribe};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::packets::Verdict;

/// A request that the broker has yet to answer.
pub struct Awaited {
    pub request: Request,
    pub sent_at: Instant,
    /// How many pings were sent before it.
    pub pings_before: u64,
    pub done: oneshot::Sender<Verdict>,
}

pub enum Request {
    Publication { bytes: usize },
    Subscription { topic: String, qos: QoS },
    Unsubscription,
}

impl Request {
    /// With the place for its packet id.
    pub fn of(packet: &mut Packet) -> Option<(Self, &mut u16)> {
        match packet {
            Packet::Publish(it) => Some((Self::Publication { bytes: it.payload.len() }, &mut it.pkid)),
            Packet::Subscribe(Subscribe { pkid, filters, .. }) => {
                Some((Self::Subscription { topic: filters[0].path.clone(), qos: filters[0].qos }, pkid))
            }
            Packet::Unsubscribe(it) => Some((Self::Unsubscription, &mut it.pkid)),
            _ => None,
        }
    }

    pub fn complaint(&self) -> String {
        match self {
            Self::Publication { .. } => "it leaves a publication unanswered".into(),
            Self::Subscription { topic, .. } => format!("it leaves a subscription to {topic} unanswered"),
            Self::Unsubscription => "it leaves a ping unanswered".into(),
        }
    }
}
