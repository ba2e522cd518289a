//! One case of the search: playing it, and what is demanded at its end.

use std::collections::HashMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::status::Holding;
use embermesh_api::{Reply, Request};
use embermesh_bundle::{Class, Instant, NodeId, PIECE_BYTES};
use embermesh_radio::Mischief;
use embermesh_workload::{Contact, Fault, FaultKind, Traffic, Workload};
use serde::{Deserialize, Serialize};

use super::drill::{self, Order};
use super::keys::{self, KeyChange, Locksmith};
use super::operator::Operator;
use crate::check::{Findings, Inside, Promise, Troubles};
use crate::foreign::{ForeignPackets, Network};
use crate::sim::{Mesh, Options, Spotlight, Stuck};
use crate::{EventKind, Manners, Msg, Record, Script, Summary, after};

/// The end of each case, in which nothing but beacons and keep-alives may be on air.
pub(super) const QUIET_S: f64 = 60.0;
pub(super) const DAY_S: f64 = 86_400.0;
/// How long after an overload a mesh has to be as prompt as ever.
pub(super) const RECOVERY_S: f64 = 60.0;
const PROMPT_S: f64 = 30.0;
/// For each node, radios together. A carrier's beacons and its neighbours' answers take about half of this.
const QUIET_BYTES_A_SECOND: f64 = 1000.0;

#[derive(Clone, Debug)]
pub struct Case {
    pub workload: Workload,
    pub options: Options,
    /// From here on there are no faults, and the surviving nodes are connected.
    pub(super) heal_s: f64,
    /// By here every message has its outcome, and the stores are empty.
    pub(super) settled_s: f64,
    /// Lasts until the heal.
    pub(super) mischief: Mischief,
    /// In each, only `b` hears `a`.
    pub(super) one_way: Vec<Contact>,
    /// In order of time.
    pub(super) twists: Vec<(f64, Twist)>,
    pub(super) demand: Demand,
    /// If there are any, they take the place of the workload's traffic.
    pub(super) orders: Vec<Order>,
    /// Its messages are readings and not random bytes.
    pub(super) is_packable: bool,
}

/// How soon messages must arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Demand {
    /// By the end. The links or the disks are too slow for the 30 s promise.
    Eventually,
    Promptly,
    /// The 30 s promise, but counting from the heal, since the checker cannot see an overload.
    Recovery,
    /// The traffic is only news for the posts, which must agree on it within 30 s of the heal.
    Agreement,
    /// By the end, except for what damage has taken from a [lone source](super::lone_source).
    Salvage,
}

/// What a workload cannot express.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Twist {
    /// The first message of this row of traffic.
    Cancel {
        row: usize,
    },
    /// Its application becomes impolite.
    Meddle(NodeId, Manners),
    FailWrite(NodeId),
    FailSync(NodeId),
    /// It loses its power in the middle of a write or an erase, after so many more.
    CutPower {
        leaf: NodeId,
        writes: u64,
    },
    /// So many reads of its flash fail in a row, after so many more.
    FailReads {
        leaf: NodeId,
        after: u64,
        count: u64,
    },
    Keys(KeyChange),
    /// A few bytes of its store go bad.
    Spoil {
        node: NodeId,
        place: u32,
    },
    /// Whole pages go bad at a lone source.
    SpoilPages {
        place: u32,
        pages: usize,
    },
    /// Its application submits all of its messages again.
    RetryAll,
    FillDisk {
        node: NodeId,
        for_s: f64,
    },
    /// From now on, also after the heal, each datagram takes this much longer.
    Delay {
        least_ms: u64,
        most_ms: u64,
    },
    /// From now on, also after the heal, another network shares the air.
    Foreign(ForeignPackets),
    /// The whole mesh can receive only so much.
    Bottleneck {
        datagrams_per_s: f64,
        for_s: f64,
    },
}

/// A case that ran to its end.
pub struct Trial {
    pub script: Script,
    pub record: Record,
    pub summary: Summary,
    /// See [`Mesh::digest`].
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symptom {
    /// The same for every case that fails in this way.
    pub name: String,
    pub detail: String,
    pub harm: Harm,
}

// A case lasts until all should have come, so these are no mere delays.
const NO_POST: &str = "reached no post";
const NO_OUTCOME: &str = "neither delivered nor reported expired";
const NO_RECEIPT: &str = "no receipt by the end";

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// Something never came, or was untrue, out of order or wrongly refused, or a node failed.
    Wrong,
    NeedlessDoubt,
    /// Something was slow, or would not stop.
    Delay,
}

impl Case {
    /// Gives the healed mesh more time to settle.
    pub(super) fn prolong(&mut self, extra_s: f64) {
        let contacts = self.workload.contacts.iter_mut().chain(&mut self.one_way);
        contacts.filter(|it| it.end_s >= self.workload.duration_s).for_each(|contact| contact.end_s += extra_s);
        self.workload.duration_s += extra_s;
        self.settled_s += extra_s;
    }

    fn workload_with_bodies(&self) -> Workload {
        let bodies = if self.is_packable { super::packing::bodies(&self.workload) } else { Default::default() };
        Workload { bodies, ..self.workload.clone() }
    }

    pub(super) fn empty(options: Options) -> Self {
        let (workload, mischief, one_way, twists, orders) = Default::default();
        Self {
            workload,
            options,
            heal_s: 0.0,
            settled_s: 0.0,
            mischief,
            one_way,
            twists,
            demand: Demand::Eventually,
            orders,
            is_packable: false,
        }
    }

    /// Empty if the case passes. A panic in a node is a symptom.
    pub fn symptoms(&self) -> Vec<Symptom> {
        self.symptoms_and_digest().0
    }

    pub(super) fn symptoms_and_digest(&self) -> (Vec<Symptom>, u64) {
        let stuck = match catch_unwind(AssertUnwindSafe(|| self.play())) {
            Ok(Ok(trial)) => {
                let symptoms = trial.summary.failings().map(|one| Symptom {
                    name: one.what.to_owned(),
                    detail: one.examples[0].clone(),
                    harm: match one.promise {
                        _ if one.needless_doubt => Harm::NeedlessDoubt,
                        _ if [crate::check::OVER_DUTY, NO_POST, NO_OUTCOME, NO_RECEIPT].contains(&one.what) => {
                            Harm::Wrong
                        }
                        Promise::Prompt | Promise::Settles | Promise::Airtime => Harm::Delay,
                        _ => Harm::Wrong,
                    },
                });
                return (symptoms.collect(), trial.digest);
            }
            Ok(Err(stuck)) => stuck,
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
                Spotlight::stuck(format!("panicked: {}", text.unwrap_or_default()))
            }
        };
        (
            vec![Symptom {
                name: stuck.cause.replace(|c: char| c.is_ascii_digit(), ""),
                detail: stuck.to_string(),
                harm: Harm::Wrong,
            }],
            0,
        )
    }

    pub fn play(&self) -> Result<Trial, Stuck> {
        let (mut pieces_sent, mut namings) = (Vec::new(), None);
        let (mesh, mut findings) = if self.demand == Demand::Agreement {
            super::sharing::play(self)
        } else if self.demand == Demand::Salvage {
            super::lone_source::play(self)
        } else if self.orders.is_empty() {
            let mut mesh = Mesh::new(Arc::new(Script::new(self.workload_with_bodies())), self.options)?;
            let mut operator = Operator::new(&self.workload);
            let of_keys = self.storm(&mut mesh, &mut operator)?;
            let mut findings;
            (findings, pieces_sent) = self.settle(&mut mesh, &mut operator)?;
            findings.0.extend(of_keys.0);
            namings = Some(operator.namings);
            (mesh, findings)
        } else {
            drill::play(self, &self.orders)
        };
        let (script, digest) = (self.with_crashes(&mesh), mesh.digest());
        let (record, mut inside) = mesh.finish()?;
        inside.namings = namings;
        inside.demands_second_disks = self.options.demands_second_disks;
        let script = script.as_played(&record).into_owned();
        self.check_silence(&pieces_sent, &script, &record, &mut findings);
        // Posts that share never stop asking each other, and a lone source has its own check.
        if !matches!(self.demand, Demand::Agreement | Demand::Salvage) {
            self.check_outcomes(&script, &record, &inside, &mut findings);
        }
        inside.lacks_identity_keys = self.options.admits_old_releases;
        let changes_keys =
            self.options.newcomer.is_some() || self.twists.iter().any(|(_, twist)| matches!(twist, Twist::Keys(_)));
        if changes_keys {
            inside.keys_known_s =
                if self.demand == Demand::Recovery { self.heal_s + RECOVERY_S } else { self.settled_s };
            keys::check_last_copies(&script, &record, &inside, &mut findings);
        }
        inside.findings.0.extend(findings.0);

        let mut summary = Summary::new(&script, &record, Some(&inside));
        summary.verdicts.retain(|verdict| self.demand == Demand::Promptly || verdict.promise != Promise::Prompt);
        Ok(Trial { script, record, summary, digest })
    }

    /// A failed commit is a crash like any other, but only the run can say when it struck.
    pub(super) fn with_crashes(&self, mesh: &Mesh) -> Script {
        let crash = |&Spotlight { node, t_s }| Fault { at_s: t_s, node, kind: FaultKind::Kill, for_s: 0.0, value: 0.0 };
        let mut as_played = self.workload.clone();
        as_played.faults.extend(mesh.reopenings().iter().map(crash));
        if matches!(self.demand, Demand::Agreement | Demand::Salvage) {
            // The record's applications did not send it.
            as_played.traffic.iter_mut().for_each(|row| row.count = 0);
        }
        Script::new(as_played)
    }

    /// Roughly how much there is to read when it fails.
    pub(super) fn size(&self) -> usize {
        let Workload { nodes, faults, traffic, .. } = &self.workload;
        2 * (nodes.len() + faults.len() + self.twists.len()) + traffic.len() + self.orders.len()
    }

    pub(super) fn spoil_air(&self, mesh: &mut Mesh) {
        mesh.airspace().set_mischief(self.mischief);
        self.one_way.iter().for_each(|contact| mesh.airspace().add_contact(contact, true));
    }

    fn storm(&self, mesh: &mut Mesh, operator: &mut Operator) -> Result<Findings, Stuck> {
        self.spoil_air(mesh);
        let (mut agenda, mut locksmith) = (Vec::new(), Locksmith::default());
        for &(at_s, twist) in &self.twists {
            agenda.push((at_s, twist, true));
            if let Twist::FillDisk { for_s, .. } | Twist::Bottleneck { for_s, .. } = twist {
                agenda.push((at_s + for_s, twist, false));
            }
        }
        agenda.sort_by(|one, other| one.0.total_cmp(&other.0));
        for (at_s, twist, begins) in agenda {
            operator.run_until(mesh, at_s)?;
            tracing::info!(?twist, begins);
            match twist {
                Twist::Cancel { row } if self.workload.traffic[row].count > 0 => {
                    mesh.cancel(self.workload.traffic[..row].iter().map(|row| row.count as Msg).sum())?;
                }
                Twist::Cancel { .. } => {}
                Twist::Meddle(node, manners) => mesh.meddle(node, manners)?,
                Twist::Keys(change) => locksmith.change(change, &self.workload, mesh, operator)?,
                Twist::FailWrite(node) => mesh.disk(node).fail_next_write(),
                Twist::CutPower { leaf, writes } => {
                    mesh.with_flash(leaf, |it| it.cut_at = Some(it.changes + writes))?
                }
                Twist::FailReads { leaf, after, count } => {
                    mesh.with_flash(leaf, |it| it.failing_reads = it.reads + after..it.reads + after + count)?
                }
                Twist::FailSync(node) => mesh.disk(node).fail_next_sync(),
                Twist::Spoil { node, place } => super::damage::spoil(mesh.disk(node), node, place, &self.workload),
                Twist::SpoilPages { .. } | Twist::RetryAll => {
                    unreachable!("only a lone source is drawn with {twist:?}")
                }
                Twist::FillDisk { node, .. } => mesh.disk(node).set_size_limit(begins.then_some(0)),
                Twist::Delay { least_ms, most_ms } => {
                    mesh.airspace().set_extra_delay(Duration::from_millis(least_ms), Duration::from_millis(most_ms))
                }
                Twist::Foreign(packets) => {
                    mesh.airspace().share_with(Network::new(packets, self.workload.seed, after(Instant::ZERO, at_s)))
                }
                Twist::Bottleneck { datagrams_per_s, .. } => {
                    mesh.airspace().set_limit(begins.then_some(datagrams_per_s))
                }
            }
        }
        operator.run_until(mesh, self.heal_s)?;
        mesh.airspace().set_mischief(Mischief::default());
        locksmith.heal(&self.workload, mesh, operator)?;
        Ok(locksmith.findings)
    }

    pub(super) fn kept_its_disk(&self, node: NodeId) -> bool {
        keeps_its_disk(&self.workload, node)
    }

    /// Whether a lost disk may leave messages for this destination undelivered. A post that has burnt leaves the others.
    fn may_hold_up(&self, destination: NodeId) -> bool {
        if !(destination == NodeId::ANY_POST && self.workload.is_for_any_post) {
            return !self.kept_its_disk(destination);
        }
        !Troubles::new(&self.workload.faults).have_recovered(&self.workload.posts(), f64::NEG_INFINITY)
    }

    /// Also returns the pieces that each node sent in the last minute.
    fn settle(&self, mesh: &mut Mesh, operator: &mut Operator) -> Result<(Findings, Vec<u64>), Stuck> {
        let (quiet_s, mut findings) = (self.workload.duration_s - QUIET_S, Findings::default());
        if self.settled_s <= quiet_s {
            self.check_stores(mesh, operator, &mut findings)?;
        }
        operator.run_until(mesh, quiet_s)?;
        let before = self.pieces_sent(mesh)?;
        if self.settled_s > quiet_s {
            self.check_stores(mesh, operator, &mut findings)?;
        }
        operator.run_until(mesh, self.workload.duration_s)?;
        Ok((
            findings,
            before
                .into_iter()
                .zip(self.pieces_sent(mesh)?)
                .map(|(before, after)| after.saturating_sub(before))
                .collect(),
        ))
    }

    /// A source that is full of what a lost disk leaves stuck may still be accepting its application's backlog. Each node may pass that on once.
    fn check_silence(&self, pieces_sent: &[u64], script: &Script, record: &Record, findings: &mut Findings) {
        let since_s = self.workload.duration_s - QUIET_S - PROMPT_S;
        let accepted = record.events.iter().filter(|event| event.kind == EventKind::Accepted && event.t_s >= since_s);
        let is_stuck = |node| self.workload.traffic.iter().any(|row| row.from == node && self.may_hold_up(row.to));
        let accepted = accepted.filter(|event| is_stuck(event.node));
        let bytes = accepted.filter_map(|event| Some(script.message(event.msg?).bytes));
        let new_pieces: u64 = bytes.map(|bytes| bytes.div_ceil(PIECE_BYTES as u64)).sum();
        for (node, &sent) in self.workload.nodes.iter().zip(pieces_sent).filter(|(_, sent)| **sent > new_pieces) {
            let example = || format!("node {} sent {sent} pieces in the last minute", node.id);
            findings.add(Promise::Settles, "messages still on air", example);
        }
    }

    fn check_stores(&self, mesh: &mut Mesh, operator: &mut Operator, findings: &mut Findings) -> Result<(), Stuck> {
        operator.run_until(mesh, self.settled_s)?;
        operator.check_release(mesh, findings);
        let script = self.with_crashes(mesh);
        let troubles = Troubles::new(&script.workload.faults).with_clockless(&script.workload.leaves);
        // What is from before a lost disk may stay for good: in doubt, with nobody to take it, or as a part whose rest is gone.
        let may_stay = |holder: NodeId, Holding { flow, held, .. }: &Holding| {
            let is_newer = |(_, msg)| {
                let at_s = script.message(msg).at_s;
                let destinations = if flow.is_for_any_post() { script.posts() } else { &[flow.destination][..] };
                troubles.has_recovered(flow.source, at_s)
                    && troubles.have_recovered(destinations, at_s)
                    && !troubles.leaf_cannot_date(flow.source, flow.destination, at_s, false)
            };
            let has_pieces =
                |row: &Traffic| (row.from, row.kind) == (flow.source, flow.class) && row.bytes > PIECE_BYTES as u64;
            let may_lack_the_rest = flow.ends_at(holder, self.workload.nodes[script.index_of(holder)].role)
                || self.workload.traffic.iter().any(has_pieces);
            ((may_lack_the_rest && !self.kept_its_disk(flow.source)) || self.may_hold_up(flow.destination))
                && !held.iter().flat_map(|range| mesh.log().ids_in(*flow, range)).any(is_newer)
        };
        let running = || self.workload.nodes.iter().filter_map(|node| Some((node.id, mesh.node(node.id)?)));
        let is_a_file = |holding: &Holding| holding.flow.class == Class::Bulk && !holding.held.is_empty();
        // An issuer that has lost its disk cannot tell when all have its file, which then stays until it expires.
        let issuers_know = self.workload.traffic.iter().all(|row| row.group.is_none() || self.kept_its_disk(row.from));
        if issuers_know && !running().any(|(_, node)| node.holdings().iter().any(is_a_file)) {
            for (id, _) in running().filter(|(_, node)| node.status().store_use.group_files > 0) {
                findings.add(Promise::Settles, "a group's file is never freed", || format!("node {id}"));
            }
        }
        for node in self.workload.nodes.iter().map(|node| node.id) {
            let in_flash = mesh.leaf(node).into_iter().flat_map(|leaf| leaf.holdings());
            let in_flash = in_flash.map(|(flow, held)| Holding {
                flow,
                held: held.clone(),
                owed: held.clone(),
                copies: Default::default(),
            });
            for holding in mesh.node(node).map(|node| node.holdings()).unwrap_or_default().into_iter().chain(in_flash) {
                if !holding.held.is_empty() && !may_stay(node, &holding) {
                    let what =
                        if holding.owed.is_empty() { "a spare is never dropped" } else { "still owed at the end" };
                    findings.add(Promise::Settles, what, || format!("node {node}: {holding:?}"));
                }
            }
        }
        Ok(())
    }

    fn pieces_sent(&self, mesh: &mut Mesh) -> Result<Vec<u64>, Stuck> {
        let of_node = |node| {
            let id = mesh.request(node, Request::Status)?;
            Ok(if let Some(Some(Reply::Status(status))) = mesh.take_reply(id) {
                status.counters.pieces_sent
            } else {
                // A node that sleeps answers only once it has woken.
                mesh.node(node).map_or(0, |node| node.counters().pieces_sent)
            })
        };
        self.workload.nodes.iter().map(|node| node.id).map(of_node).collect()
    }

    fn check_outcomes(&self, script: &Script, record: &Record, inside: &Inside, findings: &mut Findings) {
        let (mut first_s, troubles) =
            (HashMap::new(), Troubles::new(&script.workload.faults).with_clockless(&script.workload.leaves));
        for event in record.events.iter().filter(|event| event.t_s <= self.settled_s) {
            first_s.entry((event.msg, event.kind as usize)).or_insert(event.t_s);
        }
        let when = |msg, kind: EventKind| first_s.get(&(Some(msg), kind as usize)).copied();
        let happened = |msg, kind| when(msg, kind).is_some();
        for (sent, msg) in script.workload.messages().zip(0..) {
            let destinations = script.destinations_of(msg);
            let accepted_s =
                when(msg, EventKind::Accepted).filter(|_| troubles.have_recovered(destinations, sent.at_s));
            let Some(accepted_s) = accepted_s else { continue };
            let example = || format!("message {msg}: {:?}", script.message(msg));
            if script.is_for_any_post(msg) && !happened(msg, EventKind::Delivered) {
                let is_alive = sent.at_s + sent.lifetime_s > self.settled_s && !happened(msg, EventKind::Cancelled);
                if is_alive && inside.without_custodian.iter().all(|&(_, lost)| lost != msg) {
                    findings.add(Promise::Settles, NO_POST, example);
                }
            }
            // A post that has burnt may have taken the only word of a message whose lifetime is over.
            let may_stay_overdue = destinations.iter().any(|&post| troubles.burnt_s(post).is_finite())
                && (happened(msg, EventKind::ReportOverdue) || happened(msg, EventKind::Cancelled));
            if may_stay_overdue || !troubles.has_recovered(sent.from, sent.at_s) {
                continue;
            }
            let due_s = accepted_s.max(self.heal_s + RECOVERY_S) + PROMPT_S;
            let is_late = when(msg, EventKind::Delivered).is_none_or(|delivered_s| delivered_s > due_s)
                && !happened(msg, EventKind::Cancelled);
            if self.demand == Demand::Recovery && is_late && accepted_s + sent.lifetime_s > due_s {
                findings.add(Promise::Settles, "no recovery from an overload", example);
            }
            let was_served = inside.served.as_ref().is_some_and(|served| served[msg as usize]);
            let lost_its_page =
                was_served && happened(msg, EventKind::Skipped) && happened(msg, EventKind::ReportInDoubt);
            let has_lapsed = happened(msg, EventKind::ReportOverdue);
            let is_undated = happened(msg, EventKind::ReportInDoubt)
                && destinations.iter().any(|&to| troubles.leaf_cannot_date(sent.from, to, sent.at_s, has_lapsed));
            if (lost_its_page || is_undated) && !happened(msg, EventKind::Delivered) {
                continue;
            }
            if !happened(msg, EventKind::Delivered) && !happened(msg, EventKind::ReportExpired) {
                findings.add(Promise::Settles, NO_OUTCOME, example);
            } else if matches!(sent.kind, Class::Task | Class::Bulk)
                && !happened(msg, EventKind::ReportDelivered)
                && !happened(msg, EventKind::ReportExpired)
            {
                findings.add(Promise::Settles, NO_RECEIPT, example);
            }
        }
        for node in &self.workload.nodes {
            let last = record.air.iter().filter(|row| f64::from(row.start_s) >= self.workload.duration_s - QUIET_S);
            let bytes: u64 = last.filter(|row| row.node == node.id).map(|row| row.sent_bytes).sum();
            if bytes as f64 > QUIET_BYTES_A_SECOND * QUIET_S {
                let example = || format!("node {} sent {bytes} bytes in the last minute", node.id);
                findings.add(Promise::Settles, "the air never goes quiet", example);
            }
        }
    }
}

/// One message, which lives for a day.
pub(super) fn once(at_s: f64, from: NodeId, to: NodeId, kind: Class, bytes: u64) -> Traffic {
    Traffic { at_s, from, to, kind, bytes, lifetime_s: DAY_S, count: 1, every_s: 0.0, group: None }
}

pub(super) fn keeps_its_disk(workload: &Workload, node: NodeId) -> bool {
    let loses = |kind| matches!(kind, FaultKind::Destroy | FaultKind::Wipe | FaultKind::Rollback);
    !workload.faults.iter().any(|fault| fault.node == node && loses(fault.kind))
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (workload, Options { commit_time, call_time, .. }) = (&self.workload, self.options);
        writeln!(
            f,
            "heals at {} s, ends at {} s; commits take {commit_time:?}, calls {call_time:?}",
            self.heal_s, workload.duration_s
        )?;
        if self.mischief != Mischief::default() {
            writeln!(f, "{:?}", self.mischief)?;
        }
        self.options.newcomer.iter().try_for_each(|node| writeln!(f, "node {node} is a newcomer"))?;
        for (radio, index) in workload.radios.iter().zip(0..) {
            writeln!(f, "radio {index}: {radio:?}")?;
        }
        for node in &workload.nodes {
            writeln!(
                f,
                "node {}: {}, radios {:?}, {} bytes",
                node.id,
                workload.kind_of(node),
                node.radios,
                node.storage_bytes
            )?;
        }

        let contact = |how: &str, Contact { start_s, end_s, a, b, radio, loss }: &Contact| {
            (*start_s, format!("{a} {how} {b} until {end_s} on radio {radio}, loss {loss}"))
        };
        let mut lines: Vec<(f64, String)> = workload.contacts.iter().map(|one| contact("meets", one)).collect();
        lines.extend(self.one_way.iter().map(|one| contact("is heard by", one)));
        lines.extend(workload.traffic.iter().filter(|row| row.count > 0).map(|row| {
            let what = format!("{} x {} of {} B, every {} s", row.count, row.kind, row.bytes, row.every_s);
            let unnamed = if workload.is_for_any_post { "any post" } else { "the best post" };
            let to = if row.to == Traffic::BEST_POST { unnamed.to_owned() } else { row.to.to_string() };
            (row.at_s, format!("{} sends {to} {what}, lifetime {} s", row.from, row.lifetime_s))
        }));
        lines.extend(workload.faults.iter().map(|fault| {
            (fault.at_s, format!("{}: {} for {} s, value {}", fault.node, fault.kind, fault.for_s, fault.value))
        }));
        lines.extend(self.twists.iter().map(|&(at_s, twist)| match twist {
            Twist::Cancel { row } => (at_s, format!("cancel the first message sent at {}", workload.traffic[row].at_s)),
            _ => (at_s, format!("{twist:?}")),
        }));
        lines.extend(self.orders.iter().map(|order| (order.at_s, format!("{order:?}"))));
        lines.sort_by(|one, other| one.0.total_cmp(&other.0));
        lines.iter().try_for_each(|(at_s, line)| writeln!(f, "{at_s:9.3} {line}"))
    }
}
