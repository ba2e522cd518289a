//! A post among sensors that cannot hear each other.

use super::*;

/// Its sensors have met the post, and have learnt their beats.
fn settled(profile: Profile, sensors: usize) -> Mesh {
    settle(star(profile, 1.0, sensors, 0.05))
}

fn settle(mut mesh: Mesh) -> Mesh {
    run_until_met(&mut mesh);
    read(&mut mesh, 12, |_| {});
    mesh.nodes[0].received.clear();
    mesh
}

#[test]
fn a_lora_post_takes_150_readings_in_each_30_s() {
    let mut mesh = settled(with_jitter(LORA, 5), 150);
    read(&mut mesh, 20, |_| {});
    let waits = mesh.nodes[0].waits(Lane::Normal);
    within("the readings", waits.len() as f64, 2950.0..);
    within("their p99", quantile(&waits, 0.99), ..12.0);
    within("the busiest window", busiest_window_s(&mut mesh), ..9.0);
}

#[test]
fn a_modem_with_400_ms_of_jitter_serves_30_whether_or_not_its_settings_say_so() {
    for stated_ms in [400, 20] {
        let mut mesh = Mesh::new(1);
        mesh.stated_jitter = Some(Duration::from_millis(stated_ms));
        let mut mesh = settle(star_in(mesh, with_jitter(LORA, 400), 30, 0.05));
        read(&mut mesh, 20, |_| {});
        let waits = mesh.nodes[0].waits(Lane::Normal);
        within("the readings", waits.len() as f64, 590.0..);
        within("their p99", quantile(&waits, 0.99), ..25.0);
    }
}

#[test]
fn alerts_and_tasks_pass_an_endless_backlog_and_no_sensor_starves() {
    let mut mesh = settled(with_jitter(LORA, 5), 40);
    let began = mesh.seconds();
    (1..=40).for_each(|node| mesh.flood(node, 0, Lane::Normal));
    for node in 1..=40 {
        mesh.run_until(mesh.seconds() + 20.0);
        mesh.send(node, 0, Lane::Urgent, 100, 1);
        mesh.send(0, 41 - node, Lane::Urgent, 170, 1);
    }
    mesh.run_until(mesh.seconds() + 20.0);
    let alerts = mesh.nodes[0].waits(Lane::Urgent);
    let tasks = Vec::from_iter(mesh.nodes[1..].iter().flat_map(|node| node.waits(Lane::Urgent)));
    assert_eq!([alerts.len(), tasks.len()], [40; 2]);
    within("the median alert", quantile(&alerts, 0.5), ..5.0);
    within("the slowest alert", quantile(&alerts, 1.0), ..20.0);
    within("the slowest task", tasks.into_iter().fold(0.0, f64::max), ..12.0);
    let bytes = Vec::from_iter((1..=40).map(|node| mesh.nodes[0].bytes_from(node, began..FOREVER)));
    within("the least share", *bytes.iter().min().unwrap() as f64 / *bytes.iter().max().unwrap() as f64, 0.6..);
    within("the busiest window", busiest_window_s(&mut mesh), ..9.0);
}

#[test]
fn alerts_from_everybody_at_once_pass_an_endless_backlog() {
    let mut mesh = settled(with_jitter(LORA, 5), 40);
    (1..=40).for_each(|node| mesh.flood(node, 0, Lane::Normal));
    mesh.run_until(mesh.seconds() + 100.0);
    (1..=40).for_each(|node| mesh.send(node, 0, Lane::Urgent, 100, 1));
    mesh.run_until(mesh.seconds() + 100.0);
    let alerts = mesh.nodes[0].waits(Lane::Urgent);
    assert_eq!(alerts.len(), 40);
    // They take 9 s of airtime. The rest goes to knocks that collide before the post has heard any.
    within("the slowest alert", quantile(&alerts, 1.0), ..60.0);
}

#[test]
fn a_crowd_joins_in_little_more_than_its_handshakes_take_and_again_after_the_posts_restart() {
    let mut mesh = star(with_jitter(LORA, 5), 1.0, 100, 0.05);
    // A handshake with its certificate and first frame takes 0.65 s.
    within("the cold start", run_until_met(&mut mesh), ..200.0);
    mesh.restart(0);
    within("the restart", run_until_met(&mut mesh), ..200.0);
    within("the busiest window", busiest_window_s(&mut mesh), ..9.0);
}

#[test]
fn a_sensor_in_a_crash_loop_takes_little_of_the_posts_air() {
    let sent_by_post = |crashes: bool| {
        let mut mesh = settled(with_jitter(LORA, 5), 20);
        mesh.usage();
        for _ in 0..120 {
            crashes.then(|| mesh.restart(1));
            (2..=20).step_by(6).for_each(|node| mesh.send(node, 0, Lane::Normal, READING_BYTES, 1));
            mesh.run_until(mesh.seconds() + 10.0);
        }
        within("the others' p99", quantile(&mesh.nodes[0].waits(Lane::Normal), 0.99), ..15.0);
        let usage = mesh.usage().into_iter().filter(|usage| usage.radio.0 == 0);
        usage.map(|usage| usage.sending.as_secs_f64()).sum::<f64>() / 1200.0
    };
    within("the share of the time", sent_by_post(true) - sent_by_post(false), ..0.006);
}

#[test]
fn a_post_at_1_percent_keeps_to_it_and_serves_100_at_50_kbits() {
    let mut mesh = star(with_jitter(SUB_GHZ, 5), 0.01, 100, 0.05);
    mesh.nodes.iter_mut().for_each(|node| node.link.take_first_airtime());
    run_until_met(&mut mesh);
    read(&mut mesh, 20, |_| {});
    mesh.nodes[0].received.clear();
    read(&mut mesh, 90, |_| {});
    let waits = mesh.nodes[0].waits(Lane::Normal);
    within("the readings", waits.len() as f64, 8900.0..);
    within("their p99", quantile(&waits, 0.99), ..30.0);
    let first_hour = mesh.usage().into_iter().filter(|usage| usage.radio.0 == 0 && usage.start_s < 3600);
    within("the post's airtime", first_hour.map(|usage| usage.sending.as_secs_f64()).sum(), ..36.0);
}
