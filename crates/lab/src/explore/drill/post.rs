//! The post of a drill, and its operator, who does one thing at a time and repeats it until it has worked.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use embermesh_api::{Booking, Fingerprint, Group, Intent, Refusal, Reply, Request};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_post::orders::{self, Desk};
use embermesh_post::picture::tasks::TaskState;

use super::desk::{Shelf, SimulatedDesk};
use super::{File, Order};
use crate::faults::Action;
use crate::sim::Harness;

const RETRY_AFTER_S: f64 = 1.0;
const SAVE_TAKES_S: f64 = 0.05;
const SAVE_EVERY_S: f64 = 1.0;
const TRACE_EVERY_S: f64 = 10.0;

/// Says whether it worked.
type Job = Pin<Box<dyn Future<Output = bool>>>;

/// An operator's own bookings, by key and member. They outlast whatever happens to the post.
type Notebook = Rc<RefCell<BTreeMap<(String, NodeId), Booking>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    Send,
    Cancel,
    SendFile,
    CancelFile,
    Repeat,
}

pub struct Post {
    pub node: NodeId,
    /// `None` while it is down.
    pub desk: Option<SimulatedDesk>,
    /// Each with the number of its order.
    pub errands: VecDeque<(Errand, usize)>,
    /// When each errand was first tried.
    pub tried_s: BTreeMap<(Errand, usize), f64>,
    /// When each had worked.
    pub done_s: BTreeMap<(Errand, usize), f64>,
    job: Option<Job>,
    tracing: Option<Job>,
    shelf: Shelf,
    snapshots: BTreeMap<usize, Shelf>,
    /// Whether the shelf is on the same disk as the node's store.
    shares_disk: bool,
    /// Kept only if the shelf can be lost. Otherwise the post's own bookings must do.
    notebook: Option<Notebook>,
    reports_seen: usize,
    /// The post watches the reports, so after a crash it sees again those that it had not saved.
    reports_saved: usize,
    retry_s: f64,
    save_s: f64,
    trace_s: f64,
}

impl Post {
    pub fn new(node: NodeId, shares_disk: bool) -> Self {
        let (errands, tried_s, job, tracing, shelf, snapshots, reports_saved) = Default::default();
        let (desk, (reports_seen, retry_s, save_s, trace_s)) = (Some(SimulatedDesk::open(&shelf)), Default::default());
        Self {
            node,
            desk,
            errands,
            tried_s,
            done_s: BTreeMap::new(),
            job,
            tracing,
            shelf,
            snapshots,
            shares_disk,
            notebook: shares_disk.then(Notebook::default),
            reports_seen,
            reports_saved,
            retry_s,
            save_s,
            trace_s,
        }
    }

    pub fn suffer(&mut self, action: Action) {
        match action {
            Action::Kill => {
                (self.desk, self.job, self.tracing) = Default::default();
                self.reports_seen = self.reports_saved;
            }
            Action::Start => self.desk = Some(SimulatedDesk::open(&self.shelf)),
            Action::Erase if self.shares_disk => self.shelf.clear(),
            Action::Snapshot(number) => _ = self.snapshots.insert(number, self.shelf.clone()),
            Action::Restore(number) if self.shares_disk => self.shelf.clone_from(&self.snapshots[&number]),
            _ => {}
        }
    }

    /// The number of the order that a task was sent for, if the post or its operator still knows.
    pub fn order_of(&self, task: MessageId) -> Option<usize> {
        let notebook = self.notebook.iter().map(|notebook| notebook.borrow());
        let booked = notebook
            .flat_map(|it| it.iter().find(|(_, booking)| booking.id() == task).and_then(|(key, _)| key.0.parse().ok()))
            .next();
        booked.or_else(|| {
            self.desk.as_ref()?.with(|picture, _| {
                picture.groups.orders.iter().find(|(_, order)| order.ids().any(|id| id == task))?.0.parse().ok()
            })
        })
    }

    /// Whether the post shows that the file for which a task waits is still on its way.
    pub fn is_file_on_its_way(&self, task: MessageId) -> bool {
        let file = self.desk.as_ref().zip(self.order_of(task)).and_then(|(desk, number)| {
            desk.with(|picture, _| {
                let order = picture.groups.orders.get(&key_of(number, false))?;
                picture.groups.file_for(order, task.flow.destination, &picture.tasks)
            })
        });
        matches!(file, Some(TaskState::Accepted | TaskState::HandedOn))
    }

    pub fn work(&mut self, harness: &mut Harness, orders: &[Order]) {
        let Some(desk) = self.desk.clone() else { return };
        let now_s = harness.mesh().now_s();
        for report in &harness.reports(self.node.0)[self.reports_seen..] {
            desk.with(|picture, _| picture.learn(report));
            self.reports_seen += 1;
        }
        if now_s >= self.save_s {
            desk.save_to(&mut self.shelf);
            self.reports_saved = self.reports_seen;
            self.save_s = now_s + SAVE_EVERY_S;
        }
        if self.tracing.is_none() && now_s >= self.trace_s {
            self.tracing = Some(Box::pin(trace(desk.clone())));
            self.trace_s = now_s + TRACE_EVERY_S;
        }
        if let Some(&(errand, number)) = self.errands.front().filter(|_| self.job.is_none() && now_s >= self.retry_s) {
            self.tried_s.entry((errand, number)).or_insert(now_s);
            self.job = Some(Box::pin(run(desk.clone(), errand, number, orders[number].clone(), self.notebook.clone())));
        }
        loop {
            poll(&mut self.tracing);
            match poll(&mut self.job) {
                Some(true) => self.done_s.extend(self.errands.pop_front().map(|errand| (errand, now_s))),
                Some(false) => self.retry_s = now_s + RETRY_AFTER_S,
                None => {}
            }
            if !desk.exchange(harness.mesh(), self.node) {
                break;
            }
        }
        if desk.wants_save() {
            self.save_s = self.save_s.min(now_s + SAVE_TAKES_S);
        }
    }
}

fn poll(job: &mut Option<Job>) -> Option<bool> {
    let Poll::Ready(worked) = job.as_mut()?.as_mut().poll(&mut Context::from_waker(Waker::noop())) else { return None };
    *job = None;
    Some(worked)
}

async fn trace(desk: SimulatedDesk) -> bool {
    let open: Vec<_> = desk.with(|picture, _| picture.tasks.open().collect());
    embermesh_post::trace(&desk, &open).await.is_ok()
}

/// The key of an order, or of the file that it waits for.
pub fn key_of(number: usize, is_file: bool) -> String {
    if is_file { format!("file {number}") } else { number.to_string() }
}

async fn run(desk: SimulatedDesk, errand: Errand, number: usize, order: Order, notebook: Option<Notebook>) -> bool {
    let send = |file| send(&desk, number, &order, file, notebook.as_ref());
    match errand {
        Errand::Cancel | Errand::CancelFile => {
            let key = key_of(number, errand == Errand::CancelFile);
            let is_forgotten = desk.with(|picture, _| !picture.groups.orders.contains_key(&key));
            is_forgotten || orders::cancel(&desk, &key, None).await.is_ok()
        }
        Errand::SendFile => send(order.file).await,
        Errand::Send => send(None).await,
        Errand::Repeat => (order.file.is_none() || send(order.file).await) && send(None).await,
    }
}

/// Orders the `file`, or else the task.
async fn send(
    desk: &SimulatedDesk,
    number: usize,
    order: &Order,
    file: Option<File>,
    notebook: Option<&Notebook>,
) -> bool {
    let key = key_of(number, file.is_some());
    let after = order.file.filter(|_| file.is_none()).map(|_| key_of(number, true));
    let (bytes, lifetime_s) = file.map_or((order.bytes, order.lifetime_s), |file| (file.bytes, file.lifetime_s));
    let (lifetime, body) = (Duration::from_secs_f64(lifetime_s), vec![number as u8; bytes]);
    let contents = orders::Contents { lifetime, body, file: file.map(|_| key.clone()), after };
    let bookings = match notebook {
        Some(notebook) => book(desk, notebook, &key, &order.members, &contents).await,
        None => Some(Vec::new()),
    };
    let Some(bookings) = bookings else { return false };
    let (bookings, waits) = (notebook.is_some().then_some(&bookings[..]), contents.after.is_some());
    let to = orders::Recipients { group: key.clone(), members: Ok(order.members.iter().copied().collect()) };
    match orders::send(desk, key.clone(), to, contents, bookings).await {
        // A post refuses the task for good if its file's order is lost or cancelled.
        Err(failure) => {
            tracing::info!(key, status = %failure.status(), "an order failed");
            waits && failure.status().is_client_error()
        }
        Ok(_) => desk.with(|picture, _| {
            let sent = &picture.groups.orders[&key];
            let has_lapsed = |member| sent.members[&member] == Some(Err(Refusal::BookingLapsed));
            notebook.inspect(|it| it.borrow_mut().retain(|(of, member), _| *of != key || !has_lapsed(*member)));
            sent.unsent().all(|member| sent.members[&member] == Some(Err(Refusal::FileNotSent)))
        }),
    }
}

/// Returns a booking for every member, or `None` if one is still refused.
async fn book(
    desk: &SimulatedDesk,
    notebook: &Notebook,
    key: &str,
    members: &[NodeId],
    contents: &orders::Contents,
) -> Option<Vec<Booking>> {
    let unbooked = members.iter().copied().filter(|&to| !notebook.borrow().contains_key(&(key.to_owned(), to)));
    let (len, body) = (contents.body.len() as u64, Fingerprint::of(&contents.body));
    let group = Group { name: contents.file.clone(), ..Group::new(unbooked, Class::Bulk, contents.lifetime) };
    let request = if contents.file.is_some() && !group.members.is_empty() {
        Request::BookGroup { group, len, body }
    } else {
        let intent = |&to: &NodeId| Intent { to: to.into(), class: Class::Task, len, body, key: None };
        Request::Book(group.members.iter().map(intent).collect())
    };
    let Ok(Reply::Booked(results)) = desk.call(request).await else { return None };
    let mut notebook = notebook.borrow_mut();
    notebook.extend(
        results.into_iter().flatten().map(|booking| ((key.to_owned(), booking.id().flow.destination), booking)),
    );
    members.iter().map(|&to| notebook.get(&(key.to_owned(), to)).copied()).collect()
}
