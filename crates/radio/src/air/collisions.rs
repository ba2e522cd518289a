//! A channel whose radios listen before they talk, and do nothing more.

use std::cmp::Reverse;
use std::ops::Range;

use rand::Rng;

use super::Air;
use crate::station::Ticket;
use crate::{Nanos, RadioId};

/// How long a datagram is on air before others notice it.
const BLIND: Nanos = 1_000_000;
const LONGEST_PAUSE: Nanos = 16_000_000;

/// What a modem waits for. Of those that fall together, a reception ends first, so datagrams that only touch do not collide.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cue {
    LastBit,
    Quiet,
    Listen,
}

/// What a radio hears, and whether it may speak.
#[derive(Default)]
pub(crate) struct Modem {
    /// When each datagram in earshot is on air.
    carriers: Vec<Range<Nanos>>,
    /// It is sending, or waiting for quiet, or pausing.
    is_deferring: bool,
    /// The datagram that it will get, unless another spoils it.
    reception: Option<Reception>,
    received: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Reception {
    from: RadioId,
    ticket: Ticket,
    last_bit_at: Nanos,
}

impl Modem {
    fn notices_until(&self, now: Nanos) -> Option<Nanos> {
        let noticed = self.carriers.iter().filter(|carrier| (carrier.start + BLIND..carrier.end).contains(&now));
        noticed.map(|carrier| carrier.end).max()
    }
}

impl Air {
    /// A datagram has come to an empty queue.
    pub(super) fn offer_to_modem(&mut self, now: Nanos, radio: RadioId) {
        if !self.radios[radio].modem.is_deferring {
            self.listen(now, radio);
        }
    }

    pub(super) fn follow_cues(&mut self, now: Nanos) {
        while let Some(&Reverse((at, cue, radio))) = self.cues.peek()
            && at <= now
        {
            self.cues.pop();
            match cue {
                Cue::LastBit => self.end_reception(at, radio),
                Cue::Quiet => self.pause_once_quiet(at, radio),
                Cue::Listen => self.listen(at, radio),
            }
        }
    }

    fn listen(&mut self, now: Nanos, radio: RadioId) {
        let station = &mut self.radios[radio];
        station.modem.is_deferring = station.first().is_some();
        let Some(first) = station.first() else { return };
        match station.modem.notices_until(now) {
            _ if now < first.ready_at => self.cues.push(Reverse((first.ready_at, Cue::Listen, radio))),
            Some(quiet_at) => self.cues.push(Reverse((quiet_at, Cue::Quiet, radio))),
            None => self.talk(now, radio),
        }
    }

    fn pause_once_quiet(&mut self, now: Nanos, radio: RadioId) {
        let (at, cue) = match self.radios[radio].modem.notices_until(now) {
            Some(quiet_at) => (quiet_at, Cue::Quiet),
            None => (now + self.dice.random_range(0..=LONGEST_PAUSE), Cue::Listen),
        };
        self.cues.push(Reverse((at, cue, radio)));
    }

    fn talk(&mut self, now: Nanos, from: RadioId) {
        let sender = &mut self.radios[from];
        let datagram = sender.first().expect("only a radio with a queue talks");
        let (bytes, last_bit_at) = (&self.flights.slots[datagram.slot].bytes, now + datagram.airtime);
        let exposure = sender.profile.exposure(bytes.len());
        sender.modem.reception = None;
        sender.transmit(now, bytes.len(), &mut self.closed);
        for hearer in self.contacts.hearers(now, from) {
            let station = &mut self.radios[hearer.radio];
            station.modem.reception = None;
            station.modem.carriers.retain(|carrier| carrier.end > now);
            station.modem.carriers.push(now..last_bit_at);
            if station.idle_at() > now || datagram.to.is_some_and(|to| to != hearer.radio) {
                station.silence(now, last_bit_at, &mut self.closed);
                continue;
            }
            station.occupy(now, datagram.airtime, &mut self.closed);
            if hearer.receives(last_bit_at, exposure, self.dice.random()) {
                station.modem.reception = Some(Reception { from, ticket: datagram.ticket, last_bit_at });
                station.modem.received.clone_from(bytes);
                self.cues.push(Reverse((last_bit_at, Cue::LastBit, hearer.radio)));
            }
        }
        self.flights.vacate(datagram.slot);
        self.cues.push(Reverse((last_bit_at, Cue::Quiet, from)));
    }

    fn end_reception(&mut self, now: Nanos, radio: RadioId) {
        let station = &mut self.radios[radio];
        let Some(whole) = station.modem.reception.take_if(|reception| reception.last_bit_at == now) else { return };
        let (slot, delay) = (self.flights.load(whole.from, &station.modem.received), station.profile.delay);
        self.flights.slots[slot].receivers.push(radio);
        self.launch(now + delay.as_nanos() as Nanos, whole.ticket, slot);
    }
}
