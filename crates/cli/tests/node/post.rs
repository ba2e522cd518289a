//! A node with a `[post]` table. The console and the MQTT bridge need other programs, so clients/python tests those.

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use embermesh_api::{Entry, Read, Submission, TaskResult};
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_client::Client;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, UdpSocket};
use tokio::time::timeout;

use crate::namespace::{is_inside, sh};
use crate::rig::{PATIENCE, Rig, Running, envelope, eventually, reading};
use crate::shell::{self, fails, run};

const LOOK: Read = Read { from: None, max_entries: 1000, wait: Duration::ZERO };

async fn start_post(rig: &Rig, more: &str) -> Running {
    rig.start(1, &format!("{}[post]\n{more}", rig.radio(1, 10_000_000, &[]))).await
}

async fn start_device(rig: &Rig, node: u32) -> Running {
    rig.start(node, &rig.radio(node, 10_000_000, &[1])).await
}

async fn get(client: &Client, path: &str) -> Value {
    client.json("GET", &format!("/v1/post/{path}"), None::<&()>).await.unwrap()
}

/// Reads without acknowledging.
async fn await_entries(client: &Client, count: usize) -> Vec<Entry> {
    eventually(async || client.inbox(LOOK).await.unwrap().items.len() >= count).await;
    client.inbox(LOOK).await.unwrap().items.into_iter().map(|(entry, _)| entry).collect()
}

async fn acknowledge(client: &Client) {
    let from = Some(client.inbox(LOOK).await.unwrap().next);
    client.inbox(Read { from, max_entries: 0, ..LOOK }).await.unwrap();
}

fn text(entry: &Entry) -> &str {
    let Entry::Message(message) = entry else { return "skipped" };
    str::from_utf8(message.body.as_ref().unwrap()).unwrap()
}

#[tokio::test]
async fn the_post_learns_with_no_application_and_takes_nothing_itself() {
    let rig = Rig::new(&[Post, Sensor, Drone]);
    fs::write(rig.path(1, "members.csv"), "node,role,lat,lon\n2,sensor,38.5,-122.7\n3,drone,38,-122\n").unwrap();
    let (post, drone) = (start_post(&rig, "").await, start_device(&rig, 3).await);
    let body = r#"{"lat": 38.25, "lon": -122.5}"#;
    drone.client.submit(reading(1, body.as_bytes())).await.unwrap();
    let task =
        post.client.submit(Submission { envelope: envelope(3, Class::Task), body: "climb".into() }).await.unwrap().id;
    await_entries(&drone.client, 1).await;
    acknowledge(&drone.client).await;
    eventually(async || get(&post.client, "tasks").await["tasks"][0]["state"] == "delivered").await;
    eventually(async || get(&post.client, "nodes/3").await["properties"]["reading_text"] == body).await;
    let map = get(&post.client, "nodes.geojson").await;
    let [me, unheard, heard] = [0, 1, 2].map(|index| &map["features"][index]);
    assert_eq!(
        [&map["type"], &me["type"], &me["geometry"]],
        [&json!("FeatureCollection"), &json!("Feature"), &Value::Null]
    );
    assert_eq!(unheard["geometry"], json!({ "type": "Point", "coordinates": [-122.7, 38.5] }));
    assert_eq!(unheard["properties"]["heard_at"], Value::Null);
    assert_eq!(heard["geometry"]["coordinates"], json!([-122.5, 38.25]));
    assert_eq!(heard["properties"]["reading_text"], body);

    assert_eq!(text(&await_entries(&post.client, 1).await[0]), body);
    eventually(async || post.client.reports(LOOK).await.unwrap().items.iter().any(|(report, _)| report.id == task))
        .await;
    let status = post.client.status().await.unwrap();
    assert_eq!((status.inbox_unread, status.reports_unread, status.counters.delivered), (1, 1, 0));

    assert!(post.process.terminate().success());
    let post = start_post(&rig, "").await;
    assert_eq!(get(&post.client, "nodes/3").await["geometry"], heard["geometry"]);
    let task = &get(&post.client, "tasks").await["tasks"][0];
    assert_eq!([&task["state"], &task["body"]["text"]], ["delivered", "climb"]);
}

#[tokio::test]
async fn an_order_reaches_each_member_once_and_in_order_through_a_crash_and_a_change_of_members() {
    let rig = Rig::new(&[Post, Drone, Drone, Drone]);
    let (post, here) = (start_post(&rig, "").await, rig.path(1, ""));
    fs::write(here.join("groups.csv"), "\u{feff}Node;Group\r\n2;wing/α\r\n\r\n3;wing/α\r\n4;spare\r\n").unwrap();
    run(&here, "group import groups.csv");
    let first = shell::json(&here, "group send wing/α climb --key one");
    drop(post);

    let post = start_post(&rig, "").await;
    run(&here, "group set wing/α 2,3,4");
    assert_eq!(shell::json(&here, "group send wing/α climb --key one")["members"], first["members"]);
    fails(&here, "group send wing/α dive --key one", "already names a different order");
    assert_eq!(run(&here, "group send wing/α land --key two"), "waiting: 3 accepted");

    for node in [2, 3] {
        let drone = start_device(&rig, node).await;
        let tasks = await_entries(&drone.client, 2).await;
        assert_eq!(tasks.iter().map(text).collect::<Vec<_>>(), ["climb", "land"]);
        acknowledge(&drone.client).await;
        let Entry::Message(climb) = &tasks[0] else { unreachable!() };
        drone.client.finish(climb.id, TaskResult { succeeded: true, text: String::new() }).await.unwrap();
        eventually(async || {
            post.client.reports(LOOK).await.unwrap();
            get(&post.client, "orders/one").await["counts"]["done"] == node - 1
                && get(&post.client, "orders/two").await["counts"]["delivered"] == node - 1
        })
        .await;
    }
    assert_eq!(run(&here, "group state one"), "done: 2 done");
    assert_eq!(run(&here, "group cancel two"), "waiting: 1 overdue, 2 delivered");
    let late = start_device(&rig, 4).await;
    assert!(matches!(await_entries(&late.client, 1).await[..], [Entry::Skipped(_)]));
    acknowledge(&late.client).await;
    eventually(async || run(&here, "group state two") == "incomplete: 2 delivered, 1 expired").await;
}

#[tokio::test]
async fn an_order_that_a_full_store_refuses_goes_to_nobody_until_it_is_repeated() {
    let rig = Rig::new(&[[Post].as_slice(), &[Sensor; 40]].concat());
    let (post, here) = (rig.start(1, "storage_bytes = 200000\ntuning.packing = false\n[post]").await, rig.path(1, ""));
    let send = |key| format!("group send 2-41 {} --key {key} --json", "x".repeat(2000));
    let first: Value = serde_json::from_str(&run(&here, &send("first"))).unwrap();
    assert_eq!(shell::attempt(&here, &send("big")).status.code(), Some(75));
    let before = get(&post.client, "orders/big").await;
    assert_eq!(before["counts"], json!({ "refused": 40 }));
    assert_eq!(before["members"][39]["refused"]["cause"], "store_full");
    assert_eq!(post.client.status().await.unwrap().counters.accepted, 40);
    drop(post);

    let post = rig.start(1, "[post]").await;
    let [again, after] = ["first", "big"].map(|key| serde_json::from_str::<Value>(&run(&here, &send(key))).unwrap());
    assert_eq!(
        (&after["counts"], &again["members"][0]["id"]),
        (&json!({ "accepted": 40 }), &first["members"][0]["id"])
    );
    assert_eq!(post.client.status().await.unwrap().counters.accepted, 40);
}

#[tokio::test]
async fn a_mistake_in_a_group_or_an_order_is_named_and_sends_nothing() {
    let rig = Rig::new(&[Post, Drone]);
    let (post, here) = (start_post(&rig, "").await, rig.path(1, ""));
    run(&here, "group set wing 2");
    fails(&here, "group set wing 2,9", "node 9 is not in this post's list");
    fails(&here, "group set wing 1", "cannot task itself");
    fails(&here, "group set 7 2", "mistaken for a node");
    fails(&here, "group send wign land --key one", "no group \"wign\"");
    fails(&here, "group send wing land --key one --lifetime 40d", "from 1 second to 30 days");
    fails(&here, "group state one", "no order \"one\"");
    assert_eq!(post.client.status().await.unwrap().counters.accepted, 0);
    assert_eq!(run(&here, "group send wing land --key one"), "waiting: 1 accepted");
}

#[test]
fn a_mistake_in_the_posts_settings_is_named() {
    let rig = Rig::new(&[Post]);
    for (settings, expected) in [
        ("[post]\nconsole = true", "node.toml:2: unknown field `console`"),
        ("[post]\nfolder = 'data/post'", "outside the data folder"),
        (
            "[post.mqtt]\nbroker = 'mqtt://127.0.0.1:1883'",
            "node.toml:2: \"mqtt://127.0.0.1:1883\" is not a host and a port",
        ),
        ("[post.mqtt]\nbroker = '127.0.0.1:1883'\ntopic = 'fire/#'", "node.toml:3: `topic` must"),
        ("[post.mqtt]\nbroker = 'fe80::1:2'", "is not a host and a port"),
        ("[post.mqtt]\nbroker = '[::1]:8883'\ntls.authorities = 'node.toml'", "holds no certificate"),
        ("[post.cot]\naddress = '127.0.0.1:8087'\nevents_per_s = 0", "node.toml:3: invalid value"),
    ] {
        fs::write(rig.path(1, "node.toml"), settings).unwrap();
        fails(&rig.path(1, ""), "check --settings node.toml", expected);
    }
}

/// A post that feeds `address`, and has one alert from a drone.
async fn alerted_post(rig: &Rig, address: SocketAddr, more: &str) -> Running {
    let post = start_post(rig, &format!("[post.cot]\naddress = '{address}'\n{more}")).await;
    let (drone, body) = (start_device(rig, 2).await, r#"{"lat": 38.25, "lon": -122.5, "saw": "<fire>"}"#.into());
    drone.client.submit(Submission { envelope: envelope(1, Class::Alert), body }).await.unwrap();
    eventually(async || get(&post.client, "alerts").await["alerts"][0].is_object()).await;
    post
}

#[tokio::test]
async fn cursor_on_target_goes_out_as_one_event_a_datagram() {
    let (rig, tak) = (Rig::new(&[Post, Drone]), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let _post = alerted_post(&rig, tak.local_addr().unwrap(), "").await;
    let (mut events, mut datagram) = (String::new(), [0; 4096]);
    for _ in 0..2 {
        let len = timeout(PATIENCE, tak.recv(&mut datagram)).await.unwrap().unwrap();
        assert!(datagram[..len].ends_with(b"</event>"));
        events += str::from_utf8(&datagram[..len]).unwrap();
    }
    for expected in ["ALERT drone 2", "&lt;fire&gt;", "-2\" type=\"a-f-A", "lat=\"38.25\" lon=\"-122.5\""] {
        assert!(events.contains(expected), "{events}");
    }
}

#[tokio::test]
async fn a_tak_server_that_hangs_up_is_given_the_whole_picture_again() {
    let (rig, tak) = (Rig::new(&[Post, Drone]), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let _post = alerted_post(&rig, tak.local_addr().unwrap(), "transport = 'tcp'").await;
    for _ in 0..2 {
        let (mut stream, mut events) = (timeout(PATIENCE, tak.accept()).await.unwrap().unwrap().0, Vec::new());
        while !["ALERT drone 2", "-2\" type=\"a-f-A"].iter().all(|it| String::from_utf8_lossy(&events).contains(it)) {
            assert_ne!(timeout(PATIENCE, stream.read_buf(&mut events)).await.unwrap().unwrap(), 0);
        }
    }
}

#[tokio::test]
async fn the_group_commands_say_what_is_missing_and_take_names_as_they_look() {
    let rig = Rig::new(&[Post, Drone, Drone]);
    let (bare, here) = (start_device(&rig, 1).await, rig.path(1, ""));
    fails(&here, "group list", "a `[post]` table");
    drop(bare);

    let _post = start_post(&rig, "").await;
    fs::write(here.join("groups.csv"), "group,node\n").unwrap();
    fails(&here, "group import groups.csv", "has no groups");
    fs::write(here.join("groups.csv"), "group,node\nsector 7,2\nsector\u{a0}7,3\n").unwrap();
    assert_eq!(shell::json(&here, "group import groups.csv"), json!({ "group": "sector 7", "members": 2 }));
}

#[tokio::test]
async fn a_groups_file_that_is_refused_changes_nothing_and_one_name_has_one_spelling() {
    let rig = Rig::new(&[Post, Drone, Drone]);
    let (_post, here) = (start_post(&rig, "").await, rig.path(1, ""));
    run(&here, "group set Crête 2, 3");
    for (rows, expected) in [
        ("air,2\ncreek,33\nCrête,3", "group \"creek\": node 33 is not"),
        ("air,2\nNorth slope,2\nnorth  slope,3", "differ only in case or spacing"),
        ("air,2\nCRE\u{302}TE,2", "\"Crête\" and"),
    ] {
        fs::write(here.join("groups.csv"), format!("group,node\n{rows}")).unwrap();
        fails(&here, "group import groups.csv", expected);
        assert_eq!(shell::json(&here, "group list"), json!({ "groups": { "Crête": 2 } }));
    }
    run(&here, "group set Cre\u{302}te 2 3");
    assert_eq!(shell::json(&here, "group list"), json!({ "groups": { "Crête": 2 } }));
    fails(&here, "group set air 2,three", "\"three\" is not a node's number");
    assert_eq!(shell::json(&here, "group send crête land --key one")["group"], "Crête");
    assert_eq!(run(&here, "group send CRÊTE land --key one"), "waiting: 2 accepted");
}

#[tokio::test]
async fn multicast_and_broadcast_reach_tak_on_a_network_with_no_router() {
    if !is_inside("post::multicast_and_broadcast_reach_tak_on_a_network_with_no_router") {
        return;
    }
    sh(
        "/".as_ref(),
        "ip link add field type veth peer name far; ip link set field up; ip link set far up
         ip address add 10.7.0.1/24 broadcast + dev field",
    );
    for (port, (group, more)) in (6969..).zip([
        ("239.2.3.1", ""),
        ("239.2.3.1", "interface = 'field'"),
        ("10.7.0.255", ""),
        ("255.255.255.255", ""),
    ]) {
        let (rig, tak) = (Rig::new(&[Post, Drone]), UdpSocket::bind(("0.0.0.0", port)).await.unwrap());
        tak.join_multicast_v4("239.2.3.1".parse().unwrap(), "10.7.0.1".parse().unwrap()).unwrap();
        let _post = alerted_post(&rig, SocketAddr::new(group.parse().unwrap(), port), more).await;
        let mut datagram = [0; 4096];
        let (len, from) = timeout(PATIENCE, tak.recv_from(&mut datagram)).await.expect(group).unwrap();
        assert!(datagram[..len].ends_with(b"</event>") && from.ip().to_string() == "10.7.0.1", "{group}");
    }
}

#[test]
fn the_interface_gives_geojson_its_own_media_type() {
    let document: Value = serde_json::from_str(&run("/".as_ref(), "openapi")).unwrap();
    for path in ["/v1/post/nodes.geojson", "/v1/post/nodes/{node}"] {
        let content = document["paths"][path]["get"]["responses"]["200"]["content"].as_object().unwrap();
        assert_eq!(content.keys().collect::<Vec<_>>(), ["application/geo+json"]);
    }
}

#[tokio::test]
async fn alerts_and_layers_are_at_the_command_line_too() {
    let (rig, tak) = (Rig::new(&[Post, Drone]), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let (_post, here) = (alerted_post(&rig, tak.local_addr().unwrap(), "").await, rig.path(1, ""));
    let number = shell::json(&here, "post alerts")["number"].as_u64().unwrap();
    shell::fails(&here, &format!("post acknowledge {}", number + 1), "list its alerts again");
    assert!(run(&here, "post alerts").contains(&format!("{number}  NEW   node 2")));
    run(&here, &format!("post acknowledge {number} --node 2"));
    assert_eq!(shell::json(&here, "post alerts")["acknowledged"], true);
    assert_eq!(run(&here, "post alerts --node 1") + &run(&here, "post files"), "");

    fs::write(here.join("camp.json"), "\u{feff}{\"type\": \"Point\", \"coordinates\": [-122.7, 38.5]}").unwrap();
    run(&here, "post set-layer camp camp.json");
    fails(&here, "post set-layer camp node.toml", "node.toml is not GeoJSON");
    assert_eq!(run(&here, "post layers"), "camp");
    run(&here, "post remove-layer camp");
    fails(&here, "post remove-layer camp", "no layer");
}

#[tokio::test]
async fn a_post_does_not_take_a_bare_mount_point_for_its_folder() {
    if !is_inside("post::a_post_does_not_take_a_bare_mount_point_for_its_folder") {
        return;
    }
    let rig = Rig::new(&[Post, Drone]);
    let here = rig.path(1, "");
    sh(&here, "mkdir card away; mount -t tmpfs none away; mount --bind away card");
    let post = start_post(&rig, "folder = 'card/post'").await;
    run(&here, "group set wing 2");
    drop(post);

    sh(&here, "umount card");
    let post = start_post(&rig, "folder = 'card/post'").await;
    assert!(run(&here, "status").contains("nothing is mounted"));
    fails(&here, "check --settings node.toml", "nothing is mounted");
    assert!(!shell::attempt(&here, "group set tail 2").status.success());
    drop(post);
    sh(&here, "test ! -e card/post; mount --bind away card");
    let _post = start_post(&rig, "folder = 'card/post'").await;
    assert_eq!(shell::json(&here, "group list"), json!({ "groups": { "wing": 1 } }));
}
