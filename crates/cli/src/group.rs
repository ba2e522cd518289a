//! `embermesh group`

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::NonEmptyStringValueParser;
use embermesh_bundle::NodeId;
use embermesh_client::Client;
use embermesh_client::json::{Done, Seconds};
use embermesh_post::http::groups::{GroupList, NewGroups, NewOrder, OrderView};
use embermesh_workload::Table;
use serde_json::json;

use crate::post::{NO_BODY, at_post, path};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the groups, with their sizes
    List(Target),
    /// Create a group, or replace its members
    Set {
        name: String,
        /// Node numbers, with commas or spaces between them
        #[arg(required = true)]
        members: Vec<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Set every group that a CSV file names, or none if one is refused. It has the columns group and node
    Import {
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
    /// Remove a group. Its orders go on
    Remove {
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        name: String,
        #[command(flatten)]
        target: Target,
    },
    /// Send a task to every member
    Send {
        name: String,
        text: String,
        /// Names the order, and makes it safe to repeat the command
        #[arg(long, short)]
        key: String,
        /// How long it may take to arrive, from 1s to 30d
        #[arg(long, short, value_name = "TIME", default_value = "1d")]
        lifetime: humantime::Duration,
        #[command(flatten)]
        target: Target,
    },
    /// Show how far an order has got
    State {
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        key: String,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel each of an order's tasks that has no outcome yet
    Cancel {
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        key: String,
        #[command(flatten)]
        target: Target,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::List(target) => at_post(&target, async |client| {
            let list: GroupList = client.json("GET", "/v1/post/groups", NO_BODY).await?;
            let lines = list.groups.iter().map(|(name, size)| format!("{size:6}  {name}"));
            target.print(&list, || lines.collect::<Vec<_>>().join("\n"))
        }),
        Action::Set { name, members, target } => {
            at_post(&target, async |client| set(&client, &target, [(name, read_members(&members)?)].into()).await)
        }
        Action::Import { file, target } => {
            let groups = read_groups(&file)?;
            at_post(&target, async |client| {
                set(&client, &target, groups).await.with_context(|| file.display().to_string())
            })
        }
        Action::Remove { name, target } => at_post(&target, async |client| {
            let done: Done = client.json("DELETE", &path("groups", &name), NO_BODY).await?;
            target.print(&done, || format!("removed {name}"))
        }),
        Action::Send { name, text, key, lifetime, target } => at_post(&target, async |client| {
            let new = NewOrder {
                group: Some(name),
                members: None,
                key,
                lifetime_s: Seconds(*lifetime),
                text: Some(text),
                base64: None,
                bookings: None,
            };
            let order = crate::order::send(&client, new).await?;
            show(&target, &order)?;
            // It gives the exit status, and a retry helps if it helps any member.
            let problem = order.members.into_iter().filter_map(|member| member.refused).min_by_key(|it| !it.retry);
            let Some(problem) = problem else { return Ok(()) };
            Err(embermesh_client::Error::from(problem)).context("some members were refused")
        }),
        Action::State { key, target } => {
            at_post(&target, async |client| show(&target, &client.json("GET", &path("orders", &key), NO_BODY).await?))
        }
        Action::Cancel { key, target } => at_post(&target, async |client| {
            show(&target, &client.json("POST", &(path("orders", &key) + "/cancel"), NO_BODY).await?)
        }),
    }
}

fn read_groups(file: &Path) -> Result<BTreeMap<String, BTreeSet<NodeId>>> {
    let mut groups: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    Table::open(file, &["group", "node"])?
        .rows(|row| Ok(groups.entry(row.text("group")?.to_owned()).or_default().insert(row.node("node")?)))?;
    ensure!(!groups.is_empty(), "{} has no groups", file.display());
    Ok(groups)
}

fn read_members(words: &[String]) -> Result<BTreeSet<NodeId>> {
    let numbers = words.iter().flat_map(|word| word.split(|c: char| c.is_whitespace() || matches!(c, ',' | ';')));
    let node = |number: &str| number.parse().map(NodeId).map_err(|_| anyhow!("{number:?} is not a node's number"));
    numbers.filter(|number| !number.is_empty()).map(node).collect()
}

async fn set(client: &Client, target: &Target, groups: BTreeMap<String, BTreeSet<NodeId>>) -> Result<()> {
    let new = NewGroups { groups };
    let Done {} = client.json("POST", "/v1/post/groups", Some(&new)).await?;
    new.groups.iter().map(|(name, members)| (name, members.len())).try_for_each(|(name, size)| {
        target.print(&json!({ "group": name, "members": size }), || format!("{size:6}  {name}"))
    })
}

fn show(target: &Target, order: &OrderView) -> Result<()> {
    let words = |state: serde_json::Value| state.as_str().unwrap_or_default().replace('_', " ");
    let counts: Vec<_> = order.counts.iter().map(|(state, count)| format!("{count} {}", words(json!(state)))).collect();
    target.print(order, || format!("{}: {}", words(json!(order.state)), counts.join(", ")))
}
