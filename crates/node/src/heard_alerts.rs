//! The alerts that have come to a truck or drone, whoever they are for, so that its crew can see them.
//!
//! Nothing here is stored, and nothing is acknowledged. After a restart, the list begins with the alerts that are still carried.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Delivery, HeardAlert, Location};
use embermesh_bundle::{Class, FlowId, Instant, MessageId, NodeId, Ranges};
use embermesh_clock::{Clock, Stamp};
use embermesh_keyring::{Authorship, Keyring, confirmed_date_in, digest_of_alert, location_in};
use embermesh_wire::piece::{Head, Piece};
use embermesh_wire::{may_be_older, prior_age_in};

use crate::common::Common;

const MOST_ALERTS: usize = 1000;

/// By source, in order of arrival.
#[derive(Default)]
pub struct HeardAlerts(BTreeMap<NodeId, Vec<Noted>>);

struct Noted {
    digest: [u8; 32],
    /// Its age is that at its acceptance. The rest is added when it is listed.
    alert: Delivery,
    stamp: Stamp,
    authorship: Authorship,
    source_location: Option<Location>,
    heard_at: Instant,
}

impl HeardAlerts {
    pub fn note(&mut self, flow: FlowId, piece: &Piece, stamp: Stamp, keyring: &mut Keyring, clock: &Clock) {
        let (head, body) = (&piece.head, piece.body());
        if !is_shown(flow, keyring) || head.port().is_some() || head.first.is_some() || !piece.coding.is_plain() {
            return;
        }
        let digest = digest_of_alert(&flow, head, body);
        let known = self.0.get(&flow.source).into_iter().flatten();
        if known.filter(|one| one.digest == digest).any(|one| one.is_current(keyring, clock)) {
            return;
        }
        let prior_age = prior_age_in(head) + understated_age(head, stamp, clock);
        let alert = Delivery {
            id: MessageId { flow, seq: piece.seq },
            len: body.len() as u64,
            body: Some(body.to_vec()),
            hops: piece.travel.hops,
            age: prior_age,
            lifetime: prior_age + Duration::from_millis(head.lifetime_ms.into()),
            later_start: None,
            source_date_s: head.accepted_s,
            prior_age: Some(prior_age_in(head)),
            health: None,
            name: None,
            may_be_older: may_be_older(head),
        };
        let authorship = keyring.authorship(&flow, piece);
        if authorship != Authorship::False && alert.is_an_alarm() {
            self.make_room(keyring, clock);
            let noted =
                Noted { digest, alert, stamp, authorship, source_location: location_in(head), heard_at: clock.now() };
            self.0.entry(flow.source).or_default().push(noted);
        }
    }

    /// Those that came `within` so long, the youngest first.
    pub fn list(&self, within: Duration, keyring: &Keyring, clock: &Clock) -> Vec<HeardAlert> {
        let is_wanted = |one: &&Noted| clock.now() - one.heard_at <= within && one.is_current(keyring, clock);
        let listed = self.0.values().flatten().filter(is_wanted).map(|one| {
            let age = (one.alert.age + Duration::from_millis(clock.age(one.stamp).most)).min(one.alert.lifetime);
            let is_checked = one.authorship != Authorship::Unsigned;
            HeardAlert {
                alert: Delivery { age, ..one.alert.clone() },
                is_checked,
                source_location: one.source_location,
            }
        });
        let mut listed: Vec<HeardAlert> = listed.collect();
        listed.sort_by_key(|one| one.alert.age);
        listed
    }

    /// The source with the most loses its oldest, so that one noisy sensor cannot push out another's fire.
    fn make_room(&mut self, keyring: &Keyring, clock: &Clock) {
        self.0.values_mut().for_each(|alerts| alerts.retain(|one| one.is_current(keyring, clock)));
        if self.0.values().map(Vec::len).sum::<usize>() >= MOST_ALERTS {
            let load = |alerts: &&mut Vec<Noted>| (alerts.len(), Reverse(alerts.first().map(|one| one.heard_at)));
            self.0.values_mut().max_by_key(load).map(|alerts| alerts.remove(0));
        }
        self.0.retain(|_, alerts| !alerts.is_empty());
    }
}

impl Noted {
    fn is_current(&self, keyring: &Keyring, clock: &Clock) -> bool {
        let is_revoked = match self.authorship {
            Authorship::Proven(generation) => Some(generation) <= keyring.revoked_up_to(self.alert.id.flow.source),
            Authorship::Unsigned | Authorship::False => false,
        };
        !is_revoked && self.alert.age + clock.least_age(self.stamp) < self.alert.lifetime
    }
}

/// How much older an alert is by its signed date than its relays say. A fresh fire must not look old for one wrong clock, so
/// both dates must be confirmed. Even then the alert stays listed for as long as the relays' word allows.
fn understated_age(head: &Head, stamp: Stamp, clock: &Clock) -> Duration {
    let date_s = confirmed_date_in(head).filter(|_| clock.report_time().is_confirmed);
    let dated = date_s.map_or(stamp, |date_s| clock.allow_for_date(stamp, date_s, false));
    Duration::from_millis(clock.age(dated).most.saturating_sub(clock.age(stamp).most))
}

fn is_shown(flow: FlowId, keyring: &Keyring) -> bool {
    flow.class == Class::Alert && keyring.me().role.is_carrier()
}

/// Notes those of the flow's stored `pieces` that are alerts: the node's own, or what it held when it started.
pub fn note_stored(common: &mut Common, id: FlowId, pieces: &Ranges) {
    let flow = is_shown(id, &common.keyring).then(|| common.flows.get(&id)).flatten();
    for held in flow.into_iter().flat_map(|flow| flow.among(pieces)) {
        if let Some(stored) = common.vault.get_piece(held.record) {
            common.heard_alerts.note(id, &stored.piece, held.stamp, &mut common.keyring, &common.clock);
        }
    }
}
