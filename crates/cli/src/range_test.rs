//! `embermesh range-test`

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use embermesh_api::status::Status;
use embermesh_bundle::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::target::{Target, write_out};

const HEADER: &str = "time,latitude,longitude,node,rssi_dbm,snr_db,noise_dbm,heard_s_ago,loss\n";
/// An older fix would put a row in the wrong place.
const FIX_LASTS: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The neighbour to measure
    #[arg(long, value_name = "NODE")]
    to: u32,
    /// Also add the rows to this file
    #[arg(long, value_name = "PATH")]
    csv: Option<PathBuf>,
    /// The time between rows
    #[arg(long, value_name = "TIME", default_value = "5s")]
    every: humantime::Duration,
    /// Stop after so many rows [default: at Ctrl-C]
    #[arg(long, value_name = "ROWS")]
    count: Option<u64>,
    /// Take positions from gpsd, which usually listens at 127.0.0.1:2947
    #[arg(long, value_name = "HOST:PORT")]
    gpsd: Option<String>,
    #[command(flatten)]
    target: Target,
}

/// The signal is absent unless a frame has come since the row before.
#[derive(Serialize)]
struct Row {
    time: String,
    latitude: Option<f64>,
    longitude: Option<f64>,
    node: NodeId,
    rssi_dbm: Option<f64>,
    snr_db: Option<f64>,
    noise_dbm: Option<f64>,
    heard_s_ago: Option<f64>,
    loss: Option<f64>,
}

/// Any of gpsd's reports that has a position.
#[derive(Clone, Copy, Deserialize)]
struct Fix {
    lat: f64,
    lon: f64,
}

pub fn run(Args { to, csv, every, count, gpsd, target }: Args) -> Result<ExitCode> {
    let to = NodeId(to);
    ensure!(*every >= Duration::from_secs(1), "--every must be at least 1s");
    target.run(async |client| {
        let status = client.status().await?;
        ensure!(status.node != to, "this is node {to}; give --to the node at the other end");
        if status.radios.iter().all(|radio| radio.noise_dbm.is_none()) {
            eprintln!("warning: no radio measures signals yet; that needs a modem with a `driver`, which works");
        }
        let (tell, fixes) = watch::channel(None);
        if let Some(address) = gpsd {
            let connected = async { anyhow::Ok(timeout(FIX_LASTS, TcpStream::connect(&address)).await??) };
            tokio::spawn(follow(connected.await.with_context(|| format!("gpsd at {address}"))?, tell));
        }
        let mut file = csv.map(|path| open(&path).with_context(|| path.display().to_string())).transpose()?;
        if !target.is_json() {
            write_out(HEADER.as_bytes())?;
        }
        for _ in 0..count.unwrap_or(u64::MAX) {
            let began = Instant::now();
            client.probe(to).await?;
            sleep(*every).await;
            let status = client.status().await?;
            let fix = fixes.borrow().filter(|(at, _): &(Instant, Fix)| at.elapsed() < FIX_LASTS).map(|(_, fix)| fix);
            let row = Row::new(&status, to, began.elapsed(), fix);
            // A walk may end with a flat battery.
            if let Some(file) = &mut file {
                file.write_all((row.line() + "\n").as_bytes()).and_then(|()| file.sync_data())?;
            }
            target.print(&row, || row.line())?;
        }
        Ok(())
    })
}

fn open(path: &Path) -> Result<File> {
    let mut file = File::options().append(true).create(true).open(path)?;
    if file.metadata()?.len() == 0 {
        file.write_all(HEADER.as_bytes())?;
    } else {
        ensure!(std::fs::read(path)?.starts_with(HEADER.trim_end().as_bytes()), "it is not the log of a range test");
    }
    Ok(file)
}

async fn follow(mut gpsd: TcpStream, tell: watch::Sender<Option<(Instant, Fix)>>) {
    _ = gpsd.write_all(b"?WATCH={\"enable\":true,\"json\":true}\n").await;
    let mut reports = BufReader::new(gpsd).lines();
    while let Ok(Some(report)) = reports.next_line().await {
        if let Ok(fix) = serde_json::from_str(&report) {
            tell.send_replace(Some((Instant::now(), fix)));
        }
    }
    eprintln!("warning: gpsd has hung up, so the rest of the rows have no position");
}

impl Row {
    fn new(status: &Status, node: NodeId, span: Duration, fix: Option<Fix>) -> Self {
        let link = status.neighbours.iter().find(|it| it.node == node).map(|it| &it.link);
        let signal = link.and_then(|it| it.signal.as_ref()).filter(|it| it.measured_s_ago <= span.as_secs_f64());
        let mut radios = status.radios.iter().enumerate().filter(|&(place, _)| link.is_none_or(|it| it.radio == place));
        Self {
            time: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
            latitude: fix.map(|it| it.lat),
            longitude: fix.map(|it| it.lon),
            node,
            rssi_dbm: signal.map(|it| it.rssi_dbm),
            snr_db: signal.and_then(|it| it.snr_db),
            noise_dbm: radios.find_map(|(_, radio)| radio.noise_dbm),
            heard_s_ago: link.map(|it| it.heard_s_ago),
            loss: link.map(|it| it.loss),
        }
    }

    fn line(&self) -> String {
        let cell = |value: Option<f64>, digits| value.map(|value| format!("{value:.digits$}")).unwrap_or_default();
        let place = [self.latitude, self.longitude].map(|degrees| cell(degrees, 6)).join(",");
        let figures = [self.rssi_dbm, self.snr_db, self.noise_dbm, self.heard_s_ago].map(|it| cell(it, 1)).join(",");
        format!("{},{place},{},{figures},{}", self.time, self.node, cell(self.loss, 2))
    }
}
