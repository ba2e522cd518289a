//! `embermesh group`

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use embermesh_bundle::NodeId;
use embermesh_client::Client;
use embermesh_client::json::{Done, Seconds};
use embermesh_post::http::groups::{Group, GroupList, NewOrder, OrderView};
use embermesh_workload::Table;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;

use crate::target::Target;

const NO_BODY: Option<&()> = None;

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
        #[arg(required = true, value_delimiter = ',')]
        members: Vec<u32>,
        #[command(flatten)]
        target: Target,
    },
    /// Set every group that a CSV file names. It has the columns group and node
    Import {
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
    /// Remove a group. Its orders go on
    Remove {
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
        key: String,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel each of an order's tasks that has no outcome yet
    Cancel {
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
        Action::Set { name, members, target } => at_post(&target, async |client| {
            set(&client, &target, &name, members.into_iter().map(NodeId).collect()).await
        }),
        Action::Import { file, target } => {
            let groups = read_groups(&file)?;
            at_post(&target, async |client| {
                for (name, members) in groups {
                    set(&client, &target, &name, members).await.with_context(|| format!("group {name:?}"))?;
                }
                Ok(())
            })
        }
        Action::Remove { name, target } => at_post(&target, async |client| {
            let done: Done = client.json("DELETE", &path("groups", &name), NO_BODY).await?;
            target.print(&done, || format!("removed {name}"))
        }),
        Action::Send { name, text, key, lifetime, target } => at_post(&target, async |client| {
            let new = NewOrder { group: name, key, lifetime_s: Seconds(*lifetime), text: Some(text), base64: None };
            let order = client.json("POST", "/v1/post/orders", Some(&new)).await?;
            show(&target, &order)?;
            let Some(problem) = order.members.into_iter().find_map(|member| member.refused) else { return Ok(()) };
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

fn at_post(target: &Target, command: impl AsyncFnOnce(Client) -> Result<()>) -> Result<ExitCode> {
    target.run(async |client| {
        command(client).await.map_err(|failure| match failure.downcast_ref::<embermesh_client::Error>() {
            Some(error) if error.problem().cause == "no_such_call" => {
                failure.context("groups need a `[post]` table in the node's settings")
            }
            _ => failure,
        })
    })
}

fn read_groups(file: &Path) -> Result<BTreeMap<String, BTreeSet<NodeId>>> {
    let mut groups: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    Table::open(file, &["group", "node"])?
        .rows(|row| Ok(groups.entry(row.text("group")?.to_owned()).or_default().insert(row.node("node")?)))?;
    ensure!(!groups.is_empty(), "{} has no groups", file.display());
    Ok(groups)
}

async fn set(client: &Client, target: &Target, name: &str, members: BTreeSet<NodeId>) -> Result<()> {
    let size = members.len();
    let Done {} = client.json("PUT", &path("groups", name), Some(&Group { members })).await?;
    target.print(&json!({ "group": name, "members": size }), || format!("{size:6}  {name}"))
}

fn show(target: &Target, order: &OrderView) -> Result<()> {
    let words = |state: serde_json::Value| state.as_str().unwrap_or_default().replace('_', " ");
    let counts: Vec<_> = order.counts.iter().map(|(state, count)| format!("{count} {}", words(json!(state)))).collect();
    target.print(order, || format!("{}: {}", words(json!(order.state)), counts.join(", ")))
}

fn path(kind: &str, name: &str) -> String {
    format!("/v1/post/{kind}/{}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}
