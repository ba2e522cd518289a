//! Runs the [`Exchange`] on the node's port, and writes the files of the layers that it brings.

use std::time::Duration;

use anyhow::Result;
use embermesh_api::{PortMessage, PortSubmission, Reply, Request};
use embermesh_bundle::Port;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use super::{Drawing, Exchange};
use crate::Post;
use crate::troubles::Part;

const POLL_EVERY: Duration = Duration::from_millis(250);
const SURVEY_EVERY: Duration = Duration::from_secs(1);
const LAYERS_EVERY: Duration = Duration::from_secs(1);
const MESSAGES_AT_ONCE: usize = 4;

pub async fn run(post: Post) -> Result<()> {
    inherit_layers(&post).await?;
    let (port, mut exchange, mut survey_at) = (post.node.port(Port::PICTURE), Exchange::default(), Instant::now());
    loop {
        if Instant::now() >= survey_at
            && let Ok(Reply::Status(status)) = post.node.call(Request::Status).await
        {
            post.with(|picture, _| {
                picture.alerts.wall_lead_ms = post.clock.wall_lead_ms();
                exchange.survey(&status, picture);
            });
            survey_at = Instant::now() + SURVEY_EVERY;
        }
        let Ok(messages) = timeout(POLL_EVERY, port.receive(MESSAGES_AT_ONCE)).await.unwrap_or(Ok(Vec::new())) else {
            sleep(SURVEY_EVERY).await;
            continue;
        };
        let mut out: Vec<_> = messages.iter().filter_map(|message| handle(&post, &mut exchange, message)).collect();
        out.extend(post.with(|picture, now| exchange.poll(picture, now)));
        // Whatever is lost here, or in a crash before the next save, is asked for again.
        for message in out {
            if port.send(message.clone()).await.is_err() {
                exchange.handle_refusal(&message, post.now());
            }
        }
        if !messages.is_empty() {
            _ = port.acknowledge(messages.iter().map(|message| message.id).collect()).await;
        }
    }
}

fn handle(post: &Post, exchange: &mut Exchange, message: &PortMessage) -> Option<PortSubmission> {
    let handled = post.with(|picture, now| {
        picture.ledger.unsure_before = post.clock.unsure_before();
        exchange.handle(message, picture, now, |unsure_before| {
            post.clock.fix();
            post.clock.doubt_before(unsure_before);
        })
    });
    handled.inspect_err(|fault| debug!("passed over {}: {fault}", message.id)).ok()?
}

async fn inherit_layers(post: &Post) -> Result<()> {
    let cupboard = post.layers.lock().await;
    for (name, digest) in post.with(|picture, _| picture.unshared_layers()) {
        if let Ok(content) = cupboard.get(digest).await {
            let drawing = spawn_blocking(move || Drawing::of(&content)).await?;
            post.with(|picture, now| picture.inherit_layer(name, drawing, now));
        }
    }
    Ok(())
}

pub async fn write_layers(post: Post) -> Result<()> {
    let mut shown = post.with(|picture, _| picture.layers.clone());
    loop {
        sleep(LAYERS_EVERY).await;
        let cupboard = post.layers.lock().await;
        for (name, drawing) in post.with(|picture, _| picture.layers_to_write()) {
            let digest = drawing.digest.clone();
            let Some(content) = spawn_blocking(move || drawing.content()).await? else { continue };
            if let Err(failure) = cupboard.put(digest.clone(), content).await {
                post.troubles.begin(Part::Layers, failure);
                continue;
            }
            post.troubles.end(Part::Layers);
            post.with(|picture, _| {
                // Another post may have removed it meanwhile.
                if picture.layers_to_write().iter().any(|(wanted, it)| (wanted, &it.digest) == (&name, &digest)) {
                    picture.layers.insert(name, digest);
                }
            });
        }
        let layers = post.with(|picture, _| picture.layers.clone());
        if layers != shown && crate::http::layers::save(&post, &cupboard).await.is_ok() {
            shown = layers;
        }
    }
}
