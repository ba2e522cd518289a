//! Command posts' real pictures and their exchange, on simulated nodes and shelves in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Entry, PortRequest, Reply, Request, RequestId, Watch};
use embermesh_bundle::{NodeId, Port, Role};
use embermesh_post::Calls;
use embermesh_post::clock::Moment;
use embermesh_post::picture::{Log, Picture};
use embermesh_post::share::Exchange;
use embermesh_post::shelf::{Row, Which};
use embermesh_workload::Workload;

use super::{Harness, Mesh};
use crate::faults::Action;

/// How often a post looks for replies.
const TICK_S: f64 = 0.02;
const TRUE_LEAD_S: f64 = 1.8e9;

/// A harness whose posts share their picture.
pub struct Posts {
    pub harness: Harness,
    /// Whether a post that restarts takes no time to have passed, and knows that it may be wrong.
    pub forget_time_off: bool,
    roles: Vec<(NodeId, Role)>,
    posts: BTreeMap<NodeId, Post>,
    starts: u32,
}

#[derive(Default)]
struct Post {
    running: Option<Running>,
    folder: Folder,
    snapshots: BTreeMap<usize, Folder>,
    clock_offset_s: f64,
    /// When its own node last gave it news.
    news_s: f64,
}

#[derive(Clone, Default)]
struct Folder {
    rows: BTreeMap<String, Row>,
    /// The post's time less the true time, and the true time of the last save.
    clock: Option<(f64, f64)>,
}

struct Running {
    picture: Picture,
    exchange: Exchange,
    lead_s: f64,
    is_paused: bool,
    seconds: u64,
    watched: Calls,
    unsent: Vec<Request>,
    calls: Vec<(RequestId, Option<Feed>, Request)>,
}

/// A request that is always waiting.
#[derive(Clone, Copy, PartialEq)]
enum Feed {
    Port,
    Log(Log),
}

impl Posts {
    /// `clock_offset_s` says how wrong each post's clock is at its first start.
    pub fn new(harness: Harness, workload: &Workload, mut clock_offset_s: impl FnMut(NodeId) -> f64) -> Self {
        let roles: Vec<_> = workload.nodes.iter().map(|node| (node.id, node.role)).collect();
        let mut all = Self { harness, forget_time_off: false, roles: roles.clone(), posts: BTreeMap::new(), starts: 0 };
        for (node, _) in roles.into_iter().filter(|&(_, role)| role == Role::Post) {
            all.posts.insert(node, Post { clock_offset_s: clock_offset_s(node), ..Post::default() });
            all.start(node);
        }
        all
    }

    pub fn now_s(&mut self) -> f64 {
        self.harness.mesh().now_s()
    }

    /// When any post last had news from its own node.
    pub fn last_news_s(&self) -> f64 {
        self.posts.values().map(|post| post.news_s).fold(0.0, f64::max)
    }

    /// Returns `None` while the post is stopped or paused.
    pub fn with<T>(&mut self, post: NodeId, work: impl FnOnce(&mut Picture, Moment) -> T) -> Option<T> {
        let now_s = self.now_s();
        let running = self.posts.get_mut(&post)?.running.as_mut().filter(|running| !running.is_paused)?;
        let now = running.moment(now_s);
        let outcome = work(&mut running.picture, now);
        running.picture.publish(now);
        Some(outcome)
    }

    /// Makes a request of any node, without waiting for its reply. A post sees it pass.
    pub fn request(&mut self, node: NodeId, request: Request) {
        match self.posts.get_mut(&node) {
            Some(post) => post.running.iter_mut().for_each(|running| running.unsent.push(request.clone())),
            None => _ = self.harness.mesh().request(node, request).unwrap(),
        }
    }

    /// A post's folder shares the fate of its node's disk.
    pub fn act(&mut self, node: NodeId, action: Action) {
        self.harness.act(node.0, [action]);
        let Some(post) = self.posts.get_mut(&node) else { return };
        match action {
            Action::Kill => post.running = None,
            Action::Erase => post.folder = Folder::default(),
            Action::Snapshot(number) => _ = post.snapshots.insert(number, post.folder.clone()),
            Action::Restore(number) => post.folder = post.snapshots[&number].clone(),
            Action::SetClock { offset_s } => post.clock_offset_s = offset_s,
            Action::Pause | Action::Resume => {
                post.running.iter_mut().for_each(|it| it.is_paused = action == Action::Pause)
            }
            Action::Start => self.start(node),
            _ => {}
        }
    }

    fn start(&mut self, node: NodeId) {
        let now_s = self.now_s();
        let post = self.posts.get_mut(&node).expect("it is a post");
        let rows: Vec<_> = post.folder.rows.values().cloned().collect();
        let picture = Picture::load(self.roles.iter().copied(), &[], &rows).expect("it wrote these rows itself");
        let lead_s = match post.folder.clock {
            Some((lead_s, saved_s)) if self.forget_time_off => lead_s - (now_s - saved_s),
            Some((lead_s, _)) => lead_s,
            None => TRUE_LEAD_S + post.clock_offset_s,
        };
        let (exchange, is_paused, seconds, watched, unsent, calls) = Default::default();
        let running =
            post.running.insert(Running { picture, exchange, lead_s, is_paused, seconds, watched, unsent, calls });
        let now = running.moment(now_s);
        self.starts += 1;
        running.picture.ledger.unsure_before = self.forget_time_off.then_some(Moment(now.0 + 1));
        running.picture.begin_sharing(node, self.starts.wrapping_mul(0x9e37_79b9).to_be_bytes(), now);
    }

    pub fn run_for(&mut self, seconds: f64) {
        let until_s = self.now_s() + seconds;
        while until_s - self.now_s() > 1e-5 {
            let step_s = TICK_S.min(until_s - self.now_s());
            self.harness.run_for(step_s);
            self.posts.iter_mut().for_each(|(&node, post)| post.work(node, self.harness.mesh()));
        }
    }
}

impl Post {
    fn work(&mut self, node: NodeId, mesh: &mut Mesh) {
        let Some(running) = self.running.as_mut().filter(|running| !running.is_paused) else { return };
        let (now_s, now) = (mesh.now_s(), running.moment(mesh.now_s()));
        for (id, feed, request) in std::mem::take(&mut running.calls) {
            match mesh.take_reply(id) {
                None => running.calls.push((id, feed, request)),
                Some(Some(Reply::Refused(_))) => {
                    if let Request::Port(_, PortRequest::Send(message)) = request {
                        running.exchange.handle_refusal(&message, now);
                    }
                }
                Some(reply) if reply.as_ref().is_some_and(|reply| running.learn(id, reply, now)) => self.news_s = now_s,
                Some(_) => {}
            }
        }
        if std::mem::replace(&mut running.seconds, now_s as u64) < now_s as u64 {
            running.do_chores(&mut self.folder, now_s);
        }
        let messages = running.exchange.poll(&mut running.picture, now);
        running.unsent.extend(messages.into_iter().map(|message| on_port(PortRequest::Send(message))));
        let mut requests: Vec<_> = running.unsent.drain(..).map(|request| (request, None)).collect();
        let feeds = [Feed::Port, Feed::Log(Log::Inbox), Feed::Log(Log::Reports)].into_iter();
        let idle = feeds.filter(|&feed| running.calls.iter().all(|call| call.1 != Some(feed)));
        requests.extend(idle.map(|feed| (running.request_for(feed), Some(feed))));
        for (request, feed) in requests {
            let id = mesh.request(node, request.clone()).unwrap();
            running.watched.begin(id, &request);
            running.calls.push((id, feed, request));
        }
    }
}

impl Running {
    fn moment(&self, now_s: f64) -> Moment {
        Moment(((now_s + self.lead_s) * 1000.0) as u64)
    }

    fn request_for(&self, feed: Feed) -> Request {
        let wait = Duration::from_secs(60);
        let watch = |log| Watch { from: self.picture.vantages.get(&log).copied(), max_entries: 1000, wait };
        match feed {
            Feed::Port => on_port(PortRequest::Receive { max_messages: 4, waits: true }),
            Feed::Log(Log::Inbox) => Request::WatchInbox(watch(Log::Inbox)),
            Feed::Log(Log::Reports) => Request::WatchReports(watch(Log::Reports)),
        }
    }

    fn do_chores(&mut self, folder: &mut Folder, now_s: f64) {
        self.unsent.extend([Request::Status, Request::TakeHealth]);
        self.unsent.extend(self.picture.tasks.open().map(Request::Trace));
        for (name, drawing) in self.picture.layers_to_write() {
            assert!(drawing.content().is_some(), "a layer has not come whole");
            self.picture.layers.insert(name, drawing.digest);
        }
        self.picture.hearsay.take();
        self.picture.publish(self.moment(now_s));
        folder.rows.extend(self.picture.take_rows(Which::Changed).into_iter().map(|row| (row.name.clone(), row)));
        folder.clock = Some((self.lead_s, now_s));
    }

    /// Returns whether the node had news for the picture.
    fn learn(&mut self, id: RequestId, reply: &Reply, now: Moment) -> bool {
        let picture = &mut self.picture;
        let tasks = picture.tasks.counts();
        self.watched.end(id, reply, picture, now);
        match reply {
            Reply::Status(status) => self.exchange.survey(status, picture),
            Reply::PortMessages(messages) => {
                for message in messages {
                    let answer = self.exchange.handle(message, picture, now, |_| {}).expect("a post wrote it");
                    self.unsent.extend(answer.map(|answer| on_port(PortRequest::Send(answer))));
                }
                self.unsent
                    .push(on_port(PortRequest::Acknowledge(messages.iter().map(|message| message.id).collect())));
                return false;
            }
            Reply::InboxView(view) => {
                for (sighting, _) in &view.items {
                    if let Entry::Message(message) = &sighting.entry {
                        picture.hear(message, sighting.in_doubt, now);
                    }
                }
                picture.vantages.insert(Log::Inbox, view.next);
                return !view.items.is_empty();
            }
            Reply::ReportsView(view) => {
                view.items.iter().for_each(|(report, _)| picture.learn(report));
                picture.vantages.insert(Log::Reports, view.next);
            }
            Reply::Health(all) => {
                all.iter().for_each(|one| picture.nodes.hear_health(one.id, now.minus(one.age), &one.health));
                return !all.is_empty();
            }
            _ => {}
        }
        picture.tasks.counts() != tasks
    }
}

fn on_port(request: PortRequest) -> Request {
    Request::Port(Port::PICTURE, request)
}
