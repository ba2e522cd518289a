//! The applications of the benchmark.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use embermesh_api::{Entry, Read, Submission};
use embermesh_client::Client;

use crate::rig::{PATIENCE, reading};

pub const BODY_BYTES: usize = 300;
/// Faster than the nodes, so that pacing is not what is measured.
pub const FAST_RADIO_BPS: u64 = 10_000_000_000;
const BATCH: usize = 1000;

/// A reading for node 1, with a random body and an idempotency key.
pub fn message() -> Submission {
    let mut submission = reading(1, &[0; BODY_BYTES]);
    rand::fill(&mut submission.body[..]);
    submission.envelope.key = Some(format!("{:016x}", rand::random::<u64>()));
    submission
}

/// One batch at a time, each waiting for its sync.
pub async fn submit(source: &Client, count: usize) {
    for _ in 0..count / BATCH {
        let results = source.submit_batch((0..BATCH).map(|_| message()).collect()).await.unwrap();
        assert_eq!(results.iter().find(|result| result.is_err()), None);
    }
}

pub async fn book_and_submit(source: &Client, count: usize) {
    for _ in 0..count / BATCH {
        let mut batch: Vec<_> = (0..BATCH).map(|_| message()).collect();
        batch.iter_mut().for_each(|message| message.envelope.key = None);
        let bookings = source.book(batch.iter().map(Submission::intent).collect()).await.unwrap();
        batch.iter_mut().zip(bookings).for_each(|(message, booking)| message.envelope.booking = Some(booking.unwrap()));
        assert!(source.submit_batch(batch).await.unwrap().iter().all(Result::is_ok));
    }
}

/// Reads and acknowledges `count` different messages. Returns when the first of them came.
pub async fn receive(destination: &Client, count: usize) -> Instant {
    let (mut from, mut first, mut seen) = (None, None, HashSet::with_capacity(count));
    while seen.len() < count {
        let page = destination.inbox(Read { from, max_entries: 4000, wait: PATIENCE }).await.unwrap();
        assert!(Some(page.next) != from, "only {} of {count} arrived", seen.len());
        first = first.or_else(|| page.items.first().map(|_| Instant::now()));
        from = Some(page.next);
        for (entry, _) in page.items {
            let Entry::Message(message) = entry else { panic!("{entry:?}") };
            assert!(message.body.is_some_and(|body| body.len() == BODY_BYTES) && seen.insert(message.id));
        }
    }
    destination.inbox(Read { from, max_entries: 0, wait: Duration::ZERO }).await.unwrap();
    first.unwrap()
}

pub fn per_second(count: usize, since: Instant) -> f64 {
    count as f64 / since.elapsed().as_secs_f64()
}
