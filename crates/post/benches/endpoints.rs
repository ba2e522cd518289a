//! Times each of a post's calls, on a small fleet and on the whole one: `cargo bench -p embermesh-post`.
//!
//! The node, its store and its socket are real. The readings are made up, and shown to a picture directly.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;
use embermesh_api::Delivery;
use embermesh_bundle::{NodeId, Role};
use embermesh_client::Client;
use embermesh_daemon::Daemon;
use embermesh_daemon::fleet::{Fleet, Member, Position};
use embermesh_daemon::settings::SettingsFile;
use embermesh_post::clock::Moment;
use embermesh_post::picture::Picture;
use embermesh_post::{Post, Settings};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

/// To the whole fleet, this many fill the table of tasks. None is delivered, which is the most work.
const ORDERS: usize = 12;
const REPEATS: usize = 21;

fn main() -> Result<()> {
    [36, 4162].into_iter().try_for_each(|nodes| Daemon::runtime()?.block_on(measure(nodes)))
}

async fn measure(nodes: u32) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let member = |node: u32| Member {
        position: Some(Position { latitude: f64::from(node / 65) / 250.0, longitude: f64::from(node % 65) / 250.0 }),
        ..Member::new(NodeId(node), if node == 1 { Role::Post } else { Role::Sensor })
    };
    Fleet::create(folder.path())?.enrol(&(1..=nodes).map(member).collect::<Vec<_>>())?;
    let path = folder.path().join("nodes/1/node.toml");
    fs::write(&path, "[post]")?;
    let mut file = SettingsFile::read(&path)?;
    let settings = Settings::take_from(&mut file)?.expect("it was just written");
    let mut daemon = Daemon::open(file.settings()?)?;
    let client = Client::unix(&daemon.settings().api.socket);
    Post::attach(&settings, &mut daemon)?;
    println!("\n{nodes} nodes{:>48}{:>10}", "median", "worst");
    time_watching(nodes)?;
    tokio::select! { ended = daemon.run() => ended, timed = time_calls(&client, nodes) => timed }
}

fn time_watching(nodes: u32) -> Result<()> {
    let (mut picture, mut times) = (Picture::load(std::iter::empty(), &[], &[])?, Vec::new());
    let body = format!(r#"{{"note": "{:260}", "lat": 38.51234, "lon": -122.71}}"#, "");
    for seq in 0..REPEATS {
        let entry = |node| {
            let (id, age) =
                (format!("{node}-1-reading-00c0ffee1234-{seq}").parse()?, Duration::from_secs((REPEATS - seq) as u64));
            anyhow::Ok(Delivery {
                id,
                len: 300,
                body: Some(body.clone().into()),
                hops: 3,
                lifetime: Duration::from_secs(600),
                later_start: None,
                source_date_s: None,
                prior_age: None,
                name: None,
                health: None,
                age,
                may_be_older: false,
            })
        };
        let page: Vec<_> = (2..=nodes).map(entry).collect::<Result<_>>()?;
        let started = Instant::now();
        page.iter().for_each(|reading| picture.hear(reading, false, Moment(1 << 40)));
        times.push(started.elapsed() / (nodes - 1));
    }
    print("watching one reading with a position", times);
    Ok(())
}

async fn time_calls(client: &Client, nodes: u32) -> Result<()> {
    let time = async |method: &str, path: &str, repeats: usize, body: &dyn Fn(usize) -> Option<Value>| {
        let mut times = Vec::new();
        for index in 0..repeats {
            let (path, body, started) = (path.replace("KEY", &index.to_string()), body(index), Instant::now());
            client.json::<IgnoredAny>(method, &path, body.as_ref()).await?;
            times.push(started.elapsed());
        }
        print(&format!("{method} {path}"), times);
        anyhow::Ok(())
    };
    let order = |key: usize| {
        Some(json!({ "group": "all", "key": key.to_string(), "lifetime_s": 3600, "text": "raise sample rate" }))
    };
    time("PUT", "/v1/post/groups/all", REPEATS, &|_| Some(json!({ "members": Vec::from_iter(2..=nodes) }))).await?;
    time("POST", "/v1/post/orders", ORDERS, &order).await?;
    for path in
        ["groups", "groups/all", "orders", "orders/0", "tasks", "tasks?to=7", "tasks?state=expired", "tasks?order=0"]
            .into_iter()
            .chain(["tasks?max=10000", "nodes/7", "nodes.geojson"])
    {
        time("GET", &format!("/v1/post/{path}"), REPEATS, &|_| None).await?;
    }
    time("GET", "/console/overview?history_s=900", REPEATS, &|_| None).await?;
    time("GET", "/v1/status", REPEATS, &|_| None).await?;
    time("POST", "/v1/post/orders/KEY/cancel", 3, &|_| None).await
}

fn print(name: &str, mut times: Vec<Duration>) {
    times.sort();
    println!("{name:48}{:>10.1?}{:>10.1?}", times[times.len() / 2], times[times.len() - 1]);
}
