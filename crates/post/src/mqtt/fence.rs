//! What comes between booking a message from MQTT and sending it.
//!
//! A copy of the post's folder that lacks the booking would send the broker's repeat as a new message. So the broker must
//! first forget the [marks](super::marks) of every such copy. Publications share that round trip, and then go in turn.

use std::sync::Arc;

use embermesh_daemon::Unavailable;
use embermesh_daemon::http::Failure;
use embermesh_node::api::{Reply, Request};
use tokio::sync::{Mutex, watch};
use tokio::task::yield_now;
use tokio::time::Instant;

use super::marks::Marks;
use super::session::Broker;
use crate::Post;
use crate::clock::Moment;
use crate::orders::Desk;
use crate::picture::Picture;

/// One publication's place at the fence.
#[derive(Clone)]
pub struct Fence {
    post: Post,
    marks: Marks,
    broker: Broker,
    /// When the last renewal of the marks began.
    renewed_at: Arc<Mutex<Option<Instant>>>,
    /// How many of the batch have had their turns.
    done: watch::Receiver<usize>,
    place: usize,
}

impl Fence {
    /// Gives the places in a batch. They end with the sender, which counts the turns.
    pub fn for_batch(
        post: &Post,
        marks: &Marks,
        broker: &Broker,
    ) -> (impl Iterator<Item = Self> + use<>, watch::Sender<usize>) {
        let (turns, done) = watch::channel(0);
        let first = Self {
            post: post.clone(),
            marks: marks.clone(),
            broker: broker.clone(),
            renewed_at: Arc::default(),
            done,
            place: 0,
        };
        ((0..).map(move |place| Self { place, ..first.clone() }), turns)
    }

    pub async fn pass(&self) -> Result<(), Unavailable> {
        let booked_by = Instant::now();
        // Others whose bookings were saved with this one get here meanwhile.
        yield_now().await;
        let mut renewed_at = self.renewed_at.lock().await;
        if renewed_at.is_none_or(|at| at <= booked_by) {
            let began = Instant::now();
            self.marks.renew(&self.broker).await.map_err(|_| Unavailable)?;
            *renewed_at = Some(began);
        }
        drop(renewed_at);
        self.await_turn().await
    }

    pub async fn await_turn(&self) -> Result<(), Unavailable> {
        self.done.clone().wait_for(|&done| done >= self.place).await.map(drop).map_err(|_| Unavailable)
    }
}

impl Desk for Fence {
    fn with<T>(&self, work: impl FnOnce(&mut Picture, Moment) -> T) -> T {
        self.post.with(work)
    }

    async fn call(&self, request: Request) -> Result<Reply, Unavailable> {
        if matches!(request, Request::Submit(_)) {
            self.pass().await?;
        }
        self.post.call(request).await
    }

    async fn save(&self) -> Result<(), Failure> {
        self.post.save().await
    }
}
