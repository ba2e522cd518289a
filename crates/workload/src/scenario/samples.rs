//! A planner's own readings, dealt out to the messages of a scenario.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use embermesh_bundle::NodeId;
use rand::Rng;
use toml::Spanned;

use super::Scenario;
use crate::{Bodies, Error, Source};

/// One file of samples. Each sender starts at a line of its own and goes on in order, as a real instrument would.
pub struct Samples {
    all: Range<u32>,
    next_line: BTreeMap<NodeId, u64>,
}

/// The samples of one row of traffic.
#[derive(Clone)]
pub struct Deal {
    all: Range<u32>,
    first_line: u64,
}

impl Samples {
    pub fn read(scenario: &Scenario, file: &Spanned<PathBuf>, bodies: &mut Bodies) -> Result<Self, Error> {
        let path = scenario.source.path.with_file_name("").join(file.get_ref());
        let source = Source::read(&path).map_err(|cause| scenario.error(file, cause))?;
        let all = match path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("base64")) {
            true => bodies.add_samples(Bodies::read(&source)?.iter().map(|(_, body)| body)),
            false => {
                bodies.add_samples(source.text.replace("\r\n", "\n").split_terminator(['\r', '\n']).map(str::as_bytes))
            }
        };
        if all.is_empty() {
            return Err(scenario.error(file, format!("{} has no samples; give one on each line", path.display())));
        }
        Ok(Self { all, next_line: BTreeMap::new() })
    }

    pub fn deal(&mut self, sender: NodeId, count: u64, random: &mut impl Rng) -> Deal {
        let next = self.next_line.entry(sender).or_insert_with(|| random.random_range(0..self.all.len() as u64));
        Deal { all: self.all.clone(), first_line: std::mem::replace(next, *next + count) }
    }
}

impl Deal {
    /// The sample for the row's message of this index. The first line follows the last.
    pub fn sample(&self, index: u64) -> u32 {
        self.all.start + ((self.first_line + index) % self.all.len() as u64) as u32
    }
}
