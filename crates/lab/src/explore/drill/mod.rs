//! A drill is a case whose traffic is orders to groups, their cancellations, and the devices' results.

mod check;
mod desk;
mod device;
mod held;
mod post;

use std::collections::BTreeSet;

use embermesh_bundle::NodeId;
use embermesh_radio::Mischief;
use embermesh_workload::Workload;

use self::device::Device;
use self::post::{Errand, Post};
use super::case::{Case, Twist};
use super::operator::Operator;
use crate::check::Findings;
use crate::faults::{self, Step};
use crate::sim::{Harness, Mesh};

/// The applications look at their clocks at least this often.
const TICK_S: f64 = 0.5;

/// The first node sends it.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct Order {
    pub at_s: f64,
    pub members: Vec<NodeId>,
    pub bytes: usize,
    pub lifetime_s: f64,
    pub cancel_s: Option<f64>,
    /// When its operator gives the same commands again.
    pub repeat_s: Option<f64>,
    /// It is ordered first, and the task waits for it.
    pub file: Option<File>,
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct File {
    pub bytes: usize,
    pub lifetime_s: f64,
    pub cancel_s: Option<f64>,
}

enum Turn {
    Fault(Step),
    Twist(Twist),
    Errand(Errand, usize),
    Heal,
}

struct Drill<'a> {
    case: &'a Case,
    orders: &'a [Order],
    harness: Harness,
    post: Post,
    operator: Operator,
    devices: Vec<Device>,
    shown_expired: BTreeSet<(usize, NodeId)>,
    findings: Findings,
}

/// `orders` are in order of time.
pub(super) fn play(case: &Case, orders: &[Order]) -> (Mesh, Findings) {
    // The faults are applied here, since some strike the post's shelf and the applications too.
    let mut harness = Harness::of(Workload { faults: Vec::new(), ..case.workload.clone() }, case.options);
    case.spoil_air(harness.mesh());
    let (nodes, seed) = (&case.workload.nodes, case.workload.seed);
    let post = Post::new(nodes[0].id, seed & 4 == 0);
    let devices = nodes[1..].iter().map(|node| Device::new(node.id, seed & 8 == 0, seed & 16 == 0)).collect();
    let (shown_expired, findings) = Default::default();
    let operator = Operator::new(&case.workload);
    let mut drill = Drill { case, orders, harness, post, operator, devices, shown_expired, findings };
    for (at_s, turn) in agenda(case, orders) {
        drill.run_until(at_s);
        drill.take(turn);
    }
    drill.run_until(case.settled_s);
    drill.check_end();
    drill.run_until(case.workload.duration_s);
    (drill.harness.into_mesh(), drill.findings)
}

fn agenda(case: &Case, orders: &[Order]) -> Vec<(f64, Turn)> {
    let mut agenda: Vec<_> =
        faults::steps(&case.workload.faults).into_iter().map(|step| (step.at_s, Turn::Fault(step))).collect();
    agenda.extend(case.twists.iter().map(|&(at_s, twist)| (at_s, Turn::Twist(twist))));
    for (number, order) in orders.iter().enumerate() {
        agenda.extend(order.file.map(|_| (order.at_s, Turn::Errand(Errand::SendFile, number))));
        agenda.push((order.at_s, Turn::Errand(Errand::Send, number)));
        agenda.extend(order.cancel_s.map(|at_s| (at_s, Turn::Errand(Errand::Cancel, number))));
        agenda.extend(order.repeat_s.map(|at_s| (at_s, Turn::Errand(Errand::Repeat, number))));
        let cancel_s = order.file.and_then(|file| file.cancel_s);
        agenda.extend(cancel_s.map(|at_s| (at_s, Turn::Errand(Errand::CancelFile, number))));
    }
    agenda.push((case.heal_s, Turn::Heal));
    agenda.sort_by(|one, other| one.0.total_cmp(&other.0));
    agenda
}

impl Drill<'_> {
    fn take(&mut self, turn: Turn) {
        match turn {
            Turn::Fault(Step { node, action, .. }) => {
                self.harness.act(node.0, [action]);
                if node == self.post.node {
                    self.post.suffer(action);
                }
            }
            Turn::Twist(Twist::FailWrite(node)) => self.harness.disk(node.0).fail_next_write(),
            Turn::Twist(Twist::FailSync(node)) => self.harness.disk(node.0).fail_next_sync(),
            Turn::Twist(twist) => unreachable!("a drill is drawn without {twist:?}"),
            Turn::Errand(errand, number) => self.post.errands.push_back((errand, number)),
            Turn::Heal => self.harness.mesh().airspace().set_mischief(Mischief::default()),
        }
    }

    fn run_until(&mut self, until_s: f64) {
        loop {
            let left_s = until_s - self.harness.mesh().now_s();
            self.harness.run_until(left_s.clamp(0.0, TICK_S), |harness| {
                self.post.work(harness, self.orders);
                self.devices.iter_mut().for_each(|device| device.work(harness));
                false
            });
            let post = &self.post;
            let sent_s = |task| match post.is_file_on_its_way(task) {
                // The operator leaves it alone, like one that is newer than every fault.
                true => Some(f64::INFINITY),
                false => post.tried_s.get(&(Errand::Send, post.order_of(task)?)).copied(),
            };
            self.operator.work(self.harness.mesh(), sent_s).unwrap();
            self.check_picture();
            if left_s <= TICK_S {
                return;
            }
        }
    }
}
