//! Lets a start tell a folder that has merely crashed from a copy whose original has sent more.
//!
//! Between saving a request's booking and sending it, the post replaces its [marks](super::marks). So a folder whose marks
//! the broker still has knows every request that was sent. A task whose booking another task has overtaken is saved as
//! *unbooked*. Only a crash while that waits leaves it in doubt.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Booking, Refusal, Submission};
use embermesh_bundle::Class;

use super::ahead;
use super::inward::KEY_MEMORY;
use super::marks::Marks;
use super::session::Broker;
use crate::orders::NewOrder;
use crate::{Post, once};

/// How many requests may share one round trip to the broker.
pub const MOST_AT_ONCE: usize = 64;

/// How a request may be sent.
#[derive(Clone)]
pub enum Pass {
    /// Under no other booking.
    Booked(Booking),
    /// An order, with the keys of its members' bookings that are surely unused.
    Order(Vec<String>),
    Free,
    Refused(Refusal),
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
        match once::book(&self.post, message, KEY_MEMORY).await {
            Ok(Ok(booking)) => self.hold(message, booking),
            Ok(Err(refusal)) => return Ok(Pass::Refused(refusal)),
            Err(_) => return self.pass_unbooked(broker, key).await,
        };
        for next in behind.take_while(|next| self.booking_of(once::key_of(next)).is_none()) {
            let Ok(Ok(booking)) = once::book(&self.post, &next, KEY_MEMORY).await else { break };
            self.hold(&next, booking);
        }
        self.cross(broker, key).await
    }

    fn hold(&self, message: &Submission, booking: Booking) {
        let (key, envelope) = (once::key_of(message), &message.envelope);
        self.passes().insert(key.clone(), Pass::Booked(booking));
        if envelope.class == Class::Task {
            ahead::keep(&self.post, key, vec![key.clone()], (envelope.age, envelope.lifetime), &message.body);
        }
    }

    /// A task that waits for a file gets no bookings. Its members themselves skip a second one under the same key.
    pub async fn pass_order(&self, broker: &Broker, order: NewOrder) -> Result<Pass> {
        let key = &order.key.clone();
        let Ok((booked, contents)) = self.post.book_ahead(order).await else {
            return self.pass_unbooked(broker, key).await;
        };
        self.passes().insert(key.clone(), Pass::Order(booked.clone()));
        if contents.file.is_none() {
            ahead::keep(&self.post, key, booked, (Duration::ZERO, contents.lifetime), &contents.body);
        }
        self.cross(broker, key).await
    }

    /// What has overtaken one booking has most likely overtaken those behind it, so they are given up too.
    pub async fn pass_unbooked(&self, broker: &Broker, key: &String) -> Result<Pass> {
        self.passes().insert(key.clone(), Pass::Free);
        for (key, pass) in self.passes().iter_mut() {
            self.withdraw(key, &std::mem::replace(pass, Pass::Free));
            self.post.with(|picture, _| picture.intake.note_unbooked(key));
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
            _ => picture.intake.forget_unbooked(key),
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
