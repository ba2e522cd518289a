//! The link's figures, in the form that a node's status gives them.

use std::time::Duration;

use embermesh_api::status::{LinkStatus, RadioStatus, RoundsStatus, StrangerKind, StrangerStatus};
use embermesh_bundle::Instant;
use embermesh_link::{LinkReport, Oddity, RadioReport, Stranger};

pub fn radio_status(index: usize, report: RadioReport, airtime_left: Option<Duration>) -> RadioStatus {
    RadioStatus {
        noise_dbm: None,
        heard_s_ago: None,
        name: index.to_string(),
        configured_bps: report.configured_bps,
        measured_bps: report.measured_bps,
        frame_price_ms: report.frame_price.as_secs_f64() * 1e3,
        load: report.load.into(),
        pace: report.pace.into(),
        airtime_left_s: airtime_left.map(|left| left.as_secs_f64()),
        barred: Vec::new(),
        allowance: None,
        rounds: report.rounds.map(|it| RoundsStatus {
            children: it.children,
            parents: it.parents,
            turn_wait_s: it.turn_within.as_secs_f64(),
            tries: it.tries,
            failed_tries: it.failed_tries,
        }),
    }
}

pub fn link_status(
    LinkReport { radio, loss, frame_limit, round_trip, heard_at, .. }: LinkReport,
    now: Instant,
) -> LinkStatus {
    LinkStatus {
        radio,
        loss: loss.into(),
        frame_limit_bytes: frame_limit,
        round_trip_ms: round_trip.as_secs_f64() * 1e3,
        heard_s_ago: (now - heard_at).as_secs_f64(),
        signal: None,
    }
}

pub fn stranger_status(stranger: &Stranger, now: Instant) -> StrangerStatus {
    let (kind, node, version) = match stranger.oddity {
        Oddity::OtherFleet => (StrangerKind::OtherFleet, None, None),
        Oddity::OtherVersion { node, version } => (StrangerKind::OtherVersion, Some(node), Some(version)),
        Oddity::TooOld { node } => (StrangerKind::OtherVersion, Some(node), None),
        Oddity::Clone { node } => (StrangerKind::Clone, Some(node), None),
        Oddity::Unanswering { node } => (StrangerKind::Unanswering, Some(node), None),
        Oddity::TooMany => (StrangerKind::TooMany, None, None),
    };
    let (address, problem) = (stranger.address.to_string(), stranger.to_string());
    StrangerStatus { kind, node, version, address, heard_s_ago: (now - stranger.heard_at).as_secs_f64(), problem }
}
