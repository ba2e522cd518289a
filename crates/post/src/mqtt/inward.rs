//! From the broker to the mesh: messages and orders, each answered on the `reply` topic.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result};
use embermesh_client::json::{Message, Problem};
use embermesh_daemon::http::Failure;
use embermesh_node::api::{Reply, Request, Submission};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rumqttc::Publish;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::outward::to_json;
use super::session::{Broker, MAX_PACKET_BYTES};
use crate::Post;
use crate::http::groups::{NewOrder, OrderView};

/// Well under what the session reads, so a payload within it was not cut short.
const MAX_PAYLOAD_BYTES: usize = MAX_PACKET_BYTES / 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn serve(
    post: &Post,
    broker: &Broker,
    mut publications: mpsc::Receiver<Publish>,
    topic: &str,
    may_send: bool,
) -> Result<Infallible> {
    let subscribe = async {
        if may_send {
            broker.subscribe(&format!("{topic}/send")).await?;
        }
        pending().await
    };
    let answer = async {
        // Not awaited one by one: an acknowledgement can be behind publications that wait for this very loop.
        let mut replies = FuturesUnordered::new();
        loop {
            let publication = tokio::select! {
                biased;
                Some(sent) = replies.next() => { sent?; continue }
                publication = publications.recv() => publication.context("the connection ended")?,
            };
            let reply = to_json(&answer(post, &publication, may_send).await);
            // The reply goes first, so a broker that has the acknowledgement has the reply too.
            replies.push(broker.publish(&format!("{topic}/reply"), &reply));
            broker.acknowledge(&publication);
        }
    };
    tokio::select! { failure = subscribe => failure, failure = answer => failure }
}

async fn answer(post: &Post, publication: &Publish, may_send: bool) -> Value {
    #[derive(Default, Deserialize)]
    struct Heading {
        key: Option<String>,
        group: Option<String>,
    }
    let Heading { key, group } = serde_json::from_slice(&publication.payload).unwrap_or_default();
    let objection = if !may_send {
        // The broker remembers a subscription from when it was allowed.
        Some("this post does not take messages from MQTT; see `may_send`".into())
    } else if publication.retain {
        Some("a retained message would be sent again at every connection".into())
    } else if publication.payload.len() > MAX_PAYLOAD_BYTES {
        Some(format!("a payload may have {MAX_PAYLOAD_BYTES} bytes"))
    } else {
        None::<String>
    };
    loop {
        let outcome = match &objection {
            Some(objection) => Err(Failure::bad_request(objection)),
            None if group.is_some() => send_order(post, &publication.payload).await,
            None => send_message(post, &publication.payload).await,
        };
        match outcome.map_err(Problem::from) {
            Ok(reply) => return reply,
            // It may have taken effect, so it can be called neither accepted nor refused.
            Err(problem) if problem.cause == "unavailable" => sleep(RETRY_AFTER).await,
            Err(problem) => return json!({ "key": key, "refused": problem }),
        }
    }
}

async fn send_message(post: &Post, payload: &[u8]) -> Result<Value, Failure> {
    let message: Message = serde_json::from_slice(payload).map_err(Failure::bad_request)?;
    let key =
        message.key.clone().ok_or_else(|| Failure::bad_request("`key` is needed, since MQTT may repeat a message"))?;
    let submission = Submission::try_from(message).map_err(Failure::bad_request)?;
    match post.node.call(Request::Submit(vec![submission])).await? {
        Reply::Submitted(mut results) if results.len() == 1 => Ok(json!({ "key": key, "id": results.remove(0)? })),
        other => Err(other.into()),
    }
}

async fn send_order(post: &Post, payload: &[u8]) -> Result<Value, Failure> {
    let order: NewOrder = serde_json::from_slice(payload).map_err(Failure::bad_request)?;
    let key = order.key.clone();
    post.send_order(order).await?;
    Ok(json!(OrderView::current(post, &key).await?))
}
