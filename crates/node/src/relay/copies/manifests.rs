//! Which of the pieces in a partner's [`Manifest`] this node asks for.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use embermesh_wire::parcel::{Cargo, Lot, Manifest, Want};

use super::Bulletins;
use crate::relay::view::View;

pub const MOST_RANGES_LISTED: usize = 8;
/// How long pieces that were requested from one partner are not requested from another.
const EXPECTED_FOR: Duration = Duration::from_secs(5);
const MOST_GIVERS: usize = 64;

/// What this node has requested from each partner, and until when it waits for that.
#[derive(Default)]
pub struct Wants(BTreeMap<(NodeId, Cargo), (BTreeMap<FlowId, Ranges>, Instant)>);

impl Wants {
    /// What to ask for of `missing`. `fits` says whether a lot can be taken, given the bytes asked for with it.
    pub fn choose(
        &self,
        view: &View,
        giver: NodeId,
        missing: &Manifest,
        bulletins: &Bulletins,
        most_flows: usize,
        fits: impl Fn(&Lot, u64) -> bool,
    ) -> Want {
        let (mut want, mut bytes) = (Want { serial: missing.serial, cargo: missing.cargo, ..Want::default() }, 0);
        let others = self.0.iter().filter(|&(&key, &(_, until))| key != (giver, missing.cargo) && until > view.now);
        let bytes_of = |(_, pieces): &Lot| pieces.count().min(u32::MAX.into()) * u64::from(missing.bytes_each);
        for (id, pieces) in &missing.pieces.0 {
            let mut wanted = pieces.without(&(0..bulletins.mark(id)).into()).split_lowest(MOST_RANGES_LISTED);
            others.clone().filter_map(|(_, (all, _))| all.get(id)).for_each(|coming| wanted.subtract(coming));
            // What is coming may have cut it up again.
            let mut lot = (*id, wanted.split_lowest(MOST_RANGES_LISTED));
            let Some(first) = lot.1.first() else { continue };
            if !fits(&lot, bytes_of(&lot)) {
                // It may never fit whole, and its destination may have burnt. So the nth largest flow leaves n² times the
                // room that it takes. Each then has some, and any number of them leave over a quarter.
                want.is_full = true;
                let held_bytes = view.flows.get(id).map_or(0, |flow| flow.bytes());
                let leaves_room = |lot: &Lot| {
                    let own_bytes = held_bytes + bytes_of(lot);
                    let leaves = |times: u64| fits(lot, bytes + bytes_of(lot) + own_bytes.saturating_mul(times));
                    let rank =
                        || 1 + rivals(view, &want, missing, *id).filter(|&bytes| 2 * bytes >= own_bytes).count() as u64;
                    leaves(1) && leaves(rank().pow(2))
                };
                while !lot.1.is_empty() && !leaves_room(&lot) {
                    lot.1 = lot.1.intersection(&(first..first + lot.1.count() / 2).into());
                }
                if lot.1.is_empty() {
                    continue;
                }
            }
            bytes += bytes_of(&lot);
            if want.pieces.0.len() >= most_flows || !fits(&lot, bytes) {
                want.is_full = true;
                break;
            }
            want.pieces.0.push(lot);
        }
        want
    }

    pub fn expect(&mut self, now: Instant, giver: NodeId, manifest: &Manifest, want: &Want) {
        self.forget_old(now);
        let still_coming = self.0.remove(&(giver, want.cargo)).filter(|_| manifest.pieces.0.is_empty());
        let expected = still_coming.map_or_else(|| want.pieces.0.iter().cloned().collect(), |(expected, _)| expected);
        if !expected.is_empty() && self.0.len() < MOST_GIVERS {
            self.0.insert((giver, want.cargo), (expected, now + EXPECTED_FOR));
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| *until > now);
    }
}

/// The bytes of each other flow of the same cargo that is carried here, with what `want` asks for of it.
fn rivals<'a>(view: &'a View, want: &'a Want, listed: &'a Manifest, id: FlowId) -> impl Iterator<Item = u64> + 'a {
    let asked_bytes = |pieces: &Ranges| pieces.count() * u64::from(listed.bytes_each);
    let is_asked = |other: &FlowId| want.pieces.0.iter().any(|(asked, _)| asked == other);
    let is_rival = move |other: &FlowId| {
        *other != id && Cargo::of(other.class) == listed.cargo && ![other.source, other.destination].contains(&view.me)
    };
    let held = view.flows.iter().filter(move |(other, _)| is_rival(other) && !is_asked(other));
    let asked = want
        .pieces
        .0
        .iter()
        .map(move |(other, pieces)| asked_bytes(pieces) + view.flows.get(other).map_or(0, |flow| flow.bytes()));
    held.map(|(_, flow)| flow.bytes()).chain(asked)
}
