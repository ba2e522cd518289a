//! Groups nodes that are linked, directly or through others.

/// Fills `islands` with each node's island, which is named by the lowest index in it.
pub fn label(nodes: usize, links: impl Iterator<Item = [u32; 2]>, islands: &mut Vec<u32>) {
    islands.clear();
    islands.extend(0..nodes as u32);
    for ends in links {
        let [one, other] = ends.map(|node| root(islands, node));
        islands[one.max(other) as usize] = one.min(other);
    }
    // Each node points to a lower one, so one pass upwards reaches every root.
    for node in 0..nodes {
        islands[node] = islands[islands[node] as usize];
    }
}

fn root(parents: &mut [u32], mut node: u32) -> u32 {
    while parents[node as usize] != node {
        parents[node as usize] = parents[parents[node as usize] as usize];
        node = parents[node as usize];
    }
    node
}
