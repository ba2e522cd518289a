//! Posts and crews know the copies of an alert for all posts by when it was raised. So a copy that is accepted in a later
//! call than its siblings takes their time.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_api::{Fingerprint, Submission};
use embermesh_bundle::Class;
use embermesh_clock::Clock;

use crate::keys::{Digest, KEPT_FOR_MS, digest};

/// What an alert says of when it was raised.
#[derive(Clone, Copy, Debug)]
pub struct Raised {
    pub date_s: Option<u32>,
    pub is_date_confirmed: bool,
    pub uptime: Duration,
}

impl Raised {
    pub fn now(clock: &Clock) -> Self {
        let (date_s, is_date_confirmed) = (clock.plausible_date_s(), clock.report_time().is_confirmed);
        Self { date_s, is_date_confirmed, uptime: clock.uptime() }
    }
}

/// What every call for one alert has in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct AlertName(Digest, Fingerprint);

impl AlertName {
    /// If `batch` is nothing but [copies](embermesh_api::Alert::message_to) of one alert. Its first booking stands for a key,
    /// as it does in `embermesh alert`.
    pub fn of(batch: &[Submission]) -> Option<Self> {
        let first = batch.first().filter(|first| first.envelope.class == Class::Alert)?;
        let name_of = |Submission { envelope, .. }: &Submission| match &envelope.key {
            Some(key) => key.strip_suffix(&format!("/{}", envelope.to.destination()?)).map(digest),
            None => envelope.booking.and(first.envelope.booking).map(|booking| digest(&booking.id.to_string())),
        };
        let name = name_of(first)?;
        let is_copy = |one: &Submission| {
            one.envelope.class == Class::Alert && one.body == first.body && name_of(one) == Some(name)
        };
        batch.iter().all(is_copy).then(|| Self(name, Fingerprint::of(&first.body)))
    }
}

/// This start's alerts, oldest first, for as long as their keys are kept. The limit on alerts bounds their number.
#[derive(Default)]
pub struct Siblings(VecDeque<(AlertName, Raised)>);

impl Siblings {
    pub fn raised(&mut self, name: AlertName, clock: &Clock) -> Option<Raised> {
        let is_old = |(_, raised): &(_, Raised)| clock.uptime() > raised.uptime + Duration::from_millis(KEPT_FOR_MS);
        self.0.drain(..self.0.partition_point(is_old));
        self.0.iter().find(|(one, _)| *one == name).map(|&(_, raised)| raised)
    }

    /// Notes that a copy has been accepted.
    pub fn note(&mut self, name: AlertName, clock: &Clock) {
        if self.raised(name, clock).is_none() {
            self.0.push_back((name, Raised::now(clock)));
        }
    }
}
