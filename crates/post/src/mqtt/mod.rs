//! The MQTT bridge. It is the node's application, and hands custody on as a relay does: it acknowledges an inbox entry
//! only after the broker has, and a publication only after the node has. So it needs no queue of its own.

mod inward;
mod outward;
mod session;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use rumqttc::Connect;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use self::outward::Reader;
use self::session::Session;
use crate::picture::Log;
use crate::{Post, settings};

const RECONNECT_AFTER: Duration = Duration::from_secs(1);

pub struct Bridge {
    post: Post,
    broker: String,
    topic: String,
    may_send: bool,
    connect: Connect,
}

impl Bridge {
    pub fn new(post: Post, settings: &settings::Mqtt) -> Result<Self> {
        let topic = settings.topic.clone().unwrap_or_else(|| format!("embermesh/{}", post.me));
        let connect = Connect {
            // The broker then keeps what is published for this post while it is away.
            clean_session: false,
            login: settings.login()?,
            ..Connect::new(format!("embermesh-{}", post.me))
        };
        Ok(Self { post, broker: settings.broker.clone(), topic, may_send: settings.may_send, connect })
    }

    pub async fn run(self) -> Result<()> {
        let mut readers = Log::ALL.map(|log| Reader::new(self.post.clone(), log, &self.topic));
        let mut has_warned = false;
        loop {
            for reader in &readers {
                reader.acknowledge().await;
            }
            match Session::open(&self.broker, self.connect.clone()).await {
                Ok(session) => {
                    info!("connected to the MQTT broker at {}", self.broker);
                    let Err(failure) = self.serve(session, &mut readers).await;
                    warn!("lost the MQTT broker at {}: {failure:#}", self.broker);
                    has_warned = true;
                }
                Err(failure) if has_warned => debug!("{failure:#}"),
                Err(failure) => {
                    warn!("cannot reach the MQTT broker at {}, so messages wait here: {failure:#}", self.broker);
                    has_warned = true;
                }
            }
            sleep(RECONNECT_AFTER).await;
        }
    }

    async fn serve(&self, session: Session, [inbox, reports]: &mut [Reader; 2]) -> Result<Infallible> {
        let (broker, publications, connection) = session.split();
        tokio::select! {
            failure = connection => failure,
            failure = inbox.publish_to(&broker) => failure,
            failure = reports.publish_to(&broker) => failure,
            failure = inward::serve(&self.post, &broker, publications, &self.topic, self.may_send) => failure,
        }
    }
}
