//! A few simulated nodes that a test scripts directly. Anything unexpected panics, and so fails the test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::status::{Holding, Status};
use embermesh_api::{Entry, Envelope, Outcome, Position, Read, Refusal, Reply, Report, Request, RequestId, Submission};
use embermesh_bundle::{Class, Instant, MessageId, NodeId, Role};
use embermesh_store::SimDisk;
use embermesh_workload::{Contact, Node, Radio, Traffic, Workload};

use super::{Mesh, Options};
use crate::faults::Action;
use crate::{Script, after};

/// Each node has an application that keeps a read waiting on its inbox and its reports, and acknowledges all it gets.
///
/// ```no_run
/// # use embermesh_bundle::{Class, Role};
/// # use embermesh_lab::sim::Harness;
/// let mut mesh = Harness::new(&[Role::Post, Role::Sensor]);
/// let id = mesh.send(2, 1, Class::Reading, b"41 C", 600.0).unwrap();
/// mesh.connect(1, 2);
/// mesh.run_for(90.0);
/// assert_eq!(mesh.delivered(1), [id]);
/// ```
pub struct Harness {
    mesh: Mesh,
    readers: BTreeMap<u32, Reader>,
}

#[derive(Default)]
struct Reader {
    stopped: bool,
    /// For the inbox, and for the reports.
    feeds: [Feed; 2],
    entries: Vec<Entry>,
    reports: Vec<Report>,
}

#[derive(Default)]
struct Feed {
    position: Option<Position>,
    call: Option<RequestId>,
}

impl Harness {
    /// Nodes numbered from 1, in no contact. Posts are issuers.
    pub fn new(roles: &[Role]) -> Self {
        Self::packing(Self::workload(roles), Options::default())
    }

    /// The same with nodes that pack nothing, for a test that depends on the sizes of its bodies.
    pub fn unpacked(roles: &[Role]) -> Self {
        Self::of(Self::workload(roles), Options::default())
    }

    /// What [`Self::new`] plays: one radio of 1 Mbit/s, and stores of 4 MB. Change it, and pass it to [`Self::of`].
    pub fn workload(roles: &[Role]) -> Workload {
        let node = |(&role, id)| Node { id: NodeId(id), role, radios: vec![0], storage_bytes: 4_000_000 };
        let nodes: Vec<Node> = roles.iter().zip(1..).map(node).collect();
        let no_tasks = |post: &Node| {
            let (from, to) = (post.id, post.id);
            Traffic {
                at_s: 0.0,
                from,
                to,
                kind: Class::Task,
                bytes: 0,
                lifetime_s: 1.0,
                count: 0,
                every_s: 0.0,
                group: None,
            }
        };
        Workload {
            seed: 1,
            radios: vec![Radio::ideal("field", 1_000_000, 5.0, 1200)],
            // A row of tasks, even an empty one, makes its sender an issuer.
            traffic: nodes.iter().filter(|node| node.role == Role::Post).map(no_tasks).collect(),
            nodes,
            ..Workload::default()
        }
    }

    /// The workload's contacts and faults are played, but not its traffic.
    ///
    /// Its nodes pack nothing, as if every body were random. So a test can fill a store or a link with any bytes.
    pub fn of(workload: Workload, mut options: Options) -> Self {
        options.tuning.packing = false;
        Self::packing(workload, options)
    }

    /// The same, with nodes that pack as `options` say.
    pub fn packing(mut workload: Workload, options: Options) -> Self {
        super::log_in_virtual_time(Vec::new()).unwrap();
        workload.traffic.iter_mut().for_each(|row| row.count = 0);
        let readers: BTreeMap<_, _> = workload.nodes.iter().map(|node| (node.id.0, Reader::default())).collect();
        let mut mesh = Mesh::enrol(Arc::new(Script::new(workload)), options).unwrap();
        readers.keys().for_each(|&node| mesh.act(NodeId(node), Action::StopApplication).unwrap());
        mesh.start().unwrap();
        Self { mesh, readers }
    }

    /// For whatever has no shortcut here.
    pub fn mesh(&mut self) -> &mut Mesh {
        &mut self.mesh
    }

    pub fn into_mesh(self) -> Mesh {
        self.mesh
    }

    /// On the first radio, without loss, until it is cut.
    pub fn connect(&mut self, a: u32, b: u32) {
        self.connect_with_loss(a, b, 0.0);
    }

    pub fn connect_with_loss(&mut self, a: u32, b: u32, loss: f64) {
        let contact =
            Contact { start_s: self.mesh.now_s(), end_s: f64::INFINITY, a: NodeId(a), b: NodeId(b), radio: 0, loss };
        self.mesh.airspace().add_contact(&contact, false);
    }

    pub fn cut(&mut self, a: u32, b: u32) {
        let now = after(Instant::ZERO, self.mesh.now_s());
        self.mesh.airspace().cut(now, 0, NodeId(a), NodeId(b));
    }

    /// Applies steps of a fault, such as `[Kill, LoseUnsynced, Start]`.
    pub fn act(&mut self, node: u32, actions: impl IntoIterator<Item = Action>) {
        for action in actions {
            if let Action::StopApplication | Action::StartApplication = action {
                let reader = self.readers.get_mut(&node).unwrap();
                reader.stopped = action == Action::StopApplication;
                for call in reader.feeds.iter_mut().filter_map(|feed| feed.call.take()) {
                    self.mesh.request(NodeId(node), Request::HangUp(call)).unwrap();
                }
            } else {
                self.mesh.act(NodeId(node), action).unwrap();
            }
        }
    }

    pub fn run_for(&mut self, seconds: f64) {
        self.run_until(seconds, |_| false);
    }

    /// Runs until `done`, which is asked after every event, and returns whether that came within `most_s`.
    pub fn run_until(&mut self, most_s: f64, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let limit_s = self.mesh.now_s() + most_s;
        loop {
            self.read();
            if done(self) {
                return true;
            }
            if !self.mesh.step(limit_s).unwrap() {
                return false;
            }
        }
    }

    /// Runs until the node replies.
    pub fn call(&mut self, node: u32, request: Request) -> Reply {
        let id = self.mesh.request(NodeId(node), request).unwrap();
        let mut reply = None;
        self.run_until(3600.0, |harness| {
            reply = harness.mesh.take_reply(id);
            reply.is_some()
        });
        reply.expect("the node never replied").expect("the node is stopped")
    }

    /// Submits one message with no key, asking for a receipt.
    pub fn send(
        &mut self,
        from: u32,
        to: u32,
        class: Class,
        body: &[u8],
        lifetime_s: f64,
    ) -> Result<MessageId, Refusal> {
        let lifetime = Duration::from_secs_f64(lifetime_s);
        let envelope = Envelope {
            to: NodeId(to).into(),
            class,
            lifetime,
            key: None,
            booking: None,
            receipt: true,
            age: Duration::ZERO,
            may_be_older: false,
        };
        match self.call(from, Request::Submit(vec![Submission { envelope, body: body.to_vec() }])) {
            Reply::Submitted(mut results) => results.remove(0).map(|accepted| accepted.id),
            other => panic!("a submit was answered with {other:?}"),
        }
    }

    pub fn status(&mut self, node: u32) -> Status {
        match self.call(node, Request::Status) {
            Reply::Status(status) => *status,
            other => panic!("a request for status was answered with {other:?}"),
        }
    }

    /// Everything that the node's application has been handed, in order. Large bodies are not fetched.
    pub fn inbox(&self, node: u32) -> &[Entry] {
        &self.readers[&node].entries
    }

    pub fn delivered(&self, node: u32) -> Vec<MessageId> {
        let id = |entry: &Entry| if let Entry::Message(delivery) = entry { Some(delivery.id) } else { None };
        self.inbox(node).iter().filter_map(id).collect()
    }

    pub fn reports(&self, node: u32) -> &[Report] {
        &self.readers[&node].reports
    }

    /// What the source has been told about a message, in order. As the manual says, a warning that may be outdated counts
    /// only if there has been no final report. It keeps its mark, so that a needless one fails a test.
    pub fn outcomes(&self, id: MessageId) -> Vec<Outcome> {
        let reports = self.reports(id.flow.source.0).iter();
        reports.filter(|report| report.id == id).fold(Vec::new(), |mut told, report| {
            let has_ended = told.iter().any(|one| matches!(one, Outcome::Delivered | Outcome::Expired));
            if !(has_ended && matches!(report.outcome, Outcome::MayBeOutdated(_))) {
                told.push(report.outcome.clone());
            }
            told
        })
    }

    pub fn holdings(&self, node: u32) -> Vec<Holding> {
        self.mesh.node(NodeId(node)).expect("the node is stopped").holdings()
    }

    /// For disk faults. A node whose commit fails is reopened at once, as by the daemon.
    pub fn disk(&self, node: u32) -> &SimDisk {
        self.mesh.disk(NodeId(node))
    }

    fn read(&mut self) {
        for (&node, reader) in self.readers.iter_mut().filter(|(_, reader)| !reader.stopped) {
            let requests: [fn(Read) -> Request; 2] = [Request::ReadInbox, Request::ReadReports];
            for (feed, request) in reader.feeds.iter_mut().zip(requests) {
                while self.mesh.node(NodeId(node)).is_some() {
                    let read = Read { from: feed.position, max_entries: 1024, wait: Duration::from_secs(60) };
                    let call = feed.call.get_or_insert_with(|| self.mesh.request(NodeId(node), request(read)).unwrap());
                    let Some(reply) = self.mesh.take_reply(*call) else { break };
                    feed.call = None;
                    match reply {
                        Some(Reply::Inbox(page)) => {
                            feed.position = Some(page.next);
                            reader.entries.extend(page.items.into_iter().map(|(entry, _)| entry));
                        }
                        Some(Reply::Reports(page)) => {
                            feed.position = Some(page.next);
                            reader.reports.extend(page.items.into_iter().map(|(report, _)| report));
                        }
                        Some(other) => panic!("a read was answered with {other:?}"),
                        None => {}
                    }
                }
            }
        }
    }
}
