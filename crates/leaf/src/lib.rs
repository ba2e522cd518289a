//! A *leaf* is a sensor on a microcontroller. It sends readings and alerts to posts, and takes small tasks from them.
//!
//! It needs only `core` and `alloc`, and reads no clock and no radio. The firmware's loop is this:
//!
//! 1. Give it each datagram that has come, with [`Leaf::handle_datagram`].
//! 2. Take its events with [`Leaf::poll_event`], and [finish](Leaf::finish) each task.
//! 3. Send what [`Leaf::poll_transmit`] gives, until that gives nothing.
//! 4. Sleep until [`Leaf::poll_deadline`], with the receiver on only if it [is listening](Leaf::is_listening).
//!
//! `docs/leaf.md` is its manual, and `docs/internals/leaves.md` explains the design.

#![no_std]

extern crate alloc;

mod books;
mod decrees;
mod errands;
mod flow;
mod giving;
mod holdups;
mod inbox;
mod issuer;
pub mod kiss;
mod log;
pub mod lora;
mod medium;
mod meeting;
mod outbox;
mod released;
#[cfg(feature = "sim")]
pub mod sim;
mod store;
mod sweep;
mod taking;
mod turns;
mod uplink;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Class, Epoch, FlowId, MAX_RESULT_BYTES, Ranges};
pub use embermesh_bundle::{Instant, MessageId, NodeId, Outcome, TaskResult};
use embermesh_hop::lane::Lane;
use embermesh_hop::timing::{MIN_MTU, NEVER};
use embermesh_keyring::Keyring;
pub use embermesh_trust::Image;
use embermesh_wire::control::Control;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use self::inbox::Inbox;
use self::log::{LEAST_PAGES, Log, Unwritten};
use self::meeting::Meeting;
use self::outbox::Outbox;
use self::store::Store;
use self::taking::{Obeyed, Taker};
use self::uplink::{Heard, Uplink};

/// The longest reading, alert or task.
pub const MAX_BODY_BYTES: usize = embermesh_bundle::LEAFS_BODY_BYTES;
/// The heap that a leaf needs in a fleet of up to twelve posts, whatever waits and however large its flash.
pub const HEAP_BYTES: usize = 64 << 10;
/// A task then comes within the 30 s that a node would have it in.
pub const USUAL_PERIOD: Duration = Duration::from_secs(15);
const LONGEST_PERIOD: Duration = Duration::from_secs(3600);

/// The modem's data sheet, as its channel's nodes have it in their settings.
#[derive(Clone, Copy, Debug)]
pub struct Radio {
    pub rate_bps: u64,
    /// The longest datagram, which is at least 240 bytes.
    pub mtu: usize,
    /// The airtime of each datagram's preamble and header.
    pub overhead: Duration,
    /// Each datagram reaches the air up to this much later than the earliest that one can.
    pub jitter: Duration,
    /// The share of any hour for which it may send. 1 is no limit.
    pub duty_cycle: f64,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub image: Image,
    pub radio: Radio,
    /// The leaf speaks at least this often, so a task waits for up to this long. It is from a second to an hour.
    pub period: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("these credentials are not a leaf's")]
    NotALeaf,
    #[error("the radio or the period is out of range")]
    BadConfig,
    #[error("the flash has fewer than six pages of 4 KiB, or six erase blocks if those are longer")]
    FlashTooSmall,
    #[error("the flash cannot be read or written")]
    Flash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the flash is full of messages that have no outcome yet")]
    Full,
    #[error("alerts are coming faster than one a second")]
    RateLimited,
    #[error("the body is longer than 512 bytes")]
    TooLarge,
    #[error("a lifetime must be from 1 second to 30 days")]
    BadLifetime,
    #[error("a leaf sends only to posts, and knows of no such post that is not revoked")]
    NoSuchPost,
    #[error("that task is not the one that is running")]
    NotRunning,
    /// As after a power cut, the message may or may not turn out to have been accepted.
    #[error("the flash has failed; restart the leaf")]
    Flash,
}

impl From<Unwritten> for Refusal {
    fn from(why: Unwritten) -> Self {
        if why == Unwritten::Full { Self::Full } else { Self::Flash }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// It is never given again unless it is [disclaimed](Leaf::disclaim). The next comes only once this has been [finished](Leaf::finish).
    Task { id: MessageId, body: Vec<u8> },
    /// A reset came while this task was running. Firmware that knows whether it ran may [finish](Leaf::finish) or
    /// [disclaim](Leaf::disclaim) it before it asks for the next event. Otherwise its issuer hears that it is in doubt.
    Interrupted { id: MessageId },
    /// So many tasks in a row will never be given out. A reset can bring this again.
    Skipped { first: MessageId, count: u64 },
    /// What has become of so many readings or alerts in a row. A reset can bring the last reports again.
    Report { first: MessageId, count: u64, outcome: Outcome },
}

pub struct Leaf<F> {
    store: Store<F>,
    uplink: Box<Uplink>,
    meeting: Option<Box<Meeting>>,
    inbox: Inbox,
    outbox: Outbox,
    obeyed: Obeyed,
    deadline: Instant,
}

impl<F: NorFlash> Leaf<F> {
    /// The leaf uses all of `flash`, which may be erased or hold anything at first. The `seed` must be secret,
    /// and new at every start.
    pub fn open(config: Config, flash: F, seed: [u8; 32], now: Instant) -> Result<Self, OpenError> {
        let Config { image: Image { credentials, location }, radio, period } = config;
        let (log, mut dice) = (Log::open(flash), ChaCha20Rng::from_seed(seed));
        let is_in_range =
            radio.mtu >= MIN_MTU && radio.rate_bps >= 100 && radio.duty_cycle > 0.0 && radio.duty_cycle <= 1.0;
        if !credentials.certificate().is_leaf {
            return Err(OpenError::NotALeaf);
        } else if !is_in_range || !(Duration::from_secs(1)..=LONGEST_PERIOD).contains(&period) {
            return Err(OpenError::BadConfig);
        } else if log.page_count() < LEAST_PAGES {
            return Err(OpenError::FlashTooSmall);
        }
        let keyring = Keyring::new(credentials.clone()).standing_at(location);
        let mut store = Store::open(log, keyring, Epoch::new(dice.random()), now).or(Err(OpenError::Flash))?;
        let mut outbox = Outbox::default();
        outbox.sweep(&mut store);
        (!store.is_broken()).then_some(()).ok_or(OpenError::Flash)?;
        let inbox = Inbox::new(store.books.running);
        let mut uplink = Box::new(Uplink::new(credentials, radio, period, dice, now));
        store.was_blank.then(|| uplink.take_gift());
        Ok(Self { store, uplink, meeting: None, inbox, outbox, obeyed: Obeyed::default(), deadline: now })
    }

    /// It is in flash when this returns its id. With no `post`, it goes to the nearest that a parent has told of.
    pub fn send_reading(
        &mut self,
        now: Instant,
        post: Option<NodeId>,
        lifetime: Duration,
        body: &[u8],
    ) -> Result<MessageId, Refusal> {
        self.advance(now);
        self.outbox.submit(&mut self.store, (post, Class::Reading), lifetime, body)
    }

    /// The same for an alert, which goes ahead of readings, and has room when they have none. Crews can read it on its way.
    pub fn send_alert(
        &mut self,
        now: Instant,
        post: Option<NodeId>,
        lifetime: Duration,
        body: &[u8],
    ) -> Result<MessageId, Refusal> {
        self.advance(now);
        self.outbox.submit(&mut self.store, (post, Class::Alert), lifetime, body)
    }

    /// Tells its issuer that the running task is `delivered`, and gives it any `result`. After a refusal the task is still running.
    pub fn finish(&mut self, now: Instant, task: MessageId, result: Option<TaskResult>) -> Result<(), Refusal> {
        self.advance(now);
        if self.store.books.running != Some(task) {
            return Err(Refusal::NotRunning);
        }
        if let Some(result) = result {
            (result.text.len() <= MAX_RESULT_BYTES).then_some(()).ok_or(Refusal::TooLarge)?;
            self.outbox.send_control(&mut self.store, task.flow.source, &Control::Finished { task, result })?;
        }
        Ok(self.inbox.end(&mut self.store, task, false)?)
    }

    /// Says that the running task has had no effect, so that it may be given again.
    pub fn disclaim(&mut self, now: Instant, task: MessageId) -> Result<(), Refusal> {
        self.advance(now);
        (self.store.books.running == Some(task)).then_some(()).ok_or(Refusal::NotRunning)?;
        Ok(self.inbox.disclaim(&mut self.store, task)?)
    }

    /// Takes any bytes at all. `now` is when their last bit came.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) {
        self.advance(now);
        for heard in self.uplink.handle_datagram(datagram) {
            match (heard, &mut self.meeting) {
                (Heard::Met(parent, at), _) => {
                    self.meeting = Some(Box::new(Meeting::new(parent, self.uplink.timing(), at)))
                }
                (Heard::Parted, _) => self.meeting = None,
                (Heard::Record(lane, bytes), Some(meeting)) => {
                    let Self { store, inbox, outbox, obeyed, .. } = self;
                    // A later release may send kinds that this one does not know.
                    _ = meeting.hear(lane, &bytes, self.uplink.period(), &mut Taker { store, inbox, outbox, obeyed });
                }
                (Heard::Record(..), None) => {}
            }
        }
    }

    pub fn poll_event(&mut self, now: Instant) -> Option<Event> {
        self.advance(now);
        self.follow_clock();
        let Self { store, inbox, outbox, .. } = self;
        outbox.sweep(store);
        let event = inbox.poll_event(store, outbox).or_else(|| outbox.next_report(store));
        event.filter(|_| !store.is_broken())
    }

    /// Does whatever is due, and returns a datagram to send at once.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.advance(now);
        self.follow_clock();
        let Self { store, uplink, meeting, inbox, outbox, obeyed, deadline } = self;
        *deadline =
            store.save_what_is_due().min(outbox.sweep(store)).min(inbox.review(store, outbox).err().unwrap_or(NEVER));
        if meeting.as_ref().is_some_and(|it| store.keyring.revoked_up_to(it.parent.node) >= Some(it.parent.generation))
        {
            uplink.leave(false);
            *meeting = None;
        }
        if uplink.review(Meeting::wish(meeting.as_deref(), store)) {
            *meeting = None;
        }
        match meeting {
            Some(meeting) => {
                let asks_at = if meeting.is_greeted() { outbox.ask_for_outcomes(store) } else { NEVER };
                meeting.tell_news(&mut Taker { store, inbox, outbox, obeyed });
                *deadline = meeting.review(store).min(asks_at).min(*deadline);
                let (has_news, stirred) =
                    (core::mem::take(&mut outbox.has_news), core::mem::take(&mut meeting.stirred));
                Lane::ALL
                    .into_iter()
                    .filter(|lane| has_news || stirred[*lane as usize])
                    .for_each(|lane| uplink.wake(lane));
                core::mem::take(&mut meeting.has_had_word).then(|| uplink.trust_parent());
            }
            // The next parent asks.
            None => inbox.news = Default::default(),
        }
        if store.is_broken() {
            *deadline = NEVER;
            return None;
        }
        let wish = Meeting::wish(meeting.as_deref(), store);
        let datagram = uplink
            .poll_transmit(wish, &mut |lane, out| meeting.as_mut().is_some_and(|it| it.pull(lane, store, outbox, out)));
        let pulled_by = meeting.as_mut().map_or(NEVER, |meeting| meeting.review(store));
        *deadline = uplink.deadline().min(pulled_by).min(*deadline);
        datagram
    }

    /// When to poll again, if no datagram comes first. It holds once [`Self::poll_transmit`] has given nothing.
    pub fn poll_deadline(&self) -> Instant {
        self.deadline
    }

    /// Whether the receiver must be on until then.
    pub fn is_listening(&self) -> bool {
        self.uplink.is_listening()
    }

    /// The neighbour that it has met.
    pub fn parent(&self) -> Option<NodeId> {
        self.meeting.as_ref().map(|meeting| meeting.parent.node)
    }

    /// The flash has failed, and the leaf does nothing more until it is opened again.
    pub fn is_broken(&self) -> bool {
        self.store.is_broken()
    }

    /// The numbers of the live messages that it has in flash. Among many gaps, the last range takes in those that have ended.
    pub fn holdings(&self) -> impl Iterator<Item = (FlowId, &Ranges)> {
        self.store.books.flows.iter().map(|flow| (flow.id, &flow.stored))
    }

    #[cfg(feature = "sim")]
    pub fn flash(&mut self) -> &mut F {
        self.store.flash()
    }

    fn advance(&mut self, now: Instant) {
        self.store.tick(now);
        self.uplink.advance(self.store.now());
        self.deadline = now;
    }

    fn follow_clock(&mut self) {
        let news = self.store.clock.take_news();
        news.ages.then(|| self.outbox.review_ages());
        self.meeting.iter_mut().filter(|_| news.time_report).for_each(|meeting| meeting.greet_again());
    }
}
