//! The radio model, free of I/O: contacts and datagrams go in; arrivals and airtime figures come out.
//!
//! - A datagram of `n` bytes takes `overhead + (n + 16) * 8 / rate` seconds of airtime, and arrives `delay` later.
//! - A radio is half duplex. A datagram occupies both ends, and goes on air once both are idle, longest-waiting first.
//! - A broadcast occupies the sender, and adds its airtime to every radio in contact with it.
//! - Each radio queues some airtime or four datagrams, whichever is more, and drops the rest.
//! - A datagram with no contact, or cut by the end of one, uses the sender's airtime and is lost.
//!
//! A [shared](Profile::shared) channel works as under RTS/CTS, so nothing collides:
//!
//! - A datagram also silences every radio in contact with either end, and waits until neither end is silenced.
//! - Once one has been first in its queue for 100 ms, no younger one may silence either of its ends.
//! - A radio that is busy or silenced misses a broadcast.
//!
//! One with [collisions](Profile::collisions) works as a LoRa modem does:
//!
//! - A radio hears those in contact with it as their datagrams start, but notices a datagram only after 1 ms.
//! - A datagram reaches its modem after a random part of the [jitter](Profile::jitter), and passes no earlier one.
//! - It sends at once if it notices nobody. Otherwise, and after sending, it waits for quiet, pauses for up to 16 ms, and listens again.
//! - A datagram is lost at each radio that sends, or hears another, at any time during it.
//!
//! ```
//! # use std::time::Duration;
//! # use embermesh_bundle::Instant;
//! # use embermesh_radio::{Air, Contact, Profile};
//! let mut air = Air::new(1);
//! let profile = Profile::ideal(1_000_000, Duration::from_millis(5), 1200);
//! let (a, b) = (air.add_radio(profile), air.add_radio(profile));
//! air.add_contact(Contact::lasting(a, b, Instant::ZERO));
//! air.send(Instant::ZERO, a, Some(b), b"hello").unwrap();
//!
//! let mut datagram = Vec::new();
//! while let Some(now) = air.poll_deadline() {
//!     while let Some(arrival) = air.poll_arrival(now, &mut datagram) {
//!         assert_eq!((arrival.to, &datagram[..]), (b, &b"hello"[..]));
//!     }
//! }
//! ```

mod air;
mod contacts;
mod flights;
mod meter;
mod station;

use std::time::Duration;

use embermesh_bundle::Instant;

pub use air::{Air, Arrival, Mischief, TooLarge};
pub use contacts::Contact;
pub use meter::{Usage, WINDOW};

/// One radio of one node. [`Air::add_radio`] counts them from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RadioId(pub u32);

impl RadioId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A kind of radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Profile {
    pub rate_bps: u64,
    pub delay: Duration,
    pub mtu: usize,
    /// All in earshot use one channel.
    pub shared: bool,
    /// Radios listen before they talk, and nothing more. This takes the place of the rules for `shared`.
    pub collisions: bool,
    /// Added to each datagram's airtime: preamble, back-off, link acknowledgement, IP and UDP.
    pub overhead: Duration,
    /// A contact's loss is that of a full datagram, and shorter ones fare better.
    pub loss_by_length: bool,
    /// The airtime that the radio queues.
    pub queue: Duration,
    /// With collisions, each datagram reaches its modem up to this much later.
    pub jitter: Duration,
}

impl Profile {
    const FRAMING_BYTES: u64 = 16;

    /// A radio whose links each have their own channel, and whose frames cost only their bytes.
    pub const fn ideal(rate_bps: u64, delay: Duration, mtu: usize) -> Self {
        let (overhead, jitter, queue) = (Duration::ZERO, Duration::ZERO, Duration::from_millis(200));
        Self { rate_bps, delay, mtu, shared: false, collisions: false, overhead, loss_by_length: false, queue, jitter }
    }

    pub fn airtime(&self, len: usize) -> Duration {
        Duration::from_nanos(self.airtime_ns(len))
    }

    fn airtime_ns(&self, len: usize) -> Nanos {
        let bits = (len as u64 + Self::FRAMING_BYTES) * 8;
        self.overhead.as_nanos() as Nanos + (bits * 1_000_000_000).div_ceil(self.rate_bps)
    }

    /// How much of a contact's risk a datagram runs: the power to which its chance of passing is raised.
    pub fn exposure(&self, len: usize) -> f64 {
        let framed = |len: usize| (len as u64 + Self::FRAMING_BYTES) as f64;
        if self.loss_by_length { framed(len) / framed(self.mtu) } else { 1.0 }
    }
}

/// The model's own clock. Microseconds would round a short frame at 100 Mbit/s by a fifth.
type Nanos = u64;

fn nanos(at: Instant) -> Nanos {
    at.as_micros().saturating_mul(1000)
}

fn instant(at: Nanos) -> Instant {
    Instant::from_micros(at.div_ceil(1000))
}
