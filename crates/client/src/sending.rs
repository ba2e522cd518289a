//! Submitting messages: in one call, or under a booking and with retries.

use std::collections::BTreeMap;
use std::io::SeekFrom;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use embermesh_api::{Accepted, Alert, Booking, Envelope, Intent, Refusal, Submission};
use embermesh_bundle::NodeId;
use sha2::{Digest, Sha256};
use tokio::io::AsyncSeekExt;
use tokio::time::Instant;

use crate::{Client, Error, json};

/// Long enough for a node to restart.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

type ByPost<T> = BTreeMap<NodeId, T>;

impl Client {
    /// Books an id for the message, submits it, and tries again for 10 s if no answer comes or the node awaits a key.
    ///
    /// The booking stays in `submission`. Sending that again yields the same message, even if the node has lost its disk.
    /// Once a try may have been accepted, a failure is that try's, and never a later refusal.
    pub async fn send(&self, submission: &mut Submission) -> Result<Accepted, Error> {
        let (intent, body) = (submission.intent(), &submission.body);
        let submit = |envelope| self.submit(Submission { envelope, body: body.clone() });
        self.send_booked(&mut submission.envelope, intent, submit).await
    }

    /// Like [`Client::send`], for the whole of a file.
    pub async fn send_file(&self, envelope: &mut Envelope, file: &std::fs::File) -> Result<Accepted, Error> {
        let intent = intent_of_file(envelope, file).await?;
        let len = intent.len;
        let upload = |envelope| async move { self.upload(envelope, len, rewound(file).await?).await };
        self.send_booked(envelope, intent, upload).await
    }

    /// Obtains ids for messages that are still to be submitted. One result for each, in order.
    pub async fn book(&self, intents: Vec<Intent>) -> Result<Vec<Result<Booking, Refusal>>, Error> {
        let intents = json::Intents { messages: intents.into_iter().map(Into::into).collect() };
        let reply: json::BookingResults = self.0.post("/v1/bookings", &intents).await?;
        let convert = |result| match result {
            json::BookingResult::Booked(booked) => Ok(Ok(booked.booking)),
            json::BookingResult::Refused { refused } => refusal_in(refused),
        };
        reply.results.into_iter().map(convert).collect()
    }

    pub async fn book_one(&self, intent: Intent) -> Result<Booking, Error> {
        Ok(self.book(vec![intent]).await?.pop().ok_or_else(|| Error::bad_reply("it has no booking"))??)
    }

    /// One try. Returns once the message is synced to the node's disk. A large body is streamed.
    pub async fn submit(&self, submission: Submission) -> Result<Accepted, Error> {
        if submission.body.len() > json::limits::SMALL_JSON_BYTES / 2 {
            let len = submission.body.len() as u64;
            return self.upload(submission.envelope, len, std::io::Cursor::new(submission.body)).await;
        }
        Ok(self.0.post::<json::Accepted>("/v1/messages", &json::Message::from(submission)).await?.into())
    }

    /// One try, with one result for each message, in order. The batch must keep within [`json::limits`].
    pub async fn submit_batch(&self, batch: Vec<Submission>) -> Result<Vec<Result<Accepted, Refusal>>, Error> {
        self.submit_batch_before(None, batch).await
    }

    /// A lifetime counts from the acceptance. So a caller on the node's machine can keep a pause from adding to it.
    pub async fn submit_batch_before(
        &self,
        deadline: Option<SystemTime>,
        batch: Vec<Submission>,
    ) -> Result<Vec<Result<Accepted, Refusal>>, Error> {
        let before_s = deadline.map(unix_time);
        let batch = json::Batch { messages: batch.into_iter().map(Into::into).collect() };
        let reply: json::BatchResults =
            self.0.send_with(hyper::Method::POST, "/v1/batches", &json::BatchQuery { before_s }, &batch).await?;
        reply.results.into_iter().map(verdict_in).collect()
    }

    /// Like [`Client::send`], with a result for each post. Sending `alert` again completes it where it was refused.
    pub async fn send_alert(&self, alert: &mut Alert) -> Result<ByPost<Result<Accepted, Refusal>>, Error> {
        let unbooked = self.book_alert(alert).await?;
        let mut results: ByPost<_> = unbooked.into_iter().map(|(post, refusal)| (post, Err(refusal))).collect();
        let mut tries = Tries::default();
        while !alert.bookings.is_empty() {
            let answers = match self.submit_alert(alert.clone()).await {
                Err(Error::Refused(refusal)) => {
                    alert.bookings.iter().map(|one| (one.id().flow.destination, Err(refusal.clone()))).collect()
                }
                Err(error) => {
                    tries.pause_after(error).await?;
                    continue;
                }
                Ok(answers) => answers,
            };
            let is_refused = |answer: &Result<_, _>| answer.as_ref().is_err_and(|why| *why != Refusal::BookingLapsed);
            if let Some(silence) = tries.silence.filter(|_| answers.values().any(is_refused)) {
                return Err(silence);
            }
            results.extend(answers);
            break;
        }
        alert
            .bookings
            .retain(|booking| results.get(&booking.id().flow.destination) != Some(&Err(Refusal::BookingLapsed)));
        Ok(results)
    }

    /// Gives `alert` a booking for each post that it has none for. Returns the refusals.
    pub async fn book_alert(&self, alert: &mut Alert) -> Result<ByPost<Refusal>, Error> {
        let messages = self.posts().await?.all.into_iter().map(|post| alert.message_to(post));
        let intents: Vec<_> = messages.filter(|one| one.envelope.booking.is_none()).map(|one| one.intent()).collect();
        let mut refusals = ByPost::new();
        for (result, intent) in self.book(intents.clone()).await?.into_iter().zip(intents) {
            match result {
                Ok(booking) => alert.bookings.push(booking),
                Err(refusal) => refusals.extend(intent.to.destination().map(|post| (post, refusal))),
            }
        }
        Ok(refusals)
    }

    /// One try. An alert that has bookings goes to their posts only.
    pub async fn submit_alert(&self, alert: Alert) -> Result<ByPost<Result<Accepted, Refusal>>, Error> {
        let reply: json::AlertResults = self.0.post("/v1/alerts", &json::Alert::from(alert)).await?;
        reply.posts.into_iter().map(|(post, result)| Ok((post, verdict_in(result)?))).collect()
    }

    async fn send_booked<F: Future<Output = Result<Accepted, Error>>>(
        &self,
        envelope: &mut Envelope,
        intent: Intent,
        submit: impl Fn(Envelope) -> F,
    ) -> Result<Accepted, Error> {
        let mut tries = Tries::default();
        loop {
            if envelope.booking.is_none() {
                envelope.booking = Some(awaiting_keys(|| self.book_one(intent.clone())).await?.for_first_try(true));
            }
            let (this_try, booking) = (envelope.clone(), envelope.booking);
            envelope.booking = booking.map(|booking| booking.for_first_try(false));
            match submit(this_try).await {
                Ok(accepted) => return Ok(accepted),
                // This refusal alone says that no try was accepted.
                Err(Error::Refused(Refusal::BookingLapsed)) => (envelope.booking, tries.silence) = (None, None),
                Err(error) => {
                    if !error.may_have_taken_effect() {
                        envelope.booking = booking;
                    }
                    tries.pause_after(error).await?;
                }
            }
        }
    }
}

fn awaits_a_key(error: &Error) -> bool {
    matches!(error, Error::Refused(refusal) if *refusal.cause() == Refusal::AwaitingKey)
}

/// Repeats a call while the node fetches a key, which on a connected path takes one round trip.
pub(crate) async fn awaiting_keys<T, F: Future<Output = Result<T, Error>>>(call: impl Fn() -> F) -> Result<T, Error> {
    let mut tries = Tries::default();
    loop {
        match call().await {
            Err(error) if awaits_a_key(&error) => tries.pause_after(error).await?,
            answer => return answer,
        }
    }
}

/// The failed tries of one submission.
#[derive(Default)]
pub(crate) struct Tries {
    first_failure: Option<Instant>,
    /// The failure of a try that may have been accepted.
    pub silence: Option<Error>,
}

impl Tries {
    /// Returns when it is time for another try, or gives the failure to report.
    pub async fn pause_after(&mut self, error: Error) -> Result<(), Error> {
        let is_open = error.is_unanswered() || awaits_a_key(&error) || (self.silence.is_some() && error.is_temporary());
        if !is_open || self.first_failure.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
            return Err(self.silence.take().unwrap_or(error));
        }
        if error.may_have_taken_effect() {
            self.silence = Some(error);
        }
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}

/// What books an id for the whole of `file`.
pub async fn intent_of_file(envelope: &Envelope, file: &std::fs::File) -> Result<Intent, Error> {
    let (mut file, mut hasher) = (rewound(file).await?.into_std().await, Sha256::new());
    let hashed = tokio::task::spawn_blocking(move || std::io::copy(&mut file, &mut hasher).map(|len| (len, hasher)));
    let (len, hasher) = hashed.await.map_err(std::io::Error::from).flatten().map_err(Error::Local)?;
    Ok(envelope.intent(len, hasher.into()))
}

async fn rewound(file: &std::fs::File) -> Result<tokio::fs::File, Error> {
    let mut file = tokio::fs::File::from_std(file.try_clone().map_err(Error::Local)?);
    file.seek(SeekFrom::Start(0)).await.map_err(Error::Local)?;
    Ok(file)
}

fn verdict_in(result: json::BatchResult) -> Result<Result<Accepted, Refusal>, Error> {
    match result {
        json::BatchResult::Accepted(accepted) => Ok(Ok(accepted.into())),
        json::BatchResult::Refused { refused } => refusal_in(refused),
    }
}

fn refusal_in<T>(problem: json::Problem) -> Result<Result<T, Refusal>, Error> {
    problem.refusal().map(Err).ok_or(Error::Rejected(problem))
}

pub(crate) fn unix_time(time: SystemTime) -> json::Seconds {
    json::Seconds(time.duration_since(UNIX_EPOCH).unwrap_or_default())
}
