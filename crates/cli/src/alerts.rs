//! `embermesh alerts`

use std::process::ExitCode;

use embermesh_post::heard::{HeardAlertList, HeardAlertView};

use crate::post::{NO_BODY, describe, who};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        let HeardAlertList { alerts } = client.json("GET", "/v1/alerts/heard", NO_BODY).await?;
        if alerts.is_empty() {
            let role = client.status().await?.role;
            anyhow::ensure!(role.is_carrier(), "this node is a {role}, and only a truck or drone lists the alerts that it hears; at a post, use `embermesh post alerts`");
            eprintln!("This node has heard no alert that is still live.");
        }
        alerts.iter().try_for_each(|alert| target.print(alert, || line(alert)))
    })
}

fn line(alert: &HeardAlertView) -> String {
    let place = match alert.latitude.zip(alert.longitude) {
        Some((latitude, longitude)) => format!("at {latitude},{longitude}"),
        None => "at an unknown place".to_owned(),
    };
    let source = format!("{}{} {place}", if alert.checked { "" } else { "UNCHECKED: " }, who(alert.node, &alert.name));
    describe(source, (alert.raised_s_ago, alert.may_be_older), &alert.body, false)
}
