//! Which alerts are owed to people. An *alarm* is one sending of an alert: the first, or a reminder.
//!
//! An alert joins the queue in the save that keeps the alert. Only an operator's acknowledgement takes it out, or its
//! recipient's answer if there are no reminders. Each outlet's [`Line`] says when each alarm goes.

mod line;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::MessageId;
use serde::{Deserialize, Serialize};

use self::line::{Candidate, Line, Tries};
use super::Picture;
use super::alerts::Alert;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

/// An alarm that its outlet has not taken by then is a fault.
pub const LATE_AFTER: Duration = Duration::from_secs(30);
/// The longest wait for a reminder, and for how long a recipient that was away is told of what has been dealt with.
const WEEK: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outlet {
    Mqtt,
    Webhook,
}

/// One sending of an alert: the first, or a reminder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// Zero for the first.
    pub reminder: u32,
    /// The alert's.
    pub number: u64,
}

/// What an outlet says of one try.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Taken,
    /// It is in the recipient's queue, and its answer may follow.
    Queued,
    /// The recipient will not have this one, and may have others.
    Refused,
    /// The recipient did not answer in time, and may have acted on it.
    Unanswered,
    /// The recipient is away, and is to be left alone for at least so long.
    Down(Duration),
}

/// All that an alarm says beyond its alert's words. It is fixed at the first try, so every try has the same bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Particulars {
    pub name: Option<String>,
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    /// Milliseconds since 1970, like the next two.
    pub raised_ms: u64,
    pub sent_ms: u64,
    /// The date that every post gives its alert.
    pub shared_ms: u64,
    pub may_be_older: bool,
    pub acknowledged: bool,
    pub message: MessageId,
}

/// A try that is to be made now, and whose outcome must follow.
pub struct Try {
    pub turn: Turn,
    pub particulars: Particulars,
    /// Its particulars are new, and have yet to be saved.
    pub is_first: bool,
    /// How many of its tries have had no answer.
    pub unanswered: u32,
}

/// The alarms that are due at one outlet, and that it has not taken.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Backlog {
    pub all: usize,
    /// Those that have waited for [`LATE_AFTER`], and whose alerts nobody has acknowledged.
    pub late: usize,
}

#[derive(Serialize, Deserialize)]
struct Waiting {
    reminder: u32,
    due: Moment,
    #[serde(default)]
    particulars: Option<Box<Particulars>>,
    /// A try has reached the recipient.
    #[serde(default)]
    was_offered: bool,
    #[serde(skip)]
    tries: Tries,
}

impl Waiting {
    fn new(reminder: u32, due: Moment) -> Self {
        Self { reminder, due, particulars: None, was_offered: false, tries: Tries::default() }
    }

    fn is_wanted(&self, alert: &Alert, now: Moment) -> bool {
        // A post that is replaced is told of every old alert.
        let is_news = self.reminder == 0 && !self.was_offered && !alert.is_hearsay && now.since(self.due) < WEEK;
        !alert.acknowledged || is_news
    }
}

pub struct Alarms {
    queue: Table<(Outlet, u64), Waiting>,
    /// One for each outlet that is set up.
    lines: BTreeMap<Outlet, Line>,
    /// Zero if there are no reminders.
    remind_after: Duration,
}

impl Alarms {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self { queue: Table::load("alarms", saved)?, lines: BTreeMap::new(), remind_after: Duration::ZERO })
    }

    /// What waited for another outlet is dropped.
    pub fn open(&mut self, outlets: impl IntoIterator<Item = Outlet>, remind_after: Duration) {
        self.lines = outlets.into_iter().map(|outlet| (outlet, Line::default())).collect();
        self.remind_after = remind_after;
        let stray = self.queue.keys().filter(|(outlet, _)| !self.lines.contains_key(outlet));
        Vec::from_iter(stray.copied()).iter().for_each(|key| _ = self.queue.remove(key));
    }

    pub(super) fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.queue.take_rows(which, out);
    }

    /// The way to an outlet has been broken, so what has left may be lost.
    pub fn try_afresh(&mut self, outlet: Outlet) {
        for key in Vec::from_iter(self.queue.range((outlet, 0)..=(outlet, u64::MAX)).map(|(&key, _)| key)) {
            self.queue.edit_unsaved(&key).into_iter().for_each(|waiting| waiting.tries.forget_the_last());
        }
        self.lines.get_mut(&outlet).into_iter().for_each(Line::begin_again);
    }

    fn waiting(&mut self, outlet: Outlet, turn: Turn) -> Option<&mut Waiting> {
        self.queue.edit_unsaved(&(outlet, turn.number)).filter(|waiting| waiting.reminder == turn.reminder)
    }

    fn awaits_a_first(&self, number: u64) -> bool {
        self.lines.keys().any(|&outlet| self.queue.get(&(outlet, number)).is_some_and(|it| it.reminder == 0))
    }
}

impl Picture {
    /// From now on, the table of alerts keeps those that have yet to be paged. Call it before anything is heard.
    pub fn keep_unpaged(&mut self) {
        let unpaged = self.alarms.queue.iter().filter(|(_, waiting)| waiting.reminder == 0);
        self.alerts.unpaged = Some(unpaged.map(|(&(_, number), _)| number).collect());
    }

    /// For a folder in which damage may have taken rows of the queue. Each alert that waits for an operator is owed something.
    pub fn queue_lost_alarms(&mut self) {
        let waiting = self.alerts.newest_first().filter(|(_, alert)| !alert.acknowledged).map(|(number, _)| number);
        self.alerts.heirs = waiting.collect();
        self.queue_alarms();
    }

    /// Puts the alerts that have come since the last call in the queue.
    pub(super) fn queue_alarms(&mut self) {
        let Alarms { queue, lines, remind_after } = &mut self.alarms;
        // An heir may be from before an outlet was set up. With no reminders, one that has been paged would look the same.
        let heirs = std::mem::take(&mut self.alerts.heirs).into_iter().filter(|_| !remind_after.is_zero());
        for number in std::mem::take(&mut self.alerts.fresh).into_iter().chain(heirs) {
            let Some(due) = self.alerts.get(number).and_then(|alert| alert.arrived) else { continue };
            for (&outlet, line) in lines.iter_mut() {
                if !queue.contains_key(&(outlet, number)) {
                    queue.insert((outlet, number), Waiting::new(0, due));
                    line.unsort();
                }
            }
        }
    }

    /// Drops what is wanted no more, and has the outlet's line sort the rest, unless it has just done so.
    pub fn review_alarms(&mut self, outlet: Outlet, now: Moment) -> Backlog {
        self.queue_alarms();
        let Alarms { queue, lines, .. } = &mut self.alarms;
        let Some(line) = lines.get_mut(&outlet) else { return Backlog::default() };
        if line.is_sorted(now) {
            return line.backlog;
        }
        let (mut candidates, mut over, mut backlog) = (Vec::new(), Vec::new(), Backlog::default());
        for (&(_, number), waiting) in queue.range((outlet, 0)..=(outlet, u64::MAX)) {
            match self.alerts.get(number).filter(|alert| waiting.is_wanted(alert, now)) {
                None => over.push(number),
                Some(_) if waiting.reminder > 0 && now < waiting.due => {}
                Some(&Alert { ref heard, acknowledged, .. }) => {
                    backlog.all += 1;
                    backlog.late += usize::from(!acknowledged && line.has_kept(waiting.due, LATE_AFTER, now));
                    let (turn, source) = (Turn { reminder: waiting.reminder, number }, heard.id.flow.source);
                    let is_repeat = waiting.particulars.is_some();
                    candidates.push(Candidate { turn, source, acknowledged, is_repeat, tries: waiting.tries });
                }
            }
        }
        line.sort(candidates, backlog, now);
        for number in over {
            self.alarms.queue.remove(&(outlet, number));
            self.note_if_paged(number);
        }
        backlog
    }

    pub fn next_try(&mut self, outlet: Outlet, now: Moment) -> Option<Try> {
        self.review_alarms(outlet, now);
        let Alarms { queue, lines, .. } = &mut self.alarms;
        let line = lines.get_mut(&outlet)?;
        let is_wanted = |Turn { reminder, number }| {
            let both = queue.get(&(outlet, number)).zip(self.alerts.get(number));
            both.is_some_and(|(waiting, alert)| waiting.reminder == reminder && waiting.is_wanted(alert, now))
        };
        let turn = line.next(is_wanted, now)?;
        let (key, Alert { heard, acknowledged, date_s, .. }) = ((outlet, turn.number), self.alerts.get(turn.number)?);
        let is_first = queue.get(&key)?.particulars.is_none();
        let waiting = if is_first { queue.edit(&key) } else { queue.edit_unsaved(&key) }?;
        let date_ms = |at: Moment| at.0.saturating_add_signed(self.alerts.wall_lead_ms);
        let particulars = waiting.particulars.get_or_insert_with(|| {
            Box::new(Particulars {
                name: self.nodes.name(heard.id.flow.source).map(Into::into),
                latitude: heard.place.map(|place| place.latitude),
                longitude: heard.place.map(|place| place.longitude),
                raised_ms: date_ms(heard.at),
                sent_ms: date_ms(waiting.due),
                shared_ms: date_s.map_or(date_ms(waiting.due), |date_s| 1000 * u64::from(date_s)),
                may_be_older: heard.may_be_older,
                acknowledged: *acknowledged,
                message: heard.id,
            })
        });
        let unanswered = waiting.tries.begin();
        Some(Try { turn, particulars: (**particulars).clone(), is_first, unanswered })
    }

    /// The outcome of a turn that is over still shows how its outlet is.
    pub fn handle_outcome(&mut self, outlet: Outlet, turn: Turn, outcome: Outcome, now: Moment) {
        let (Alarms { queue, lines, .. }, key) = (&mut self.alarms, (outlet, turn.number));
        let Some(line) = lines.get_mut(&outlet) else { return };
        let mut waiting = queue.edit_unsaved(&key).filter(|waiting| waiting.reminder == turn.reminder);
        line.handle_outcome(turn, waiting.as_mut().map(|waiting| &mut waiting.tries), outcome, now);
        match (outcome, waiting) {
            (_, None) | (Outcome::Down(_), _) => {}
            (Outcome::Taken, _) => self.end_turn(outlet, turn, now),
            (_, Some(waiting)) if waiting.was_offered => {}
            _ => queue.edit(&key).into_iter().for_each(|waiting| waiting.was_offered = true),
        }
    }

    /// The recipient says that it has an alarm from its queue.
    pub fn handle_answer(&mut self, outlet: Outlet, turn: Turn, now: Moment) {
        let tries = self.alarms.waiting(outlet, turn).filter(|it| it.particulars.is_some()).map(|it| it.tries);
        self.alarms.lines.get_mut(&outlet).into_iter().for_each(|line| line.handle_answer(tries, now));
        tries.into_iter().for_each(|_| self.end_turn(outlet, turn, now));
    }

    fn end_turn(&mut self, outlet: Outlet, Turn { reminder, number }: Turn, now: Moment) {
        let Alarms { queue, remind_after, .. } = &mut self.alarms;
        match remind_after.saturating_mul(1 << reminder.min(20)).min(WEEK) {
            Duration::ZERO => _ = queue.remove(&(outlet, number)),
            wait => queue.insert((outlet, number), Waiting::new(reminder + 1, now.plus(wait))),
        }
        self.note_if_paged(number);
    }

    fn note_if_paged(&mut self, number: u64) {
        if !self.alarms.awaits_a_first(number) {
            self.alerts.unpaged.iter_mut().for_each(|unpaged| _ = unpaged.remove(&number));
        }
    }
}
