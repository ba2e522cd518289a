//! A workload as a folder of five files, with optional ones for bodies, flight plans, targets and the report's maps.

mod read;
mod write;

pub(crate) const SETTINGS: &str = "workload.toml";
const BODIES: &str = "bodies.txt";
const SCENE: &str = "scene.json";

struct Sheet {
    file: &'static str,
    columns: &'static [&'static str],
}

const NODES: Sheet = Sheet { file: "nodes.csv", columns: &["node", "role", "radios", "storage_bytes"] };
const CONTACTS: Sheet = Sheet { file: "contacts.csv", columns: &["start_s", "end_s", "a", "b", "radio", "loss"] };
const TRAFFIC: Sheet =
    Sheet { file: "traffic.csv", columns: &["at_s", "from", "to", "kind", "bytes", "lifetime_s", "count", "every_s"] };
const TRAFFIC_WITH_GROUPS: Sheet =
    Sheet { columns: &["at_s", "from", "to", "kind", "bytes", "lifetime_s", "count", "every_s", "group"], ..TRAFFIC };
const PLANS: Sheet = Sheet { file: "plans.csv", columns: &["at_s", "by", "carrier", "post", "from_s", "until_s"] };
const TARGETS: Sheet = Sheet { file: "targets.csv", columns: &["kind", "percent", "within_s", "from", "to", "name"] };
const FAULTS: Sheet = Sheet { file: "faults.csv", columns: &["at_s", "node", "fault", "for_s", "value"] };
