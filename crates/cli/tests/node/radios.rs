//! Real interfaces that come, go and change. Node 1 is at `near`, and node 2 at `far` in a network namespace of its own.

use std::fs;
use std::process::Command;

use embermesh_bundle::Role::{Post, Sensor};

use crate::namespace::{is_inside, sh};
use crate::plain_udp::exchange_a_task_and_a_reading;
use crate::rig::{BINARY, Rig, Running, eventually};

const CABLE: &str = "ip link add near type veth peer name far netns field
    ip addr add 10.1.0.1/24 dev near; ip addr add fd00::1/64 dev near nodad; ip link set near up
    ip -n field addr add 10.1.0.2/24 dev far; ip -n field addr add fd00::2/64 dev far nodad; ip -n field link set far up";

fn rig() -> Rig {
    let rig = Rig::new(&[Post, Sensor]);
    sh(rig.root(), "mount -t tmpfs run /run; ip netns add field");
    rig
}

fn radio(name: &str, keys: &str) -> String {
    format!("[radios.{name}]\nrate_bps = 2e7\nmtu = 1400\n{}\n", keys.replace("; ", "\n"))
}

async fn start(rig: &Rig, near: &str, far: &str) -> [Running; 2] {
    fs::write(rig.path(2, "node.toml"), far).unwrap();
    let mut command = Command::new("nsenter");
    command.args(["--net=/run/netns/field", BINARY, "node", "--settings"]).arg(rig.path(2, "node.toml"));
    [rig.start(1, near).await, rig.start_with(2, &mut command).await]
}

async fn await_faults(node: &Running, expected: &[&str]) {
    eventually(async || node.client.status().await.unwrap().faults.iter().map(|it| &it.part).eq(expected)).await;
}

#[tokio::test]
async fn a_radio_is_taken_up_whenever_it_appears_and_a_missing_one_stops_no_other() {
    if !is_inside("radios::a_radio_is_taken_up_whenever_it_appears_and_a_missing_one_stops_no_other") {
        return;
    }
    let rig = rig();
    let near = radio("field", "interface = 'near'") + &radio("spare", "bind = '10.9.0.1:4556'");
    let far = radio("field", "bind = '10.1.0.2:4556'; broadcast = '255.255.255.255:4556'");
    let [post, sensor] = start(&rig, &near, &far).await;
    for _ in 0..2 {
        await_faults(&post, &["radio field", "radio spare"]).await;
        await_faults(&sensor, &["radio field"]).await;
        sh(rig.root(), CABLE);
        exchange_a_task_and_a_reading(&rig);
        await_faults(&post, &["radio spare"]).await;
        await_faults(&sensor, &[]).await;
        sh(rig.root(), "ip link del near");
    }
}

#[tokio::test]
async fn a_node_follows_its_changed_address_and_only_it_need_list_the_other() {
    if !is_inside("radios::a_node_follows_its_changed_address_and_only_it_need_list_the_other") {
        return;
    }
    let rig = rig();
    sh(rig.root(), CABLE);
    let far = radio("field", "bind = '10.1.0.7:4556'; peers = ['10.1.0.1:4556']");
    let _nodes = start(&rig, &radio("field", "bind = '10.1.0.1:4556'"), &far).await;
    exchange_a_task_and_a_reading(&rig);
    for address in ["10.1.0.7/24", "10.1.0.8 peer 10.1.0.1"] {
        sh(rig.root(), &format!("ip -n field -4 addr flush far; ip -n field addr add {address} dev far"));
        exchange_a_task_and_a_reading(&rig);
    }
}

#[tokio::test]
async fn nodes_meet_by_multicast_on_ipv4_and_ipv6_with_no_default_route() {
    if !is_inside("radios::nodes_meet_by_multicast_on_ipv4_and_ipv6_with_no_default_route") {
        return;
    }
    let rig = rig();
    sh(rig.root(), CABLE);
    for [near, far] in [
        ["bind = '10.1.0.1:4556'; broadcast = '239.4.5.6:4556'", "interface = 'far'; broadcast = '239.4.5.6:4556'"],
        ["bind = '[fd00::1]:4556'; broadcast = '[ff02::4556]:4556'", "broadcast = '[ff02::4556%far]:4556'"],
        ["interface = 'near'; bind = '[::]:4556'", "interface = 'far'; bind = '[::]:4556'"],
    ] {
        let nodes = start(&rig, &radio("field", near), &radio("field", far)).await;
        exchange_a_task_and_a_reading(&rig);
        for node in nodes {
            assert_eq!(node.client.status().await.unwrap().strangers, [], "it took its own beacon for a clone's");
        }
    }
}

#[tokio::test]
async fn beacons_to_absent_peers_never_fill_the_buffer_that_data_needs() {
    if !is_inside("radios::beacons_to_absent_peers_never_fill_the_buffer_that_data_needs") {
        return;
    }
    let rig = rig();
    sh(rig.root(), &format!("{CABLE}; ip route add 10.2.0.0/16 dev near"));
    let absent: Vec<_> = (0..300).map(|number| format!("10.2.{}.{}:4556", number / 200, 1 + number % 200)).collect();
    let near = radio("field", &format!("bind = '10.1.0.1:4556'; peers = {absent:?}"));
    let _nodes = start(&rig, &near, &radio("field", "bind = '10.1.0.2:4556'; peers = ['10.1.0.1:4556']")).await;
    exchange_a_task_and_a_reading(&rig);
    eventually(async || fs::read_to_string("/proc/net/arp").unwrap().contains("10.2.1.100 ")).await;
    let counters = fs::read_to_string("/proc/net/snmp").unwrap();
    let udp: Vec<_> = counters.lines().filter(|line| line.starts_with("Udp:")).map(|line| line.split(' ')).collect();
    assert_eq!(udp[0].clone().zip(udp[1].clone()).find(|(name, _)| *name == "SndbufErrors").unwrap().1, "0");
}

#[tokio::test]
async fn a_node_whose_beacons_come_from_an_address_that_cannot_be_answered_is_met() {
    if !is_inside("radios::a_node_whose_beacons_come_from_an_address_that_cannot_be_answered_is_met") {
        return;
    }
    let rig = rig();
    sh(
        rig.root(),
        &CABLE.replace(
            "ip -n field addr add 10.",
            "ip -n field addr add 169.254.7.7/16 dev far; ip -n field addr add 10.",
        ),
    );
    sh(rig.root(), "echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    let _nodes = start(&rig, &radio("field", "interface = 'near'"), &radio("field", "interface = 'far'")).await;
    exchange_a_task_and_a_reading(&rig);
}

#[tokio::test]
async fn a_multicast_group_is_joined_again_when_its_interface_comes_back() {
    if !is_inside("radios::a_multicast_group_is_joined_again_when_its_interface_comes_back") {
        return;
    }
    let rig = rig();
    let plug = format!("{CABLE}; ip route add 224.0.0.0/4 dev near; ip -n field route add 224.0.0.0/4 dev far");
    sh(rig.root(), &plug);
    let settings = radio("field", "bind = ':4556'; broadcast = '239.1.2.3:4556'");
    let _nodes = start(&rig, &settings, &settings).await;
    exchange_a_task_and_a_reading(&rig);
    // At new addresses, only a beacon can bring them together.
    sh(rig.root(), &format!("ip link del near; {}", plug.replace("10.1.0.", "10.2.0.")));
    exchange_a_task_and_a_reading(&rig);
}

#[tokio::test]
async fn a_newcomer_is_met_at_the_old_address_of_a_node_that_is_met_on_another_radio() {
    let rig = Rig::new(&[Post, Sensor, Sensor]);
    let on =
        |name, own, peer| radio(name, &format!("bind = '{}'; peers = ['{}']", rig.address(own), rig.address(peer)));
    let post = rig.start(1, &(on("east", 1, 2) + &on("west", 11, 12))).await;
    let has_met = async |node: &Running| !node.client.status().await.unwrap().neighbours.is_empty();
    let mut mover = None;
    for settings in [on("east", 2, 1), on("west", 12, 11)] {
        drop(mover.take());
        let running = mover.insert(rig.start(3, &settings).await);
        eventually(async || has_met(running).await).await;
    }
    let _newcomer = rig.start(2, &on("east", 2, 1)).await;
    eventually(async || post.client.status().await.unwrap().neighbours.len() == 2).await;
}
