//! No timer ends a wait behind a lost disk, so each issuer has an operator, who cancels the tasks that its status names.
//!
//! It leaves alone what no loss can have touched, so that a needless wait still shows.

use std::collections::BTreeMap;

use embermesh_api::Request;
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_workload::Workload;

use crate::EventKind;
use crate::check::{Findings, Naming, Promise, Troubles};
use crate::sim::{Mesh, Stuck};

const LOOK_EVERY_S: f64 = 5.0;
/// Long enough for an application to settle a doubt, or an issuer to clear it.
const PATIENCE_S: f64 = 20.0;

pub struct Operator {
    troubles: Troubles,
    nodes: Vec<NodeId>,
    look_s: f64,
    named_since_s: BTreeMap<MessageId, f64>,
    /// When each was first cancelled.
    pub cancelled_s: BTreeMap<MessageId, f64>,
    pub namings: Vec<Naming>,
}

impl Operator {
    pub fn new(workload: &Workload) -> Self {
        let (troubles, (named_since_s, cancelled_s)) = (Troubles::new(&workload.faults), Default::default());
        let look_s = troubles.disk_losses.first().map_or(f64::INFINITY, |&(at_s, _)| at_s);
        Self {
            troubles,
            nodes: workload.nodes.iter().map(|node| node.id).collect(),
            look_s,
            named_since_s,
            cancelled_s,
            namings: Vec::new(),
        }
    }

    pub fn run_until(&mut self, mesh: &mut Mesh, until_s: f64) -> Result<(), Stuck> {
        while self.look_s < until_s {
            mesh.run_until(self.look_s)?;
            self.work(mesh, |_| None)?;
        }
        mesh.run_until(until_s)
    }

    /// `sent_s` says when a task that is not in the record was first tried, if that is known.
    pub fn work(&mut self, mesh: &mut Mesh, sent_s: impl Fn(MessageId) -> Option<f64>) -> Result<(), Stuck> {
        let now_s = mesh.now_s();
        if now_s < self.look_s - 1e-3 {
            return Ok(());
        }
        self.look_s = now_s + LOOK_EVERY_S;
        let statuses = self.nodes.iter().filter_map(|&node| Some(mesh.node(node)?.status()));
        let since_s = |task| (task, self.named_since_s.get(&task).copied().unwrap_or(now_s));
        self.named_since_s = statuses.flat_map(|status| status.blocking_tasks).map(since_s).collect();
        self.namings.extend(self.named_since_s.keys().map(|task| Naming {
            issuer: task.flow.source,
            device: task.flow.destination,
            during: now_s..self.look_s,
        }));
        for (&task, since_s) in self.named_since_s.iter_mut().filter(|(_, since_s)| **since_s + PATIENCE_S <= now_s) {
            let msg = mesh.log().ids_in(task.flow, task.seq..task.seq + 1).next().map(|(_, msg)| msg);
            let accepted = mesh
                .log()
                .events()
                .iter()
                .find(|event| msg.is_some() && event.msg == msg && event.kind == EventKind::Accepted);
            let sent_s = accepted.map(|event| event.value).or_else(|| sent_s(task)).unwrap_or(f64::NEG_INFINITY);
            if [task.flow.source, task.flow.destination]
                .into_iter()
                .all(|node| self.troubles.has_recovered(node, sent_s))
            {
                continue;
            }
            *since_s = now_s;
            self.cancelled_s.entry(task).or_insert(now_s);
            match msg {
                Some(msg) => mesh.cancel(msg)?,
                None => _ = mesh.request(task.flow.source, Request::Cancel(task))?,
            }
        }
        Ok(())
    }

    /// By now every wait has been named and ended, unless it is on an issuer that is gone for good.
    pub fn check_release(&self, mesh: &Mesh, findings: &mut Findings) {
        for (&id, node) in self.nodes.iter().filter_map(|id| Some((id, mesh.node(*id)?))) {
            let tasks = node.holdings().into_iter().filter(|one| one.flow.class == Class::Task);
            let mut here = tasks.filter(|one| one.flow.destination == id);
            if node.status().tasks_behind_a_gap > 0 && here.all(|one| mesh.node(one.flow.source).is_some()) {
                let example = || format!("node {id} has {:?}", node.holdings());
                findings.add(Promise::Settles, "tasks still wait, though all that was named is cancelled", example);
            }
        }
    }
}
