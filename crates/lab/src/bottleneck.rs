//! One queue that every datagram of the mesh must pass, as on machines that are overloaded.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::Instant;

use crate::Landing;

/// A datagram that would wait longer is dropped, as by a full socket.
const DEPTH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Bottleneck {
    /// The time that each datagram takes, if there is a limit.
    service: Option<Duration>,
    queue: VecDeque<(Landing, Vec<u8>)>,
}

impl Bottleneck {
    pub fn set_limit(&mut self, datagrams_per_s: Option<f64>) {
        self.service = datagrams_per_s.map(|rate| Duration::from_secs_f64(1.0 / rate));
    }

    pub fn is_in_use(&self) -> bool {
        self.service.is_some() || !self.queue.is_empty()
    }

    /// A broadcast comes once for each radio that hears it.
    pub fn push(&mut self, landing: Landing, datagram: &[u8]) {
        let free_at = self.queue.back().map_or(landing.at, |(last, _)| last.at.max(landing.at));
        if free_at - landing.at <= DEPTH {
            self.queue
                .push_back((Landing { at: free_at + self.service.unwrap_or_default(), ..landing }, datagram.to_vec()));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.queue.front().map(|(landing, _)| landing.at)
    }

    pub fn poll(&mut self, now: Instant, datagram: &mut Vec<u8>) -> Option<Landing> {
        let landing;
        (landing, *datagram) = self.queue.pop_front_if(|(landing, _)| landing.at <= now)?;
        Some(landing)
    }
}
