//! What the node knows of the time.

use std::time::Duration;

use embermesh_api::status::Status;
use embermesh_client::Client;

use crate::Gateway;

/// A slower answer would make tasks seem that much older after a reboot.
const TIMER_SET_WITHIN: Duration = Duration::from_secs(1);

/// A node of 0.5.0 has no timers, so the dates must do if a call fails.
pub async fn learn_the_time(gateway: &Gateway, client: &Client, status: &Status) {
    // These come before the dates, which could end a task that is alive.
    for earlier in gateway.with(|agent| agent.timers_of_earlier_boots()) {
        let asked = gateway.now();
        if let Ok(elapsed) = client.read_timer(earlier.timer).await {
            gateway.with(|agent| agent.handle_elapsed(earlier, elapsed, asked));
        }
    }
    let clocks = status.neighbours.iter().filter_map(|neighbour| Some((neighbour.clock_s? * 1000.0) as i64));
    gateway.with(|agent| agent.hear_clocks(clocks));
    let asked = gateway.now();
    if let Ok(timer) = client.set_timer().await
        && gateway.now() - asked < TIMER_SET_WITHIN
    {
        gateway.with(|agent| agent.handle_new_timer(timer));
    }
}
