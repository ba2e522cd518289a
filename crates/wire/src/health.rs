//! How a node's health travels: in the head of a reading, or else in a checkup.

use alloc::vec::Vec;
use core::time::Duration;

#[cfg(feature = "std")]
use embermesh_api::Health;
use embermesh_bundle::{Epoch, NodeId, wire_struct};
use embermesh_trust::Signature;

#[cfg(feature = "std")]
use crate::piece::Head;

/// The extension in which a reading carries health. It is even, so a destination that does not know it takes the reading all the same.
pub const HEALTH_KIND: u16 = 4;

/// The health that a reading carries, if any.
#[cfg(feature = "std")]
pub fn health_in(head: &Head) -> Option<Box<Health>> {
    Health::read(&head.extensions.iter().find(|one| one.kind == HEALTH_KIND)?.value).map(Box::new)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkup {
    pub node: NodeId,
    pub figures: Figures,
    /// Not a tag, since its source cannot know which post it will reach.
    pub signature: Signature,
    pub age_ms: u32,
    pub hops: u8,
}
wire_struct!(Checkup { node, figures, signature, age_ms, hops });

impl Checkup {
    pub fn age(&self, here_for: Duration) -> u32 {
        self.age_ms.saturating_add(here_for.as_millis().try_into().unwrap_or(u32::MAX))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Figures {
    pub epoch: Epoch,
    pub uptime_s: u32,
    pub health: Vec<u8>,
}
wire_struct!(Figures { epoch, uptime_s, health });

#[cfg(test)]
mod tests {
    use embermesh_bundle::Wire;

    use super::*;
    use crate::piece::{Extension, SealKind};

    fn read(value: Vec<u8>) -> Option<Box<Health>> {
        let (lifetime_ms, floor, len, first, order, mark, retry, accepted_s) = Default::default();
        let extensions = vec![Extension { kind: HEALTH_KIND, value }];
        let seal = SealKind::Tag;
        health_in(&Head { lifetime_ms, floor, len, first, order, mark, retry, accepted_s, seal, extensions })
    }

    #[test]
    fn health_may_gain_fields_but_not_words_that_would_break_a_label() {
        let with = |version: &str, name: &str, value: f32| {
            let (version, gauges) = (version.to_owned(), [(name.to_owned(), value)].into());
            Health {
                version,
                store_percent: 3,
                backlog: 4,
                oldest_s: 5,
                neighbours: 6,
                gauges,
                via: Some(NodeId(7)),
                awake_percent: Some(8),
            }
        };
        let sound = with("0.4.0-rc.1", "battery", 71.5);
        assert_eq!(read([sound.to_bytes(), vec![9]].concat()), Some(Box::new(sound.clone())));
        let of_0_4_0 = sound.to_bytes().split_last_chunk::<2>().unwrap().0.to_vec();
        assert_eq!(read(of_0_4_0), Some(Box::new(Health { via: None, awake_percent: None, ..sound.clone() })));
        assert_eq!(read(sound.to_bytes()[..12].to_vec()), None);
        for unsound in [with("0\"} 1", "a", 1.0), with("1", "a\n", 1.0), with("1", "", 1.0), with("1", "a", f32::NAN)] {
            assert_eq!(read(unsound.to_bytes()), None);
        }
    }
}
