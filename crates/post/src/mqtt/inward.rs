//! From the broker to the mesh: messages and orders, each answered on the `reply` topic.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use embermesh_api::Submission;
use embermesh_client::json::Problem;
use embermesh_daemon::http::Failure;
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::Publish;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::info;

use super::acceptances::{self, Acceptances};
use super::fence::{Fence, MOST_AT_ONCE, Pass};
use super::marks::{Marks, Standing};
use super::packets::{MAX_PACKET_BYTES, Verdict};
use super::session::{Broker, Door, Memory, Publications};
use super::submitting::{Heading, RETRY_AFTER, message_in, order_in, submit};
use super::{prodding, to_json, unclaimed};
use crate::Post;
use crate::clock::Moment;
use crate::follow::hang::unless_hung;
use crate::troubles::Part;

/// Well under what the session reads, so a payload within it was not cut short.
const MAX_PAYLOAD_BYTES: usize = MAX_PACKET_BYTES / 2;
/// As long as the node itself keeps a key.
pub const KEY_MEMORY: Duration = Duration::from_secs(3600);
/// A broker does not say when a queue is empty. It is taken to be once nothing follows its answers for this long.
const QUIET: Duration = Duration::from_millis(300);
const CATCH_UP_EVERY: Duration = Duration::from_secs(60);
const CUT_SHORT: &str = "its backlog did not fit in memory, so this post connects again for the rest";

/// What outlasts a connection.
pub struct Lasting {
    marks: Marks,
    /// Whether this post has begun to subscribe for a claim that it has yet to make.
    is_claiming: AtomicBool,
    /// Whether it has hung up once, to see if the broker marks its repeats.
    has_tried_broker: AtomicBool,
    /// Held from when a request goes to the node until its acceptance is kept.
    submitting: Arc<Mutex<()>>,
}

impl Lasting {
    pub fn new(marks: Marks) -> Self {
        Self { marks, is_claiming: false.into(), has_tried_broker: false.into(), submitting: Arc::default() }
    }
}

pub struct Inward {
    post: Post,
    client_id: String,
    topic: String,
    send_topic: String,
    claim_topic: String,
    ack_topic: String,
    own_claim: Vec<u8>,
    /// Why nothing is taken from the broker, if that is so. The broker may still have a subscription from before.
    objection: Option<String>,
    is_outclaimed: bool,
    lasting: Arc<Lasting>,
    acceptances: Acceptances,
    fence: Fence,
}

impl Inward {
    pub fn new(post: Post, topic: &str, client_id: &str, may_send: bool, lasting: Arc<Lasting>) -> Self {
        Self {
            acceptances: Acceptances::new(post.clone(), format!("{topic}/reply")),
            fence: Fence::new(post.clone(), lasting.marks.clone()),
            post,
            client_id: client_id.to_owned(),
            topic: topic.to_owned(),
            send_topic: format!("{topic}/send"),
            claim_topic: format!("{topic}/claim"),
            ack_topic: format!("{topic}/ack"),
            own_claim: to_json(&json!({ "client_id": client_id })),
            objection: (!may_send).then(|| "this post does not take messages from MQTT; see `may_send`".into()),
            is_outclaimed: false,
            lasting,
        }
    }

    /// Where all client ids stand for one session, subscribing ends the connection on which a claim was to be made. So the
    /// next try subscribes first.
    pub async fn resume_claim(&self, door: &Door) -> Result<()> {
        if self.lasting.is_claiming.load(Relaxed) { self.subscribe_before_claiming(door).await } else { Ok(()) }
    }

    /// Two posts that listened on one topic would both send each task, so the first leaves its name with the broker.
    ///
    /// A rival's connection ends this one, so no claim can be written between the reading and the writing here.
    pub async fn claim(&mut self, broker: Broker, mut publications: Publications, door: &Door) -> Result<()> {
        let (topic, root) = (&self.claim_topic, self.topic.clone());
        let claim = self.read_claim(&broker, &mut publications).await?;
        if let Some(other) = claim.as_ref().filter(|claim| self.is_rivals(claim)) {
            self.lasting.is_claiming.store(false, Relaxed);
            (self.objection, self.is_outclaimed) = (Some(self.object_to(other)), true);
            let is_ceded = self.is_ceded(&self.send_topic);
            self.post.with(|picture, _| picture.intake.is_ceded.insert(root, is_ceded));
            let _ = unless_hung(&self.post, self.post.save()).await;
            return Ok(());
        }
        if claim.is_none() && broker.can_retain() && !self.lasting.is_claiming.swap(true, Relaxed) {
            self.subscribe_before_claiming(door).await?;
        }
        let is_retained = broker.retain(topic, self.own_claim.clone()).await?;
        self.lasting.is_claiming.store(false, Relaxed);
        if is_retained && (claim.is_some() || self.read_claim(&broker, &mut publications).await?.is_some()) {
            self.post.troubles.end(Part::Claim);
        } else {
            let trouble =
                format!("the broker refuses {topic}, so a second fleet on this topic would take its tasks too");
            self.post.troubles.begin(Part::Claim, trouble);
            self.post
                .with(|picture, _| (picture.intake.is_ceded.remove(&root), picture.intake.unclaimed.remove(&root)));
        }
        Ok(())
    }

    async fn read_claim(&self, broker: &Broker, publications: &mut Publications) -> Result<Option<Publish>> {
        let mut claim_within = async |wait| {
            let until = Instant::now() + wait;
            while let Ok(Some(next)) = timeout_at(until, publications.recv()).await {
                if next.topic == self.claim_topic && next.retain {
                    return Some(next);
                }
            }
            None
        };
        broker.overhear(&self.claim_topic).await?;
        // One broker sends what it has retained before its next answer, and another in its own time.
        let early = claim_within(QUIET).await;
        broker.unsubscribe(&self.claim_topic).await?;
        Ok(early.or(claim_within(Duration::ZERO).await).filter(|claim| !claim.payload.is_empty()))
    }

    /// An earlier post leaves all that follows the claim to this one, and answers all that comes before it.
    async fn subscribe_before_claiming(&self, door: &Door) -> Result<()> {
        let session = door.open(&self.client_id, Memory::Shared).await?;
        let is_resumed = session.is_resumed;
        let is_known = self.post.with(|picture, _| picture.intake.is_ceded.contains_key(&self.topic));
        let subscribe = |broker, publications| async move {
            // A lost folder or an earlier release leaves no row. Only a post that had the topic has tasks waiting.
            if !is_resumed || !(is_known || self.has_tasks_waiting(&broker, publications).await?) {
                self.post.with(|picture, now| {
                    picture.intake.is_ceded.insert(self.topic.clone(), true);
                    picture.intake.unclaimed.insert(self.topic.clone(), ());
                    // A new session has given nothing to a post that is lost.
                    (!is_resumed).then(|| picture.intake.catch_up(now));
                });
                // No alarm is published until the claim is settled.
                let _ = unless_hung(&self.post, self.post.save()).await;
            }
            if self.is_unclaimed() {
                broker.subscribe(&format!("{}/reply", self.topic)).await?;
            }
            self.subscribe(&broker).await
        };
        session.run(subscribe).await
    }

    /// It acknowledges nothing, so the broker will repeat what it sends.
    async fn has_tasks_waiting(&self, broker: &Broker, mut publications: Publications) -> Result<bool> {
        self.await_answer(broker).await?;
        while let Ok(next) = timeout(QUIET, publications.recv()).await {
            if next.context("it hung up")?.topic == self.send_topic {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Asks for something that changes nothing, and that any broker which is of use answers.
    pub fn await_answer(&self, broker: &Broker) -> impl Future<Output = Result<Verdict>> + use<> {
        broker.overhear(&self.ack_topic)
    }

    fn object_to(&self, claim: &Publish) -> String {
        let objection = format!(
            "another post takes the tasks on {}: {}. Give this one its own `topic`, or clear the message that is \
             retained on {}, and restart",
            self.send_topic,
            String::from_utf8_lossy(&claim.payload),
            self.claim_topic
        );
        self.post.troubles.begin(Part::Rival, objection.clone());
        objection
    }

    /// Claims come through the same queue as tasks. So another post has had the tasks that follow its claim, and no others.
    async fn hear_claim(&self, broker: &Broker, root: &str, claim: &Publish) {
        if !claim.payload.is_empty() {
            let is_ceded = claim.payload != self.own_claim;
            self.post.with(|picture, _| {
                picture.intake.is_ceded.insert(root.to_owned(), is_ceded);
                picture.intake.unclaimed.remove(&root.to_owned());
            });
            let _ = self.post.save().await;
            let is_listening = root == self.topic && self.objection.is_none();
            match (is_listening, is_ceded) {
                (true, true) => _ = self.object_to(claim),
                (true, false) => self.post.troubles.end(Part::Rival),
                (false, true) => drop(broker.unsubscribe(&format!("{root}/send"))),
                (false, false) => {}
            }
        }
        broker.acknowledge(claim);
    }

    /// Whether another post answers what now comes on this topic.
    fn is_ceded(&self, send_topic: &str) -> bool {
        let root = send_topic.strip_suffix("/send").unwrap_or(send_topic);
        let is_ceded = self.post.with(|picture, _| picture.intake.is_ceded.get(root).copied());
        is_ceded.unwrap_or(self.is_outclaimed && root == self.topic)
    }

    fn is_unclaimed(&self) -> bool {
        self.post.with(|picture, _| picture.intake.unclaimed.contains_key(&self.topic))
    }

    /// Once the broker has answered this, it has every acknowledgement before it, and so has nothing to repeat.
    fn catch_up<'a>(&'a self, broker: &Broker) -> impl Future<Output = Result<()>> + use<'a> {
        let (now, answered) = (self.post.now(), self.await_answer(broker));
        async move { answered.await.map(|_| self.post.with(|picture, _| picture.intake.catch_up(now))) }
    }

    /// Whether it is a reply, or a claim that changes nothing. Rumqttd does not let a resumed session unsubscribe from replies.
    fn may_be_lost(&self, Publish { topic, payload, .. }: &Publish) -> bool {
        topic.ends_with(b"/reply")
            || (*topic == self.claim_topic && *payload == self.own_claim && !self.is_ceded(&self.send_topic))
    }

    fn is_rivals(&self, claim: &Publish) -> bool {
        claim.topic == self.claim_topic && !claim.payload.is_empty() && claim.payload != self.own_claim
    }

    pub async fn subscribe(&self, broker: &Broker) -> Result<()> {
        if self.is_outclaimed {
            return broker.unsubscribe(&self.send_topic).await.map(drop);
        }
        // Somebody may clear this post's claim, and then another may make one.
        broker.subscribe(&self.claim_topic).await?;
        if self.objection.is_some() {
            return Ok(());
        }
        if broker.subscribe_once(&self.send_topic).await?.is_taken() {
            self.post.troubles.end(Part::Sending);
        } else {
            let trouble = format!("the broker refuses this post the topic {} at QoS 1", self.send_topic);
            self.post.troubles.begin(Part::Sending, trouble);
        }
        Ok(())
    }

    /// Finds out whether the broker or the folder has gone back. Also returns the acceptances that the broker may lack.
    async fn compare_with(&self, broker: &Broker) -> Result<(Standing, Vec<String>)> {
        let (acceptances, marks) = (&self.acceptances, &self.lasting.marks);
        // Marks are of use only to a post that takes tasks, and a broker need not allow any other their topics.
        let leaves_marks = self.objection.is_none();
        let standing = if leaves_marks { marks.check(broker).await? } else { Standing::Unknown };
        self.post.with(|picture, _| picture.intake.note_check(standing == Standing::InStep));
        let have_parted = standing == Standing::Parted;
        drop(self.lasting.submitting.lock().await);
        let owed = acceptances.owed(have_parted);
        if have_parted {
            // A broker that has gone back gives what it had queued then as if for the first time.
            self.post.with(|picture, now| {
                picture.intake.caught_up().inspect(|&since| picture.bookings.renew_all(since, now));
            });
        }
        if leaves_marks {
            acceptances.renew(broker, marks).await?;
        }
        Ok((standing, owed))
    }

    pub async fn serve(&self, broker: &Broker, mut publications: Publications) -> Result<Infallible> {
        let (acceptances, marks, leaves_marks) = (&self.acceptances, &self.lasting.marks, self.objection.is_none());
        let ends = (&self.post, broker, self.send_topic.as_str(), |it: &Publish| self.may_be_lost(it));
        let (standing, owed) = tokio::select! {
            compared = self.compare_with(broker) => compared?,
            never = prodding::prod(ends, None, &mut publications, || !self.is_ceded(&self.send_topic)) => match never {},
        };
        prodding::resume(&self.post, &self.send_topic, standing == Standing::InStep, &mut publications);
        let mark = async {
            loop {
                acceptances.news.notified().await;
                if leaves_marks {
                    acceptances.renew(broker, marks).await?;
                }
            }
        };
        let is_subscribed = AtomicBool::new(false);
        let subscribe = async {
            self.subscribe(broker).await?;
            is_subscribed.store(true, Relaxed);
            if self.post.troubles.has(Part::Replies) {
                // The broker may hang up on a reply, so a request that waits is acknowledged first.
                sleep(RETRY_AFTER).await;
                drop(self.lasting.submitting.lock().await);
            }
            // Until this is done the post hears replies itself, which would pass for their publisher's subscription.
            unclaimed::answer_the_rest(&self.post, broker, &self.topic).await?;
            acceptances.send_again(broker, &owed).await?;
            pending().await
        };
        let answer = async {
            // Not awaited one by one: an acknowledgement can be behind publications that wait for this very loop.
            let (mut replies, mut catch_up_at) = (FuturesUnordered::new(), Instant::now());
            loop {
                let next = tokio::select! {
                    biased;
                    Some(sent) = replies.next() => {
                        sent?;
                        continue;
                    }
                    next = timeout(QUIET, publications.recv()) => next.ok().map(|it| it.context(CUT_SHORT)).transpose()?,
                };
                // A broker sends its repeats first.
                let is_new = |it: &Publish| !it.dup && it.qos != QoS::AtMostOnce;
                if next.as_ref().map_or(is_subscribed.load(Relaxed), is_new) && catch_up_at <= Instant::now() {
                    if leaves_marks
                        && next.as_ref().is_some_and(|it| it.topic == self.send_topic)
                        && self.post.with(|picture, _| picture.intake.has_doubts())
                        && !self.lasting.has_tried_broker.swap(true, Relaxed)
                    {
                        bail!("this post connects once more, to see whether the broker marks what it repeats");
                    }
                    catch_up_at = Instant::now() + CATCH_UP_EVERY;
                    replies.push(self.catch_up(broker).boxed());
                }
                let Some(publication) = next else { continue };
                let topic = String::from_utf8_lossy(&publication.topic).into_owned();
                if topic.starts_with('$') || topic.ends_with("/ack") {
                    // A lasting session remembers the topics of earlier settings and releases.
                    (topic != self.ack_topic).then(|| drop(broker.unsubscribe(&topic)));
                    broker.acknowledge(&publication);
                } else if let Some(root) = topic.strip_suffix("/claim") {
                    self.hear_claim(broker, root, &publication).await;
                } else if topic.ends_with("/reply") {
                    unclaimed::hear_reply(&self.post, &publication.payload);
                    broker.acknowledge(&publication);
                } else if self.is_ceded(&topic) && !publication.retain {
                    info!("left a publication on {topic} to the post that has claimed it");
                    self.post.with(|picture, _| picture.intake.forget_early(&publication.payload));
                    if topic == self.send_topic && self.is_unclaimed() {
                        unclaimed::leave(&self.post, &publication.payload);
                        let _ = self.post.save().await;
                    }
                    broker.acknowledge(&publication);
                } else {
                    // No post sends a retained one, and it may be older than any, so each refuses it.
                    // A broker that refuses a reply may hang up before the next publication is dealt with.
                    let behind: Vec<_> = publications
                        .peek(MOST_AT_ONCE - 1)
                        .filter(|it| !self.may_be_lost(it))
                        .map(|it| it.clone())
                        .collect();
                    let mut head = publication.clone();
                    let mut taking = pin!(self.answer(&publication, leaves_marks.then_some(broker), &behind));
                    let is_waiting = || Heading::of(&publication.payload).key.is_some_and(|key| self.fence.holds(&key));
                    let reply = loop {
                        tokio::select! {
                            biased;
                            Some(sent) = replies.next() => sent?,
                            reply = &mut taking => break reply?,
                            never = prodding::prod(ends, Some(&mut head), &mut publications, is_waiting) => match never {},
                        }
                    };
                    replies.push(self.reply(broker, &head, &reply).boxed());
                }
            }
        };
        tokio::select! { failure = subscribe => failure, failure = answer => failure, failure = mark => failure }
    }

    /// Empties a session that other fleets' posts may share, so it leaves what was published on their topics.
    pub async fn drain(&self, broker: Broker, mut publications: Publications) -> Result<()> {
        let (mut unsubscribed, mut replies) = (Box::pin(broker.unsubscribe(&self.send_topic)), FuturesUnordered::new());
        let mut has_ended = false;
        loop {
            let is_answered = has_ended && replies.is_empty();
            tokio::select! {
                biased;
                ended = &mut unsubscribed, if !has_ended => has_ended = ended.map(|_| true)?,
                Some(sent) = replies.next() => sent?,
                next = timeout(QUIET, publications.recv()) => match next {
                    Ok(Some(own)) if own.topic == self.send_topic => replies.push(self.reply(&broker, &own, &self.answer(&own, None, &[]).await?)),
                    Ok(None) => bail!(CUT_SHORT),
                    // The last acknowledgement arrives before this does.
                    Err(_) if is_answered => return broker.unsubscribe(&self.send_topic).await.map(drop),
                    _ => {}
                },
            }
        }
    }

    /// Sends the reply and the acknowledgement at once. The future waits for the broker.
    fn reply<'a>(
        &'a self,
        broker: &'a Broker,
        publication: &Publish,
        reply: &Value,
    ) -> impl Future<Output = Result<()>> + use<'a> {
        if publication.topic != self.send_topic {
            // A lasting session remembers the topics of earlier settings.
            drop(broker.unsubscribe(&String::from_utf8_lossy(&publication.topic)));
        }
        self.post.with(|picture, _| picture.intake.forget_early(&publication.payload));
        let topic = format!("{}/reply", self.topic);
        let (full, short) = (to_json(reply), acceptances::short_form(reply).as_ref().map(to_json));
        let key = reply["key"].as_str().unwrap_or_default().to_owned();
        let (reply, fallback) = match short {
            Some(short) if !broker.may_fit(&topic, &full) => (short, None),
            short => (full, short),
        };
        // The reply goes first, so a broker that has the acknowledgement has the reply too. But one that refuses replies
        // may hang up on them, and would bring the same publication back for ever.
        let is_refusing = self.post.troubles.has(Part::Replies);
        is_refusing.then(|| broker.acknowledge(publication));
        let sent = broker.publish(&topic, reply);
        (!is_refusing).then(|| broker.acknowledge(publication));
        async move {
            let verdict = match (sent.await?, fallback) {
                (Verdict::TooLarge, Some(short)) => {
                    self.acceptances.show_in_status(Verdict::TooLarge);
                    broker.publish(&topic, short).await?
                }
                (verdict, _) => verdict,
            };
            self.acceptances.handle_verdict(&key, verdict);
            Ok(())
        }
    }

    /// Returns once the node has accepted or refused the publication. It first crosses the fence, if a `broker` has marks.
    async fn answer(&self, publication: &Publish, broker: Option<&Broker>, behind: &[Publish]) -> Result<Value> {
        let heading = Heading::of(&publication.payload);
        if let Some(refusal) = self.refusal_of(publication, &heading) {
            acceptances::note_reply(&self.post, &refusal);
            return Ok(refusal);
        }
        // A booking of the publisher's own makes any repeat the same message.
        let (Some(broker), Some(key), None) = (broker, &heading.key, heading.booking) else {
            return Ok(self.send(publication, Pass::Free).await);
        };
        let pass = if heading.is_order() {
            let is_known = self.post.with(|picture, _| picture.groups.orders.contains_key(key));
            match order_in(&publication.payload) {
                Ok(order) if !is_known => self.fence.pass_order(broker, order).await?,
                _ => Pass::Free,
            }
        } else if let Ok(message) = message_in(&publication.payload) {
            let behind = (0..behind.len()).map_while(|index| self.plain_message_in(&behind[index]));
            self.fence.pass_message(broker, &message, behind).await?
        } else {
            Pass::Free
        };
        Ok(self.send(publication, pass).await)
    }

    /// A message that can be booked ahead of its turn.
    fn plain_message_in(&self, publication: &Publish) -> Option<Submission> {
        let heading = Heading::of(&publication.payload);
        let is_plain = publication.topic == self.send_topic && !heading.is_order() && heading.booking.is_none();
        (is_plain && self.refusal_of(publication, &heading).is_none()).then(|| message_in(&publication.payload).ok())?
    }

    /// The reply to a publication that must not go to the node.
    fn refusal_of(&self, publication: &Publish, Heading { key, booking, .. }: &Heading) -> Option<Value> {
        let (may_have_been_sent, was_taken) = self.post.with(|picture, now| {
            let caught_up = picture.intake.caught_up();
            // The time in which the broker could not repeat it does not count against its key.
            let was_taken = key.as_ref().filter(|_| publication.dup).is_some_and(|key| {
                (picture.bookings.renew(key, caught_up.unwrap_or(Moment(0)), now) && !picture.intake.is_outlived(key))
                    || picture.groups.orders.contains_key(key)
            });
            (picture.intake.may_have_been_sent(key.as_ref(), &publication.payload), was_taken)
        });
        if publication.dup && may_have_been_sent && !was_taken && booking.is_none() {
            let why = "the broker first gave this to an earlier start of this post, which may have sent it";
            return Some(unclaimed::in_doubt(key.as_ref(), why));
        }
        let objection = if was_taken && !publication.retain {
            // Whatever has changed since, a refusal might be untrue.
            return None;
        } else if publication.topic != self.send_topic {
            let topic = String::from_utf8_lossy(&publication.topic);
            format!("it was published on {topic}, and this post now listens on {}", self.send_topic)
        } else if publication.retain {
            "a retained message would be sent again at every connection".into()
        } else if crate::without_byte_order_mark(&publication.payload).len() > MAX_PAYLOAD_BYTES {
            format!("a payload may have {MAX_PAYLOAD_BYTES} bytes")
        } else {
            self.objection.clone()?
        };
        Some(json!({ "key": key, "refused": Problem::from(Failure::bad_request(objection)) }))
    }

    async fn send(&self, publication: &Publish, pass: Pass) -> Value {
        let (post, payload) = (self.post.clone(), publication.payload.clone());
        let submitting = self.lasting.submitting.clone().lock_owned().await;
        // The connection may end while the node accepts it, and a broker that was killed will not ask again.
        let answered = tokio::spawn(async move {
            let (key, outcome) = (Heading::of(&payload).key, submit(&post, &payload, pass).await);
            let booked = post.with(|picture, _| picture.intake.forget_ahead(|it| Some(it) == key.as_ref()));
            if outcome.is_ok() {
                post.with(|picture, _| picture.bookings.forget_firsts(&booked));
            } else if !booked.is_empty() {
                // The next start must not send what its publisher knows to be refused.
                let _ = post.save().await;
            }
            let reply = outcome.unwrap_or_else(|problem| json!({ "key": key, "refused": problem }));
            acceptances::note_reply(&post, &reply);
            drop(submitting);
            reply
        });
        match answered.await {
            Ok(reply) => reply,
            // The post is stopping.
            Err(ended) if ended.is_cancelled() => pending().await,
            Err(ended) => std::panic::resume_unwind(ended.into_panic()),
        }
    }
}
