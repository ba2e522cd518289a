//! No radio sends for more than its share of any hour. Nothing excuses that.

use std::collections::BTreeMap;

use super::{Case, Findings, Promise};
use crate::AirRow;

pub(crate) const OVER_DUTY: &str = "over its duty cycle";
const HOUR_S: u32 = 3600;

pub(super) fn check(case: &Case, findings: &mut Findings) {
    let radios = &case.script.workload.radios;
    let mut limited = BTreeMap::<_, Vec<&AirRow>>::new();
    for row in case.record.air.iter().filter(|row| radios[row.radio as usize].duty_cycle < 1.0) {
        limited.entry((row.node, row.radio)).or_default().push(row);
    }
    for ((node, radio), mut rows) in limited {
        let radio = &radios[radio as usize];
        rows.sort_by_key(|row| row.start_s);
        let sent_in_hour_from = |first: usize| {
            let hour = rows[first..].iter().take_while(|row| row.start_s < rows[first].start_s + HOUR_S);
            let (said_s, bytes) = hour.fold((0.0, 0), |(s, bytes), row| (s + row.sending_s, bytes + row.sent_bytes));
            (f64::max(said_s, 8.0 * bytes as f64 / radio.rate_bps as f64), rows[first].start_s)
        };
        let allowed_s = f64::from(HOUR_S) * radio.duty_cycle;
        if let Some((sent_s, start_s)) = (0..rows.len()).map(sent_in_hour_from).find(|(sent_s, _)| *sent_s > allowed_s)
        {
            let name = &radio.name;
            let example =
                || format!("node {node}, radio {name}: {sent_s:.1} of {allowed_s:.1} s in the hour from {start_s} s");
            findings.add(Promise::Airtime, OVER_DUTY, example);
        }
    }
}
