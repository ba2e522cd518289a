//! Scenarios: what a planner writes by hand, compiled to a workload.

mod activity;
mod fleet;
mod links;
mod mobility;
mod placement;
mod plans;
mod radio;
mod samples;
mod spec;
mod targets;
mod values;

use std::fmt::Display;
use std::path::Path;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use toml::Spanned;

use self::fleet::Fleet;
use self::spec::Spec;
use crate::model::radio_index;
use crate::source::Source;
use crate::unnamed::Unnamed;
use crate::{Error, Radio, Scene, Workload, limits};

impl Workload {
    /// Compiles a scenario file, with its own seed unless another is given.
    pub fn compile(path: &Path, seed: Option<u64>) -> Result<Self, Error> {
        compile(&Source::read(path)?, seed)
    }
}

/// A parsed scenario, as each stage of compiling sees it.
struct Scenario<'a> {
    source: &'a Source,
    spec: Spec,
    seed: u64,
    duration_s: f64,
    /// In the order of `spec.radios`.
    radios: Vec<Radio>,
}

/// Each entry draws from its own random stream, so that editing the traffic does not move the sensors.
#[derive(Clone, Copy)]
enum Stream {
    Places,
    Moves,
    Contacts,
    Jammers,
    Partitions,
    Traffic,
    Faults,
    Plans,
}

impl Scenario<'_> {
    fn random(&self, stream: Stream, entry: usize) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream((stream as u64) << 32 | entry as u64);
        random
    }

    fn error<T>(&self, at: &Spanned<T>, cause: impl Display) -> Error {
        self.source.error_at(at.span().start, cause)
    }

    fn radio(&self, name: &Spanned<String>) -> Result<usize, Error> {
        radio_index(&self.radios, name.get_ref()).map_err(|cause| self.error(name, cause))
    }

    /// The named radios, or all of them if there is no list.
    fn radios_or_all(&self, names: &Option<Vec<Spanned<String>>>) -> Result<Vec<usize>, Error> {
        let Some(names) = names else { return Ok((0..self.radios.len()).collect()) };
        let mut radios = names.iter().map(|name| self.radio(name)).collect::<Result<Vec<_>, _>>()?;
        radios.sort_unstable();
        radios.dedup();
        Ok(radios)
    }
}

fn compile(source: &Source, seed: Option<u64>) -> Result<Workload, Error> {
    let spec: Spec = source.parse_toml()?;
    let wake_every_s = source.wake_every_s(spec.wake_every_s.as_ref())?;
    let power = source.power(spec.power.as_ref())?;
    let mut allowance = limits::RADIOS;
    let radios = spec.radios.iter().map(|(name, entry)| {
        let radio = entry.get_ref().named(name).and_then(|radio| allowance.spend(1).map(|()| radio));
        radio.map_err(|cause| source.error_at(entry.span().start, cause))
    });
    let radios = radios.collect::<Result<_, Error>>()?;
    let scenario = Scenario { source, seed: seed.unwrap_or(spec.seed), duration_s: spec.duration_s.0, spec, radios };

    let mut fleet = Fleet::place(&scenario)?;
    mobility::set_in_motion(&scenario, &mut fleet)?;
    let (contacts, jammers) = links::contacts(&scenario, &fleet)?;
    let mut unnamed = Unnamed::default();
    let (traffic, bodies) = activity::traffic(&scenario, &fleet, &mut unnamed)?;
    let faults = activity::faults(&scenario, &fleet)?;
    let plans = plans::plans(&scenario, &fleet, &contacts)?;
    let targets = targets::targets(&scenario, &fleet, &traffic)?;

    let areas = fleet.areas();
    let leaves = fleet.members.iter().filter(|member| member.is_leaf).map(|member| member.node.id).collect();
    let (nodes, tracks) = fleet.into_nodes_and_tracks();
    let ridges = scenario.spec.ridges.iter().map(|ridge| ridge.line.0.clone()).collect();
    let scene = (!tracks.is_empty()).then_some(Scene { tracks, ridges, jammers, areas });
    let Scenario { duration_s, seed, radios, spec: Spec { capacity_bound, caveat, .. }, .. } = scenario;
    let rest = Workload {
        is_for_any_post: unnamed.is_for_any_post(),
        bodies,
        plans,
        targets,
        scene,
        power,
        leaves,
        caveat,
        ..Workload::default()
    };
    let workload =
        Workload { duration_s, seed, capacity_bound, wake_every_s, radios, nodes, contacts, traffic, faults, ..rest };
    workload.with_leaves_checked(&source.path)
}
