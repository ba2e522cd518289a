//! How far an order has got: a bar, and who is missing.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use embermesh_client::Client;
use embermesh_post::http::groups::{MemberView, OrderView};
use embermesh_post::picture::groups::OrderState;
use embermesh_post::picture::tasks::TaskState;
use serde::Serialize;
use serde_json::json;

use crate::post::{NO_BODY, path, who};
use crate::target::Target;

const BAR_WIDTH: usize = 30;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A member that is in reach says within this what became of an overdue message. One that has burnt never does.
const ANSWERS_AWAITED: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Showing {
    /// Show a bar until no member can still get it, and fail unless all have it then
    #[arg(long)]
    wait: bool,
    /// List the members that are not known to have it, and why
    #[arg(long)]
    missing: bool,
}

impl Showing {
    pub async fn show(self, client: &Client, target: &Target, mut order: OrderView) -> Result<()> {
        let (mut shown, mut overdue_since) = (String::new(), None);
        while self.wait && order.state == OrderState::Waiting {
            if order.counts.keys().any(|&state| state < TaskState::Overdue) {
                overdue_since = None;
            } else if overdue_since.get_or_insert_with(Instant::now).elapsed() >= ANSWERS_AWAITED {
                break;
            }
            let line = bar(&order);
            if line != shown {
                eprint!("{line}{}", if io::stderr().is_terminal() { "\r" } else { "\n" });
                shown = line;
            }
            tokio::time::sleep(LOOK_EVERY).await;
            match client.json("GET", &path("orders", &order.key), NO_BODY).await {
                // The order outlasts a restart of the post.
                Err(error) if error.is_temporary() => {}
                answer => order = answer?,
            }
        }
        if self.wait || io::stderr().is_terminal() {
            eprintln!("{}", bar(&order));
        }
        let mut counts: Vec<_> =
            order.counts.iter().map(|(state, count)| format!("{count} {}", words(state))).collect();
        counts.extend((order.retired > 0).then(|| format!("{} retired", order.retired)));
        let mut lines = vec![format!("{}: {}", words(&order.state), counts.join(", "))];
        lines.extend(order.members.iter().filter(|member| self.missing && !member.state.has_it()).map(describe));
        target.print(&order, || lines.join("\n"))?;
        let is_complete = matches!(order.state, OrderState::Delivered | OrderState::Done);
        ensure!(!self.wait || is_complete, "the order is incomplete; --missing says why");
        Ok(())
    }
}

fn bar(order: &OrderView) -> String {
    let (have, all) = (order.members.iter().filter(|member| member.state.has_it()).count(), order.members.len());
    format!("[{:-<BAR_WIDTH$}] {have} of {all} have it", "#".repeat(BAR_WIDTH * have / all.max(1)))
}

fn describe(member: &MemberView) -> String {
    let ago =
        |seconds: f64| format!("last alive {} ago", humantime::format_duration(Duration::from_secs(seconds as u64)));
    let heard = member.heard_s_ago.map_or_else(|| "never heard here".into(), ago);
    let why = member.why.as_deref().unwrap_or_default();
    format!("{}, {heard}: {}; {why}", who(member.node, &member.name), words(&member.state))
}

fn words(state: &impl Serialize) -> String {
    json!(state).as_str().unwrap_or_default().replace('_', " ")
}
