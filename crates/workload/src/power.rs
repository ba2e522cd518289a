//! A sensor's board and its sun, from which the report sizes a battery and a panel.

use serde::Deserialize;

use crate::model::within;

/// The share of a battery that can be drawn, and the share of a panel's rating that reaches the board.
const USABLE_BATTERY: f64 = 0.8;
const USABLE_PANEL: f64 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Power {
    pub volts: f64,
    /// Each is the whole board's current.
    pub sleep_ma: f64,
    pub awake_ma: f64,
    pub sending_ma: f64,
    /// Hours of full sun in a day of the worst month.
    pub sun_hours: f64,
    /// For how many days the battery must last with no sun.
    pub dark_days: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Supply {
    pub wh_a_day: f64,
    pub battery_wh: f64,
    pub panel_w: f64,
}

impl Power {
    /// Both are shares of the time, and the time awake includes the time spent sending.
    pub fn supply(&self, awake: f64, sending: f64) -> Supply {
        let ma = self.sleep_ma * (1.0 - awake) + self.awake_ma * (awake - sending) + self.sending_ma * sending;
        let wh_a_day = 24.0 * self.volts * ma / 1000.0;
        Supply {
            wh_a_day,
            battery_wh: wh_a_day * self.dark_days / USABLE_BATTERY,
            panel_w: wh_a_day / (self.sun_hours * USABLE_PANEL),
        }
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        within("volts", self.volts, 1.0, 60.0)?;
        within("sleep_ma", self.sleep_ma, 0.0, self.awake_ma)?;
        within("awake_ma", self.awake_ma, 0.0, self.sending_ma)?;
        within("sending_ma", self.sending_ma, 0.0, 1e5)?;
        within("sun_hours", self.sun_hours, 0.1, 24.0)?;
        within("dark_days", self.dark_days, 0.1, 365.0)
    }
}
