//! The MQTT bridge. It is the node's application, and trusts the broker with nothing: it acknowledges an inbox entry or a
//! report only after a consumer has, and a publication only after the node has accepted it. So it needs no queue of its own.

mod acceptances;
mod acks;
mod ahead;
mod alarms;
mod allowance;
mod fence;
mod inward;
mod items;
mod leftovers;
mod marks;
mod outward;
mod owner;
mod packets;
mod prodding;
mod publisher;
mod requests;
mod session;
mod submitting;
mod unclaimed;

use std::convert::Infallible;
use std::future::pending;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Reply, Request};
use embermesh_client::Recorder;
use embermesh_trust::Credentials;
use futures_util::future::try_join;
use futures_util::{FutureExt, TryFutureExt};
use rumqttc::v5::mqttbytes::QoS;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use self::acks::{Ack, Acks};
use self::alarms::Alarms;
use self::inward::Inward;
pub use self::items::Kind;
use self::marks::Marks;
use self::outward::Reader;
use self::publisher::Publisher;
use self::session::{Door, Memory, Session, Sieve};
use crate::follow::hang::unless_hung;
use crate::picture::Log;
use crate::troubles::Part;
use crate::{Post, settings};

/// The name under which the bridge owns the inbox and the reports.
const READER: &str = "mqtt";
pub const RECORD_NAME: &str = "mqtt.record";
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
/// How often a connection under another client id must fail before the broker is taken to allow none.
const TRIES: usize = 3;

pub struct Bridge {
    post: Post,
    door: Door,
    client_id: String,
    /// The client id that 0.2.0 used, until the broker has handed over what it queued there.
    earlier_id: Option<String>,
    lasting: Arc<inward::Lasting>,
    topic: String,
    acks: [Arc<Acks>; 2],
    alarms: Arc<Alarms>,
    has_connected: bool,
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
        let recorder = Some(Recorder::open_anywhere(folder.join(RECORD_NAME))?);
        post.with(|picture, now| picture.intake.begin(!picture.bookmarks.is_empty(), now));
        let acks: [Arc<Acks>; 2] = Default::default();
        let alarms = Arc::new(Alarms::new(post.clone(), &topic, settings.may_drop.contains(&Kind::Alarm)));
        let door =
            Door::new(settings, post.troubles.clone(), sieve(post.clone(), &topic, acks.clone(), alarms.clone()))?;
        let session = blake3::hash(format!("{} {client_id}", door.address()).as_bytes());
        let mark_prefix = format!("{topic}/mark/{:.8}-", session.to_hex().as_str());
        let lasting = inward::Lasting::new(Marks::new(post.clone(), &mark_prefix));
        Ok(Self {
            post,
            door,
            client_id,
            earlier_id,
            lasting: lasting.into(),
            topic,
            acks,
            alarms,
            has_connected: false,
            may_send: settings.may_send,
            may_drop: settings.may_drop.clone(),
            recorder,
            folder: folder.into(),
        })
    }

    /// Call it before the node serves anybody.
    pub fn run(self) -> impl Future<Output = Result<()>> {
        self.post.with(|picture, _| picture.intake.forget_ahead(|_| !self.may_send));
        let faults = self.alarms.watch();
        try_join(faults, ahead::resume(&self.post).then(|()| self.keep_serving())).map_ok(drop)
    }

    async fn keep_serving(mut self) -> Result<()> {
        let mut readers = Log::ALL.map(|log| {
            let recorder = self.recorder.take_if(|_| log == Log::Inbox);
            let (may_drop, acks) = (self.may_drop.clone(), self.acks[log as usize].clone());
            let publisher = Publisher::new(self.post.clone(), log, &self.topic, may_drop, acks, &self.folder);
            Reader::new(self.post.clone(), log, publisher, recorder)
        });
        loop {
            let mut is_settled = true;
            for reader in &mut readers {
                is_settled &= unless_hung(&self.post, reader.acknowledge()).await.is_some();
            }
            let Err(failure) = self.serve(&mut readers, is_settled).await;
            let trouble = format!("messages wait here for {}: {failure:#}", self.door.address());
            self.post.troubles.begin(Part::Broker, trouble);
            // Two posts that cut each other's claims short must not come back in step.
            sleep(RECONNECT_AFTER / 2 + Duration::from_millis(RandomState::new().hash_one(()) % 1000)).await;
        }
    }

    /// Unless `is_settled`, the readers have yet to acknowledge what was taken. Alarms do not wait for that.
    async fn serve(&mut self, [inbox, reports]: &mut [Reader; 2], is_settled: bool) -> Result<Infallible> {
        let mut inward =
            Inward::new(self.post.clone(), &self.topic, &self.client_id, self.may_send, self.lasting.clone());
        if self.may_send {
            inward.resume_claim(&self.door).await?;
            let session = self.take_turn_to_claim().await?;
            session.run(|broker, publications| inward.claim(broker, publications, &self.door)).await?;
        }
        let inward = &inward;
        for _ in 0..TRIES {
            let Some(earlier_id) = &self.earlier_id else { break };
            if self.empty_earlier_session(earlier_id, inward).await.is_ok() {
                self.earlier_id = None;
            } else {
                // Unless the broker is failing altogether, it may object to that id, or take it for this post's own.
                let session = self.door.open(&self.client_id, Memory::Lasting).await?;
                session.run(|broker, _| async move { inward.await_answer(&broker).await }).await?;
            }
        }
        let session = self.door.open(&self.client_id, Memory::Lasting).await?;
        if !std::mem::replace(&mut self.has_connected, true) {
            info!("connected to the MQTT broker at {} as {}", self.door.address(), self.client_id);
        }
        let (troubles, alarms, topic) = (&self.post.troubles, &self.alarms, format!("{}/ack", self.topic));
        let serve = |broker: session::Broker, publications| async move {
            // At QoS 0, acknowledgements do not queue behind tasks. One that is lost only costs a repeat.
            let subscribed = broker.overhear(&topic);
            let listen = async {
                match subscribed.await?.is_taken() {
                    true => troubles.end(Part::Acks),
                    false => troubles.begin(Part::Acks, format!("the broker refuses this post the topic {topic}")),
                }
                pending().await
            };
            tokio::select! {
                failure = listen => failure,
                failure = alarms.publish_to(&broker) => failure,
                failure = resume(inbox, is_settled, &broker) => failure,
                failure = resume(reports, is_settled, &broker) => failure,
                failure = inward.serve(&broker, publications) => failure,
            }
        };
        session.run(serve).await
    }

    /// Every post that claims this topic uses one client id for that, and a broker serves an id on one connection at a time.
    async fn take_turn_to_claim(&self) -> Result<Session> {
        let turn = format!("embermesh-claim-{:.7}", blake3::hash(self.topic.as_bytes()).to_hex().as_str());
        for _ in 0..TRIES {
            // A fleeting session could end this post's own, with the tasks that wait in it.
            if let Ok(session) = self.door.open(&turn, Memory::Shared).await {
                return Ok(session);
            }
        }
        self.door.open(&self.client_id, Memory::Shared).await
    }

    async fn empty_earlier_session(&self, earlier_id: &str, inward: &Inward) -> Result<()> {
        let earlier = self.door.open(earlier_id, Memory::Shared).await?;
        if !earlier.is_resumed {
            // There was no such session, and this leaves none.
            return self.door.open(earlier_id, Memory::Fleeting).await.map(drop);
        }
        // The new subscription begins before the old one ends. Keys make the overlap harmless.
        let session = self.door.open(&self.client_id, Memory::Lasting).await?;
        let is_first = !session.is_resumed;
        session.run(|broker, _| async move { inward.subscribe(&broker).await }).await?;
        earlier.run(|broker, publications| inward.drain(broker, publications)).await?;
        if is_first {
            // What the broker has since put in the new session, it has given to no other post.
            self.post.with(|picture, now| picture.intake.catch_up(now));
        }
        Ok(())
    }
}

async fn resume(reader: &mut Reader, is_settled: bool, broker: &session::Broker) -> Result<Infallible> {
    if !is_settled {
        reader.acknowledge().await;
    }
    reader.publish_to(broker).await
}

/// Hears acknowledgements ahead of the tasks that wait, and notes which tasks this start is the first to be given.
fn sieve(post: Post, root: &str, acks: [Arc<Acks>; 2], alarms: Arc<Alarms>) -> Sieve {
    let (ack_topic, has_warned) = (format!("{root}/ack"), AtomicBool::new(false));
    Arc::new(move |publication| {
        if publication.topic != ack_topic {
            if !publication.dup && publication.qos != QoS::AtMostOnce {
                publication.dup =
                    post.with(|picture, _| picture.intake.note_given_as_new(&publication.payload, publication.pkid));
            }
            return false;
        }
        match Ack::parse(&publication.payload) {
            Ok(ack) => acks.iter().for_each(|acks| acks.hear(&ack, Instant::now())),
            Err(_) if alarms.hear(&publication.payload) || has_warned.swap(true, Relaxed) => {}
            Err(cause) => warn!("what comes on {ack_topic} is ignored unless it is JSON with an `id`: {cause}"),
        }
        publication.qos == QoS::AtMostOnce
    })
}

/// For a post that has no bridge now, so that another application can read.
pub async fn resign(post: Post) -> Result<()> {
    // Presented much later, an old position would pass for a lost disk.
    post.with(|picture, _| Log::ALL.iter().for_each(|log| _ = picture.bookmarks.remove(log)));
    while !matches!(post.node.call(Request::Resign(READER.into())).await, Ok(Reply::Done)) {
        sleep(RECONNECT_AFTER).await;
    }
    pending().await
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("payloads have only keys that JSON can write")
}
