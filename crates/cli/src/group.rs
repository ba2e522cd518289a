//! `embermesh group`

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::NonEmptyStringValueParser;
use embermesh_api::{MAX_GROUP_BYTES, Refusal};
use embermesh_bundle::NodeId;
use embermesh_client::Client;
use embermesh_client::json::{Base64, Done, Seconds};
use embermesh_post::http::groups::{Group, GroupList, NewGroups, NewOrder};
use embermesh_workload::Table;
use serde_json::json;

use crate::post::{NO_BODY, at_post, path};
use crate::progress::Showing;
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
        /// Node numbers and ranges such as 50-59, with commas or spaces between them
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
    /// List the nodes that `send` would send to
    Members {
        /// As for `send`
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        to: String,
        #[command(flatten)]
        target: Target,
    },
    /// Send a task or a file to every member
    Send {
        /// A group's name, a list such as 41,50-59, role:ROLE, area:NAME or area:SOUTH,WEST,NORTH,EAST. Join several with & for
        /// the nodes that fit them all
        to: String,
        /// The task
        #[arg(required_unless_present = "file")]
        text: Option<String>,
        /// Send this file, of up to 16 MiB, in place of a task
        #[arg(long, value_name = "PATH", conflicts_with_all = ["text", "after"])]
        file: Option<PathBuf>,
        /// What the members are to call the file [default: its own name]
        #[arg(long, conflicts_with = "text")]
        name: Option<String>,
        /// Have each member run the task only once it has the file of this order. Its later tasks wait until then
        #[arg(long, value_name = "KEY")]
        after: Option<String>,
        /// Names the order, and makes it safe to repeat the command
        #[arg(long, short)]
        key: String,
        /// How long it may take to arrive, from 1s to 30d
        #[arg(long, short, value_name = "TIME", default_value = "1d")]
        lifetime: humantime::Duration,
        #[command(flatten)]
        showing: Showing,
        #[command(flatten)]
        target: Target,
    },
    /// Show how far an order has got
    State {
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        key: String,
        #[command(flatten)]
        showing: Showing,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel an order for each member that has no outcome yet
    Cancel {
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        key: String,
        /// Only for this member
        #[arg(long)]
        node: Option<u32>,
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
            set(&client, &target, [(name, read_members(&client, &members).await?)].into()).await
        }),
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
        Action::Members { to, target } => at_post(&target, async |client| {
            let group: Group = client.json("GET", &path("groups", &to), NO_BODY).await?;
            target.print(&group, || group.members.iter().map(NodeId::to_string).collect::<Vec<_>>().join(","))
        }),
        Action::Send { to, text, file, name, after, key, lifetime, showing, target } => {
            at_post(&target, async |client| {
                let read = |path: PathBuf| read_file(&path, name).with_context(|| path.display().to_string());
                let (file, base64) = file.map(read).transpose()?.unzip();
                let (group, lifetime_s) = (Some(to), Seconds(*lifetime));
                let new = NewOrder { group, members: None, key, lifetime_s, text, base64, file, after, bookings: None };
                let order = crate::order::send(&client, new).await?;
                // It gives the exit status, and a retry helps if it helps any member.
                let problem =
                    order.members.iter().filter_map(|member| member.refused.clone()).min_by_key(|it| !it.retry);
                let shown = showing.show(&client, &target, order).await;
                problem.map_or(shown, |it| Err(embermesh_client::Error::from(it)).context("some members were refused"))
            })
        }
        Action::State { key, showing, target } => at_post(&target, async |client| {
            showing.show(&client, &target, client.json("GET", &path("orders", &key), NO_BODY).await?).await
        }),
        Action::Cancel { key, node, target } => at_post(&target, async |client| {
            let call = path("orders", &key) + "/cancel" + &node.map(|node| format!("?node={node}")).unwrap_or_default();
            Showing::default().show(&client, &target, client.json("POST", &call, NO_BODY).await?).await
        }),
    }
}

fn read_file(path: &Path, name: Option<String>) -> Result<(String, Base64)> {
    let mut body = Vec::new();
    File::open(path)?.take(MAX_GROUP_BYTES + 1).read_to_end(&mut body)?;
    ensure!(body.len() as u64 <= MAX_GROUP_BYTES, Refusal::TooLarge { limit_bytes: MAX_GROUP_BYTES });
    let own_name = || path.file_name()?.to_str().map(str::to_owned);
    Ok((name.or_else(own_name).context("its name is not text, so give --name")?, Base64(body)))
}

fn read_groups(file: &Path) -> Result<BTreeMap<String, BTreeSet<NodeId>>> {
    let mut groups: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    Table::open(file, &["group", "node"])?
        .rows(|row| Ok(groups.entry(row.text("group")?.to_owned()).or_default().insert(row.node("node")?)))?;
    ensure!(!groups.is_empty(), "{} has no groups", file.display());
    Ok(groups)
}

/// Only the post knows which nodes of a range exist. A group keeps the retired, who may be put back.
async fn read_members(client: &Client, words: &[String]) -> Result<BTreeSet<NodeId>> {
    let items = words.iter().flat_map(|word| word.split(|c: char| c.is_whitespace() || matches!(c, ',' | ';')));
    let mut members = BTreeSet::new();
    for item in items.filter(|item| !item.is_empty()) {
        if item.split_once('-').is_some_and(|(first, last)| [first, last].iter().all(|it| it.parse::<u32>().is_ok())) {
            let range = format!("{}?with_retired=true", path("groups", item));
            members.extend(client.json::<Group>("GET", &range, NO_BODY).await?.members);
        } else {
            members.insert(item.parse().map(NodeId).map_err(|_| anyhow!("{item:?} is not a node's number"))?);
        }
    }
    Ok(members)
}

async fn set(client: &Client, target: &Target, groups: BTreeMap<String, BTreeSet<NodeId>>) -> Result<()> {
    let new = NewGroups { groups };
    let Done {} = client.json("POST", "/v1/post/groups", Some(&new)).await?;
    new.groups.iter().map(|(name, members)| (name, members.len())).try_for_each(|(name, size)| {
        target.print(&json!({ "group": name, "members": size }), || format!("{size:6}  {name}"))
    })
}
