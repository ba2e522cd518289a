//! What a node does with a [parcel](super::parcels) that reaches it: it passes it on, or hands it to the part that it is for.

use std::time::Duration;

use embermesh_bundle::{FlowId, Malformed, NodeId, Ranges, Reader, Role};
use embermesh_link::Lane;
use embermesh_routing::Encounter;
use embermesh_wire::parcel::{Bulletin, Contents, Lot, Manifest, Parcel, Summary, Want};
use embermesh_wire::{Purpose, RunReader, SharedNotice, Terms, Traits, restore_named};

use super::Relaying;
use super::copies::{bulletin_marks, chase_limit};
use super::ends::Unwelcome;
use super::parcels::MOST_HOPS;
use super::receive::Taker;
use super::view::View;

/// A post signs no new bulletin while its last is younger than this.
const SIGNED_FOR_S: u16 = 5;

impl Relaying<'_> {
    pub(super) fn hear_parcel(&mut self, from: NodeId, mut parcel: Parcel) -> Result<(), Malformed> {
        let here = parcel.way.iter().position(|&node| node == self.common.me);
        let here = here.filter(|&here| here > 0 && parcel.way[here - 1] == from && parcel.way.len() <= MOST_HOPS + 1);
        let here = here.ok_or(Malformed("a parcel is off its way"))?;
        if let Contents::Pieces { takers_ms, transit_ms, .. } = &mut parcel.contents {
            *transit_ms = transit_ms.saturating_add(self.courier().bound_transit(from, *takers_ms));
        }
        if self.common.role != Role::Sensor && parcel.is_summary() {
            // The first hub that a summary reaches takes it, since that hub has its own exchanges with the rest.
            parcel.way.truncate(here + 1);
        }
        let addressee = parcel.way[parcel.way.len() - 1];
        let is_load = matches!(parcel.contents, Contents::Manifest(_) | Contents::Pieces { .. })
            && parcel.contents.lane() == Lane::Normal
            && self.common.keyring.is_post(addressee);
        if self.common.role != Role::Sensor && is_load {
            // The first hub on its way stands in for the post. It stores the load, which so outlasts a break further on.
            parcel.way.truncate(here + 1);
            parcel.way.extend((addressee != self.common.me).then_some(addressee));
        } else if here + 1 < parcel.way.len() {
            // The next node will take it that whoever brought it a notice has read it.
            let holds_some = |notice: &&SharedNotice| {
                self.common.flows.get(&notice.0.flow).is_some_and(|flow| !flow.held().is_empty())
            };
            if let Some(notice) = parcel.notice().filter(holds_some) {
                self.herald().hear_notice(from, notice.clone(), None);
            }
            self.courier().pass_parcel(parcel, here);
            return Ok(());
        }
        let Parcel { mut way, contents, unread } = parcel;
        let sender = way[0];
        way.reverse();
        self.copies.handle_way(&way[way.len() - 1 - here..]);
        match contents {
            Contents::Pieces { transit_ms, runs, .. } => {
                for (id, run) in runs {
                    self.tracking(from, id, |mut taker| taker.unpack(sender, id, transit_ms, &run))?;
                }
            }
            Contents::Notice { notice, chase_s } => {
                let chase_for = Duration::from_secs(chase_s.into()).min(chase_limit(notice.0.flow.class));
                self.herald().hear_notice(from, notice, Some(chase_for).filter(|span| !span.is_zero()));
            }
            Contents::Manifest(manifest) => self.taker().answer_manifest(sender, way, manifest),
            Contents::Want(want) if Traits::read(&unread).is_some() => {
                let known = Reader::new(&unread[1..]).get().unwrap_or_default();
                _ = self.courier().copying(|copies, view| copies.handle_want(view, sender, want, known));
            }
            // Its sender is too old to read the copies.
            Contents::Want(_) => {}
            Contents::Summary(Summary { role, card, seen }) => {
                if let Some(card) = card {
                    self.ask_for_tidings(&way, Encounter { peer: sender, role, profile: &card.profile });
                    self.courier().hear_card(sender, &way, role, card);
                }
                self.courier().copying(|copies, view| copies.handle_summary(view, &way, role, seen));
            }
            Contents::Bulletin { bulletin, age_s } => self.hear_bulletin(bulletin, age_s),
            Contents::AskForBulletin(post) => _ = self.send_bulletin(way, post),
            Contents::AskForTidings { pieces, relays_left } => self.give_tidings(&way, pieces, relays_left),
            Contents::Unknown => {}
        }
        Ok(())
    }

    fn send_bulletin(&mut self, way: Vec<NodeId>, post: NodeId) -> Option<()> {
        let now = self.common.now();
        if post == self.common.me
            && View::new(self.common, self.ways).writes_bulletins()
            && self.copies.bulletins().age_s(post, now) >= SIGNED_FOR_S
        {
            let flows = self.ends.all_published(&self.common.clock).into_iter();
            let own = Box::new(self.common.keyring.sign_bulletin(bulletin_marks(flows, now)));
            self.courier().copying(|copies, view| copies.handle_bulletin(view, own, 0));
        }
        let parcel = Parcel::new(way, self.copies.bulletins().parcel(post, now)?);
        self.courier().pass_parcel(parcel, 0)
    }

    fn hear_bulletin(&mut self, bulletin: Box<Bulletin>, age_s: u16) {
        if bulletin.post == self.common.me || age_s >= self.copies.bulletins().age_s(bulletin.post, self.common.now()) {
            return;
        }
        match self.common.keyring.is_genuine_bulletin(&bulletin) {
            true => self.courier().copying(|copies, view| copies.handle_bulletin(view, bulletin, age_s)),
            false if self.common.keyring.knows(bulletin.post) => self.common.counters.rejected += 1,
            false => {}
        }
    }
}

impl Taker<'_> {
    fn answer_manifest(&mut self, giver: NodeId, way: Vec<NodeId>, mut manifest: Manifest) {
        let mut settled = Vec::new();
        for (place, (id, pieces)) in (0..).zip(&mut manifest.pieces.0) {
            pieces.subtract(&self.board.known_outcomes(self.common, self.ends, *id));
            settled.extend(pieces.is_empty().then_some(place));
            pieces.subtract(&if id.source == self.common.me { pieces.clone() } else { self.already_here(*id) });
        }
        let fits = |(id, pieces): &Lot, bytes| {
            !self.common.is_crowded()
                && self.ends.room(self.common).admit(*id, Purpose::Copy, pieces.first().unwrap_or(0), bytes).is_ok()
        };
        let want = Want { settled, ..self.copies.want(&View::new(self.common, self.ways), giver, &manifest, fits) };
        self.courier().copying(|copies, view| copies.handle_wanted(view, way, &manifest, want));
    }

    /// Stores a run of copies that has come from afar.
    pub fn unpack(&mut self, giver: NodeId, id: FlowId, transit_ms: u64, run: &[u8]) -> Result<(), Malformed> {
        let Some(run) = restore_named(run, self.copies.patterns.of(&id))? else { return Ok(()) };
        let (mut run, mut stored) = (RunReader::new(Reader::new(&run)), Ranges::default());
        let needless = self.board.known_outcomes(self.common, self.ends, id).union(&self.already_here(id));
        while let Some((mut piece, mut age)) = run.next_piece()? {
            let seq = piece.seq;
            age.most = age.most.saturating_add(transit_ms);
            piece.travel.mirrors = 0;
            self.common.keyring.find_key(&id, &mut piece);
            if id.class.is_urgent() {
                let left = Duration::from_millis(u64::from(piece.head.lifetime_ms).saturating_sub(age.least));
                self.copies.handle_seen(&id, seq, self.common.clock.now() + left.min(chase_limit(id.class)));
            }
            if needless.contains(seq)
                || id.source == self.common.me
                || self.ends.quarantine_arrival(self.common, id, &piece, age).is_some()
            {
                continue;
            }
            // There is nobody to tell if it is refused, and no need: the giver has kept its own copy.
            match self.store_received(Terms { flow: id, purpose: Purpose::Copy, round: 0 }, piece, age) {
                Ok(()) => stored.insert_one(seq),
                // A hub may be the only way for it, and must take it once there is room.
                Err(Unwelcome::Refused(reason)) if reason.is_full() && self.common.role != Role::Sensor => {
                    self.copies.forget_seen(&id, &(seq..seq + 1).into());
                }
                Err(_) => {}
            }
        }
        if !stored.is_empty() {
            let is_sensor = self.common.role == Role::Sensor;
            let flow = self.common.flow_mut(id);
            if is_sensor {
                flow.relay.cached.add(&stored);
            }
            let written = flow.written;
            if self.common.keyring.is_for_me(id) {
                self.common.vault.demand(written);
            }
            self.courier().copying(|copies, view| copies.handle_given(view, giver, &(id, stored)));
        }
        Ok(())
    }
}
