//! Datagrams on their way between the hosts and the air, in one buffer that is reused.

use std::ops::Range;

/// Each has a label `L`.
pub struct Datagrams<L> {
    labels: Vec<(L, Range<usize>)>,
    bytes: Vec<u8>,
}

impl<L> Default for Datagrams<L> {
    fn default() -> Self {
        Self { labels: Vec::new(), bytes: Vec::new() }
    }
}

impl<L: Copy> Datagrams<L> {
    pub fn push(&mut self, label: L, datagram: &[u8]) {
        self.labels.push((label, self.bytes.len()..self.bytes.len() + datagram.len()));
        self.bytes.extend_from_slice(datagram);
    }

    pub fn len(&self) -> usize {
        self.labels.len()
    }

    pub fn labels(&self) -> impl Iterator<Item = L> {
        self.labels.iter().map(|&(label, _)| label)
    }

    pub fn get_mut(&mut self, index: usize) -> (L, &mut [u8]) {
        let (label, place) = &self.labels[index];
        (*label, &mut self.bytes[place.clone()])
    }

    pub fn clear(&mut self) {
        self.labels.clear();
        self.bytes.clear();
    }
}
