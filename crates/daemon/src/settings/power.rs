//! The settings by which a sensor spares its battery.

use std::time::Duration;

use embermesh_node::{PROMPT_WAKE_EVERY, WAKE_EVERY};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::sleep::Sleeper;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Power {
    /// Moves others' messages and mirrors to its neighbours. It is off because their ways may be longer, and so take more
    /// air. Turn it on for a sensor in the shade. See journal/saving-power.md.
    pub save: bool,
    /// Lets the sensor sleep for most of the time. It is off because each message then waits for a waking. Turn it on where
    /// the battery would not last. See journal/sleeping-machines.md.
    #[serde(deserialize_with = "read_period", serialize_with = "write_period")]
    pub wake_every: Option<Duration>,
    /// The program that suspends the machine, and its arguments.
    pub sleep_command: Option<Vec<String>>,
}

impl Power {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// `waking` is the shortest that the radios allow.
    pub(super) fn warnings(&self, waking: Duration) -> impl Iterator<Item = String> {
        let least = waking + Sleeper::new(self).least_pause();
        let too_long = self.wake_every.filter(|&period| period > PROMPT_WAKE_EVERY).map(|_| {
            format!("`wake_every` is over {PROMPT_WAKE_EVERY:?}, so delivery and a second disk can take over 30 s")
        });
        let too_short = self.wake_every.filter(|&period| period < least).map(|_| {
            format!("`wake_every` leaves no time to sleep, since each waking takes {waking:.1?} on these radios")
        });
        too_long.into_iter().chain(too_short)
    }

    fn check(&self) -> Result<(), &'static str> {
        let Some(command) = &self.sleep_command else { return Ok(()) };
        if self.wake_every.is_none() {
            return Err("`sleep_command` needs `wake_every`, such as \"10s\"");
        }
        if !command.iter().skip(1).any(|argument| argument.contains(SECONDS) || argument.contains(MILLISECONDS)) {
            return Err(
                "`sleep_command` is a program and its arguments, one of which must have {seconds} or {milliseconds} so that \
                 the machine wakes in time, as in [\"rtcwake\", \"-m\", \"mem\", \"-s\", \"{seconds}\"]",
            );
        }
        Ok(())
    }
}

pub(crate) const SECONDS: &str = "{seconds}";
pub(crate) const MILLISECONDS: &str = "{milliseconds}";

/// Checking while parsing gives the error the line of the table.
#[derive(Deserialize)]
#[serde(try_from = "Power")]
struct CheckedPower(Power);

impl TryFrom<Power> for CheckedPower {
    type Error = &'static str;

    fn try_from(power: Power) -> Result<Self, Self::Error> {
        power.check().map(|()| Self(power))
    }
}

pub(super) fn checked<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Power, D::Error> {
    CheckedPower::deserialize(deserializer).map(|CheckedPower(power)| power)
}

fn read_period<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    let period = toml::Value::deserialize(deserializer)?.as_str().and_then(|text| humantime::parse_duration(text).ok());
    let (least, most) = WAKE_EVERY.into_inner();
    let refusal = || format!("`wake_every` must be a time from \"{least:?}\" to \"{most:?}\", such as \"10s\"");
    period.filter(|period| WAKE_EVERY.contains(period)).map(Some).ok_or_else(|| de::Error::custom(refusal()))
}

fn write_period<S: Serializer>(period: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
    period.map(|period| humantime::format_duration(period).to_string()).serialize(serializer)
}
