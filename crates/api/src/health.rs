//! A few figures on a node's state, as its post and its operator see them.

use std::collections::BTreeMap;

use embermesh_bundle::{Malformed, NodeId, Reader, Wire};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const MOST_GAUGES: usize = 4;
const MOST_NAME_BYTES: usize = 16;

/// What an application adds to its node's health, such as `{"battery": 71}`.
pub type Gauges = BTreeMap<String, f32>;

/// The state of a node at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// The release that it runs.
    pub version: String,
    /// How much of its store is in use.
    pub store_percent: u8,
    /// The messages that it must keep, its own and others'.
    pub backlog: u64,
    /// The age of the oldest of them.
    pub oldest_s: u32,
    pub neighbours: u32,
    /// What its application has added.
    #[schema(value_type = BTreeMap<String, f32>)]
    pub gauges: Gauges,
    /// Its next hop toward a post, or else toward a carrier. Null if it has neither.
    pub via: Option<NodeId>,
    /// The share of the time since its start for which it has been awake. Null if it has not slept.
    pub awake_percent: Option<u8>,
}

/// Its gauges are finite.
impl Eq for Health {}

impl Health {
    /// `None` for what no honest node writes. The words are shown to operators and become labels of metrics.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let health: Self = Reader::new(bytes).get().ok()?;
        (is_name(&health.version, b".-+") && are_sound(&health.gauges)).then_some(health)
    }
}

impl Wire for Health {
    fn encode(&self, out: &mut Vec<u8>) {
        self.version.encode(out);
        ((self.store_percent, self.backlog), (self.oldest_s, self.neighbours)).encode(out);
        self.gauges.iter().map(|(name, value)| (name.clone(), value.to_le_bytes())).collect::<Vec<_>>().encode(out);
        // No node has the number 0.
        self.via.map_or(0, |via| via.0).encode(out);
        out.extend(self.awake_percent);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (version, ((store_percent, backlog), (oldest_s, neighbours))) = input.get()?;
        let gauges: Vec<(String, [u8; 4])> = input.get()?;
        let gauges = gauges.into_iter().map(|(name, bytes)| (name, f32::from_le_bytes(bytes))).collect();
        let via = if input.is_empty() { None } else { Some(NodeId(input.get()?)).filter(|via| via.0 != 0) };
        let awake_percent = if input.is_empty() { None } else { Some(input.get()?) };
        Ok(Self { version, store_percent, backlog, oldest_s, neighbours, gauges, via, awake_percent })
    }
}

fn is_name(text: &str, punctuation: &[u8]) -> bool {
    (1..=MOST_NAME_BYTES).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || punctuation.contains(&byte))
}

/// Whether a node may send these.
pub fn are_sound(gauges: &Gauges) -> bool {
    gauges.len() <= MOST_GAUGES && gauges.iter().all(|(name, value)| is_name(name, b"_") && value.is_finite())
}
