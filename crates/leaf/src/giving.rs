//! Handing the leaf's own pieces to its parent, and asking after them. The leaf keeps each until its destination has signed.

use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Backoff, Class, FlowId, Instant, Ranges, Wire};
use embermesh_hop::lane::Lane;
use embermesh_hop::timing::NEVER;
use embermesh_keyring::Body;
use embermesh_wire::control::Control;
use embermesh_wire::piece::{NO_SHARE, Travel};
use embermesh_wire::rules::{FRAMES_WAITED, FRESH_FOR_MS, IDLE_AFTER, LIFETIME_PARTS};
use embermesh_wire::{Answer, Offer, Patience, Purpose, Query, Queue, Reason, Record, RunHeader, RunWriter, Terms};

use crate::books::Books;
use crate::flow::OwnFlow;
use crate::outbox::{Outbox, head};
use crate::store::{Message, Store};

/// The bodies in one run. A lane holds a few runs in memory.
const RUN_BYTES: usize = 400;
const MOST_IN_A_RUN: usize = 16;
/// What a signature adds to an alert's body.
const SIGNED_BYTES: usize = 80;
/// The most pieces that are offered or sent, and have had no answer.
const WINDOW: u64 = 64;
const MOST_RANGES: usize = 16;
/// An offer only guesses at the room that each of its pieces needs.
const OFFERED_BYTES: u32 = 100;
const REFUSED_FOR: Backoff = Backoff::from_secs(5, 640);
const QUERIES_APART: Backoff = Backoff::from_secs(20, 160);
/// For what is in doubt, or has no route.
const RARE_QUERIES_APART: Backoff = Backoff::from_secs(40, 640);
/// A parent that claims a route, and answers so many queries in a row with nothing signed, may be sitting on the pieces.
const QUERIES_IN_VAIN: u8 = 3;

/// Where one flow stands with the parent.
struct Exchange {
    id: FlowId,
    /// They have been offered or sent, and have had no answer.
    open: Ranges,
    wanted: Ranges,
    /// The parent has taken them, or knows that it need not.
    taken: Ranges,
    /// The parent has refused pieces so many times in a row, and is offered none before then.
    refusals: u8,
    rests_until: Instant,
    /// Since when signed word has been due, and how many queries have gone for it.
    silent_since: Option<Instant>,
    queries: u8,
    sent_at: Instant,
    patience: Patience,
    has_resent: bool,
}

/// What the giver needs to know of its meeting.
pub struct Prospect<'a> {
    pub has_route: &'a dyn Fn(FlowId) -> bool,
    /// The least that the parent's monotonic clock reads.
    pub parents_ms: u64,
    pub frame: Duration,
}

#[derive(Default)]
pub struct Giver {
    exchanges: Vec<Exchange>,
    holds: Vec<Queue>,
}

pub fn lane_of(class: Class) -> Lane {
    if class.is_urgent() { Lane::Urgent } else { Lane::Normal }
}

impl Exchange {
    fn query_at(&self, flow: &OwnFlow, has_route: bool) -> Instant {
        let Some(since) = self.silent_since else { return NEVER };
        let is_pressing = has_route && !self.unconfirmed(flow).without(&flow.doubted).is_empty();
        let held_back_until = (since + self.patience.span()).min(self.sent_at + IDLE_AFTER).max(since);
        held_back_until + if is_pressing { QUERIES_APART } else { RARE_QUERIES_APART }.wait(self.queries)
    }

    fn unconfirmed(&self, flow: &OwnFlow) -> Ranges {
        self.open.union(&self.taken).intersection(&flow.stored)
    }

    fn take_back(&mut self, pieces: &Ranges) {
        [&mut self.open, &mut self.wanted, &mut self.taken].into_iter().for_each(|set| set.subtract(pieces));
    }

    fn rest(&mut self, now: Instant) {
        // A run's refusals come together, and count as one.
        if self.rests_until <= now {
            (self.rests_until, self.refusals) =
                (now + REFUSED_FOR.wait(self.refusals), self.refusals.saturating_add(1));
        }
    }
}

impl Giver {
    fn exchange(&mut self, id: FlowId) -> Option<&mut Exchange> {
        self.exchanges.iter_mut().find(|it| it.id == id)
    }

    /// Whether any reading or alert is on no other disk that this meeting knows of.
    pub fn has_only_copy(&self, books: &Books) -> bool {
        books.flows.iter().filter(|flow| flow.id.class != Class::Control).any(|flow| {
            let taken = self.exchanges.iter().find(|it| it.id == flow.id).map(|it| &it.taken);
            !flow.stored.without(taken.unwrap_or(&Ranges::default())).is_empty()
        })
    }

    pub fn is_in_vain(&self, books: &Books) -> bool {
        let is_undoubted =
            |it: &Exchange| books.flow(it.id).is_some_and(|flow| !flow.stored.without(&flow.doubted).is_empty());
        self.exchanges.iter().any(|it| it.queries.max(it.refusals) >= QUERIES_IN_VAIN && is_undoubted(it))
    }

    /// When a lane next has something without being told of it.
    pub fn due(&self, lane: Lane, books: &Books, after: Instant, has_route: &dyn Fn(FlowId) -> bool) -> Instant {
        let exchanges = self.exchanges.iter().filter(|it| lane_of(it.id.class) == lane);
        let times =
            exchanges.filter_map(|it| Some([it.query_at(books.flow(it.id)?, has_route(it.id)), it.rests_until]));
        times.flatten().filter(|at| after < *at).min().unwrap_or(NEVER)
    }

    /// A route has come or gone, so what was put off is tried again.
    pub fn begin_afresh(&mut self) {
        self.exchanges.iter_mut().for_each(|it| (it.queries, it.refusals, it.rests_until) = (0, 0, Instant::ZERO));
    }

    pub fn hear_answer(&mut self, answer: &Answer, now: Instant) {
        let Some(exchange) = self.exchange(answer.terms.flow) else { return };
        let asked = exchange.open.clone();
        let mut taken = answer.taken.union(&(0..answer.stale_below).into());
        match &answer.refused {
            Some((Reason::Needless, pieces)) => taken.add(pieces),
            Some((_, pieces)) => {
                exchange.take_back(pieces);
                exchange.rest(now);
            }
            None => exchange.refusals *= u8::from(answer.taken.is_empty()),
        }
        exchange.wanted.add(&answer.wanted.intersection(&asked));
        exchange.taken.add(&exchange.open.extract(&taken));
    }

    /// The parent no longer has these, or their destination has refused them.
    pub fn hear_returned(&mut self, id: FlowId, pieces: &Ranges, now: Instant) {
        if let Some(exchange) = self.exchange(id) {
            exchange.take_back(pieces);
            exchange.rest(now);
        }
    }

    pub fn hear_hold(&mut self, queue: Queue, is_held: bool) {
        self.holds.retain(|it| *it != queue);
        self.holds.extend((is_held && self.holds.len() < MOST_RANGES).then_some(queue));
    }

    /// The flow's destination has signed something.
    pub fn hear_word(&mut self, flow: &OwnFlow, now: Instant) {
        if let Some(exchange) = self.exchange(flow.id) {
            exchange.take_back(&Ranges::from(0..flow.next).without(&flow.stored));
            exchange.taken.add(&exchange.open.extract(&flow.doubted));
            let unconfirmed = exchange.unconfirmed(flow);
            exchange.queries *= u8::from(!unconfirmed.is_empty() && unconfirmed.without(&flow.doubted).is_empty());
            exchange.silent_since = (!unconfirmed.is_empty()).then_some(now);
        }
    }

    /// Writes the lane's next run, offer or query, if there is one.
    pub fn pull<F: NorFlash>(
        &mut self,
        lane: Lane,
        store: &mut Store<F>,
        outbox: &mut Outbox,
        prospect: &Prospect,
        out: &mut Vec<u8>,
    ) {
        self.exchanges.retain(|it| store.books.flow(it.id).is_some_and(|flow| !flow.open.is_empty()));
        let flows = store.books.flows.iter().rev().filter(|it| lane_of(it.id.class) == lane);
        for id in Vec::from_iter(flows.map(|it| it.id)) {
            while out.is_empty() && self.serve(id, store, outbox, prospect, out).is_some() {}
        }
    }

    /// `None` if the flow has nothing to say.
    fn serve<F: NorFlash>(
        &mut self,
        id: FlowId,
        store: &mut Store<F>,
        outbox: &mut Outbox,
        prospect: &Prospect,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let most_ranges = store.books.most_ranges();
        let (now, flow, has_route) = (store.now(), store.books.flow_mut(id)?, (prospect.has_route)(id));
        if self.exchange(id).is_none() && !flow.stored.is_empty() {
            let (open, wanted, taken, refusals, silent_since, queries, patience, has_resent) = Default::default();
            let (rests_until, sent_at) = (now, now);
            self.exchanges.reserve_exact(1);
            self.exchanges.push(Exchange {
                id,
                open,
                wanted,
                taken,
                refusals,
                rests_until,
                silent_since,
                queries,
                sent_at,
                patience,
                has_resent,
            });
        }
        let is_held = self.holds.iter().any(|it| (it.destination, it.class) == (id.destination, id.class));
        let (exchange, progress) = (self.exchange(id)?, outbox.progress(flow));
        let sendable = flow.stored.without(&progress.too_old);
        exchange.take_back(&Ranges::from(0..flow.next).without(&sendable));
        // The gaps that kept out the rest of a receipt have closed.
        let has_caught_up = flow.is_behind && 2 * flow.open.iter().len() <= most_ranges;
        if has_caught_up || exchange.query_at(flow, has_route) <= now {
            flow.is_behind &= !has_caught_up;
            let pieces = exchange.unconfirmed(flow).split_lowest(MOST_RANGES.min(most_ranges - 1));
            exchange.silent_since = (!pieces.is_empty()).then_some(now);
            if !pieces.is_empty() {
                (exchange.queries, exchange.patience) = (exchange.queries.saturating_add(1), Patience::NONE);
                Record::Query(Query { is_entrusted: true, ..Query::new(id, pieces) }).encode(out);
                return Some(());
            }
        }
        let terms = Terms { flow: id, purpose: if has_route { Purpose::Forward } else { Purpose::Lift }, round: 0 };
        let room = WINDOW.saturating_sub(exchange.open.count()) * u64::from(!is_held && exchange.rests_until <= now);
        let untried = sendable.without(&exchange.open).without(&exchange.taken);
        let unsent = untried.without(&(0..progress.unsent_from).into());
        let mut pieces = match (exchange.wanted.is_empty(), unsent.is_empty()) {
            (false, _) => exchange.wanted.clone(),
            // Nobody else can have these, so there is no need to ask.
            (true, false) if room > 0 => unsent,
            _ => {
                let pieces = Ranges::from_iter(untried.iter().take(MOST_RANGES).flatten().take(room as usize));
                // An offer of a few at a time would cost as much as they do.
                pieces.first().filter(|_| 2 * room >= WINDOW || pieces == untried)?;
                exchange.open.add(&pieces);
                exchange.silent_since.get_or_insert(now);
                Record::Offer(Offer { terms, bytes: pieces.count() as u32 * OFFERED_BYTES, pieces, mirrors: 0 })
                    .encode(out);
                return Some(());
            }
        };
        let is_first = pieces.first()? >= progress.unsent_from;
        if !is_first && !core::mem::replace(&mut exchange.has_resent, true) {
            flow.resends = flow.resends.saturating_add(1);
        }
        // Each hand-off gives away half of the share of the copies that the leaf has left.
        let depth = if is_first { 1 } else { flow.resends.saturating_add(1).min(NO_SHARE - 1) };
        let messages = read_run(store, id, &mut pieces);
        exchange.wanted.subtract(&pieces);
        progress.unsent_from = progress.unsent_from.max(pieces.last()? + 1);
        let sent = Ranges::from_iter(messages.iter().map(|it| it.id.seq));
        exchange.open.add(&sent);
        // The others need no giving, and the next sweep finds out why.
        pieces.subtract(&sent);
        exchange.open.subtract(&pieces);
        exchange.taken.add(&pieces);
        store.books.flow_mut(id).into_iter().for_each(|flow| flow.needs_sweep |= flow.is_exact && !pieces.is_empty());
        let age_ms = |message: &Message| message.age(&store.clock).most;
        let Some(left_ms) = messages.iter().map(|it| u64::from(it.lifetime_ms()).saturating_sub(age_ms(it))).min()
        else {
            return Some(());
        };
        let waited = (prospect.frame * FRAMES_WAITED).min(Duration::from_millis(left_ms) / LIFETIME_PARTS);
        // A backlog's receipts free its flash, and may have to come back in one pass.
        let can_wait = id.class == Class::Reading && is_first && has_route && messages.len() < MOST_IN_A_RUN / 2;
        exchange.patience = if can_wait && !store.is_filling() { Patience::within(waited) } else { Patience::NONE };
        exchange.sent_at = now;
        exchange.silent_since.get_or_insert(now);
        let fresh = messages.iter().all(|it| age_ms(it) < FRESH_FOR_MS);
        let header = RunHeader {
            terms,
            sole_copy: is_first,
            fresh,
            patience: exchange.patience,
            takers_ms: prospect.parents_ms,
        };
        Record::from(header).encode(out);
        let mut run = RunWriter::default();
        messages.iter().for_each(|message| write_piece(store, message, depth, &mut run, out));
        Some(())
    }
}

/// Cuts `pieces` down to their first few, and reads those in order. One that has ended or is damaged is left out.
fn read_run<F: NorFlash>(store: &mut Store<F>, id: FlowId, pieces: &mut Ranges) -> Vec<Message> {
    let mut messages = Vec::<Message>::new();
    store.each_message(&mut |message, clock| {
        let age = message.age(clock);
        let is_alive = if age.guessed { age.least } else { age.most } < message.lifetime_ms().into();
        if message.id.flow == id && pieces.contains(message.id.seq) && is_alive {
            messages.insert(messages.partition_point(|it| it.id.seq < message.id.seq), message);
            let weight = |it: &Message| it.body.len() + it.timing.map_or(0, |_| SIGNED_BYTES);
            let bytes = |messages: &[Message]| messages.iter().map(weight).sum::<usize>();
            while messages.len() > MOST_IN_A_RUN || messages.len() > 1 && bytes(&messages) > RUN_BYTES {
                messages.pop().into_iter().for_each(|last| pieces.remove(last.id.seq..u64::MAX));
            }
        }
        (messages.len() as u64) < pieces.count()
    });
    messages
}

fn write_piece<F: NorFlash>(
    store: &mut Store<F>,
    message: &Message,
    depth: u8,
    run: &mut RunWriter,
    out: &mut Vec<u8>,
) {
    let (flow, seq, keyring) = (&message.id.flow, message.id.seq, &mut store.keyring);
    let mut head = head(message.lifetime_ms(), seq.saturating_sub(message.above_floor));
    head.seal = keyring.seal_kind(flow);
    message.timing.into_iter().for_each(|timing| keyring.sign_alert(flow, &mut head, &message.body, timing));
    keyring.name_later_keys(flow, &mut head);
    let is_private = flow.class == Class::Control && Control::is_secret(&message.body);
    let (body, mut sealed) =
        (if is_private { Body::Private(&message.body) } else { Body::Plain(&message.body) }, Vec::new());
    let mut piece = keyring.make_piece(flow, seq, head, body, &mut sealed);
    // The leaf makes no mirror, so whoever is left alone with a piece may.
    piece.travel = Travel { hops: 1, depth, mirrors: (flow.class != Class::Control).into() };
    run.push(piece, message.age(&store.clock), out);
}
