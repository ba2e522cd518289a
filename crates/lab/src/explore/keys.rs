//! Cases in which keys change: a newcomer is announced late, keys are rotated, and old or leaked ones are revoked.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_api::{Reply, Request};
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_trust::Ruling;
use embermesh_workload::{Message, Workload};
use serde::{Deserialize, Serialize};

pub(super) use self::draw::draw;
use super::operator::Operator;
use crate::check::{Findings, Inside, Promise, Troubles};
use crate::payload::Payload;
use crate::sim::{Mesh, Stuck};
use crate::{EventKind, Msg, Record, Script};

mod draw;

/// Longer than the slowest commit.
const REPLY_S: f64 = 1.0;
const PUBLISHING_TRIES: usize = 5;
/// No disk has so many of a body's random bytes by chance.
const TELLING_BYTES: usize = 32;

/// Node 0 stands for the posts' joint key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum KeyChange {
    /// The node restarts with its next keys.
    Rotate(NodeId),
    /// Its newest keys are published `at` some node.
    Announce { node: NodeId, at: NodeId },
    /// So is, after them, the revocation of all its earlier keys.
    Retire { node: NodeId, at: NodeId },
    /// Every node is told that its present keys are revoked. It gets its next at the heal.
    Leak(NodeId),
}

/// Whoever changes the keys, and sees to it at the heal that every decree is published.
#[derive(Default)]
pub(super) struct Locksmith {
    decrees: Vec<Ruling>,
    /// For each leaked key, the messages that could only be served under it until the heal.
    leaked: BTreeMap<NodeId, BTreeSet<Msg>>,
    pub findings: Findings,
}

impl Locksmith {
    pub fn change(
        &mut self,
        change: KeyChange,
        workload: &Workload,
        mesh: &mut Mesh,
        operator: &mut Operator,
    ) -> Result<(), Stuck> {
        let (ruling, at) = match change {
            KeyChange::Rotate(node) if self.leaked.contains_key(&node) => return Ok(()),
            KeyChange::Rotate(node) => return self.rotate(node, mesh),
            KeyChange::Leak(node) => return self.leak(node, workload, mesh, operator),
            KeyChange::Announce { node, at } => (Ruling::Announce(mesh.fleet().certificate(node)), at),
            KeyChange::Retire { node, at } => {
                let Some(up_to_generation) = mesh.fleet().certificate(node).generation.checked_sub(1) else {
                    return Ok(());
                };
                self.change(KeyChange::Announce { node, at }, workload, mesh, operator)?;
                (Ruling::Revoke { node, up_to_generation }, at)
            }
        };
        self.decrees.push(ruling.clone());
        mesh.request(at, Request::Publish(Box::new(mesh.fleet().decree(ruling)))).map(drop)
    }

    pub fn heal(&mut self, workload: &Workload, mesh: &mut Mesh, operator: &mut Operator) -> Result<(), Stuck> {
        for (node, barred) in std::mem::take(&mut self.leaked) {
            let delivered = mesh.log().events().iter().filter(|event| event.kind == EventKind::Delivered);
            for msg in delivered.filter_map(|event| event.msg).filter(|msg| barred.contains(msg)) {
                self.findings.add(Promise::Kept, "served under a revoked key", || format!("message {msg}"));
            }
            self.rotate(node, mesh)?;
        }
        self.decrees.extend(mesh.fleet().newcomer().map(Ruling::Announce));
        if self.decrees.is_empty() {
            return Ok(());
        }
        self.find_plain_text(workload, mesh);
        let places =
            workload.nodes.iter().map(|node| node.id).filter(|&node| mesh.node(node).is_some()).take(1).collect();
        for _ in 0..PUBLISHING_TRIES {
            if publish(&self.decrees, &places, mesh, operator)? {
                break;
            }
        }
        Ok(())
    }

    fn rotate(&mut self, node: NodeId, mesh: &mut Mesh) -> Result<(), Stuck> {
        mesh.rotate(node)?;
        self.decrees.push(Ruling::Announce(mesh.fleet().certificate(node)));
        Ok(())
    }

    fn leak(
        &mut self,
        node: NodeId,
        workload: &Workload,
        mesh: &mut Mesh,
        operator: &mut Operator,
    ) -> Result<(), Stuck> {
        let ruling = Ruling::Revoke { node, up_to_generation: mesh.fleet().certificate(node).generation };
        self.decrees.push(ruling.clone());
        let all_know = publish(&[ruling], &workload.nodes.iter().map(|node| node.id).collect(), mesh, operator)?;
        let served: BTreeSet<Msg> =
            mesh.log().ids().filter(|&(id, _)| mesh.may_have_served(id)).map(|(_, msg)| msg).collect();
        let checks_tags = node == NodeId::ANY_POST || workload.posts().contains(&node);
        let needs_it =
            |sent: &Message| sent.from == node || (sent.to == node && checks_tags && sent.kind != Class::Task);
        let barred =
            workload.messages().zip(0..).filter(|(sent, msg)| all_know && needs_it(sent) && !served.contains(msg));
        self.leaked.entry(node).or_default().extend(barred.map(|(_, msg)| msg));
        Ok(())
    }

    fn find_plain_text(&mut self, workload: &Workload, mesh: &Mesh) {
        let is_secret = |sent: &Message| sent.bytes >= TELLING_BYTES as u64 && sent.kind != Class::Alert;
        let secrets = workload.messages().zip(0..).filter(|(sent, _)| is_secret(sent));
        let secrets: BTreeMap<_, _> =
            secrets.map(|(sent, msg)| (Payload::of(workload.seed, msg).bytes(0, TELLING_BYTES), sent)).collect();
        for node in workload.nodes.iter().filter(|node| node.role != Role::Post).map(|node| node.id) {
            let (records, _) = super::damage::distinct_records(mesh.disk(node));
            let found =
                records.iter().flat_map(|one| one.windows(TELLING_BYTES)).filter_map(|bytes| secrets.get(bytes));
            for sent in found.filter(|sent| ![sent.from, sent.to].contains(&node)) {
                self.findings.add(Promise::Kept, "a relay holds plain text", || format!("node {node}: {sent:?}"));
            }
        }
    }
}

/// The checker excuses a message whose source lost its disk early. But a node that still has it must not let it go.
pub(super) fn check_last_copies(script: &Script, record: &Record, inside: &Inside, findings: &mut Findings) {
    let losses = Troubles::new(&script.workload.faults).disk_losses;
    for &(at_s, msg) in &inside.without_custodian {
        let sent = script.message(msg);
        let was_cancelled =
            record.events.iter().any(|event| (event.kind, event.msg) == (EventKind::Cancelled, Some(msg)));
        // A destination's new disk may give up what its old one could have served.
        let is_explained = |&(lost_s, node): &(f64, NodeId)| {
            (-REPLY_S..REPLY_S + inside.looks_apart_s).contains(&(at_s - lost_s))
                || (lost_s < at_s && script.destinations_of(msg).contains(&node))
        };
        let is_alive = sent.at_s + sent.lifetime_s > script.workload.duration_s && !was_cancelled;
        if sent.kind != Class::Task && is_alive && !losses.iter().any(is_explained) {
            findings
                .add(Promise::Kept, "its last copy was dropped", || format!("at {at_s:.3} s, message {msg}: {sent:?}"));
        }
    }
}

/// Returns whether each of the `places` has confirmed them all.
fn publish(
    rulings: &[Ruling],
    places: &BTreeSet<NodeId>,
    mesh: &mut Mesh,
    operator: &mut Operator,
) -> Result<bool, Stuck> {
    let mut requests = Vec::new();
    for (&at, ruling) in places.iter().flat_map(|at| rulings.iter().map(move |ruling| (at, ruling))) {
        requests.push(mesh.request(at, Request::Publish(Box::new(mesh.fleet().decree(ruling.clone()))))?);
    }
    operator.run_until(mesh, mesh.now_s() + REPLY_S)?;
    Ok(requests.into_iter().all(|id| matches!(mesh.take_reply(id), Some(Some(Reply::Done)))))
}
