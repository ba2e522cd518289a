//! Hears and writes reveilles.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Reader, Wire};
use rand::Rng;

use super::Rota;
use super::fellow::Fellow;
use super::hours::Hours;
use super::reveille::{MOST_NAMES, Request, Reveille, millis, span};
use super::summons::{Scope, Summons};
use crate::MAX_PEERS;

/// A neighbour that is heard after this much silence is a newcomer.
pub const GONE_AFTER: Duration = Duration::from_secs(150);
/// Two that are new to each other stay awake for so many windows, in which the link can choose to meet.
const WELCOME_WINDOWS: u32 = 4;
/// They do so again this often, while only one of them has a route and they have not met.
const WELCOMES_APART: Duration = Duration::from_secs(15);
/// A neighbour is asked so many times in a row whether it knows this node's hours, and then once in each waking.
const MOST_INTRODUCTIONS: u8 = 8;
/// A node that never sleeps passes the rota time on when it hears a reveille, though no more often than this.
const ECHO_PAUSE: Duration = Duration::from_secs(5);
/// Answers are spread over the airtime of so many reveilles, and one more for each in earshot.
const SPREAD: u32 = 1;
/// No more than this is allowed for a link's delay. Allowing too much would hurry the rota time on at each exchange.
const LONGEST_DELAY: Duration = Duration::from_millis(20);

/// What the link should do about a reveille.
pub struct Hearing {
    pub from: NodeId,
    pub incarnation: crate::wire::Incarnation,
    /// Its sender is not met, and may sleep through the next beacon.
    pub calls_for_beacon: bool,
}

impl Rota {
    /// Takes any bytes at all. `delay` is the least that the radio is known to take, airtime apart.
    pub fn hear(&mut self, radio: usize, datagram: &mut [u8], delay: Duration, now: Instant) -> Option<Hearing> {
        // A later version may append fields.
        let reveille: Reveille = Reader::new(self.seal.open(datagram)?).get().ok().filter(Reveille::is_sound)?;
        let (from, is_met) = (reveille.node, self.met.contains_key(&reveille.node));
        if from == self.me.node || self.fellows.len() >= MAX_PEERS && !self.fellows.contains_key(&from) {
            return None;
        }
        let fellow = self.fellows.entry(from).or_default();
        let was_gone = !is_met && fellow.has_been_silent_for(GONE_AFTER, now);
        if was_gone {
            fellow.starts = Default::default();
        } else if fellow.starts.has_seen(reveille.incarnation, reveille.counter) {
            return None;
        }
        tracing::trace!(?reveille, "heard");
        let is_newcomer = !fellow.starts.has_seen(reveille.incarnation, 0);
        fellow.starts.runs_twice(reveille.incarnation, reveille.counter);

        let age = (delay + self.bugles[radio].airtime).min(LONGEST_DELAY + self.least_window / 64);
        let lead_us = (reveille.time_ms * 1000 + age.as_micros() as u64).cast_signed() - now.as_micros().cast_signed();
        let (window, awake_until) = (span(reveille.window_ms), now + span(reveille.awake_for_ms).saturating_sub(age));
        // A reveille can only be late, so one that has waited in a queue does not move the sender's windows far.
        let known = fellow.hours.filter(|_| !is_newcomer).map(|it| it.lead_us - (window / 32).as_micros() as i64);
        let hours = |period| Hours {
            period,
            window,
            lead_us: lead_us.max(known.unwrap_or(lead_us)),
            stay: span(reveille.stay_ms),
            stay_at: now,
            awake_until,
            heard_at: now,
        };
        (fellow.hours, fellow.heard) = (reveille.period().map(hours), Some((now, radio)));
        (fellow.way_out, fellow.height) =
            reveille.way_out.map_or_else(Default::default, |(hop, ms)| (Some(hop), span(ms)));
        if reveille.answers.contains(&self.me.node) {
            (fellow.knows_me, fellow.asked_at) = (true, None);
            fellow.granted = fellow.summons.take().or(fellow.granted);
        }

        let is_out_of_step = lead_us.abs_diff(self.lead_us) > (window / 2).as_micros() as u64;
        let needs_time = is_out_of_step && fellow.corrected_until <= now;
        if needs_time {
            fellow.corrected_until = now + ECHO_PAUSE;
        }
        let may_mend_a_route = !is_met && reveille.has_route != self.has_route && fellow.welcomed_until <= now;
        let is_stranger = is_newcomer || !is_met && needs_time || may_mend_a_route;
        if is_stranger {
            fellow.welcomed_until = now + WELCOMES_APART;
        }
        self.follow_time(lead_us, is_out_of_step, now);
        if is_stranger || needs_time {
            self.sound_for(from, now);
        }
        if is_stranger && !is_met && !self.has_route && (reveille.has_route || reveille.period().is_none()) {
            // By the time that the two have met, the rest of the island would be asleep.
            self.summon_near(now);
        }
        match &mut self.sleeper {
            Some(sleeper) if is_stranger => sleeper.keep_company_until(now + sleeper.hours.window * WELCOME_WINDOWS),
            Some(_) => {}
            None => {
                let at = now + (self.least_window / 4).mul_f32(self.dice.random());
                self.bugles.iter_mut().for_each(|bugle| bugle.sound_if_idle(at, ECHO_PAUSE));
            }
        }
        if let Some(request) = reveille.requests.iter().find(|request| request.to == self.me.node) {
            self.hear_request(from, request, now);
        }
        (now + self.window() / super::REVIEWS).bring_forward(&mut self.review_at);
        let misses_beacons = !is_met && self.sleeper.is_none() && reveille.period().is_some();
        Some(Hearing { from, incarnation: reveille.incarnation, calls_for_beacon: is_stranger || misses_beacons })
    }

    fn follow_time(&mut self, lead_us: i64, is_news: bool, now: Instant) {
        if lead_us > self.lead_us {
            self.lead_us = lead_us;
            self.sleeper.iter_mut().for_each(|sleeper| sleeper.set_lead(lead_us, now));
            self.review_at = Some(now);
            if is_news {
                (0..self.bugles.len()).for_each(|radio| self.sound(radio, now));
            }
        }
    }

    fn hear_request(&mut self, from: NodeId, request: &Request, now: Instant) {
        let summons = Summons { until: now + span(request.for_ms), hops: request.hops, scope: request.scope };
        self.fellows.entry(from).and_modify(|fellow| {
            fellow.is_owed_an_answer = true;
            if matches!(summons.scope, Scope::Near | Scope::Search) {
                fellow.granted = Some(Summons { hops: summons.hops.saturating_add(1), ..summons });
            }
        });
        if summons.scope == Scope::Neighbour && now < summons.until {
            self.supplier = Some((from, now + (summons.until - now) / 2));
        }
        self.obey(summons, Some(from), now);
        self.sound_for(from, now);
    }

    /// Whether reveilles should be repeated until this fellow answers.
    pub(super) fn is_awaited(&self, peer: NodeId, fellow: &Fellow) -> bool {
        fellow.summons.is_some() || self.must_introduce(peer, fellow) && fellow.introductions < MOST_INTRODUCTIONS
    }

    fn must_introduce(&self, peer: NodeId, fellow: &Fellow) -> bool {
        self.sleeper.is_some() && !fellow.knows_me && self.met.contains_key(&peer)
    }

    /// Plans a reveille on the radio that a fellow was last heard on, or else on all.
    pub(super) fn sound_for(&mut self, peer: NodeId, now: Instant) {
        match self.fellows.get(&peer).and_then(|fellow| fellow.heard) {
            Some((_, radio)) => self.sound(radio, now),
            None => (0..self.bugles.len()).for_each(|radio| self.sound(radio, now)),
        }
    }

    /// The same, unless the last has had no time to be answered.
    pub(super) fn sound_again_for(&mut self, peer: NodeId, now: Instant) {
        let pause = self.window() / 4;
        if self.fellows.get(&peer).is_none_or(|fellow| fellow.asked_at.is_none_or(|at| now - at >= pause)) {
            self.sound_for(peer, now);
        }
    }

    fn sound(&mut self, radio: usize, now: Instant) {
        let bugle = &mut self.bugles[radio];
        let spread = (bugle.airtime * (SPREAD + bugle.crowd)).min(self.least_window / 8);
        bugle.sound(now + spread.mul_f32(self.dice.random()));
        self.sleeper.iter_mut().for_each(|sleeper| sleeper.stay_until(now + spread + 2 * sleeper.hours.transit()));
    }

    /// The reveille that is due on a radio.
    pub fn write(&mut self, radio: usize, now: Instant) -> Vec<u8> {
        let request = |(&to, fellow): (&NodeId, &Fellow)| {
            let introduction = || self.must_introduce(to, fellow).then_some(Summons::new(Scope::Neighbour, now));
            let Summons { until, hops, scope } = fellow.summons.or_else(introduction)?;
            Some((fellow.introductions, Request { to, for_ms: millis(until - now), hops, scope }))
        };
        let mut requests: Vec<_> = self.fellows.iter().filter_map(request).collect();
        requests.sort_by_key(|(introductions, _)| *introductions);
        let requests: Vec<_> = requests.into_iter().take(MOST_NAMES).map(|(_, request)| request).collect();
        let mut answers = Vec::new();
        self.bugles[radio].sent(now, &mut self.dice);
        for (&peer, fellow) in &mut self.fellows {
            if requests.iter().any(|request| request.to == peer) {
                fellow.introductions = fellow.introductions.saturating_add((!fellow.knows_me).into());
                fellow.asked_at = Some(now);
            }
            if fellow.is_owed_an_answer && fellow.heard.is_some_and(|(_, on)| on == radio) {
                if answers.len() < MOST_NAMES {
                    fellow.is_owed_an_answer = false;
                    answers.push(peer);
                } else {
                    self.bugles[radio].sound(now);
                }
            }
        }
        self.told_height = self.height;
        self.reveilles_sent = self.reveilles_sent.wrapping_add(1);
        let hours = self.sleeper.as_ref().map(|sleeper| sleeper.hours);
        let reveille = Reveille {
            node: self.me.node,
            incarnation: self.me.incarnation,
            counter: self.reveilles_sent,
            time_ms: now.as_micros().saturating_add_signed(self.lead_us) / 1000,
            period_ms: hours.map_or(0, |hours| millis(hours.period)),
            window_ms: millis(self.window()),
            stay_ms: hours.map_or(0, |hours| millis(hours.least_stay(now))),
            awake_for_ms: hours.map_or(0, |hours| millis(hours.sleeps_at(now) - now)),
            way_out: self.way_out.map(|hop| (hop, millis(self.height))),
            has_route: self.has_route,
            requests,
            answers,
        };
        tracing::trace!(?reveille, "sounding");
        self.seal.seal(&reveille.to_bytes())
    }
}
