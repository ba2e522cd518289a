use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;

use embermesh_bundle::{NodeId, Role};
use serde::Deserialize;
use toml::Spanned;

use super::{BODIES, CONTACTS, FAULTS, NODES, PLANS, SCENE, SETTINGS, Sheet, TARGETS, TRAFFIC};
use crate::groups::{Grouping, odd_body};
use crate::leaves::Kind;
use crate::model::{radio_index, within};
use crate::source::Source;
use crate::unnamed::Unnamed;
use crate::{
    Bodies, Contact, Error, Fault, FaultKind, Node, PlannedVisit, Power, Radio, Row, Scene, Table, Target, Traffic,
    Workload, limits,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    duration_s: Spanned<f64>,
    #[serde(default)]
    seed: u64,
    #[serde(default)]
    capacity_bound: bool,
    caveat: Option<String>,
    wake_every_s: Option<Spanned<f64>>,
    power: Option<Spanned<Power>>,
    radios: BTreeMap<String, Spanned<RadioSettings>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RadioSettings {
    rate_bps: u64,
    delay_ms: f64,
    mtu: usize,
    #[serde(default)]
    shared: bool,
    #[serde(default)]
    overhead_us: f64,
    #[serde(default)]
    loss_by_length: bool,
    #[serde(default = "Radio::usual_queue_ms")]
    queue_ms: f64,
    told_bps: Option<u64>,
    #[serde(default)]
    collisions: bool,
    #[serde(default = "Radio::no_duty_cycle")]
    duty_cycle: f64,
    #[serde(default)]
    metered: bool,
    #[serde(default)]
    jitter_ms: f64,
}

impl Workload {
    pub(crate) fn read_folder(folder: &Path) -> Result<Self, Error> {
        let open = |sheet: Sheet| Table::open(&folder.join(sheet.file), sheet.columns);
        let settings = read_settings(&Source::read(&folder.join(SETTINGS))?)?;
        let (nodes, leaves) = read_nodes(&open(NODES)?, &settings.radios)?;
        if nodes.is_empty() {
            return Err(Error::in_file(&folder.join(NODES.file), "lists no nodes"));
        }
        let roster = Roster { radios: &settings.radios, nodes: nodes.iter().map(|node| (node.id, node)).collect() };
        let contacts = open(CONTACTS)?.rows(|row| roster.contact(row))?;
        let (mut messages, mut grouping) = (limits::MESSAGES, Grouping::default());
        let mut unnamed = Unnamed::default();
        let traffic = open(TRAFFIC)?.rows(|row| {
            let traffic = roster.traffic(row, &mut unnamed)?;
            messages.spend(traffic.count as usize).map_err(|cause| row.error(cause))?;
            grouping.place(traffic, row.optional("group")).map_err(|cause| row.error(cause))
        })?;
        let bodies = read_bodies(&folder.join(BODIES), &traffic)?;
        let faults = open(FAULTS)?.rows(|row| roster.fault(row))?;
        let has_plans = folder.join(PLANS.file).exists();
        let plans = if has_plans { open(PLANS)?.rows(|row| roster.planned_visit(row))? } else { Vec::new() };
        let has_targets = folder.join(TARGETS.file).exists();
        let targets = if has_targets { open(TARGETS)?.rows(|row| roster.target(row, &traffic))? } else { Vec::new() };
        let scene = read_scene(&folder.join(SCENE))?;
        let is_for_any_post = unnamed.is_for_any_post();
        let workload = Self {
            nodes,
            leaves,
            contacts,
            traffic,
            is_for_any_post,
            bodies,
            faults,
            plans,
            targets,
            scene,
            ..settings
        };
        workload.with_leaves_checked(folder)
    }
}

fn read_settings(source: &Source) -> Result<Workload, Error> {
    let Settings { duration_s, seed, capacity_bound, caveat, wake_every_s, power, radios } = source.parse_toml()?;
    let power = source.power(power.as_ref())?;
    let wake_every_s = source.wake_every_s(wake_every_s.as_ref())?;
    within("duration_s", *duration_s.get_ref(), 0.001, limits::SECONDS)
        .map_err(|cause| source.error_at(duration_s.span().start, cause))?;
    let radios = radios.into_iter().map(|(name, settings)| {
        let &RadioSettings {
            rate_bps,
            delay_ms,
            mtu,
            shared,
            overhead_us,
            loss_by_length,
            queue_ms,
            told_bps,
            collisions,
            duty_cycle,
            metered,
            jitter_ms,
        } = settings.get_ref();
        let radio = Radio {
            name,
            rate_bps,
            delay_ms,
            mtu,
            shared,
            overhead_us,
            loss_by_length,
            queue_ms,
            told_bps,
            collisions,
            duty_cycle,
            metered,
            jitter_ms,
        };
        radio.check().map_err(|cause| source.error_at(settings.span().start, cause))?;
        Ok(radio)
    });
    let radios = radios.collect::<Result<_, Error>>()?;
    Ok(Workload {
        duration_s: duration_s.into_inner(),
        seed,
        capacity_bound,
        caveat,
        power,
        wake_every_s,
        radios,
        ..Workload::default()
    })
}

/// All the nodes, and which of them are leaves.
fn read_nodes(table: &Table, known_radios: &[Radio]) -> Result<(Vec<Node>, BTreeSet<NodeId>), Error> {
    let (mut seen, mut leaves) = (HashSet::new(), BTreeSet::new());
    let nodes = table.rows(|row| {
        let id = row.node("node")?;
        if !seen.insert(id) {
            return Err(row.error(format!("node {id} is listed twice")));
        }
        let mut radios = Vec::new();
        let names = row.text("radios")?.split(|c: char| c.is_whitespace() || c == ',' || c == ';');
        for name in names.filter(|name| !name.is_empty()) {
            let radio = radio_index(known_radios, name).map_err(|cause| row.error(cause))?;
            if !radios.contains(&radio) {
                radios.push(radio);
            }
        }
        let Kind { role, is_leaf } = row.parse("role")?;
        leaves.extend(is_leaf.then_some(id));
        Ok(Node { id, role, radios, storage_bytes: row.whole("storage_bytes")? })
    })?;
    Ok((nodes, leaves))
}

fn read_bodies(path: &Path, traffic: &[Traffic]) -> Result<Bodies, Error> {
    let messages: u64 = traffic.iter().map(|row| row.count).sum();
    let bodies = if path.exists() { Bodies::read(&Source::read(path)?)? } else { Bodies::default() };
    if let Some((extra, _)) = bodies.iter().find(|&(number, _)| number as u64 >= messages) {
        return Err(Error::at_line(path, extra + 1, format!("{} has only {messages} messages", TRAFFIC.file)));
    }
    if let Some(odd) = odd_body(traffic, &bodies) {
        return Err(Error::at_line(path, odd + 1, "the messages of a group must all have the same body"));
    }
    Ok(bodies)
}

fn read_scene(path: &Path) -> Result<Option<Scene>, Error> {
    if !path.exists() {
        return Ok(None);
    }
    serde_json::from_str(&Source::read(path)?.text).map_err(|cause| Error::at_line(path, cause.line(), cause))
}

/// What the rows of the other tables may refer to.
struct Roster<'a> {
    radios: &'a [Radio],
    nodes: HashMap<NodeId, &'a Node>,
}

impl Roster<'_> {
    fn node(&self, row: &Row, column: &str) -> Result<&Node, Error> {
        let id = row.node(column)?;
        self.nodes.get(&id).copied().ok_or_else(|| row.error(format!("`{column}`: node {id} is not in {}", NODES.file)))
    }

    fn contact(&self, row: &Row) -> Result<Contact, Error> {
        let (a, b) = (self.node(row, "a")?, self.node(row, "b")?);
        let radio = radio_index(self.radios, row.text("radio")?).map_err(|cause| row.error(cause))?;
        if let Some(deaf) = [a, b].into_iter().find(|node| !node.radios.contains(&radio)) {
            return Err(row.error(format!("node {} has no {:?} radio", deaf.id, self.radios[radio].name)));
        }
        let (start_s, end_s, loss) = (row.number("start_s")?, row.number("end_s")?, row.number("loss")?);
        let contact = Contact { start_s, end_s, a: a.id, b: b.id, radio, loss };
        contact.check().map_err(|cause| row.error(cause))?;
        Ok(contact)
    }

    fn traffic(&self, row: &Row, unnamed: &mut Unnamed) -> Result<Traffic, Error> {
        let count = row.whole("count")?;
        let &Node { id: from, role, .. } = self.node(row, "from")?;
        let to = match Unnamed::name(row.text("to")?) {
            None => self.node(row, "to")?.id,
            Some(_) if self.nodes.values().any(|node| node.role == Role::Post && node.id != from) => Traffic::BEST_POST,
            Some(to) => return Err(row.error(format!("`to` is {to}, but node {from} has no post to choose"))),
        };
        let traffic = Traffic {
            at_s: row.number("at_s")?,
            from,
            to,
            kind: row.parse("kind")?,
            bytes: row.whole("bytes")?,
            lifetime_s: row.number("lifetime_s")?,
            count,
            every_s: number_if_needed(row, "every_s", count > 1)?,
            group: None,
        };
        unnamed.check(row.text("to")?, traffic.kind, role).map_err(|cause| row.error(cause))?;
        traffic.check().map_err(|cause| row.error(cause))?;
        Ok(traffic)
    }

    fn planned_visit(&self, row: &Row) -> Result<PlannedVisit, Error> {
        let (by, carrier, post) = (self.node(row, "by")?, self.node(row, "carrier")?, self.node(row, "post")?);
        if by.role != Role::Post || post.role != Role::Post || !carrier.role.is_carrier() {
            return Err(row.error("`by` and `post` must be posts, and `carrier` a drone or a truck"));
        }
        let (at_s, from_s, until_s) = (row.number("at_s")?, row.number("from_s")?, row.number("until_s")?);
        let visit = PlannedVisit { at_s, by: by.id, carrier: carrier.id, post: post.id, from_s, until_s };
        visit.check().map_err(|cause| row.error(cause))?;
        Ok(visit)
    }

    fn target(&self, row: &Row, traffic: &[Traffic]) -> Result<Target, Error> {
        let target = Target {
            name: row.optional("name").unwrap_or_default().to_owned(),
            kind: row.parse("kind")?,
            from: self.list(row, "from")?,
            to: self.list(row, "to")?,
            percent: row.number("percent")?,
            within_s: row.number("within_s")?,
        };
        target.check(traffic).map_err(|cause| row.error(cause))?;
        Ok(target)
    }

    /// Node numbers with spaces between them, put in order.
    fn list(&self, row: &Row, column: &str) -> Result<Vec<NodeId>, Error> {
        let node = |word: &str| {
            let known = word.parse().ok().map(NodeId).filter(|id| self.nodes.contains_key(id));
            known.ok_or_else(|| row.error(format!("`{column}`: {word:?} is not a node in {}", NODES.file)))
        };
        let words = row.optional(column).unwrap_or_default().split_whitespace();
        let mut nodes = words.map(node).collect::<Result<Vec<_>, _>>()?;
        nodes.sort_unstable();
        Ok(nodes)
    }

    fn fault(&self, row: &Row) -> Result<Fault, Error> {
        let kind: FaultKind = row.parse("fault")?;
        let fault = Fault {
            at_s: row.number("at_s")?,
            node: self.node(row, "node")?.id,
            kind,
            for_s: number_if_needed(row, "for_s", kind.ends())?,
            value: number_if_needed(row, "value", kind.has_value())?,
        };
        fault.check().map_err(|cause| row.error(cause))?;
        Ok(fault)
    }
}

/// People leave a cell empty where it means nothing.
fn number_if_needed(row: &Row, column: &str, needed: bool) -> Result<f64, Error> {
    if needed || row.optional(column).is_some() { row.number(column) } else { Ok(0.0) }
}
