//! The MQTT bridge. It is the node's application, and hands custody on as a relay does: it acknowledges an inbox entry
//! only after the broker has, and a publication only after the node has. So it needs no queue of its own,
//! only copies of what the broker may not have saved.

mod acceptances;
mod checkpoints;
mod copies;
mod inward;
mod items;
mod marks;
mod outward;
mod packets;
mod publisher;
mod session;
mod unclaimed;

use std::convert::Infallible;
use std::future::pending;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embermesh_client::Recorder;
use embermesh_node::api::{Reply, Request};
use embermesh_trust::Credentials;
use serde::Serialize;
use tokio::time::sleep;
use tracing::info;

use self::inward::Inward;
pub use self::items::Kind;
use self::marks::Marks;
use self::outward::Reader;
use self::publisher::Publisher;
use self::session::{Door, Memory, TurnedAway};
use crate::picture::Log;
use crate::picture::marks::Marker;
use crate::troubles::Part;
use crate::{Post, settings};

/// The name under which the bridge owns the inbox and the reports.
const READER: &str = "mqtt";
const RECONNECT_AFTER: Duration = Duration::from_secs(1);

pub struct Bridge {
    post: Post,
    door: Door,
    client_id: String,
    /// The client id that 0.2.0 used, until the broker has handed over what it queued there.
    earlier_id: Option<String>,
    lasting: Arc<inward::Lasting>,
    topic: String,
    mark_prefix: String,
    may_send: bool,
    may_drop: Vec<Kind>,
    recorder: Option<Recorder>,
    folder: PathBuf,
}

impl Bridge {
    pub fn new(post: Post, settings: &settings::Mqtt, credentials: &Credentials, folder: &Path) -> Result<Self> {
        let topic = settings.topic.clone().unwrap_or_else(|| format!("embermesh/{}", post.me));
        // Clients with one id share a session, and every fleet has a node 1.
        let fleet = blake3::Hash::from(blake3::derive_key("embermesh MQTT client id", &credentials.fleet_key()));
        let client_id = settings
            .client_id
            .clone()
            .unwrap_or_else(|| format!("embermesh-{}-{:.8}", post.me, fleet.to_hex().as_str()));
        let earlier_id = Some(format!("embermesh-{}", post.me)).filter(|earlier| *earlier != client_id);
        let recorder = Some(Recorder::open(folder.join("mqtt.record"))?);
        post.with(|picture, now| picture.intake.begin(!picture.bookmarks.is_empty(), now));
        let door = Door::new(settings)?;
        let session = blake3::hash(format!("{} {client_id}", door.address()).as_bytes());
        let mark_prefix = format!("{topic}/mark/{:.8}-", session.to_hex().as_str());
        let lasting = inward::Lasting::new(Marks::new(post.clone(), Marker::Intake, &mark_prefix).0);
        Ok(Self {
            post,
            door,
            client_id,
            earlier_id,
            lasting: lasting.into(),
            topic,
            mark_prefix,
            may_send: settings.may_send,
            may_drop: settings.may_drop.clone(),
            recorder,
            folder: folder.into(),
        })
    }

    pub async fn run(mut self) -> Result<()> {
        let mut readers = Log::ALL.map(|log| {
            let recorder = self.recorder.take_if(|_| log == Log::Inbox);
            let publisher = Publisher::new(
                self.post.clone(),
                log,
                &self.topic,
                self.may_drop.clone(),
                &self.mark_prefix,
                &self.folder,
            );
            Reader::new(self.post.clone(), log, publisher, recorder)
        });
        loop {
            for reader in &mut readers {
                reader.acknowledge().await;
            }
            let Err(failure) = self.serve(&mut readers).await;
            let trouble = format!("messages wait here for {}: {failure:#}", self.door.address());
            self.post.troubles.begin(Part::Broker, trouble);
            // Two posts that cut each other's claims short must not come back in step.
            sleep(RECONNECT_AFTER / 2 + Duration::from_millis(RandomState::new().hash_one(()) % 1000)).await;
        }
    }

    async fn serve(&mut self, [inbox, reports]: &mut [Reader; 2]) -> Result<Infallible> {
        let mut inward =
            Inward::new(self.post.clone(), &self.topic, &self.client_id, self.may_send, self.lasting.clone());
        if self.may_send {
            // Every post that claims this topic uses this id, and a broker serves an id on one connection at a time.
            let turn = format!("embermesh-claim-{:.7}", blake3::hash(self.topic.as_bytes()).to_hex().as_str());
            let session = match self.door.open(&turn, Memory::Fleeting).await {
                Err(failure) if failure.downcast_ref().is_some_and(TurnedAway::is_final) => {
                    self.door.open(&format!("{}-claim", self.client_id), Memory::Fleeting).await?
                }
                opened => opened?,
            };
            session.run(|broker, publications| inward.claim(broker, publications, &self.door)).await?;
        }
        let inward = &inward;
        if let Some(earlier_id) = &self.earlier_id {
            match self.door.open(earlier_id, Memory::Shared).await {
                Ok(earlier) if earlier.is_resumed => {
                    // The new subscription begins before the old one ends. Keys make the overlap harmless.
                    let session = self.door.open(&self.client_id, Memory::Lasting).await?;
                    let is_first = !session.is_resumed;
                    session.run(|broker, _| async move { inward.subscribe(&broker).await }).await?;
                    earlier.run(|broker, publications| inward.drain(broker, publications)).await?;
                    if is_first {
                        // What the broker has since put in the new session, it has given to no other post.
                        self.post.with(|picture, now| picture.intake.catch_up(now));
                    }
                }
                // There was no such session, and this leaves none.
                Ok(_) => drop(self.door.open(earlier_id, Memory::Fleeting).await?),
                Err(failure) if failure.downcast_ref().is_some_and(TurnedAway::is_final) => {}
                Err(failure) => return Err(failure),
            }
        }
        let session = self.door.open(&self.client_id, Memory::Lasting).await?;
        if self.earlier_id.take().is_some() {
            info!("connected to the MQTT broker at {} as {}", self.door.address(), self.client_id);
        }
        self.post.troubles.end(Part::Broker);
        let serve = |broker, publications| async move {
            tokio::select! {
                failure = inbox.publish_to(&broker) => failure,
                failure = reports.publish_to(&broker) => failure,
                failure = inward.serve(&broker, publications) => failure,
            }
        };
        session.run(serve).await
    }
}

/// For a post that has no bridge now, so that another application can read.
pub async fn resign(post: Post, folder: PathBuf) -> Result<()> {
    // Presented much later, an old position would pass for a lost disk.
    post.with(|picture, _| Log::ALL.iter().for_each(|log| _ = picture.bookmarks.remove(log)));
    // Nor could it know any more what the broker is owed.
    Log::ALL.into_iter().for_each(|log| copies::discard(&folder, log));
    post.with(|picture, _| Log::ALL.iter().for_each(|&log| _ = picture.trails.remove(&Marker::Publisher(log))));
    while !matches!(post.node.call(Request::Resign(READER.into())).await, Ok(Reply::Done)) {
        sleep(RECONNECT_AFTER).await;
    }
    pending().await
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("payloads have only keys that JSON can write")
}
