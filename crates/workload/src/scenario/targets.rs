//! What the planner asks of the waits.

use embermesh_bundle::NodeId;
use toml::Spanned;

use super::Scenario;
use super::fleet::Fleet;
use super::spec::TargetSpec;
use super::values::Selector;
use crate::{Error, Target, Traffic};

pub fn targets(scenario: &Scenario, fleet: &Fleet, traffic: &[Traffic]) -> Result<Vec<Target>, Error> {
    let nodes = |selector: &Option<Spanned<Selector>>| -> Result<Vec<NodeId>, Error> {
        let chosen = selector.as_ref().map_or(Ok(Vec::new()), |selector| fleet.select(selector))?;
        let mut nodes: Vec<NodeId> = chosen.into_iter().map(|one| fleet.members[one].node.id).collect();
        nodes.sort_unstable();
        Ok(nodes)
    };
    let targets = scenario.spec.targets.iter().map(|entry| {
        let TargetSpec { name, kind, from, to, percent, within_s } = entry.get_ref();
        // A workload folder keeps only the nodes' numbers, so the planner's words for them go into the name.
        let ends = [("from", from), ("to", to)].into_iter();
        let words = ends.filter_map(|(end, selector)| Some(format!("{end} {}", selector.as_ref()?.get_ref())));
        let name = if name.trim().is_empty() { words.collect::<Vec<_>>().join(" ") } else { name.clone() };
        let target = Target {
            name: name.split_whitespace().collect::<Vec<_>>().join(" "),
            kind: kind.0,
            from: nodes(from)?,
            to: nodes(to)?,
            percent: *percent,
            within_s: within_s.0,
        };
        target.check(traffic).map_err(|cause| scenario.error(entry, cause))?;
        Ok(target)
    });
    targets.collect()
}
