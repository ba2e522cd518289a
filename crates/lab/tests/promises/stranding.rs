//! Nothing waits for ever while contacts that could carry it keep coming, and nor does its receipt.

mod chains;
mod crossings;
mod ferries;
mod flapping;
mod passes;
mod random;
mod routes;

use embermesh_api::Outcome;
use embermesh_bundle::{Class, MessageId};
use embermesh_lab::sim::Harness;

const DAY_S: f64 = 86_400.0;
const POST: u32 = 1;

type Links = Vec<(u32, u32)>;

fn line(nodes: impl IntoIterator<Item = u32>) -> Links {
    let nodes: Vec<_> = nodes.into_iter().collect();
    nodes.windows(2).map(|pair| (pair[0], pair[1])).collect()
}

fn connect(mesh: &mut Harness, links: &[(u32, u32)]) {
    links.iter().for_each(|&(a, b)| mesh.connect(a, b));
}

fn cut(mesh: &mut Harness, links: &[(u32, u32)]) {
    links.iter().for_each(|&(a, b)| mesh.cut(a, b));
}

/// The links are up for `up_s`, and then down for `down_s`.
fn contact(mesh: &mut Harness, links: &[(u32, u32)], up_s: f64, down_s: f64) {
    connect(mesh, links);
    mesh.run_for(up_s);
    cut(mesh, links);
    mesh.run_for(down_s);
}

fn send(mesh: &mut Harness, from: u32, to: u32, class: Class) -> MessageId {
    let bytes = if class == Class::Bulk { 30_000 } else { 300 };
    mesh.send(from, to, class, &vec![7; bytes], DAY_S).unwrap()
}

fn has_arrived(mesh: &Harness, id: MessageId) -> bool {
    mesh.delivered(id.flow.destination.0).contains(&id)
}

/// What has yet to happen to these messages.
fn outstanding(mesh: &Harness, ids: &[MessageId]) -> Vec<String> {
    let lacks = |&id: &MessageId| {
        let has_receipt = mesh.outcomes(id).contains(&Outcome::Delivered);
        let what = if has_arrived(mesh, id) { "receipt" } else { "delivery" };
        (!has_receipt).then(|| format!("{what} of {:?} {}>{}", id.flow.class, id.flow.source, id.flow.destination))
    };
    ids.iter().filter_map(lacks).collect()
}

/// Plays at most so many rounds, and returns what is outstanding then.
fn after_rounds(
    mesh: &mut Harness,
    ids: &[MessageId],
    rounds: u32,
    mut round: impl FnMut(&mut Harness),
) -> Vec<String> {
    for _ in 0..rounds {
        if outstanding(mesh, ids).is_empty() {
            break;
        }
        round(mesh);
    }
    outstanding(mesh, ids)
}

const NOTHING: [&str; 0] = [];
