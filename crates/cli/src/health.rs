//! `embermesh health`

use std::process::ExitCode;

use embermesh_client::json::Done;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Up to four, such as battery=71. They replace any that were set before, and last until the node stops
    #[arg(value_name = "NAME=NUMBER", value_parser = gauge, required = true)]
    gauges: Vec<(String, f32)>,
    #[command(flatten)]
    target: Target,
}

fn gauge(text: &str) -> Result<(String, f32), &'static str> {
    let parts = text.split_once('=').and_then(|(name, value)| Some((name.to_owned(), value.parse::<f32>().ok()?)));
    parts.filter(|(_, value)| value.is_finite()).ok_or("write a name and a number, such as battery=71.5")
}

pub fn run(Args { gauges, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        client.set_health(&gauges.into_iter().collect()).await?;
        target.print(&Done {}, || "set; it goes to the post with a later reading".into())
    })
}
