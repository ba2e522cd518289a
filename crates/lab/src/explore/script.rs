//! A case as a file, one JSON value a line. Unlike a seed, it stays the same when the generator changes.

use std::io::{self, Write};
use std::time::Duration;

use embermesh_bundle::{Bar, NodeId};
use embermesh_node::{Tariff, Tuning};
use embermesh_radio::Mischief;
use embermesh_workload::{Contact, Fault, Node, Radio, Traffic, Workload};
use serde::{Deserialize, Serialize};

use super::case::{Case, Demand, Twist};
use super::drill::Order;
use crate::sim::Options;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Line {
    Run { seed: u64, heal_s: f64, settled_s: f64, duration_s: f64, demand: Demand },
    Delays { commit_us: u64, call_us: u64 },
    Mischief { duplicate: f64, reorder: f64, most_lateness_ms: u64 },
    Packable { admits_old_releases: bool },
    AnyPost,
    SecondDisks,
    Newcomer(NodeId),
    WakeEveryS(f64),
    Tariff { node: NodeId, bar: u8, bytes_a_day: Option<u64> },
    Radio(Radio),
    Node(Node),
    Leaf(NodeId),
    WithoutBattery(NodeId),
    Contact(Contact),
    OneWay(Contact),
    Traffic(Traffic),
    Fault(Fault),
    Twist(f64, Twist),
    Order(Order),
}

impl Case {
    pub fn from_script(script: &str, tuning: Tuning) -> Result<Self, serde_json::Error> {
        let mut case = Self::empty(Options { tuning, ..Options::default() });
        for line in serde_json::Deserializer::from_str(script).into_iter() {
            match line? {
                Line::Run { seed, heal_s, settled_s, duration_s, demand } => {
                    (case.workload.seed, case.workload.duration_s) = (seed, duration_s);
                    (case.heal_s, case.settled_s, case.demand) = (heal_s, settled_s, demand);
                }
                Line::Delays { commit_us, call_us } => {
                    [case.options.commit_time, case.options.call_time] =
                        [commit_us, call_us].map(Duration::from_micros);
                }
                Line::Mischief { duplicate, reorder, most_lateness_ms } => {
                    case.mischief =
                        Mischief { duplicate, reorder, most_lateness: Duration::from_millis(most_lateness_ms) };
                }
                Line::Packable { admits_old_releases } => {
                    (case.is_packable, case.options.admits_old_releases) = (true, admits_old_releases);
                }
                Line::Newcomer(node) => case.options.newcomer = Some(node),
                Line::Tariff { node, bar, bytes_a_day } => {
                    case.options.tariff = Some((node, Tariff { bar: Bar::from_bits(bar), bytes_a_day }));
                }
                Line::AnyPost => case.workload.is_for_any_post = true,
                Line::SecondDisks => case.options.demands_second_disks = true,
                Line::WakeEveryS(period_s) => case.workload.wake_every_s = Some(period_s),
                Line::Radio(radio) => case.workload.radios.push(radio),
                Line::Node(node) => case.workload.nodes.push(node),
                Line::Leaf(node) => _ = case.workload.leaves.insert(node),
                Line::WithoutBattery(node) => case.workload.without_battery.push(node),
                Line::Contact(contact) => case.workload.contacts.push(contact),
                Line::OneWay(contact) => case.one_way.push(contact),
                Line::Traffic(row) => case.workload.traffic.push(row),
                Line::Fault(fault) => case.workload.faults.push(fault),
                Line::Twist(at_s, twist) => case.twists.push((at_s, twist)),
                Line::Order(order) => case.orders.push(order),
            }
        }
        Ok(case)
    }

    pub fn write_script(&self, out: &mut impl Write) -> io::Result<()> {
        let Self { workload, options, heal_s, settled_s, mischief, one_way, twists, demand, orders, is_packable } =
            self.clone();
        let Workload { seed, duration_s, radios, nodes, contacts, traffic, faults, without_battery, .. } = workload;
        let [commit_us, call_us] = [options.commit_time, options.call_time].map(|span| span.as_micros() as u64);
        let Mischief { duplicate, reorder, most_lateness } = mischief;
        let mut lines = vec![
            Line::Run { seed, heal_s, settled_s, duration_s, demand },
            Line::Delays { commit_us, call_us },
            Line::Mischief { duplicate, reorder, most_lateness_ms: most_lateness.as_millis() as u64 },
        ];
        lines.extend(is_packable.then_some(Line::Packable { admits_old_releases: options.admits_old_releases }));
        lines.extend(workload.is_for_any_post.then_some(Line::AnyPost));
        lines.extend(options.demands_second_disks.then_some(Line::SecondDisks));
        lines.extend(options.newcomer.map(Line::Newcomer));
        lines.extend(workload.wake_every_s.map(Line::WakeEveryS));
        lines.extend(options.tariff.map(|(node, Tariff { bar, bytes_a_day })| Line::Tariff {
            node,
            bar: bar as u8,
            bytes_a_day,
        }));
        lines.extend(radios.into_iter().map(Line::Radio));
        lines.extend(nodes.into_iter().map(Line::Node));
        lines.extend(workload.leaves.into_iter().map(Line::Leaf));
        lines.extend(without_battery.into_iter().map(Line::WithoutBattery));
        lines.extend(contacts.into_iter().map(Line::Contact));
        lines.extend(one_way.into_iter().map(Line::OneWay));
        lines.extend(traffic.into_iter().map(Line::Traffic));
        lines.extend(faults.into_iter().map(Line::Fault));
        lines.extend(twists.into_iter().map(|(at_s, twist)| Line::Twist(at_s, twist)));
        lines.extend(orders.into_iter().map(Line::Order));
        lines.iter().try_for_each(|line| writeln!(out, "{}", serde_json::to_string(line)?))
    }
}
