//! One meeting with a parent: hellos, and the records of both lanes.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{FlowId, Instant, Malformed, NodeId, Ranges, Reader, Role, Wire};
use embermesh_hop::lane::Lane;
use embermesh_hop::timing::{NEVER, Timing};
use embermesh_trust::Certificate;
use embermesh_wire::{
    Card, Hello, Reason, Record, RunReader, SharedNotice, ShorthandHeard, ShorthandSent, Traits, leaf_takes,
};

use crate::decrees::MOST_POSTS;
use crate::giving::{Giver, Prospect};
use crate::outbox::Outbox;
use crate::store::Store;
use crate::taking::Taker;
use crate::uplink::Wish;

const MOST_QUEUED: usize = 12;
/// Routes take a while to spread when a valley starts.
const ROUTE_AWAITED_FOR: Duration = Duration::from_secs(8);
/// A run that seems to have been on its way for longer, beyond one period, shows that the two clocks have drifted apart.
const FAIR_TRANSIT_MS: u64 = 3000;
const STALE_AFTER: Duration = Duration::from_secs(3);
const STALE_AFTER_FRAMES: u32 = 4;
const HELLOS_APART: Duration = Duration::from_secs(600);

pub struct Meeting {
    pub parent: Certificate,
    timing: Timing,
    opened_at: Instant,
    /// The parent's monotonic clock in its last hello, and when that came.
    hello: Option<(u64, Instant)>,
    /// `None` while the leaf's own hello is due.
    greeted_at: Option<Instant>,
    /// The posts to which the parent has a route, and since when.
    posts: Vec<NodeId>,
    routed_at: Instant,
    /// All that a leaf answers is urgent.
    queue: VecDeque<Vec<u8>>,
    /// Only the normal lane has shorthand, since only readings repeat themselves.
    shorthand: (ShorthandSent, ShorthandHeard),
    giver: Giver,
    /// By lane, when the giver was last asked what it has.
    pulled_at: [Instant; 2],
    /// The lanes that may have something new, and whether signed word has come, since these were last taken.
    pub stirred: [bool; 2],
    pub has_had_word: bool,
}

impl Meeting {
    pub fn new(parent: Certificate, timing: Timing, opened_at: Instant) -> Self {
        let (hello, greeted_at, posts, queue, shorthand, giver, has_had_word) = Default::default();
        let (routed_at, pulled_at, stirred) = (opened_at, [opened_at; 2], [true, false]);
        Self {
            parent,
            timing,
            opened_at,
            hello,
            greeted_at,
            posts,
            routed_at,
            queue,
            shorthand,
            giver,
            pulled_at,
            stirred,
            has_had_word,
        }
    }

    pub fn is_greeted(&self) -> bool {
        self.hello.is_some()
    }

    pub fn greet_again(&mut self) {
        (self.greeted_at, self.stirred[Lane::Urgent as usize]) = (None, true);
    }

    fn has_route(posts: &[NodeId], flow: FlowId) -> bool {
        posts.contains(&flow.destination)
    }

    pub fn wish<F: NorFlash>(meeting: Option<&Self>, store: &Store<F>) -> Wish {
        let mut open = store.books.flows.iter().filter(|it| !it.open.is_empty() && store.can_answer(it.id.destination));
        let has_open = open.clone().next().is_some();
        let Some(Self { giver, posts, routed_at, .. }) = meeting else {
            return Wish { has_only_copy: has_open, has_open, is_discontent: false };
        };
        let lacks_route = posts.is_empty() || open.any(|it| !Self::has_route(posts, it.id));
        let is_discontent =
            lacks_route && *routed_at + ROUTE_AWAITED_FOR <= store.now() || giver.is_in_vain(&store.books);
        Wish { has_only_copy: giver.has_only_copy(&store.books), has_open, is_discontent }
    }

    /// Stirs the lanes whose time has come, and returns when to call it again.
    pub fn review<F: NorFlash>(&mut self, store: &Store<F>) -> Instant {
        let (now, has_route) = (store.now(), |flow| Self::has_route(&self.posts, flow));
        let mut deadline = Some(self.routed_at + ROUTE_AWAITED_FOR).filter(|at| now < *at).unwrap_or(NEVER);
        for lane in Lane::ALL {
            let due = |after| self.giver.due(lane, &store.books, after, &has_route);
            self.stirred[lane as usize] |= due(core::mem::replace(&mut self.pulled_at[lane as usize], now)) <= now;
            deadline = deadline.min(due(now));
        }
        deadline
    }

    /// Gives the parent the notices that are new, and the tasks that the leaf has dropped.
    pub fn tell_news<F: NorFlash>(&mut self, taker: &mut Taker<F>) {
        // The rest waits for room, or some issuer would never have its notice.
        while self.queue.len() < MOST_QUEUED
            && let Some((flow, first)) = taker.inbox.news.flows.pop()
        {
            self.queue_at(0, &taker.notice_of(flow, first));
        }
        let returned = &mut taker.inbox.news.returned;
        while let Some(flow) = returned.first().map(|id| id.flow) {
            let pieces: Ranges = returned.extract_if(.., |id| id.flow == flow).map(|id| id.seq).collect();
            self.queue(&Record::Returned { flow, pieces });
        }
    }

    fn queue(&mut self, record: &Record) {
        self.queue_at(self.queue.len(), record);
    }

    /// What does not fit is asked for again.
    fn queue_at(&mut self, place: usize, record: &Record) {
        self.queue.insert(place, record.to_bytes());
        self.queue.truncate(MOST_QUEUED);
        self.stirred[Lane::Urgent as usize] = true;
    }

    /// Appends the lane's next record, if there is one. Returns whether it is only talk.
    pub fn pull<F: NorFlash>(
        &mut self,
        lane: Lane,
        store: &mut Store<F>,
        outbox: &mut Outbox,
        out: &mut Vec<u8>,
    ) -> bool {
        let now = store.now();
        if lane == Lane::Urgent && self.greeted_at.is_none() {
            self.greeted_at = Some(now);
            let (time, decrees) = (store.clock.report_time(), store.digest_of_decrees());
            Record::Hello(Hello {
                time,
                monotonic_ms: now.as_millis(),
                former_runs: Vec::new(),
                card: Card::default(),
                decrees,
            })
            .encode(out);
            out.push(Traits { timekeeping: store.clock.timekeeping(), ..Traits::default() }.to_byte());
            return true;
        }
        if let Some(record) = self.queue.pop_front_if(|_| lane == Lane::Urgent) {
            out.extend(record);
        } else if let Some((monotonic_ms, heard_at)) = self.hello {
            let parents_ms = monotonic_ms.saturating_add((now - heard_at).as_millis() as u64);
            let prospect = Prospect {
                has_route: &|flow| Self::has_route(&self.posts, flow),
                parents_ms,
                frame: self.timing.frame(),
            };
            self.giver.pull(lane, store, outbox, &prospect, out);
            (lane == Lane::Normal).then(|| self.shorthand.0.shorten(self.parent.role, out, 0));
        }
        false
    }

    pub fn hear<F: NorFlash>(
        &mut self,
        lane: Lane,
        bytes: &[u8],
        period: Duration,
        taker: &mut Taker<F>,
    ) -> Result<(), Malformed> {
        let restored = if lane == Lane::Normal { self.shorthand.1.restore(Role::Sensor, bytes)? } else { None };
        let mut input = Reader::new(restored.as_deref().unwrap_or(bytes));
        let (record, now, me): (Record, _, _) = (input.get()?, taker.store.now(), taker.store.me());
        tracing::trace!(?record, "heard");
        let is_taken = |flow| leaf_takes(me, flow);
        match record.run_header().map_or(record, Record::Run) {
            Record::Hello(hello) => {
                self.hear_hello(&hello, Traits::read(input.rest()).unwrap_or_default(), taker.store)
            }
            Record::Run(header) if is_taken(header.terms.flow) => {
                let is_off = now.as_millis().abs_diff(header.takers_ms) > FAIR_TRANSIT_MS + period.as_millis() as u64;
                self.greeted_at.take_if(|at| is_off && *at + HELLOS_APART <= now);
                taker.hear_run(header, RunReader::new(input))?.iter().for_each(|refusal| self.queue(refusal));
            }
            Record::Offer(offer) if is_taken(offer.terms.flow) => self.queue(&taker.hear_offer(&offer)),
            Record::Query(query) if is_taken(query.flow) => {
                taker.hear_query(query).for_each(|reply| self.queue(&reply))
            }
            Record::Answer(answer) => {
                matches!(answer.refused, Some((Reason::Invalid, _)))
                    .then(|| taker.store.keyring.fall_back(answer.terms.flow.destination));
                self.giver.hear_answer(&answer, now);
            }
            Record::Disowned { flow, pieces } => {
                taker.store.keyring.fall_back(flow.destination);
                self.giver.hear_returned(flow, &pieces, now);
            }
            Record::Returned { flow, pieces } => self.giver.hear_returned(flow, &pieces, now),
            Record::Hold { queue, held } => self.giver.hear_hold(queue, held),
            Record::Notice(notice) if notice.0.flow.source == me => self.hear_notice(&notice, taker.store),
            Record::Decree(decree) => self.hear_of_posts(taker, |store| store.hear_decree(*decree)),
            Record::Page { page, .. } => self.hear_of_posts(taker, |store| store.hear_page(&page)),
            _ => {}
        }
        self.stirred = [true; 2];
        Ok(())
    }

    fn hear_of_posts<F: NorFlash>(&mut self, taker: &mut Taker<F>, hear: impl FnOnce(&mut Store<F>)) {
        let store = &mut *taker.store;
        let before = Vec::from_iter(store.keyring.posts().into_iter().map(|it| (it, store.keyring.revoked_up_to(it))));
        hear(store);
        for (post, _) in before.into_iter().filter(|(post, up_to)| store.keyring.revoked_up_to(*post) != *up_to) {
            taker.inbox.give_back(|task| task.id.flow.source == post);
        }
        self.giver.begin_afresh();
    }

    fn hear_hello<F: NorFlash>(&mut self, hello: &Hello, traits: Traits, store: &mut Store<F>) {
        let now = store.now();
        // Loss holds hellos up. The first is no older than the meeting, and a later one dates itself.
        let lateness = self.hello.replace((hello.monotonic_ms, now)).map_or(now - self.opened_at, |(last_ms, at)| {
            (now - at).saturating_sub(Duration::from_millis(hello.monotonic_ms.saturating_sub(last_ms)))
        });
        let delay = lateness + self.timing.longest_call();
        if lateness > STALE_AFTER + self.timing.frame() * STALE_AFTER_FRAMES && !store.clock.report_time().is_confirmed
        {
            // Its date would be as far behind. A parent answers such a greeting with a new one.
            self.greet_again();
        } else {
            store.hear_time((self.parent.node, self.parent.role), hello, traits.timekeeping, delay);
        }
        let routes = &hello.card.profile.prospects;
        let posts = Vec::from_iter(routes.iter().take(MOST_POSTS).map(|&(post, _)| post));
        if posts != self.posts {
            (self.posts, self.routed_at) = (posts, now);
            self.giver.begin_afresh();
        }
        let nearest = routes.iter().filter(|(post, _)| store.can_answer(*post)).min_by_key(|(_, cost)| *cost);
        nearest.into_iter().for_each(|&(post, _)| store.note_nearest(post));
    }

    fn hear_notice<F: NorFlash>(&mut self, notice: &SharedNotice, store: &mut Store<F>) {
        let (id, is_signed) = (notice.0.flow, notice.0.is_signed());
        let word = match store.books.flow(id) {
            Some(flow) if flow.open.is_empty() => None,
            Some(_) if is_signed => store.keyring.verify_notice(notice),
            Some(_) => store.keyring.take_in_person(notice, self.parent.node),
            None => None,
        };
        let mut conclude = |tally| store.amend_flow(id, |flow, most| flow.conclude(tally, false, most));
        if word.as_ref().is_some_and(|word| notice.0.pending.is_some() || conclude(word.tally()).is_ok()) {
            store.books.flow(id).into_iter().for_each(|flow| self.giver.hear_word(flow, store.now()));
            self.has_had_word = true;
        }
    }
}
