//! What all drivers share: the node's end of the queues, and the loop that starts a driver again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, timeout};

use crate::watch::Watch;
use crate::{News, Signal, framing};

pub const TICK: Duration = Duration::from_secs(1);
/// A modem that leaves so many questions in a row unanswered is silent. They are counted and not timed, since the
/// machine may have slept.
pub const PATIENCE_TICKS: u32 = 6;
/// The link has given up on an older datagram. It would only take the turn of another.
const STALE_AFTER: Duration = Duration::from_secs(3);

pub trait Attendant {
    /// Opens the modem, sets it up and serves it. It returns without an error if it has itself reset the modem.
    async fn serve(&mut self, host: &mut Host) -> Result<()>;
}

pub struct Host {
    place: String,
    datagrams: mpsc::Receiver<(Instant, Vec<u8>)>,
    tell: mpsc::Sender<News>,
    retry: Arc<Notify>,
    watch: Watch,
}

impl Host {
    pub fn new(
        place: String,
        datagrams: mpsc::Receiver<(Instant, Vec<u8>)>,
        tell: mpsc::Sender<News>,
        retry: Arc<Notify>,
    ) -> Self {
        Self { place, datagrams, tell, retry, watch: Watch::default() }
    }

    pub async fn attend(mut self, mut attendant: impl Attendant) {
        let node = self.tell.clone();
        let for_ever = async {
            loop {
                if let Err(cause) = attendant.serve(&mut self).await {
                    self.fails(format!("{cause:#}")).await;
                    _ = timeout(TICK, self.retry.notified()).await;
                    while self.datagrams.try_recv().is_ok() {}
                }
            }
        };
        tokio::select! {
            () = node.closed() => {}
            () = for_ever => {}
        }
    }

    /// It may be cancelled, and then loses nothing.
    pub async fn next_datagram(&mut self) -> Vec<u8> {
        while let Some((handed_at, datagram)) = self.datagrams.recv().await {
            if handed_at.elapsed() < STALE_AFTER {
                return datagram;
            }
        }
        std::future::pending().await
    }

    /// Says that the modem is set up and answers.
    pub async fn works(&self) {
        match self.watch.trouble() {
            Some(trouble) => self.fails(trouble).await,
            None => self.tell(News::Works).await,
        }
    }

    pub async fn fails(&self, cause: String) {
        self.tell(News::Fails(format!("the modem at {}: {cause}", self.place))).await;
    }

    pub async fn heard(&mut self, datagram: &[u8]) {
        let was_in_trouble = self.watch.trouble().is_some();
        self.watch.heard_frame();
        if was_in_trouble {
            self.works().await;
        }
        // Any modem may hear a neighbour that has plain KISS.
        self.tell(News::Heard(framing::without_padding(datagram).to_vec())).await;
    }

    pub async fn measured_signal(&self, signal: Signal) {
        self.tell(News::Signal(signal)).await;
    }

    /// Takes what the receiver picks up at one moment. Call it about once a second.
    pub async fn measured_level(&mut self, dbm: f32) {
        self.watch.sample(dbm);
        if let Some(noise_dbm) = self.watch.noise_dbm() {
            self.tell(News::NoiseDbm(noise_dbm)).await;
        }
        self.works().await;
    }

    pub fn stands_out(&self, dbm: f32) -> bool {
        self.watch.stands_out(dbm)
    }

    async fn tell(&self, news: News) {
        _ = self.tell.send(news).await;
    }
}

/// The first comes after one period.
pub fn ticks() -> Interval {
    let mut ticks = interval_at(Instant::now() + TICK, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}
