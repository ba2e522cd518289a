//! An agent on a simulated disk and clock, and bundles to feed it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::{Booking, Delivery, Submission};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Now, Wire};
use embermesh_gateway::Settings;
use embermesh_gateway::agent::{Agent, Rejection, Sender, Transferred};
use embermesh_gateway::bp::{Bundle, CreationTimestamp, Eid, Id};
use embermesh_gateway::settings::SettingsError;
use embermesh_store::{LogStore, SimDisk, Store};
use hardy_bpv7::status_report::{AdministrativeRecord, BundleStatusReport};

pub const NODE: NodeId = NodeId(9);
pub const BOOKING: &str = "41-1-reading-00c0ffee1234-7.5.04d588cb41b8022d6b49d20069a0e02d";
pub const SECOND: Duration = Duration::from_secs(1);
pub const HOUR: Duration = Duration::from_secs(3600);

/// Node 9 has the peers 100 and 200, and another gateway on node 20 reaches 300.
pub fn settings_text(top: &str, first_peer: &str, second_peer: &str) -> String {
    format!(
        r#"
        socket = "api.sock"
        spool = "spool"
        listen = "127.0.0.1:0"
        mesh = ["ipn:1-50"]
        gateways = [{{ node = 20, reaches = ["ipn:300"] }}]
        export = {{ to = "ipn:100.7", alert = "ipn:100.8" }}
        {top}
        [[peers]]
        id = "ipn:100.0"
        accept_from = ["127.0.0.1"]
        plaintext = true
        {first_peer}
        [[peers]]
        id = "ipn:200.0"
        accept_from = ["127.0.0.1"]
        plaintext = true
        {second_peer}
        "#
    )
}

pub fn load(text: &str, secrets: &[(&str, &str)]) -> Result<Settings, SettingsError> {
    let folder = tempfile::tempdir().unwrap();
    for (name, content) in [("gateway.toml", text)].iter().chain(secrets) {
        fs::write(folder.path().join(name), content).unwrap();
        fs::set_permissions(folder.path().join(name), fs::Permissions::from_mode(0o600)).unwrap();
    }
    Settings::load(&folder.path().join("gateway.toml"))
}

pub fn store(disk: &SimDisk, settings: &Settings) -> Box<dyn Store> {
    Box::new(LogStore::open(disk.clone(), settings.spool_bytes).unwrap())
}

pub fn eid(text: &str) -> Eid {
    text.parse().unwrap()
}

pub fn bundle(from: &str, to: &str, number: u64, payload: &[u8]) -> Bundle {
    let id = Id { source: eid(from), timestamp: CreationTimestamp::from_parts(None, number), fragment_info: None };
    let mut bundle = Bundle::new(id, eid(to), eid(from), HOUR, payload.to_vec());
    bundle.set_age(Duration::ZERO);
    bundle
}

pub fn payload(len: usize) -> Vec<u8> {
    (0..len).map(|index| (index % 251) as u8).collect()
}

pub fn message_id(source: u32, destination: u32, class: Class, seq: u64) -> MessageId {
    let flow = FlowId { destination: NodeId(destination), source: NodeId(source), class, epoch: Epoch::new(1) };
    MessageId { flow, seq }
}

/// In the form of [`BOOKING`], which ends in a checksum.
pub fn booking_of(id: MessageId) -> Booking {
    let digest = blake3::hash(&((id, 5u64), ([0u8; 8], 0u32)).to_bytes());
    let checksum = u32::from_be_bytes(std::array::from_fn(|index| digest.as_bytes()[index]));
    format!("{id}.5.{checksum:032x}").parse().unwrap()
}

pub fn delivery(class: Class, seq: u64, len: usize) -> Delivery {
    Delivery {
        id: message_id(41, NODE.0, class, seq),
        len: len as u64,
        body: None,
        hops: 3,
        lifetime: if class == Class::Task { 600 * SECOND } else { 720 * HOUR },
        later_start: None,
        source_date_s: None,
        prior_age: None,
        name: None,
        health: None,
        age: Duration::from_secs(5),
        may_be_older: false,
    }
}

pub fn joined(mut fragments: Vec<Bundle>) -> Vec<u8> {
    fragments.sort_by_key(|fragment| fragment.span().unwrap().0.start);
    embermesh_gateway::bp::fragments::join(fragments.into_iter()).unwrap().payload.data
}

pub fn status_report(bundle: &Bundle) -> BundleStatusReport {
    assert!(bundle.primary.flags.is_admin_record);
    let AdministrativeRecord::BundleStatusReport(report) = hardy_cbor::decode::parse(&bundle.payload.data).unwrap();
    report
}

pub struct Rig {
    pub agent: Agent,
    pub now: Now,
    node: NodeId,
    settings: Arc<Settings>,
    pub disk: SimDisk,
    starts: u64,
    pub submitted: u64,
    /// Unlike the agent's clocks, this is always right.
    elapsed: Duration,
    inbox: Vec<InboxEntry>,
}

/// A message that the node holds, or one part of it.
struct InboxEntry {
    message: Delivery,
    came_at: Duration,
    offset: u64,
    part: Vec<u8>,
}

impl Rig {
    pub fn new(top: &str, first_peer: &str, second_peer: &str) -> Self {
        Self::with(load(&settings_text(top, first_peer, second_peer), &[]).unwrap())
    }

    pub fn with(settings: Settings) -> Self {
        Self::at(NODE, settings)
    }

    pub fn at(node: NodeId, settings: Settings) -> Self {
        let (settings, disk) = (Arc::new(settings), SimDisk::new());
        let now = Now { mono: Instant::ZERO, wall_ms: 1_800_000_000_000 };
        let agent = Agent::open(settings.clone(), node, store(&disk, &settings), now, 0);
        Self { agent, now, node, settings, disk, starts: 0, submitted: 0, elapsed: Duration::ZERO, inbox: Vec::new() }
    }

    pub fn restart_with(&mut self, settings: Settings) {
        self.settings = Arc::new(settings);
        self.lose_power();
    }

    /// The node then shows the agent what it still holds.
    pub fn lose_power(&mut self) {
        self.lose_power_unseen();
        for InboxEntry { message, came_at, offset, part } in &self.inbox {
            let message = Delivery { age: message.age + (self.elapsed - *came_at), ..message.clone() };
            let may_be_a_bundle = self.agent.may_be_a_bundle(message.id);
            if message.age < message.lifetime
                && !(may_be_a_bundle && self.agent.receive_from_gateway(&message, part).is_some())
            {
                self.agent.export(&message, *offset, part.clone()).ok();
            }
        }
        self.agent.handle_end_of_inbox();
    }

    pub fn export(&mut self, message: &Delivery, offset: u64, part: Vec<u8>) -> Result<(), Rejection> {
        self.agent.export(message, offset, part.clone())?;
        self.inbox.push(InboxEntry { message: message.clone(), came_at: self.elapsed, offset, part });
        Ok(())
    }

    /// Plays a node that shows the agent a bundle from another gateway. Returns the message's id.
    pub fn carry(&mut self, body: &[u8], age: Duration, lifetime: Duration) -> MessageId {
        assert!(age < lifetime, "it has expired in the mesh");
        self.submitted += 1;
        let id = message_id(self.settings.gateways[0].node.0, self.node.0, Class::Reading, self.submitted);
        let message = Delivery { id, age, lifetime, ..delivery(Class::Reading, 0, body.len()) };
        assert_eq!(self.agent.receive_from_gateway(&message, body), Some(true));
        self.inbox.push(InboxEntry { message, came_at: self.elapsed, offset: 0, part: body.to_vec() });
        self.wait(Duration::ZERO);
        id
    }

    /// Plays a node that is acknowledged all that has been passed on.
    pub fn acknowledged(&mut self) -> Vec<MessageId> {
        let ids: Vec<_> = self.agent.passed_on().map(|message| message.id).collect();
        ids.iter().for_each(|&id| self.agent.handle_acknowledged(id));
        self.inbox.retain(|entry| !ids.contains(&entry.message.id));
        ids
    }

    /// Whether the agent would tell its node that a message which has ended never left.
    pub fn disclaims(&mut self, message: MessageId) -> bool {
        self.agent.handle_end(message) && self.agent.withdraw(message)
    }

    pub fn lose_power_unseen(&mut self) {
        self.starts += 1;
        self.disk.power_loss(self.starts);
        self.agent = Agent::open(
            self.settings.clone(),
            self.node,
            store(&self.disk, &self.settings),
            self.now,
            self.starts << 40,
        );
    }

    pub fn stay_off(&mut self, span: Duration) {
        self.now.wall_ms += span.as_millis() as i64;
        self.elapsed += span;
        self.lose_power();
    }

    /// Lets time pass, then commits.
    pub fn wait(&mut self, span: Duration) {
        self.now = Now { mono: self.now.mono + span, wall_ms: self.now.wall_ms + span.as_millis() as i64 };
        self.elapsed += span;
        self.agent.set_time(self.now);
        self.agent.handle_timeout();
        while self.agent.wants_commit() {
            let done = self.agent.begin_commit().run();
            self.agent.end_commit(done).unwrap();
        }
    }

    pub fn receive(&mut self, peer: usize, bundle: &Bundle) -> Result<(), Rejection> {
        self.agent.receive(Sender::Peer(peer), &bundle.encode()).map(drop)
    }

    /// Commits, and plays a peer that acknowledges every transfer.
    pub fn sent_to(&mut self, peer: usize) -> Vec<Bundle> {
        self.sent_within(peer, usize::MAX)
    }

    pub fn sent_within(&mut self, peer: usize, limit_bytes: usize) -> Vec<Bundle> {
        self.wait(Duration::ZERO);
        std::iter::from_fn(|| self.offer(peer, limit_bytes, Transferred::Acknowledged)).collect()
    }

    /// Commits, and plays a peer that answers the next transfer so.
    pub fn offer(&mut self, peer: usize, limit_bytes: usize, how: Transferred) -> Option<Bundle> {
        // A bundle's parts wait for the disk.
        let outgoing = self.agent.next_for_peer(peer, limit_bytes).or_else(|| {
            (0..3).find_map(|_| {
                self.wait(Duration::ZERO);
                self.agent.next_for_peer(peer, limit_bytes)
            })
        })?;
        assert!(outgoing.bytes.len() <= limit_bytes);
        self.agent.transferred(peer, outgoing.ticket, how);
        Some(Bundle::decode(&outgoing.bytes).unwrap())
    }

    /// Commits, and plays a node that accepts every message.
    pub fn sent_to_mesh(&mut self) -> Vec<(MessageId, Submission)> {
        self.wait(Duration::ZERO);
        let mut sent = Vec::new();
        while let batch @ [_, ..] = &self.agent.next_for_mesh()[..] {
            for (ticket, submission) in batch {
                self.submitted += 1;
                let id = message_id(
                    NODE.0,
                    submission.envelope.to.destination().unwrap().0,
                    submission.envelope.class,
                    self.submitted,
                );
                self.agent.submitted([(*ticket, Ok(id))]);
                sent.push((id, submission.clone()));
            }
        }
        sent
    }

    pub fn bodies_sent_to_mesh(&mut self) -> Vec<Vec<u8>> {
        self.sent_to_mesh().into_iter().map(|(_, submission)| submission.body).collect()
    }
}
