//! The node's status, for Prometheus.

use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use embermesh_api::status::{LinkStatus, RadioStatus, RoundsStatus, Status};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde_json::json;

use super::{Failure, Json};
use crate::Handle;

pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The status as Prometheus metrics
#[utoipa::path(
    get, path = "/metrics",
    responses((status = 200, body = String, content_type = "application/openmetrics-text"), Failure),
)]
pub async fn metrics(node: State<Handle>) -> Result<impl IntoResponse, Failure> {
    let Json(status) = super::state::status(node).await?;
    let mut registry = Registry::with_prefix("embermesh");
    add_gauges(&mut registry, &status);
    add_families(&mut registry, &status);
    // By way of JSON, so that a counter added to the node appears here under the same name.
    for (name, count) in json!(status.counters).as_object().into_iter().flatten() {
        registry.register(name, "Since the node started", ConstCounter::new(count.as_u64().unwrap_or(0)));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], text))
}

fn add_gauges(registry: &mut Registry, status: &Status) {
    let mut add = |name: &str, help: &str, value: f64| registry.register(name, help, ConstGauge::new(value));
    add("uptime_seconds", "Since the node started", status.uptime_s);
    add("store_capacity_bytes", "The part of the cap that records can use", status.store_capacity_bytes as f64);
    add("store_free_bytes", "What the store can take now", status.store_free_bytes as f64);
    add("damaged_records", "Records that failed their checksum since the start", status.damaged_records as f64);
    add("oldest_owed_seconds", "Age of the oldest message that it must keep", status.oldest_owed_s.unwrap_or(0.0));
    add("messages_on_one_disk", "Its own messages that no neighbour is known to hold", status.on_one_disk as f64);
    add("messages_in_doubt", "Messages that it may have delivered before a disk was lost", status.in_doubt as f64);
    add("messages_quarantined", "Messages for this node whose keys are revoked", status.quarantined as f64);
    let turned_away = status.quarantine_turned_away.len() as f64;
    add("quarantine_sources_turned_away", "Sources of messages that the quarantine could not take", turned_away);
    add("tasks_behind_a_gap", "Tasks that wait for a missing predecessor", status.tasks_behind_a_gap as f64);
    add("inbox_unread", "Entries that the application has not acknowledged", status.inbox_unread as f64);
    add("reports_unread", "Reports that the application has not acknowledged", status.reports_unread as f64);
    add("over_capacity", "1 if a live path has not cleared its queue in 30 s", status.over_capacity.into());
    add("unannounced_sources", "Sources of messages that nobody has announced here", status.unannounced.len() as f64);
    add("destinations_refusing_seals", "Destinations that do not take its keys", status.seals_refused_by.len() as f64);
    add("time_is_guessed", "1 until a neighbour confirms how long it was off", status.time_is_guessed.into());
    add("reachable_posts", "Posts that it has a live route to", status.reachable_posts.len() as f64);
    add("faults", "Parts that are failing now, such as the disk or a radio", status.faults.len() as f64);
    add("neighbours", "Nodes in contact", status.neighbours.len() as f64);
}

fn add_families(registry: &mut Registry, status: &Status) {
    let mut add = |name: &str, help: &str, label: &'static str, values: Vec<(String, f64)>| {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (key, value) in values {
            // The library leaves this to its caller.
            let key = key.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            family.get_or_create(&[(label, key)]).set(value);
        }
        registry.register(name, help, family);
    };
    let owed = status.owed.iter();
    let messages = owed.clone().map(|it| (it.class.to_string(), it.messages as f64));
    add("owed_messages", "Messages that it must keep", "class", messages.collect());
    let bytes = owed.map(|it| (it.class.to_string(), it.bytes as f64));
    add("owed_bytes", "Bytes that it must keep", "class", bytes.collect());

    let faults = status.faults.iter().map(|it| (it.part.clone(), it.for_s));
    add("fault_seconds", "How long a part has been failing", "part", faults.collect());

    let of_radios = |value: fn(&RadioStatus) -> Option<f64>| {
        status.radios.iter().filter_map(|it| Some((it.name.clone(), value(it)?))).collect()
    };
    add(
        "radio_measured_bps",
        "The rate that it really carries",
        "radio",
        of_radios(|it| Some(it.measured_bps? as f64)),
    );
    add(
        "radio_frame_price_seconds",
        "Airtime beyond a datagram's bytes",
        "radio",
        of_radios(|it| Some(it.frame_price_ms / 1e3)),
    );
    add("radio_airtime_left_seconds", "What a duty cycle leaves it", "radio", of_radios(|it| it.airtime_left_s));
    add("radio_noise_dbm", "What a modem picks up between frames", "radio", of_radios(|it| it.noise_dbm));
    add("radio_quiet_seconds", "Since a modem last heard a frame", "radio", of_radios(|it| it.heard_s_ago));
    add("radio_load", "The share of the last 10 s for which it was busy", "radio", of_radios(|it| Some(it.load)));
    add("radio_pace", "Below 1 while the node holds back for a full channel", "radio", of_radios(|it| Some(it.pace)));

    let of_rounds = |value: fn(&RoundsStatus) -> f64| {
        status.radios.iter().filter_map(|it| Some((it.name.clone(), value(it.rounds.as_ref()?)))).collect()
    };
    add("radio_children", "Neighbours to which a modem gives turns", "radio", of_rounds(|it| it.children.into()));
    add("radio_turn_wait_seconds", "The longest recent wait for a turn", "radio", of_rounds(|it| it.turn_wait_s));
    add("radio_tries", "Rounds and unasked frames since the start", "radio", of_rounds(|it| it.tries as f64));
    add("radio_failed_tries", "Those of them that had no answer", "radio", of_rounds(|it| it.failed_tries as f64));

    let of_links = |value: fn(&LinkStatus) -> Option<f64>| {
        status.neighbours.iter().filter_map(|it| Some((it.node.to_string(), value(&it.link)?))).collect()
    };
    add(
        "link_rssi_dbm",
        "The strength of its last frame",
        "neighbour",
        of_links(|it| Some(it.signal.as_ref()?.rssi_dbm)),
    );
    add("link_snr_db", "That frame's signal over the noise", "neighbour", of_links(|it| it.signal.as_ref()?.snr_db));
    add("link_loss", "The share of frames with data that are lost", "neighbour", of_links(|it| Some(it.loss)));
    add(
        "link_round_trip_seconds",
        "How long an answer takes",
        "neighbour",
        of_links(|it| Some(it.round_trip_ms / 1e3)),
    );
    add(
        "link_frame_limit_bytes",
        "Only if longer frames fail",
        "neighbour",
        of_links(|it| Some(it.frame_limit_bytes? as f64)),
    );

    let neighbours = status.neighbours.iter();
    let idle = neighbours.clone().map(|it| (it.node.to_string(), it.last_progress_s_ago.unwrap_or(it.met_s_ago)));
    add("neighbour_idle_seconds", "Since its last custody or delivery notice", "neighbour", idle.collect());
    let suspect = neighbours.map(|it| (it.node.to_string(), it.suspect.into()));
    add("neighbour_suspect", "1 if nothing that it takes is ever delivered", "neighbour", suspect.collect());
}
