//! Gives each cell a channel that no cell in its earshot has, as far as the channels go.

use std::cmp::Reverse;

use crate::Plan;
use crate::map::distance;

pub fn assign(plan: &mut Plan) {
    let count = plan.hubs.len();
    // How many of each other's sensors two hubs hear.
    let mut overheard = vec![vec![0_u32; count]; count];
    for (index, hub) in plan.hubs.iter().enumerate() {
        for other in hub.hears.iter().filter_map(|&(sensor, _)| Some(plan.sensors[sensor].service?.hub)) {
            overheard[index][other] += u32::from(index != other);
            overheard[other][index] += u32::from(index != other);
        }
    }
    let mut hardest_first = Vec::from_iter(0..count);
    hardest_first.sort_by_key(|&hub| Reverse(overheard[hub].iter().filter(|&&links| links > 0).count()));
    let mut users = vec![Vec::<usize>::new(); plan.radio.channels.len()];
    // Among channels that do as well, the one whose nearest user is furthest leaves most for what the model misses.
    let nearest_m = |plan: &Plan, users: &[usize], place| {
        users.iter().map(|&other| distance(plan.hubs[other].place, place) as u32).min().unwrap_or(u32::MAX)
    };
    for hub in hardest_first {
        let clashes = |users: &[usize]| users.iter().map(|&other| overheard[hub][other]).sum::<u32>();
        let rank = |&channel: &usize| {
            (clashes(&users[channel]), Reverse(nearest_m(plan, &users[channel], plan.hubs[hub].place)))
        };
        let channel = (0..users.len()).min_by_key(rank).unwrap_or_default();
        for &other in users[channel].iter().filter(|&&other| overheard[hub][other] > 0) {
            (plan.hubs[hub].shares_channel, plan.hubs[other].shares_channel) = (true, true);
        }
        plan.hubs[hub].channel = channel;
        users[channel].push(hub);
    }
    for flight in 0..plan.flights.len() {
        let stops = &plan.flights[flight].stops;
        let clearance_m = |&channel: &usize| stops.iter().map(|&stop| nearest_m(plan, &users[channel], stop)).min();
        plan.flights[flight].channel = (0..users.len()).max_by_key(clearance_m).unwrap_or_default();
    }
}
