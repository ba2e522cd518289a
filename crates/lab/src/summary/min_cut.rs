//! The narrowest cut in a network, by Dinic's algorithm.

use std::collections::VecDeque;

const UNREACHED: u32 = u32::MAX;

pub struct Network {
    /// For each vertex, its arcs. An arc's reverse has its index with the lowest bit flipped.
    out: Vec<Vec<usize>>,
    /// Where each leads, and what it can still carry.
    arcs: Vec<(usize, u64)>,
}

impl Network {
    pub fn new(vertices: usize) -> Self {
        Self { out: vec![Vec::new(); vertices], arcs: Vec::new() }
    }

    pub fn add_vertex(&mut self) -> usize {
        self.out.push(Vec::new());
        self.out.len() - 1
    }

    pub fn add_arc(&mut self, from: usize, to: usize, capacity: u64) {
        self.out[from].push(self.arcs.len());
        self.out[to].push(self.arcs.len() + 1);
        self.arcs.extend([(to, capacity), (from, 0)]);
    }

    /// Whether each vertex is on the source's side of the least cut that lies nearest to the source.
    pub fn source_side(mut self, source: usize, sink: usize) -> Vec<bool> {
        loop {
            let levels = self.levels(source);
            if levels[sink] == UNREACHED {
                return levels.into_iter().map(|level| level != UNREACHED).collect();
            }
            self.fill_shortest_paths(source, sink, &levels);
        }
    }

    fn levels(&self, source: usize) -> Vec<u32> {
        let (mut levels, mut frontier) = (vec![UNREACHED; self.out.len()], VecDeque::from([source]));
        levels[source] = 0;
        while let Some(vertex) = frontier.pop_front() {
            for (to, room) in self.out[vertex].iter().map(|&arc| self.arcs[arc]) {
                if room > 0 && levels[to] == UNREACHED {
                    levels[to] = levels[vertex] + 1;
                    frontier.push_back(to);
                }
            }
        }
        levels
    }

    fn fill_shortest_paths(&mut self, source: usize, sink: usize, levels: &[u32]) {
        let (mut tried, mut path) = (vec![0; self.out.len()], Vec::<usize>::new());
        loop {
            let vertex = path.last().map_or(source, |&arc| self.arcs[arc].0);
            if vertex == sink {
                let flow = path.iter().map(|&arc| self.arcs[arc].1).min().unwrap_or(0);
                for arc in path.drain(..) {
                    self.arcs[arc].1 -= flow;
                    self.arcs[arc ^ 1].1 += flow;
                }
            } else if let Some(&arc) = self.out[vertex].get(tried[vertex]) {
                let (to, room) = self.arcs[arc];
                if room > 0 && levels[to] == levels[vertex] + 1 { path.push(arc) } else { tried[vertex] += 1 }
            } else if let Some(arc) = path.pop() {
                tried[self.arcs[arc ^ 1].0] += 1;
            } else {
                return;
            }
        }
    }
}
