//! Who supplies this node with an object: the neighbour that is nearest to a whole copy, or else one that has got further.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_wire::object::{PartTalk, Remoteness, Stock};

use crate::silence::Silences;
use crate::view::Contact;

/// Nodes that have come to supply each other in a circle count up to this, and then give up.
const MOST_HOPS: u8 = 128;
/// Changes of stock are told no closer together than this, or than so many frames.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_FRAMES: u32 = 50;
/// A node that has lost its way waits so many pauses before it takes a longer one, which may have led through itself.
const PAUSES_TO_SETTLE: u32 = 3;

/// One that has had no way for so many asks its neighbours to fetch the object whenever they can.
const PAUSES_TO_STRAND: u32 = 10;

pub type Contacts = BTreeMap<NodeId, Contact>;

#[derive(Debug, Default)]
pub struct Way {
    heard: BTreeMap<NodeId, Stock>,
    /// What each neighbour was last told, and when.
    told: BTreeMap<NodeId, (Stock, Instant)>,
    pub supplier: Option<NodeId>,
    pub remoteness: Option<Remoteness>,
    /// The way that was lost, and until when only neighbours that are nearer than that will do.
    lost: Option<(Remoteness, Instant)>,
    stranded_at: Option<Instant>,
    silences: Silences,
}

impl Way {
    pub fn hear(&mut self, from: NodeId, stock: Stock, asks: bool) {
        self.heard.insert(from, stock);
        if asks {
            self.told.remove(&from);
        }
    }

    pub fn hear_unknown(&mut self, from: NodeId) {
        self.heard.remove(&from);
    }

    pub fn part(&mut self, peer: NodeId) {
        self.heard.remove(&peer);
        self.told.remove(&peer);
        self.silences.forget(peer);
    }

    pub fn handle_arrival(&mut self) {
        self.supplier.into_iter().for_each(|supplier| self.silences.forget(supplier));
    }

    /// The supplier has been asked for parts. Returns when to choose again if none comes.
    pub fn await_parts(&mut self, now: Instant, contacts: &Contacts) -> Option<Instant> {
        let (supplier, remoteness) = self.supplier.zip(self.remoteness).filter(|_| self.heard.len() > 1)?;
        Some(self.silences.begin_wait(supplier, contacts.get(&supplier)?, remoteness.hops, now))
    }

    pub fn is_supplier_filling(&self) -> bool {
        let stock = self.supplier.and_then(|supplier| self.heard.get(&supplier));
        matches!(stock, Some(Stock::Supplied { is_filling: true, .. } | Stock::CutOff { .. }))
    }

    pub fn is_stranded(&self, now: Instant) -> bool {
        self.stranded_at.is_some_and(|at| at <= now)
    }

    /// A copy that may not last is told by the least cost that there is, which release 0.5.0 can read too.
    pub fn hold_whole(&mut self, is_lasting: bool) {
        let remoteness = Remoteness { cost: (!is_lasting).into(), hops: 0 };
        (self.supplier, self.remoteness, self.lost) = (None, Some(remoteness), None);
    }

    pub fn stocks(&self) -> impl Iterator<Item = (NodeId, Stock)> {
        self.heard.iter().map(|(&peer, &stock)| (peer, stock))
    }

    /// The neighbours that have a whole copy which lasts.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        let is_lasting = |stock| matches!(stock, Stock::Supplied { remoteness, .. } if remoteness.cost == 0);
        self.stocks().filter_map(move |(peer, stock)| is_lasting(stock).then_some(peer))
    }

    /// `progress` is the first part that this node lacks, and how many it has. Returns when to choose again.
    pub fn choose(&mut self, now: Instant, progress: (u32, u32), contacts: &Contacts) -> Option<Instant> {
        self.lost.take_if(|(_, until)| *until <= now);
        // The way through a silent supplier is lost for a while, since the others may lead through this node.
        let is_silent = self.silences.end_wait(now);
        let is_settling = is_silent || self.lost.is_some();
        let bound = self.remoteness.or(self.lost.map(|(remoteness, _)| remoteness));
        let way_through = |peer: NodeId| {
            let Stock::Supplied { remoteness: theirs, .. } = *self.heard.get(&peer)? else { return None };
            let is_in_use = self.supplier == Some(peer) && self.remoteness.is_some();
            let surcharge = Some(self.silences.surcharge(peer, contacts)).filter(|&it| it == 0 || !is_settling)?;
            let cost = theirs.cost.saturating_add(contacts.get(&peer)?.cost()).saturating_add(surcharge);
            (theirs.hops < MOST_HOPS
                && (is_in_use || theirs.hops == 0 || bound.is_none_or(|bound| theirs.cost < bound.cost)))
            .then(|| (Remoteness { cost, hops: theirs.hops + 1 }, peer))
        };
        let best = self.heard.keys().filter_map(|&peer| way_through(peer)).min();
        // A change costs the parts that are on their way, so the present supplier stays unless it is half as dear again.
        let is_good_enough =
            |(way, _): &(Remoteness, NodeId)| best.is_some_and(|(best, _)| way.cost / 3 <= best.cost / 2);
        if let Some((remoteness, peer)) = self.supplier.and_then(way_through).filter(is_good_enough).or(best) {
            (self.supplier, self.remoteness, self.lost) = (Some(peer), Some(remoteness), None);
            self.stranded_at = None;
            return None;
        }
        let slowest = contacts.values().map(pause).max().unwrap_or(LEAST_PAUSE);
        let stranded_at = *self.stranded_at.get_or_insert(now + slowest * PAUSES_TO_STRAND);
        if let Some(remoteness) = self.remoteness.take() {
            self.lost = Some((remoteness, now + slowest * PAUSES_TO_SETTLE));
        }
        // By their counts alone, neighbours that lack different parts would never complete each other.
        let richer = self.heard.iter().filter_map(|(&peer, stock)| match *stock {
            Stock::CutOff { first_missing, parts, .. } if (first_missing, parts) > progress => {
                Some((first_missing > progress.0, self.supplier == Some(peer), parts, peer))
            }
            _ => None,
        });
        self.supplier = richer.max().map(|(.., peer)| peer);
        self.lost.map(|(_, until)| until).or((stranded_at > now).then_some(stranded_at))
    }

    /// Tells the neighbours what they should know of this node's stock. Returns when it has more to tell.
    pub fn advertise(
        &mut self,
        now: Instant,
        stock: Stock,
        contacts: &Contacts,
        mut tell: impl FnMut(NodeId, PartTalk),
    ) -> Option<Instant> {
        let mut next_at = None;
        for (&peer, contact) in contacts {
            let due = match self.told.get(&peer) {
                Some(&(told, _)) if !is_news(told, stock) => continue,
                Some(&(_, at)) => at + pause(contact),
                None => now,
            };
            if due <= now {
                self.told.insert(peer, (stock, now));
                tell(peer, PartTalk::Stock { stock, asks: !self.heard.contains_key(&peer) });
            } else {
                due.bring_forward(&mut next_at);
            }
        }
        next_at
    }
}

fn pause(contact: &Contact) -> Duration {
    LEAST_PAUSE.max(contact.air.frame * PAUSE_FRAMES)
}

/// Each node that gets its last part brings all beyond it a little nearer, which is not worth a record.
fn is_news(told: Stock, stock: Stock) -> bool {
    match (told, stock) {
        (Stock::Supplied { remoteness: old, is_filling: was }, Stock::Supplied { remoteness: new, is_filling }) => {
            was != is_filling || !(old.cost.div_ceil(2)..=old.cost).contains(&new.cost) || new.hops > old.hops
        }
        _ => told != stock,
    }
}
