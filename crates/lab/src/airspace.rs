//! A workload's radios and contacts in the radio model, addressed by node.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_node::RadioSpec;
use embermesh_radio::{Air, Contact, Mischief, Profile, RadioId, TooLarge, Usage};
use embermesh_workload::{self as workload, Workload};
use rustc_hash::FxHashMap;

use crate::bottleneck::Bottleneck;
use crate::foreign::Network;
use crate::{AirRow, Naps, after};

/// A `channel` is an index into [`Workload::radios`]. Times count from the start of the run's clock.
pub struct Airspace {
    air: Air,
    radios: Arc<FxHashMap<(NodeId, usize), RadioId>>,
    owners: Arc<[(NodeId, usize)]>,
    least_delay: Duration,
    bottleneck: Bottleneck,
    foreign: Option<Network>,
    channels: usize,
    naps: Naps,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landing {
    /// When it was due.
    pub at: Instant,
    pub channel: usize,
    pub from: NodeId,
    pub to: NodeId,
}

impl Airspace {
    pub fn new(workload: &Workload) -> Self {
        let (mut air, mut radios, mut owners) = (Air::new(workload.seed), FxHashMap::default(), Vec::new());
        for node in &workload.nodes {
            for &channel in &node.radios {
                radios.insert((node.id, channel), air.add_radio(profile(&workload.radios[channel])));
                owners.push((node.id, channel));
            }
        }
        let least_delay = workload.radios.iter().map(|radio| profile(radio).delay).min().unwrap_or_default();
        // The hosts' clock counts whole microseconds.
        let least_delay = Duration::from_micros(least_delay.as_micros() as u64);
        let mut airspace = Self {
            air,
            radios: Arc::new(radios),
            owners: owners.into(),
            least_delay,
            bottleneck: Bottleneck::default(),
            foreign: None,
            channels: workload.radios.len(),
            naps: Naps::default(),
        };
        workload.contacts.iter().for_each(|contact| airspace.add_contact(contact, false));
        airspace
    }

    /// If `one_way`, only `b` hears `a`.
    pub fn add_contact(&mut self, contact: &workload::Contact, one_way: bool) {
        self.air.add_contact(Contact {
            start: after(Instant::ZERO, contact.start_s),
            end: after(Instant::ZERO, contact.end_s),
            a: self.radios[&(contact.a, contact.radio)],
            b: self.radios[&(contact.b, contact.radio)],
            loss: contact.loss,
            one_way,
        });
    }

    pub fn cut(&mut self, now: Instant, channel: usize, a: NodeId, b: NodeId) {
        self.air.cut(now, self.radios[&(a, channel)], self.radios[&(b, channel)]);
    }

    pub fn set_mischief(&mut self, mischief: Mischief) {
        self.air.set_mischief(mischief);
    }

    pub fn set_extra_delay(&mut self, least: Duration, most: Duration) {
        self.air.set_extra_delay(least, most);
    }

    /// Limits the datagrams that the whole mesh can receive in a second. The rest wait, for 2 s at most.
    pub fn set_limit(&mut self, datagrams_per_s: Option<f64>) {
        self.bottleneck.set_limit(datagrams_per_s);
    }

    pub(crate) fn share_with(&mut self, network: Network) {
        self.foreign = Some(network);
    }

    /// Whether radios out of each other's earshot are independent, so that the air can be split.
    pub(crate) fn is_divisible(&self) -> bool {
        !self.bottleneck.is_in_use() && self.foreign.is_none()
    }

    pub fn has_radio(&self, node: NodeId, channel: usize) -> bool {
        self.radios.contains_key(&(node, channel))
    }

    /// `from` must have the radio. `to` need not exist, and `None` broadcasts.
    pub fn send(
        &mut self,
        now: Instant,
        channel: usize,
        from: NodeId,
        to: Option<NodeId>,
        datagram: &[u8],
    ) -> Result<(), TooLarge> {
        let to = to.map(|to| self.radios.get(&(to, channel)).copied().unwrap_or(RadioId(u32::MAX)));
        self.air.send(now, self.radios[&(from, channel)], to, datagram)
    }

    /// Counts a sleep that has just ended, from when the node's radios had sent what they had queued.
    pub fn count_nap(&mut self, node: NodeId, nap: Range<Instant>) {
        let radios = (0..self.channels).filter_map(|channel| self.radios.get(&(node, channel)));
        let start = radios.map(|&radio| self.air.drained_at(radio).unwrap_or(nap.end)).fold(nap.start, Instant::max);
        self.naps.add(node, start..nap.end);
    }

    pub fn take_naps(&mut self) -> Naps {
        std::mem::take(&mut self.naps)
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        let foreign = self.foreign.as_ref().map(|network| network.due_at);
        self.air.poll_deadline().into_iter().chain(self.bottleneck.deadline()).chain(foreign).min()
    }

    /// The next datagram that has arrived by `now`. Its bytes replace `datagram`.
    pub fn poll_landing(&mut self, now: Instant, datagram: &mut Vec<u8>) -> Option<Landing> {
        while let Some(landing) = self.poll_landing_ahead(now, Duration::ZERO, datagram) {
            if !self.bottleneck.is_in_use() {
                return Some(landing);
            }
            self.bottleneck.push(landing, datagram);
        }
        self.bottleneck.poll(now, datagram).or_else(|| self.foreign.as_mut()?.poll(now, &self.owners, datagram))
    }

    /// Nothing lands sooner than this after it was sent.
    pub(crate) fn least_delay(&self) -> Duration {
        self.least_delay
    }

    /// See [`Air::poll_arrival_ahead`].
    pub(crate) fn poll_landing_ahead(
        &mut self,
        now: Instant,
        ahead: Duration,
        datagram: &mut Vec<u8>,
    ) -> Option<Landing> {
        let arrival = self.air.poll_arrival_ahead(now, ahead, datagram)?;
        let ((from, channel), (to, _)) = (self.owners[arrival.from.index()], self.owners[arrival.to.index()]);
        Some(Landing { at: arrival.at, channel, from, to })
    }

    /// The windows that were over by `now` and have not been taken yet.
    pub fn take_rows(&mut self, now: Instant) -> Vec<AirRow> {
        rows(&self.owners, self.air.take_usage(now))
    }

    /// Every pair of nodes that could affect each other from `now` to `until`.
    pub(crate) fn pairs_in_earshot(&mut self, now: Instant, until: Instant) -> impl Iterator<Item = [NodeId; 2]> {
        self.air.pairs_in_earshot(now, until).into_iter().map(|(a, b)| [a, b].map(|radio| self.owners[radio.index()].0))
    }

    /// See [`Air::split`].
    pub(crate) fn split(&mut self, until: Instant, parts: usize, part_of: impl Fn(NodeId) -> usize) -> Vec<Self> {
        let parts = self.air.split(until, parts, |radio| part_of(self.owners[radio.index()].0));
        parts
            .into_iter()
            .map(|air| Self {
                air,
                radios: Arc::clone(&self.radios),
                owners: Arc::clone(&self.owners),
                bottleneck: Bottleneck::default(),
                foreign: None,
                naps: Naps::default(),
                ..*self
            })
            .collect()
    }

    pub(crate) fn join(&mut self, part: Self) {
        self.air.join(part.air);
        self.naps.merge(part.naps);
    }

    /// Ends the run at `now`, and returns every window that has not been taken yet.
    pub fn finish(self, now: Instant) -> Vec<AirRow> {
        rows(&self.owners, self.air.finish(now))
    }
}

pub(crate) fn profile(radio: &workload::Radio) -> Profile {
    let &workload::Radio { rate_bps, mtu, shared, collisions, loss_by_length, .. } = radio;
    let [delay, overhead, queue, jitter] =
        [radio.delay_ms / 1e3, radio.overhead_us / 1e6, radio.queue_ms / 1e3, radio.jitter_ms / 1e3]
            .map(Duration::from_secs_f64);
    Profile { rate_bps, delay, mtu, shared, collisions, overhead, loss_by_length, queue, jitter }
}

/// What a node is told of a radio.
pub fn data_sheet(radio: &workload::Radio) -> RadioSpec {
    let spec = if radio.collisions {
        let [overhead, jitter] =
            [radio.overhead_us, radio.jitter_ms * 1e3].map(|us| Duration::from_micros(us.ceil() as u64));
        RadioSpec::modem(radio.nominal_bps(), radio.mtu, overhead).with_jitter(jitter)
    } else {
        RadioSpec::ip(radio.nominal_bps(), radio.mtu)
    };
    RadioSpec { duty_cycle: radio.duty_cycle, is_metered: radio.metered, ..spec }
}

fn rows(owners: &[(NodeId, usize)], usage: Vec<Usage>) -> Vec<AirRow> {
    let row = |usage: Usage| {
        let (node, channel) = owners[usage.radio.index()];
        AirRow {
            start_s: usage.start_s as u32,
            node,
            radio: channel as u32,
            busy_s: usage.busy.as_secs_f64(),
            sent_bytes: usage.sent_bytes,
            dropped: usage.dropped as u32,
            overheard_s: usage.overheard.as_secs_f64(),
            sending_s: usage.sending.as_secs_f64(),
            asleep_s: 0.0,
        }
    };
    usage.into_iter().map(row).collect()
}
