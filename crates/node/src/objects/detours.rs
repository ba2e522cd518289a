//! Objects in a fleet that may still have relays of release 0.4.0, which pass a stub on but know nothing of its object.
//!
//! A member that gets no parts *pleads* with the issuer, which then sends them end to end on a port. If the issuer is
//! gone, it pleads with a post, which fetches them from whoever has them, and with a second disk that has offered itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{MAX_PORT_MESSAGE_BYTES, PortMessage, PortSubmission};
use embermesh_bundle::{Backoff, Class, Instant, NodeId, Port, Ranges, Role, Wire, wire_enum};
use embermesh_spread::{Layout, PART_BYTES, PartStore, lineage_of};
use embermesh_vault::HeldStub;
use embermesh_wire::MOST_RANGES;
use embermesh_wire::object::Content;

use super::charters::{Bond, Charters};
use super::{Curator, is_whole};
use crate::common::Common;
use crate::flow::flows_to;

/// How long a member waits for a part before it pleads, if no charter has come either.
const PLEAS: Backoff = Backoff { first: Duration::from_secs(15), longest: Duration::from_secs(3600) };
/// A charter shows that a way leads round the old relays, so then it waits for this part of the file's lifetime.
const LIFETIMES_A_WAIT: u32 = 16;
/// A member that has gone must not keep the port's room for weeks.
const LIFETIME: Duration = Duration::from_secs(6 * 3600);
/// How long a second disk that has lost its way to the issuer waits before each round of offers.
const OFFERS: Backoff = Backoff { first: Duration::from_secs(30), longest: Duration::from_secs(3600) };
/// Most members that have no outcome are only away, and there may be thousands.
const OFFERS_A_ROUND: usize = 4;
/// Too short for a carrier, since an offer is of use only on a live route.
const OFFER_LIFETIME: Duration = Duration::from_secs(600);
/// A message also has room for the parts with which these are checked.
const PARTS_A_MESSAGE: usize = MAX_PORT_MESSAGE_BYTES as usize / PART_BYTES - 3;

#[derive(Debug)]
enum DetourTalk {
    Plea {
        content: Content,
        parts: Ranges,
    },
    /// In order, so that each can be checked. With none, it is an offer.
    Parts {
        content: Content,
        parts: Vec<(u64, Vec<u8>)>,
    },
}
wire_enum!(DetourTalk { 0 => Plea { content, parts }, 1 => Parts { content, parts } });

#[derive(Debug)]
struct Vigil {
    /// How many parts were here when it began.
    parts: u64,
    since: Instant,
    pleas: u8,
    /// The second disk that has last offered the object.
    helper: Option<NodeId>,
}

#[derive(Debug)]
struct Offering {
    since: Instant,
    rounds: u8,
    /// The members take turns by their numbers.
    last: NodeId,
}

#[derive(Debug, Default)]
pub struct Detours {
    /// At a member.
    waits: BTreeMap<Content, Vigil>,
    /// At a second disk.
    offerings: BTreeMap<Content, Offering>,
    /// The parts that each member that has pleaded has yet to be sent.
    owed: BTreeMap<(NodeId, Content), Ranges>,
    pub due_at: Option<Instant>,
}

/// A message for [`Port::OBJECTS`], and the parts that it brings.
pub struct Dispatch {
    pub submission: PortSubmission,
    content: Content,
    parts: Ranges,
}

impl Detours {
    pub fn handle_sent(&mut self, dispatch: &Dispatch) {
        self.owed.entry((dispatch.submission.to, dispatch.content)).and_modify(|owed| owed.subtract(&dispatch.parts));
    }
}

impl Curator<'_> {
    pub fn hear_on_port(&mut self, message: &PortMessage) {
        let (from, common) = (message.id.flow.source, &mut *self.premises.common);
        match DetourTalk::from_bytes(&message.body) {
            Ok(DetourTalk::Plea { content, parts }) if serves(from, content, &self.objects.charters, common) => {
                if !is_whole(&common.vault.objects, content) {
                    self.objects.demands.note(content, None, &mut common.vault);
                    self.objects.review_soon();
                }
                // Others may lie behind the same relay.
                self.objects.detours.offerings.entry(content).and_modify(|offering| offering.rounds = 0);
                // What is on its way may be just what the plea lacked.
                if !is_sending_to(from, common) {
                    self.objects.detours.owed.insert((from, content), parts.intersection(&Layout::of(content).all()));
                    self.objects.detours.due_at = Some(common.now());
                }
            }
            Ok(DetourTalk::Parts { content, parts }) if common.vault.objects.is_claimed(common.me, content) => {
                if let Some(wait) = self.objects.detours.waits.get_mut(&content).filter(|_| parts.is_empty())
                    && wait.helper.replace(from).is_none()
                {
                    (wait.since, wait.pleas) = (common.now(), 0);
                }
                let (layout, (_, mut store)) = (Layout::of(content), self.split());
                for (part, bytes) in parts {
                    if !store.held(content).contains(part)
                        && layout.matches(part, &bytes, |parent| store.read(content, parent)) == Some(true)
                    {
                        store.keep(content, part, &bytes);
                    }
                }
                self.objects.review_soon();
            }
            Ok(_) => {}
            Err(_) => common.counters.rejected += 1,
        }
    }

    /// The pleas that are due, and the next parts for each member that has pleaded.
    pub fn poll_dispatches(&mut self) -> Vec<Dispatch> {
        let now = self.premises.common.now();
        if self.objects.detours.due_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        let mut dispatches = self.poll_pleas();
        dispatches.extend(self.poll_offers());
        let (detours, common) = (&mut self.objects.detours, &mut *self.premises.common);
        let charters = &self.objects.charters;
        detours.owed.retain(|&(to, content), owed| !owed.is_empty() && serves(to, content, charters, common));
        for (&(to, content), owed) in &detours.owed {
            (now + crate::io::STALL).bring_forward(&mut detours.due_at);
            let on_port = common.flows.census().own_bytes_on(Port::OBJECTS);
            let queued = dispatches.len() as u64 * MAX_PORT_MESSAGE_BYTES;
            if common.room(self.premises.inbox, self.premises.outbox).fills_port_share(on_port + queued) {
                break;
            }
            let mut parts = Ranges::default();
            for part in owed.intersection(&common.vault.objects.held(content)).iter().flatten() {
                lineage_of(part).for_each(|part| parts.insert_one(part));
                if parts.count() >= PARTS_A_MESSAGE as u64 {
                    break;
                }
            }
            let read = parts.iter().flatten().filter_map(|part| Some((part, common.vault.get_part(content, part)?)));
            let submission = submission(to, &DetourTalk::Parts { content, parts: read.collect() });
            dispatches.extend((!parts.is_empty()).then_some(Dispatch { submission, content, parts }));
        }
        dispatches
    }

    fn poll_pleas(&mut self) -> Vec<Dispatch> {
        let (objects, common, mut pleas) = (&mut *self.objects, &*self.premises.common, Vec::new());
        let (now, Detours { waits, due_at, .. }) = (common.now(), &mut objects.detours);
        let is_awaited = |stub: &&HeldStub| {
            let missing = self.premises.bytes_missing(stub.content);
            let has_room =
                || self.premises.fits(super::Tenure::Claimed, missing) || self.premises.fits_in_memory(missing);
            stub.flow.destination == common.me && missing > 0 && has_room()
        };
        let awaited: BTreeMap<_, _> =
            common.vault.objects.stubs().filter(is_awaited).map(|it| (it.content, it)).collect();
        waits.retain(|content, _| awaited.contains_key(content));
        for (content, stub) in awaited {
            let held = common.vault.objects.held(content);
            let fresh = |helper| Vigil { parts: held.count(), since: now, pleas: 0, helper };
            let wait = waits.entry(content).or_insert_with(|| fresh(None));
            if wait.parts != held.count() {
                *wait = fresh(wait.helper);
            }
            let is_chartered = objects.charters.in_force().any(|note| note.charter().content == content);
            let least =
                Duration::from_millis(if is_chartered { stub.lifetime_ms / LIFETIMES_A_WAIT } else { 0 }.into());
            let patience = |pleas| (PLEAS.wait(pleas) * common.stretch(stub.flow.source)).max(least);
            if wait.since + patience(wait.pleas) <= now {
                (wait.since, wait.pleas) = (now, wait.pleas.saturating_add(1));
                let parts = Layout::of(content).all().without(&held).split_lowest(MOST_RANGES);
                let plea = DetourTalk::Plea { content, parts };
                let asked = [stand_in_for(stub.flow.source, wait.pleas, common), wait.helper, Some(stub.flow.source)];
                for to in BTreeSet::from_iter(asked.into_iter().flatten())
                    .into_iter()
                    .filter(|&to| !is_sending_to(to, common))
                {
                    pleas.push(Dispatch { submission: submission(to, &plea), content, parts: Ranges::default() });
                }
            }
            (wait.since + patience(wait.pleas)).bring_forward(due_at);
        }
        pleas
    }

    /// A member cannot know who else has its file, so a former neighbour of the issuer tells those whose stubs it keeps.
    fn poll_offers(&mut self) -> Vec<Dispatch> {
        let (objects, common, mut offers) = (&mut *self.objects, &*self.premises.common, Vec::new());
        let (now, Detours { offerings, due_at, .. }) = (common.now(), &mut objects.detours);
        let is_its_turn = common.keyring.may_meet_old_releases() && !common.role.is_carrier();
        let guarded = objects.charters.in_force().filter(|note| is_its_turn && note.bond == Bond::Guarded);
        let mut issuers = BTreeMap::from_iter(guarded.map(|note| (note.charter().content, note.charter().issuer)));
        issuers.retain(|&content, _| is_whole(&common.vault.objects, content));
        offerings.retain(|content, _| issuers.contains_key(content));
        for (content, issuer) in issuers {
            let offering = offerings.entry(content).or_insert(Offering { since: now, rounds: 0, last: NodeId(0) });
            let patience = |rounds| OFFERS.wait(rounds) * common.stretch(issuer);
            if common.router.route(issuer).is_some() {
                (offering.since, offering.rounds) = (now, 0);
            } else if offering.since + patience(offering.rounds) <= now {
                (offering.since, offering.rounds) = (now, offering.rounds.saturating_add(1));
                let stubs = common.vault.objects.stubs().filter(|stub| stub.content == content);
                let is_beyond = |&to: &NodeId| to != common.me && !objects.spreader.is_met(to);
                let mut members = Vec::from_iter(stubs.map(|stub| stub.flow.destination).filter(is_beyond));
                members.sort_unstable_by_key(|&to| (to <= offering.last, to));
                members.dedup();
                for to in members.into_iter().filter(|&to| !is_sending_to(to, common)).take(OFFERS_A_ROUND) {
                    let offer = submission(to, &DetourTalk::Parts { content, parts: Vec::new() });
                    let submission = PortSubmission { lifetime: OFFER_LIFETIME, ..offer };
                    offers.push(Dispatch { submission, content, parts: Ranges::default() });
                    offering.last = to;
                }
            }
            (offering.since + patience(offering.rounds)).bring_forward(due_at);
        }
        offers
    }
}

/// Whoever keeps the stubs knows who still waits for the object. Any other post goes by the charter.
fn serves(member: NodeId, content: Content, charters: &Charters, common: &Common) -> bool {
    let mut others = charters.in_force().filter(|note| !matches!(note.bond, Bond::Own(_)));
    common.vault.objects.is_claimed(member, content)
        || common.role == Role::Post && others.any(|note| note.charter().content == content)
}

/// If the issuer is out of reach and has left a plea unanswered, the posts in reach take turns.
fn stand_in_for(issuer: NodeId, pleas: u8, common: &Common) -> Option<NodeId> {
    let is_in_reach = |node: &NodeId| common.router.route(*node).is_some();
    let turn = pleas.checked_sub(2).filter(|_| !is_in_reach(&issuer))?;
    let posts = Vec::from_iter(common.keyring.other_posts().into_iter().filter(is_in_reach));
    posts.into_iter().cycle().nth(turn.into())
}

fn submission(to: NodeId, message: &DetourTalk) -> PortSubmission {
    PortSubmission { to, class: Class::Bulk, lifetime: LIFETIME, is_mirrored: false, body: message.to_bytes() }
}

fn is_sending_to(node: NodeId, common: &Common) -> bool {
    let mut own = common.flows.range(flows_to(node)).filter(|(id, _)| id.source == common.me);
    own.any(|(_, flow)| flow.port() == Some(Port::OBJECTS))
}
