//! `embermesh plan`

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use embermesh_api::Visit;
use embermesh_bundle::NodeId;
use embermesh_workload::{Error, Row, Table};
use jiff::Timestamp;
use serde_json::json;

use crate::target::Target;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Args {
    /// A table with the columns carrier, post, from and until. A time is like 2027-08-01T14:30-07:00, or like 25m
    /// from now
    #[arg(group = "what")]
    file: Option<PathBuf>,
    /// Withdraw these carriers' plans instead
    #[arg(long, value_name = "CARRIER,...", value_delimiter = ',', group = "what")]
    withdraw: Vec<NonZero<u32>>,
    #[command(flatten)]
    target: Target,
}

type Plans = BTreeMap<NodeId, Vec<Visit>>;

pub fn run(Args { file, withdraw, target }: Args) -> anyhow::Result<ExitCode> {
    let plans = match file {
        Some(path) => read(&path, Timestamp::now())?,
        None => withdraw.into_iter().map(|carrier| (NodeId(carrier.get()), Vec::new())).collect(),
    };
    target.run(async |client| {
        for (carrier, visits) in plans {
            let count = visits.len();
            client.plan(carrier, visits).await.with_context(|| format!("carrier {carrier}"))?;
            target.print(&json!({ "carrier": carrier, "visits": count }), || match count {
                0 => format!("a withdrawal is on its way to carrier {carrier}"),
                1 => format!("a plan of 1 visit is on its way to carrier {carrier}"),
                _ => format!("a plan of {count} visits is on its way to carrier {carrier}"),
            })?;
        }
        Ok(())
    })
}

/// Visits that are over are left out, so the day's table can be published again at any hour.
fn read(path: &Path, now: Timestamp) -> anyhow::Result<Plans> {
    let rows = Table::open(path, &["carrier", "post", "from", "until"])?.rows(|row| {
        let (from_s, until_s) = (seconds_ahead(row, "from", now)?, seconds_ahead(row, "until", now)?);
        if until_s <= from_s {
            return Err(row.error("`until` must be later than `from`"));
        }
        let [from_s, until_s] = [from_s, until_s].map(|seconds| u32::try_from(seconds.max(0)).unwrap_or(u32::MAX));
        Ok((row.lone_node("carrier")?, Visit { post: row.lone_node("post")?, from_s, until_s }))
    })?;
    let mut plans = Plans::new();
    for (carrier, visit) in rows {
        plans.entry(carrier).or_default().extend(Some(visit).filter(|visit| visit.until_s > 0));
    }
    ensure!(plans.values().any(|visits| !visits.is_empty()), "{} has no visit that is still to come", path.display());
    Ok(plans)
}

fn seconds_ahead(row: &Row, column: &str, now: Timestamp) -> Result<i64, Error> {
    let text = row.text(column)?;
    let dated = text.parse::<Timestamp>().ok().map(|at| at.as_second() - now.as_second());
    let relative = || i64::try_from(humantime::parse_duration(text).ok()?.as_secs()).ok();
    dated.or_else(relative).ok_or_else(|| {
        row.error(format!("`{column}` is {text:?}; give a time with its offset, like 2027-08-01T14:30-07:00, or 25m"))
    })
}
