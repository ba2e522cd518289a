//! Lets a start tell a folder that has merely crashed from a copy whose original has sent more.
//!
//! Between saving a request's booking and sending it, the post replaces its [marks](super::marks). So a folder whose marks
//! the broker still has knows every request that was sent.

use std::collections::{HashMap, HashSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Booking, Submission};
use embermesh_bundle::Class;
use embermesh_client::json::Problem;
use embermesh_daemon::http::Failure;
use tokio::time::sleep;

use super::ahead;
use super::inward::KEY_MEMORY;
use super::marks::Marks;
use super::session::Broker;
use super::submitting::RETRY_AFTER;
use crate::orders::NewOrder;
use crate::{Post, once};

/// How many requests may share one round trip to the broker.
pub const MOST_AT_ONCE: usize = 64;

/// How a request may be sent.
pub enum Pass {
    /// Under this booking, unless it has lapsed.
    Booked(Booking),
    /// An order, with the keys of its members' bookings that are surely unused.
    Order(Vec<String>),
    Free,
    Refused(Problem),
}

/// It lasts for one connection.
pub struct Fence {
    post: Post,
    marks: Marks,
    /// By key, for the requests that have not had their turn.
    passes: Mutex<HashMap<String, Pass>>,
}

impl Fence {
    pub fn new(post: Post, marks: Marks) -> Self {
        Self { post, marks, passes: Mutex::default() }
    }

    /// The messages `behind` it share the wait.
    pub async fn pass_message(
        &self,
        broker: &Broker,
        message: &Submission,
        behind: impl Iterator<Item = Submission>,
    ) -> Result<Pass> {
        let key = once::key_of(message);
        if let Some(pass) = self.passes().remove(key).or_else(|| self.booking_of(key).map(Pass::Booked)) {
            return Ok(pass);
        }
        let mut keys = HashSet::from([key.clone()]);
        let behind = behind.take_while(|next| {
            self.booking_of(once::key_of(next)).is_none() && keys.insert(once::key_of(next).clone())
        });
        let batch = Vec::from_iter(std::iter::once(message.clone()).chain(behind));
        // In one call, so that a task which overtakes any of a device's bookings overtakes them all.
        let booked = match until_answered(|| once::book_all(&self.post, &batch, KEY_MEMORY)).await {
            Ok(booked) => booked,
            Err(problem) => return Ok(Pass::Refused(problem)),
        };
        for (message, booking) in batch.iter().zip(&booked) {
            booking.iter().for_each(|&booking| self.hold(message, booking));
        }
        if let Err(refusal) = &booked[0] {
            let refused = Pass::Refused(Failure::from(refusal.clone()).into());
            if booked.iter().all(Result::is_err) {
                return Ok(refused);
            }
            self.passes().insert(key.clone(), refused);
        }
        self.cross(broker, key).await
    }

    fn hold(&self, message: &Submission, booking: Booking) {
        let (key, envelope) = (once::key_of(message), &message.envelope);
        self.passes().insert(key.clone(), Pass::Booked(booking));
        if envelope.class == Class::Task {
            ahead::keep(
                &self.post,
                key,
                vec![key.clone()],
                (envelope.age, envelope.may_be_older, envelope.lifetime),
                &message.body,
                None,
            );
        }
    }

    /// A task that waits for a file gets no bookings. Its members themselves skip a second one under the same key.
    pub async fn pass_order(&self, broker: &Broker, order: NewOrder) -> Result<Pass> {
        let key = &order.key.clone();
        let (booked, planned, contents) = match until_answered(|| self.post.book_ahead(order.clone())).await {
            Ok(booked) => booked,
            Err(problem) => return Ok(Pass::Refused(problem)),
        };
        self.passes().insert(key.clone(), Pass::Order(booked.clone()));
        if contents.file.is_none() {
            ahead::keep(
                &self.post,
                key,
                booked,
                (Duration::ZERO, false, contents.lifetime),
                &contents.body,
                Some(planned),
            );
        }
        self.cross(broker, key).await
    }

    pub fn holds(&self, key: &str) -> bool {
        self.passes().contains_key(key)
    }

    async fn cross(&self, broker: &Broker, key: &String) -> Result<Pass> {
        self.marks.renew(broker).await?;
        Ok(self.passes().remove(key).expect("requests take their turns one at a time"))
    }

    fn withdraw(&self, key: &String, pass: &Pass) {
        self.post.with(|picture, _| picture.intake.forget_ahead(|it| it == key));
        self.post.with(|picture, _| match pass {
            Pass::Booked(_) => picture.bookings.forget(key),
            Pass::Order(unused) => unused.iter().for_each(|key| picture.bookings.forget(key)),
            Pass::Free | Pass::Refused(_) => {}
        });
    }

    fn booking_of(&self, key: &str) -> Option<Booking> {
        self.post.with(|picture, now| picture.bookings.get(key, now))
    }

    fn passes(&self) -> MutexGuard<'_, HashMap<String, Pass>> {
        self.passes.lock().expect("nothing panics while it is held")
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        self.passes().iter().for_each(|(key, pass)| self.withdraw(key, pass));
    }
}

/// A node that is stopping books nothing. The request then stays with the broker, for the next start.
async fn until_answered<T, F: Future<Output = Result<T, Failure>>>(call: impl Fn() -> F) -> Result<T, Problem> {
    loop {
        match call().await.map_err(Problem::from) {
            Err(problem) if problem.cause == "unavailable" => sleep(RETRY_AFTER).await,
            answer => return answer,
        }
    }
}
