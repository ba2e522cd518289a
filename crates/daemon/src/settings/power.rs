//! The settings by which a sensor spares its battery.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Power {
    /// Moves others' messages and mirrors to its neighbours. It is off because their ways may be longer, and so take more
    /// air. Turn it on for a sensor in the shade. See journal/saving-power.md.
    pub save: bool,
}

impl Power {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
