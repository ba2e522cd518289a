//! Recorded contacts as workloads. No node is a fixed sensor, and any node may send to any other.

mod ion;
mod one;
mod sociopatterns;
mod tracks;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use embermesh_bundle::{Class, NodeId, Role};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{sort_contacts, within};
use crate::source::Source;
use crate::span::{self, Span, to_millisecond};
use crate::{Contact, Error, Node, Radio, Scene, Traffic, Workload, limits};

const READING_BYTES: u64 = 300;
const TASK_BYTES: u64 = 120;
/// The lifetimes that the mesh is built for.
const LIFETIME_S: [f64; 2] = [5.0, 30.0 * 86_400.0];

/// What to import, and what each format leaves unsaid.
pub enum Input {
    /// An ION contact plan. Light times above `max_delay_ms` are cut to it.
    Ion { plan: PathBuf, max_delay_ms: f64 },
    /// A ONE connection trace. A contact of no length is one sighting, and is given `sighting_s`.
    One { trace: PathBuf, sighting_s: f64 },
    /// A SocioPatterns list of 20 s windows.
    SocioPatterns { list: PathBuf },
    /// GPX recordings. Each track is a node, in contact with those within range.
    Gpx { files: Vec<PathBuf>, range_m: f64 },
}

pub struct Options {
    /// For contacts whose rate and delay the input does not give. Its MTU is for all.
    pub radio: Radio,
    pub loss: f64,
    /// Every other node is a truck.
    pub posts: Vec<NodeId>,
    /// Sent between random pairs during the first half of the run.
    pub readings: usize,
    pub tasks: usize,
    /// Keeps only this much of the start of the trace.
    pub duration_s: Option<f64>,
    pub seed: u64,
}

pub struct Imported {
    pub workload: Workload,
    /// Everything that was changed or left out, for the user to read.
    pub notes: Vec<String>,
}

/// The contacts of any format, on the format's own clock.
#[derive(Default)]
struct Trace {
    /// By pair, the lower number first, and by the link's quality where the format gives it.
    links: BTreeMap<([NodeId; 2], Option<Quality>), Vec<Span>>,
    /// Includes nodes that meet nobody.
    nodes: BTreeSet<NodeId>,
    /// When recording began and ended, if that is known apart from the contacts.
    extent: Option<Span>,
    scene: Option<Scene>,
    notes: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Quality {
    rate_bps: u64,
    delay_ms: u64,
}

pub fn import(input: &Input, options: &Options) -> Result<Imported, Error> {
    let (path, trace) = match input {
        Input::Ion { plan, max_delay_ms } => (plan.as_path(), ion::read(&Source::read_lossy(plan)?, *max_delay_ms)?),
        Input::One { trace, sighting_s } => (trace.as_path(), one::read(&Source::read_lossy(trace)?, *sighting_s)?),
        Input::SocioPatterns { list } => (list.as_path(), sociopatterns::read(&Source::read_lossy(list)?)?),
        Input::Gpx { files, range_m } => {
            (files.first().map_or(Path::new(""), PathBuf::as_path), tracks::read(files, *range_m)?)
        }
    };
    trace.into_workload(options).map_err(|cause| Error::in_file(path, cause))
}

impl Trace {
    fn add(&mut self, mut pair: [NodeId; 2], quality: Option<Quality>, span: Span) {
        pair.sort_unstable();
        self.nodes.extend(pair);
        self.links.entry((pair, quality)).or_default().push(span);
    }

    fn note(&mut self, count: usize, what: &str) {
        if count > 0 {
            self.notes.push(format!("{what}: {count}"));
        }
    }

    fn into_workload(mut self, options: &Options) -> Result<Imported, String> {
        within("loss", options.loss, 0.0, 1.0)?;
        if self.links.is_empty() {
            return Err("holds no contact between two nodes".to_owned());
        }
        let times = self.links.values().flatten().flatten().copied();
        let extent = || [times.clone().fold(f64::INFINITY, f64::min), times.clone().fold(f64::NEG_INFINITY, f64::max)];
        let [first_s, last_s] = self.extent.unwrap_or_else(extent);
        if first_s != 0.0 {
            self.notes.push(format!("the run's time 0 is the trace's {first_s}"));
        }
        let duration_s = options.duration_s.unwrap_or(to_millisecond(last_s - first_s));
        if options.duration_s.is_none() && duration_s > limits::SECONDS {
            let days = (duration_s / 86_400.0).round();
            return Err(format!("spans {days} days; mend its wrong dates, or keep only its start with --duration-s"));
        }
        within("duration_s", duration_s, 0.001, limits::SECONDS)?;

        let radio_of = |quality: Option<Quality>| match quality {
            None => options.radio.clone(),
            Some(Quality { rate_bps, delay_ms }) => Radio {
                name: format!("{rate_bps}bps-{delay_ms}ms"),
                rate_bps,
                delay_ms: delay_ms as f64,
                ..options.radio.clone()
            },
        };
        let qualities: BTreeSet<_> = self.links.keys().map(|&(_, quality)| quality).collect();
        let mut radios: Vec<Radio> = qualities.into_iter().map(radio_of).collect();
        radios.sort_by(|a, b| a.name.cmp(&b.name));
        radios.iter().try_for_each(Radio::check)?;

        let mut carried: BTreeMap<NodeId, BTreeSet<usize>> =
            self.nodes.iter().map(|&id| (id, BTreeSet::new())).collect();
        let mut contacts = Vec::new();
        for (([a, b], quality), spans) in self.links {
            let name = radio_of(quality).name;
            let radio = radios.partition_point(|radio| radio.name < name);
            for end in [a, b] {
                carried.entry(end).or_default().insert(radio);
            }
            let spans =
                span::merged(spans.into_iter().map(|span| span.map(|at| to_millisecond(at - first_s))).collect());
            let contact = |[start_s, end_s]: Span| Contact { start_s, end_s, a, b, radio, loss: options.loss };
            contacts.extend(span::clipped(&spans, [0.0, duration_s]).map(contact));
        }
        sort_contacts(&mut contacts);

        let nodes = nodes(carried, &options.posts)?;
        let traffic = traffic(&nodes, duration_s, options)?;
        let workload = Workload {
            duration_s,
            seed: options.seed,
            radios,
            nodes,
            contacts,
            traffic,
            scene: self.scene,
            ..Workload::default()
        };
        Ok(Imported { workload, notes: self.notes })
    }
}

fn nodes(radios: BTreeMap<NodeId, BTreeSet<usize>>, posts: &[NodeId]) -> Result<Vec<Node>, String> {
    if let Some(absent) = posts.iter().find(|post| !radios.contains_key(post)) {
        return Err(format!("has no node {absent} to make a post"));
    }
    let node = |(id, radios): (NodeId, BTreeSet<usize>)| {
        let role = if posts.contains(&id) { Role::Post } else { Role::Truck };
        let radios = if radios.is_empty() { vec![0] } else { radios.into_iter().collect() };
        Node { id, role, radios, storage_bytes: Node::usual_storage_bytes(role) }
    };
    Ok(radios.into_iter().map(node).collect())
}

/// Messages live for half the run, so that each is delivered or expires within it.
fn traffic(nodes: &[Node], duration_s: f64, options: &Options) -> Result<Vec<Traffic>, String> {
    let mut random = ChaCha8Rng::seed_from_u64(options.seed);
    let (mut rows, mut allowance) = (Vec::new(), limits::ROWS);
    let lifetime_s = (duration_s / 2.0).round().clamp(LIFETIME_S[0], LIFETIME_S[1]);
    for (kind, bytes, count) in
        [(Class::Reading, READING_BYTES, options.readings), (Class::Task, TASK_BYTES, options.tasks)]
    {
        allowance.spend(count)?;
        for _ in 0..count {
            let [from, to] =
                nodes.choose_multiple_array(&mut random).ok_or("has only one node")?.map(|node: Node| node.id);
            let at_s = to_millisecond(random.random_range(0.0..duration_s / 2.0));
            rows.push(Traffic { at_s, from, to, kind, bytes, lifetime_s, count: 1, every_s: 0.0, group: None });
        }
    }
    rows.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(rows)
}

/// Calls back with the words of each line that has any, leaving out `#` comments.
fn each_line(
    source: &Source,
    separates: fn(char) -> bool,
    mut read: impl FnMut(&[&str]) -> Result<(), String>,
) -> Result<(), Error> {
    const MOST_WORDS: usize = 16;
    let mut offset = 0;
    for line in source.text.split(['\n', '\r']) {
        let content = line.split('#').next().unwrap_or_default();
        let words: Vec<&str> = content.split(separates).filter(|word| !word.is_empty()).take(MOST_WORDS).collect();
        if !words.is_empty() {
            read(&words).map_err(|cause| source.error_at(offset, cause))?;
        }
        offset += line.len() + 1;
    }
    Ok(())
}

/// A finite number that is not negative. The bound leaves room for Unix times.
fn quantity(word: &str, what: &str) -> Result<f64, String> {
    word.parse().ok().filter(|number| (0.0..=1e11).contains(number)).ok_or_else(|| format!("{word:?} is not {what}"))
}

/// A node's number in a format that counts from 0, and so must leave room to add 1.
fn number_from_zero(word: &str) -> Result<u32, String> {
    let number = word.parse().ok().filter(|&number| number < u32::MAX);
    number.ok_or_else(|| format!("{word:?} is not a node number from 0 to {}", u32::MAX - 1))
}
