//! The link layer of one node: its IP radios and its modems, with one meeting for each neighbour.

mod choice;
mod sleep;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_trust::Credentials;

use crate::cast::Casts;
use crate::cell::Cell;
use crate::channel::{ip_airtime, ip_burst};
use crate::duty::{Duty, Ration, Savings, sustained_share};
use crate::ip::IpLink;
use crate::rota::Rota;
use crate::wire::FRAME_OVERHEAD;
use crate::{
    Air, CastingTurns, Copies, Dialect, Event, Heard, Lane, LinkReport, Outbound, RadioReport, RadioSpec, Stranger,
    Transmit,
};

/// Guards, gaps and the waits for replies take the rest of a modem's time.
const MOST_MODEM_LOAD: f32 = 0.6;

/// A radio's place among those of its kind.
#[derive(Clone, Copy)]
enum Place {
    Ip(usize),
    Modem(usize),
}

/// See the [crate's documentation](crate) for the order of calls.
pub struct Link {
    pub(crate) ip: IpLink,
    /// The caller's number for each IP radio.
    ip_radios: Vec<usize>,
    /// The best first.
    modems: Vec<Cell>,
    /// By the caller's number.
    places: Vec<Place>,
    duties: Vec<Duty>,
    specs: Vec<RadioSpec>,
    casts: Casts,
    rota: Rota,
    /// Who sent the last datagram, if that is known.
    pub last_speaker: Option<NodeId>,
    /// The latest time that the caller has given.
    now: Instant,
    events: VecDeque<Event>,
}

impl Link {
    /// `seed` must be secret, and fresh for each start: session keys come from it.
    pub fn new(credentials: Credentials, radios: &[RadioSpec], now: Instant, seed: [u8; 32]) -> Self {
        let (mut modems, ips): (Vec<_>, Vec<_>) = radios.iter().copied().enumerate().partition(|(_, it)| it.is_modem());
        modems.sort_by_key(|(_, spec)| std::cmp::Reverse((spec.rate_bps, spec.mtu)));
        let mut places = vec![Place::Ip(0); radios.len()];
        ips.iter().enumerate().for_each(|(place, (radio, _))| places[*radio] = Place::Ip(place));
        modems.iter().enumerate().for_each(|(place, (radio, _))| places[*radio] = Place::Modem(place));
        let casts = Casts::new(&credentials.fleet_key(), radios.len());
        let ip = IpLink::new(credentials, &ips, now, seed);
        let mut link = Self {
            modems: modems.into_iter().map(|(radio, spec)| Cell::new(&ip.identity, radio, spec, now, seed)).collect(),
            last_speaker: None,
            rota: Rota::new(&ip.identity, radios, now, seed),
            now,
            ip,
            ip_radios: ips.into_iter().map(|(radio, _)| radio).collect(),
            places,
            specs: radios.to_vec(),
            casts,
            duties: radios.iter().map(|spec| spec.duty(now)).collect(),
            events: VecDeque::new(),
        };
        (0..radios.len()).for_each(|radio| link.ration(radio));
        link
    }

    /// Gives each radio with a duty cycle some airtime that it has not earned, so that a new mesh forms quickly.
    /// Call it once in a node's life, when its disk would show any later start that it has been called.
    pub fn take_first_airtime(&mut self) {
        self.duties.iter_mut().for_each(Duty::take_gift);
        (0..self.duties.len()).for_each(|radio| self.ration(radio));
    }

    /// What each radio's duty cycle has saved. Every datagram that is sent puts it out of date.
    pub fn savings(&self, now: Instant) -> Vec<Savings> {
        self.duties.iter().map(|duty| duty.savings(now)).collect()
    }

    /// Call it before anything is sent, with what the same radios had saved when they fell `silent`, so long ago.
    pub fn inherit_savings(&mut self, savings: &[Savings], silent: Duration, now: Instant) {
        self.duties.iter_mut().zip(savings).for_each(|(duty, &savings)| duty.inherit(savings, silent, now));
        (0..self.duties.len()).for_each(|radio| self.ration(radio));
    }

    /// Takes any bytes at all, and may overwrite them. Whatever is not genuine and fresh is dropped.
    pub fn handle_datagram(&mut self, now: Instant, radio: usize, from: SocketAddr, datagram: &mut [u8]) {
        self.advance(now);
        match self.places.get(radio) {
            Some(&Place::Ip(place)) => self.ip.handle_datagram(now, place, from, datagram),
            Some(&Place::Modem(place)) => {
                self.casts.handle_heard_on_modem(
                    radio,
                    self.modem_airtime(place, datagram.len().min(self.specs[radio].mtu)),
                    now,
                );
                self.modems[place].handle_datagram(now, from, datagram);
            }
            None => {}
        }
        self.casts.hear(datagram);
        let speaker = self.ip.speaker;
        self.hear_for_rota(radio, datagram);
        self.gather_events();
        self.review_choice(speaker);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        // A node runs for months, and would keep the room of its worst burst.
        self.events.shrink_to(16);
        self.now = self.now.max(now);
        self.ip.handle_timeout(now);
        self.end_fallbacks();
        self.review_modems();
        self.modems.iter_mut().for_each(|modem| modem.handle_timeout(now));
        self.gather_events();
    }

    /// Counts the airtime of a broadcast that went as several datagrams, and spaces the next ones to suit.
    pub fn handle_copies(&mut self, radio: usize, datagram_bytes: usize, copies: Copies) {
        if let Place::Ip(place) = self.places[radio] {
            self.ip.handle_copies(place, datagram_bytes, copies);
        }
    }

    /// Says how many more bytes a metered radio should invite. Its peers together then get credit for no more than that,
    /// beyond a few frames each.
    pub fn limit_credit(&mut self, radio: usize, bytes: u64) {
        if let Place::Ip(place) = self.places[radio] {
            self.ip.limit_credit(place, bytes);
        }
    }

    /// Replaces `out` with the next datagram that may be sent now. Call it until it returns `None`.
    pub fn poll_transmit(&mut self, now: Instant, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        self.now = self.now.max(now);
        for modem in &mut self.modems {
            let duty = &mut self.duties[modem.radio];
            modem.follow_only_copies(self.now, duty, source);
        }
        let reveille = self.compose_reveille(source, out);
        let transmit =
            reveille.or_else(|| self.compose(now, source, out)).or_else(|| self.compose_cast(now, source, out))?;
        if reveille.is_none() && self.rota.is_kept() {
            self.rota.sent(transmit.radio, now);
        }
        let bytes = out.len() + self.specs[transmit.radio].padding.of(out.len());
        let airtime = match self.places[transmit.radio] {
            Place::Ip(place) => ip_airtime(self.ip.channel(place), self.ip.is_measured(place), bytes),
            Place::Modem(place) => Duration::from_nanos(self.modems[place].channel.airtime(bytes)),
        };
        self.duties[transmit.radio].spend(now, airtime);
        self.ration(transmit.radio);
        Some(transmit)
    }

    fn compose(&mut self, now: Instant, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        for place in 0..self.modems.len() {
            let radio = self.modems[place].radio;
            if self.modems[place].poll_transmit(now, &self.duties[radio], source, out) {
                return Some(Transmit { radio, to: None });
            }
        }
        let Transmit { radio, to } = self.ip.poll_transmit(now, source, out)?;
        Some(Transmit { radio: self.ip_radios[radio], to })
    }

    fn compose_cast(&mut self, now: Instant, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        let radio = (0..self.places.len()).find(|&radio| {
            self.cast_at(radio).is_some_and(|at| at <= now) && self.casts.write(radio, &self.specs[radio], source, out)
        })?;
        match self.places[radio] {
            Place::Ip(place) => self.ip.sent_cast(place, out.len()),
            Place::Modem(place) => {
                self.modems[place].handle_cast_sent(out.len());
                self.rota.attend_casts(now);
                self.casts.handle_sent_on_modem(radio, self.modem_airtime(place, out.len()), now);
            }
        }
        Some(Transmit { radio, to: None })
    }

    fn modem_airtime(&self, place: usize, bytes: usize) -> Duration {
        Duration::from_nanos(self.modems[place].channel.airtime(bytes))
    }

    /// When the radio may cast, if it may have something to.
    fn cast_at(&self, radio: usize) -> Option<Instant> {
        let gate = || match self.places[radio] {
            Place::Ip(place) => self.ip.cast_gate(place),
            Place::Modem(place) => self.modems[place].open_for_cast().max(self.casts.clear_at[radio]),
        };
        self.casts.is_awake[radio].then(|| gate().max(self.allowed(radio)[Lane::Normal as usize]))
    }

    /// When to call [`Self::handle_timeout`] and poll again. `None` only without radios.
    pub fn poll_deadline(&self) -> Option<Instant> {
        let modems = self.modems.iter().filter_map(|modem| modem.poll_deadline());
        let casts = (0..self.places.len()).filter_map(|radio| self.cast_at(radio));
        modems.chain(self.ip.poll_deadline()).chain(casts).chain(self.rota_deadline()).min()
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Drain it after [`Self::handle_datagram`].
    pub fn poll_cast(&mut self) -> Option<Vec<u8>> {
        self.casts.heard.pop_front()
    }

    /// Says that a peer's cast has just come. The normal lane to it then waits for its turns, where that delays it little.
    pub fn expect_casts(&mut self, radio: usize, turns: CastingTurns) {
        if let Place::Modem(place) = self.places[radio] {
            self.modems[place].follow_casts(turns);
            self.rota.attend_casts(self.now);
        }
    }

    /// Says that [`Outbound::pull_cast`] may have something.
    pub fn wake_casts(&mut self, radio: usize) {
        self.casts.is_awake[radio] = true;
    }

    /// Says that [`Outbound::pull`] may have a record. Outside a meeting it does nothing.
    pub fn wake(&mut self, peer: NodeId, lane: Lane) {
        self.ip.wake(peer, lane);
        self.modems.iter_mut().for_each(|modem| modem.wake_by(peer, lane, Instant::ZERO));
    }

    /// The same, for records that may wait until `by` for a ride. The lane is pulled as soon as any frame goes to that
    /// peer, be it a bare acknowledgement. Of several times, the earliest holds.
    pub fn wake_by(&mut self, peer: NodeId, lane: Lane, by: Instant) {
        self.ip.wake_by(peer, lane, by);
        self.modems.iter_mut().for_each(|modem| modem.wake_by(peer, lane, by));
    }

    /// Wakes the lane, unless its IP radio is *contested*: carriers are about, and its frames have lately queued behind others'.
    /// There each frame takes air from a crowd, so the lane first waits for a ride for up to `patience`.
    pub fn wake_within(&mut self, peer: NodeId, lane: Lane, patience: Duration, now: Instant) {
        if !patience.is_zero() && self.ip.is_contested(peer, now) {
            self.ip.wake_by(peer, lane, now + patience);
        } else {
            self.wake(peer, lane);
        }
    }

    /// All around are about to send at once, so the IP radios count as having queued. By the time that they had, probes would fill the air.
    pub fn expect_queues(&mut self, now: Instant) {
        self.ip.expect_queues(now);
    }

    /// Messages wait for a peer on an IP radio, which may move out of range at any moment. For the next few seconds, it is
    /// probed after a moment's silence.
    pub fn wait_on(&mut self, peer: NodeId, now: Instant) {
        self.ip.wait_on(peer, now);
    }

    /// A watched peer is probed sooner when it falls silent. The watch ends with the meeting.
    pub fn watch(&mut self, peer: NodeId, watched: bool) {
        self.ip.watch(peer, watched);
        self.modems.iter_mut().for_each(|modem| modem.watch(peer, watched));
    }

    /// Probes a peer on a modem if its present `silence` lasts so long. An IP radio misses any peer within seconds.
    pub fn check(&mut self, peer: NodeId, silence: Duration) {
        self.modems.iter_mut().for_each(|modem| modem.check(peer, silence));
    }

    /// A wanted peer is called whenever it is heard outside a meeting. Any peer that calls is met, wanted or not.
    pub fn want(&mut self, peer: NodeId, wanted: bool) {
        self.ip.want(peer, wanted);
        self.modems.iter_mut().for_each(|modem| modem.want(peer, wanted));
    }

    /// Ends a meeting without waiting any longer for the peer. If either wants another, it begins when they hear each other.
    pub fn abandon(&mut self, peer: NodeId) {
        self.ip.abandon(peer);
        self.modems.iter_mut().for_each(|modem| modem.abandon(peer));
        self.gather_events();
    }

    /// Ends a meeting that neither end has a use for, and tells the peer.
    pub fn close(&mut self, peer: NodeId) {
        self.ip.close(peer);
        self.modems.iter_mut().for_each(|modem| modem.close(peer));
        self.gather_events();
    }

    /// Ends a meeting, and lists the peer among the strangers until it restarts. No release that is so old has modems.
    pub fn refuse_as_too_old(&mut self, peer: NodeId) {
        self.ip.refuse_as_too_old(peer);
        self.gather_events();
    }

    /// Ends any meeting with a revoked node, and refuses its certificates up to this generation from now on.
    pub fn ban(&mut self, node: NodeId, up_to_generation: u16) {
        self.ip.ban(node, up_to_generation);
        self.modems.iter_mut().for_each(|modem| modem.ban(node, up_to_generation));
        self.gather_events();
    }

    /// Everybody who has been heard lately, once for each radio.
    pub fn earshot(&self) -> impl Iterator<Item = Heard<'_>> {
        self.ip.earshot().chain(self.modems.iter().flat_map(|modem| modem.earshot()))
    }

    /// Whether some radio hears too many to meet them all.
    pub fn hears_a_crowd(&self) -> bool {
        self.ip.hears_a_crowd() || self.modems.iter().any(|modem| modem.hears_a_crowd())
    }

    /// How many nodes contend with this one for the fullest of its channels that have shown themselves to be shared.
    pub fn contenders(&self) -> u32 {
        self.modems.iter().map(|modem| modem.contenders()).fold(self.ip.contenders(), u32::max)
    }

    /// Whether anybody new or long silent, or a new banner, has been heard since this was last asked.
    pub fn take_news(&mut self) -> bool {
        self.modems.iter_mut().fold(self.ip.take_news(), |any, modem| modem.take_news() | any)
    }

    /// When a peer came into earshot, which may be long before it was met.
    pub fn heard_since(&self, peer: NodeId) -> Option<Instant> {
        self.modems.iter().filter_map(|modem| modem.heard_since(peer)).chain(self.ip.heard_since(peer)).min()
    }

    /// Has [`Self::heard_since`] say that a peer was there all along.
    pub fn take_for_resident(&mut self, peer: NodeId) {
        self.ip.take_for_resident(peer);
        self.modems.iter_mut().for_each(|modem| modem.take_for_resident(peer));
    }

    pub fn last_beacon(&self, peer: NodeId) -> Option<Instant> {
        self.modems.iter().filter_map(|modem| modem.last_beacon(peer)).chain(self.ip.last_beacon(peer)).max()
    }

    /// Nothing that `peer` says in the present meeting is older than this. Under loss it can be up long before this end is.
    pub fn opened_at(&self, peer: NodeId) -> Option<Instant> {
        self.modems.iter().find_map(|modem| modem.opened_at(peer)).or_else(|| self.ip.opened_at(peer))
    }

    /// What was agreed with a peer at the handshake. It is known from `Up` on.
    pub fn dialect(&self, peer: NodeId) -> Option<Dialect> {
        self.modems.iter().find_map(|modem| modem.dialect(peer)).or_else(|| self.ip.dialect(peer))
    }

    /// Those heard in the last few minutes with whom no sound meeting is possible.
    pub fn strangers(&self, now: Instant) -> impl Iterator<Item = &Stranger> {
        self.ip.strangers.recent(now).chain(self.modems.iter().flat_map(move |modem| modem.strangers().recent(now)))
    }

    pub fn radio_reports(&self, now: Instant) -> impl Iterator<Item = RadioReport> {
        (0..self.places.len()).map(move |radio| self.radio_report(radio, now))
    }

    /// Of the radio on which the meeting with `peer` sends.
    pub fn link_report(&self, peer: NodeId) -> Option<LinkReport> {
        let on_ip = || self.ip.link_report(peer).map(|it| LinkReport { radio: self.ip_radios[it.radio], ..it });
        self.modems.iter().find_map(|modem| modem.link_report(peer)).or_else(on_ip)
    }

    pub fn air(&self, radio: usize, now: Instant) -> Air {
        let (channel, is_modem) = match self.places[radio] {
            Place::Ip(place) => (self.ip.channel(place), false),
            Place::Modem(place) => (&self.modems[place].channel, true),
        };
        let RadioReport { load, pace, .. } = self.radio_report(radio, now);
        let modem = if let Place::Modem(place) = self.places[radio] { Some(&self.modems[place]) } else { None };
        let frugal_share = modem.and_then(|modem| modem.rationed_to());
        Air {
            radio,
            is_modem,
            frame: Duration::from_nanos(channel.frame),
            frame_bytes: channel.frame_bytes,
            bare_frame: Duration::from_nanos(channel.airtime(FRAME_OVERHEAD)),
            free: ((1.0 - load / if is_modem { MOST_MODEM_LOAD } else { 1.0 }) * pace)
                .clamp(0.0, self.duties[radio].free(now).min(frugal_share.unwrap_or(1.0))),
            rationed_to: (now < self.allowed(radio)[Lane::Normal as usize])
                .then(|| sustained_share(self.specs[radio].duty_cycle) as f32)
                .or(frugal_share),
            turn_within: modem.map_or(Duration::ZERO, |modem| modem.turn_within(now)),
        }
    }

    /// Of the radio on which the meeting with `peer` sends.
    pub fn air_to(&self, peer: NodeId, now: Instant) -> Option<Air> {
        Some(self.air(self.link_report(peer)?.radio, now))
    }

    /// Whether the meeting with `peer` sends on a metered radio. A change comes with an [`Event::Cost`].
    pub fn is_metered(&self, peer: NodeId) -> bool {
        self.link_report(peer).is_some_and(|link| self.specs[link.radio].is_metered)
    }

    /// What a radio with a duty cycle could send at once.
    pub fn airtime_left(&self, radio: usize, now: Instant) -> Option<Duration> {
        self.duties[radio].left(now)
    }

    pub fn ration_of(&self, radio: usize, now: Instant) -> Option<Ration> {
        self.duties[radio].ration(now)
    }

    /// By lane, the earliest that its duty cycle lets a radio send all that it may at once.
    fn allowed(&self, radio: usize) -> [Instant; 2] {
        self.duties[radio].allowed(match self.places[radio] {
            Place::Ip(place) => ip_burst(self.ip.channel(place), self.ip.is_measured(place)),
            Place::Modem(place) => Duration::from_nanos(self.modems[place].channel.frame),
        })
    }

    fn ration(&mut self, radio: usize) {
        if let Place::Ip(place) = self.places[radio] {
            self.ip.allow(place, self.allowed(radio));
        }
    }

    fn radio_report(&self, radio: usize, now: Instant) -> RadioReport {
        match self.places[radio] {
            Place::Ip(place) => self.ip.report(place, now),
            Place::Modem(place) => self.modems[place].report(now),
        }
    }

    /// What happens on one radio can set another to work, so all keep one time.
    fn advance(&mut self, now: Instant) {
        self.now = self.now.max(now);
        self.ip.advance(now);
        self.modems.iter_mut().for_each(|modem| modem.advance(self.now));
    }
}
