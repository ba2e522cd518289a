//! `embermesh post`: what the console shows and does, but for [groups](crate::group).

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use embermesh_bundle::MessageId;
use embermesh_client::Client;
use embermesh_client::json::Done;
use embermesh_post::backup::Half;
use embermesh_post::http::alerts::{Acknowledgement, AlertList};
use embermesh_post::http::files::FileList;
use embermesh_post::http::health::{Counts, FleetHealth, Liveness, NodeHealth};
use embermesh_post::http::layers::LayerList;
use embermesh_post::http::rules::RuleList;
use embermesh_post::http::webhook::WebhookTest;
use embermesh_post::picture::Excerpt;
use embermesh_post::picture::rules::Rule;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;

use crate::backup;
use crate::target::{Target, write_out};

pub const NO_BODY: Option<&()> = None;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the alerts that have come, the latest first
    Alerts(Latest),
    /// Acknowledge the alerts up to one that you have seen
    Acknowledge {
        /// Its number in the list
        through: u64,
        /// Only this node's
        #[arg(long)]
        node: Option<u32>,
        /// Your name, which every post then shows
        #[arg(long)]
        by: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// List the files that have come, the latest first
    Files(Latest),
    /// Write the post's copy of a picture to standard output
    Picture {
        id: MessageId,
        #[command(flatten)]
        target: Target,
    },
    /// List the nodes' health, the silent and revoked first
    Health {
        /// Only the silent, revoked, retired, heard or never_heard
        #[arg(long)]
        state: Option<Liveness>,
        /// Sort by one of the applications' numbers, such as battery
        #[arg(long, value_name = "GAUGE")]
        lowest: Option<String>,
        #[command(flatten)]
        latest: Latest,
    },
    /// Write the numbers in the readings to standard output, as CSV
    History {
        /// Only this node's
        #[arg(long)]
        node: Option<u32>,
        /// Only this field, such as temp_c
        #[arg(long)]
        field: Option<String>,
        /// How far back to begin
        #[arg(long, default_value = "1h")]
        last: humantime::Duration,
        /// Sum up the readings of each such time, such as 1h
        #[arg(long)]
        step: Option<humantime::Duration>,
        #[command(flatten)]
        target: Target,
    },
    /// List the rules that turn readings into alerts
    Rules(Target),
    /// Have every post raise an alert when a reading meets a rule
    AddRule {
        /// Such as 'temp_c > 60', 'temp_c > 50 and rh < 15' or 'silent 45m'
        rule: String,
        #[command(flatten)]
        target: Target,
    },
    /// Remove a rule
    RemoveRule {
        rule: String,
        #[command(flatten)]
        target: Target,
    },
    /// Send the webhook one alarm that is marked as a test, and say what it answered
    TestWebhook(Target),
    /// Write the nodes or the alerts to standard output, as GeoJSON
    Geojson {
        #[arg(value_parser = ["nodes", "alerts"])]
        of: String,
        #[command(flatten)]
        target: Target,
    },
    /// Copy the post's messages, picture and history into a new folder. The post may be running
    Backup(backup::Args),
    /// Fill those of a stopped post's folders that hold no store from a backup
    Restore {
        #[command(flatten)]
        args: backup::Args,
        /// Restore these even if they hold a store, which is then moved aside: data, post, or both
        #[arg(long, value_name = "FOLDERS", value_delimiter = ',')]
        replace: Vec<Half>,
    },
    /// List the map's layers
    Layers(Target),
    /// Add a GeoJSON file to the map, or replace the layer of that name
    SetLayer {
        name: String,
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
    /// Remove a layer from the map
    RemoveLayer {
        name: String,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
struct Latest {
    /// Only this node's
    #[arg(long)]
    node: Option<u32>,
    /// At most this many
    #[arg(long, default_value_t = 100)]
    max: usize,
    #[command(flatten)]
    target: Target,
}

impl Latest {
    fn path(&self, kind: &str) -> String {
        format!("/v1/post/{kind}?max={}{}", self.max, self.node.map(|node| format!("&node={node}")).unwrap_or_default())
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::Alerts(latest) => at_post(&latest.target, async |client| {
            let AlertList { alerts } = client.json("GET", &latest.path("alerts"), NO_BODY).await?;
            alerts.iter().try_for_each(|alert| {
                let state = if alert.acknowledged { "seen" } else { "NEW " };
                let about = describe(
                    who(alert.node, &alert.name),
                    (alert.raised_s_ago, alert.may_be_older),
                    &alert.body,
                    alert.possible_repeat,
                );
                latest.target.print(alert, || format!("{:10}  {state}  {about}", alert.number))
            })
        }),
        Action::Acknowledge { through, node, by, target } => at_post(&target, async |client| {
            let seen = Acknowledgement { through: Some(through), node, numbers: Vec::new(), ids: Vec::new(), by };
            let done: Done = client.json("POST", "/v1/post/alerts/acknowledge", Some(&seen)).await?;
            target.print(&done, || "acknowledged".into())
        }),
        Action::Files(latest) => at_post(&latest.target, async |client| {
            let FileList { files } = client.json("GET", &latest.path("files"), NO_BODY).await?;
            files.iter().try_for_each(|file| {
                let kind = file.picture.as_ref().map(|it| format!(", a picture of {} by {}", it.width, it.height));
                let about = describe(
                    who(file.node, &file.name),
                    (file.sent_s_ago, file.may_be_older),
                    &file.body,
                    file.possible_repeat,
                );
                latest.target.print(file, || format!("{}  {about}{}", file.id, kind.unwrap_or_default()))
            })
        }),
        Action::Picture { id, target } => {
            at_post(&target, async |client| Ok(write_out(&client.bytes(&format!("/v1/post/files/{id}")).await?)?))
        }
        Action::Health { state, lowest, latest } => at_post(&latest.target, async |client| {
            let mut path = latest.path("health");
            path.extend(state.map(|state| format!("&state={state}")));
            path.extend(lowest.map(|name| format!("&lowest={}", utf8_percent_encode(&name, NON_ALPHANUMERIC))));
            let FleetHealth { nodes, counts, cut_off } = client.json("GET", &path, NO_BODY).await?;
            nodes.iter().try_for_each(|node| latest.target.print(node, || describe_health(node)))?;
            let Counts { silent, revoked, heard, never_heard, retired, without_readings } = counts;
            eprintln!("In all: {silent} silent, {revoked} revoked, {heard} heard, {never_heard} never heard.");
            cut_off
                .iter()
                .for_each(|it| eprintln!("Of the silent, {} behind {}.", it.behind, who(it.node.0, &it.name)));
            (without_readings > 0).then(|| eprintln!("Of the heard, {without_readings} no longer sending readings."));
            (retired > 0).then(|| eprintln!("Besides, {retired} retired."));
            Ok(())
        }),
        Action::History { node, field, last, step, target } => at_post(&target, async |client| {
            let mut path = format!("/v1/post/history.csv?span_s={}", last.as_secs());
            path.extend(node.map(|node| format!("&node={node}")));
            path.extend(step.map(|step| format!("&step_s={}", step.as_secs())));
            path.extend(field.map(|name| format!("&field={}", utf8_percent_encode(&name, NON_ALPHANUMERIC))));
            print_stream(&client, &path).await
        }),
        Action::Rules(target) => at_post(&target, async |client| {
            let list: RuleList = client.json("GET", "/v1/post/rules", NO_BODY).await?;
            let line = |rule: &String| match list.unread.get(rule) {
                Some(it) => {
                    format!("{rule} (readings not judged: {}; the last is {}: {})", it.count, it.last, it.cause)
                }
                None => rule.clone(),
            };
            list.warnings.iter().for_each(warn_of_rule);
            target.print(&list, || Vec::from_iter(list.rules.iter().map(line)).join("\n"))
        }),
        Action::AddRule { rule, target } => at_post(&target, async |client| {
            let done: Done = client.json("PUT", &path("rules", &rule), NO_BODY).await?;
            let (list, added): (RuleList, _) =
                (client.json("GET", "/v1/post/rules", NO_BODY).await?, rule.parse::<Rule>());
            added.into_iter().filter_map(|rule| list.warnings.get_key_value(&rule.to_string())).for_each(warn_of_rule);
            target.print(&done, || format!("added {rule}"))
        }),
        Action::TestWebhook(target) => at_post(&target, async |client| {
            let test: WebhookTest = client.json("POST", "/v1/post/webhook/test", NO_BODY).await?;
            target.print(&test, || format!("the server answered {} to the alarm {}", test.status, test.id))
        }),
        Action::RemoveRule { rule, target } => at_post(&target, async |client| {
            let done: Done = client.json("DELETE", &path("rules", &rule), NO_BODY).await?;
            target.print(&done, || format!("removed {rule}"))
        }),
        Action::Geojson { of, target } => {
            at_post(&target, async |client| print_stream(&client, &format!("/v1/post/{of}.geojson")).await)
        }
        Action::Backup(args) => backup::back_up(&args),
        Action::Restore { args, replace } => backup::restore(&args, &replace),
        Action::Layers(target) => at_post(&target, async |client| {
            let list: LayerList = client.json("GET", "/v1/post/layers", NO_BODY).await?;
            target.print(&list, || list.layers.keys().cloned().collect::<Vec<_>>().join("\n"))
        }),
        Action::SetLayer { name, file, target } => {
            let content = fs::read(&file).with_context(|| file.display().to_string())?;
            let layer: Value = serde_json::from_slice(embermesh_post::without_byte_order_mark(&content))
                .with_context(|| format!("{} is not GeoJSON", file.display()))?;
            at_post(&target, async |client| {
                let done: Done = client.json("PUT", &path("layers", &name), Some(&layer)).await?;
                target.print(&done, || format!("set {name}"))
            })
        }
        Action::RemoveLayer { name, target } => at_post(&target, async |client| {
            let done: Done = client.json("DELETE", &path("layers", &name), NO_BODY).await?;
            target.print(&done, || format!("removed {name}"))
        }),
    }
}

async fn print_stream(client: &Client, path: &str) -> Result<()> {
    client.stream(path, write_out).await.map_err(|failure| match failure {
        embermesh_client::Error::Local(cause) => cause.into(),
        failure => failure.into(),
    })
}

fn warn_of_rule((rule, warning): (&String, &String)) {
    eprintln!("warning: {rule} cannot be met so far: {warning}");
}

fn describe_health(one: &NodeHealth) -> String {
    let time = |seconds: f64| humantime::format_duration(Duration::from_secs(seconds as u64));
    let mut parts = vec![format!("{}: {}", who(one.node.0, &one.name), one.state.name().replace('_', " "))];
    parts.extend(one.heard_s_ago.map(|seconds| format!("last alive {} ago", time(seconds))));
    let stopped = one.reading_s_ago.filter(|_| one.readings_have_stopped);
    parts.extend(stopped.map(|seconds| format!("but no reading for {}, so check its application", time(seconds))));
    parts.extend(one.behind.map(|node| format!("behind node {node}")));
    if one.state == Liveness::Silent && !one.path.is_empty() {
        parts
            .push(format!("last path {}", Vec::from_iter(one.path.iter().map(|hop| hop.node.to_string())).join(" > ")));
        parts.push(
            one.nearest_heard.map_or("none of it is heard".into(), |node| format!("still heard from node {node} on")),
        );
    }
    if let Some((it, age_s)) = one.health.as_ref().zip(one.health_s_ago) {
        parts.push(format!("as of {} ago: version {}, store {}%", time(age_s), it.version, it.store_percent));
        parts.push(format!(
            "backlog {} (oldest {}), neighbours {}",
            it.backlog,
            time(it.oldest_s.into()),
            it.neighbours
        ));
        parts.extend(it.awake_percent.map(|percent| format!("awake {percent}%")));
        parts.extend(it.gauges.iter().map(|(name, value)| format!("{name} {value}")));
    }
    parts.join(", ")
}

pub fn who(node: u32, name: &Option<String>) -> String {
    name.as_ref().map_or_else(|| format!("node {node}"), |name| format!("node {node} {name:?}"))
}

pub fn describe(source: String, (s_ago, may_be_older): (f64, bool), body: &Excerpt, possible_repeat: bool) -> String {
    let age = humantime::format_duration(Duration::from_secs(s_ago as u64));
    let words = body.text.as_ref().map_or_else(|| format!("{} bytes", body.bytes), |text| format!("{text:?}"));
    let least = if may_be_older { "at least " } else { "" };
    format!("{source}, {least}{age} ago: {words}{}", if possible_repeat { " (possible repeat)" } else { "" })
}

pub fn at_post(target: &Target, command: impl AsyncFnOnce(Client) -> Result<()>) -> Result<ExitCode> {
    target.run(async |client| {
        command(client).await.map_err(|failure| match failure.downcast_ref::<embermesh_client::Error>() {
            Some(error) if error.problem().cause == "no_such_call" => {
                failure.context("this needs a `[post]` table in the node's settings")
            }
            _ => failure,
        })
    })
}

pub fn path(kind: &str, name: &str) -> String {
    format!("/v1/post/{kind}/{}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}
