//! Each neighbour of an issuer *guards* its object, as a second disk. One is enough, so the issuer relieves those that
//! are short of room. It alone decides, so that no two give the object up for each other's sake.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::NodeId;
use embermesh_wire::object::{Burden, KeepingTalk};

#[derive(Debug, Default)]
pub struct Guards {
    /// At a guard: what it has told the issuer.
    told: Option<(NodeId, Burden)>,
    pub relieved_by: Option<NodeId>,
    /// At the issuer.
    burdens: BTreeMap<NodeId, Burden>,
    pub relieved: BTreeSet<NodeId>,
}

impl Guards {
    pub fn hear_burden(&mut self, from: NodeId, burden: Burden) {
        self.burdens.insert(from, burden);
    }

    /// The peer has forgotten what it was told.
    pub fn tell_again(&mut self, peer: NodeId) {
        self.told.take_if(|(issuer, _)| *issuer == peer);
        self.relieved.remove(&peer);
    }

    pub fn part(&mut self, peer: NodeId) {
        self.tell_again(peer);
        self.relieved_by.take_if(|issuer| *issuer == peer);
        self.burdens.remove(&peer);
    }

    pub fn report(&mut self, issuer: NodeId, burden: Burden, mut tell: impl FnMut(NodeId, KeepingTalk)) {
        let told = self.told.replace((issuer, burden)).filter(|(to, _)| *to == issuer);
        if told.map_or(Burden::Light, |(_, told)| told) != burden {
            tell(issuer, KeepingTalk::Burden(burden));
        }
    }

    /// `keepers` have said that they keep every part.
    pub fn relieve(&mut self, keepers: impl Iterator<Item = NodeId>, mut tell: impl FnMut(NodeId, KeepingTalk)) {
        let on_duty = keepers.filter(|peer| !self.relieved.contains(peer));
        let best = on_duty.map(|peer| (self.burdens.get(&peer).copied().unwrap_or_default(), peer)).min();
        for (&peer, &burden) in &self.burdens {
            // One that would bear it better is called back, and takes over once it has every part.
            let is_relieved =
                best.is_some_and(|(least, keeper)| peer != keeper && burden >= least && burden > Burden::Light);
            let is_news = if is_relieved { self.relieved.insert(peer) } else { self.relieved.remove(&peer) };
            if is_news {
                tell(peer, KeepingTalk::Relieved(is_relieved));
            }
        }
    }
}
