//! Where the airtime goes, by kind of record.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

use embermesh_node::RecordKind;
use embermesh_workload::{Error, Radio};

use crate::record::write_file;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    /// Beacons.
    Broadcast,
    /// What unicast datagrams take beyond their records: headers, acknowledgements, greetings, probes and repeats.
    Link,
    Record(RecordKind),
}

impl Item {
    fn name(self) -> String {
        match self {
            Self::Broadcast => "broadcast".to_owned(),
            Self::Link => "link".to_owned(),
            Self::Record(RecordKind { name, detail, class }) => {
                let words = [Some(name.to_owned()), detail.map(str::to_owned), class.map(|class| class.to_string())];
                words.into_iter().flatten().collect::<Vec<_>>().join(" ")
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Amount {
    count: u64,
    /// A record is charged to the datagram in which it begins, so the link's can be negative for a while.
    bytes: i64,
}

/// What the nodes gave each radio of a workload to send.
#[derive(Clone, Debug, Default)]
pub struct Spending(BTreeMap<(usize, Item), Amount>);

impl Spending {
    pub(super) fn add(
        &mut self,
        channel: usize,
        is_broadcast: bool,
        len: usize,
        records: impl Iterator<Item = (RecordKind, usize)>,
    ) {
        let mut rest = len as i64;
        for (kind, len) in records {
            self.charge((channel, Item::Record(kind)), Amount { count: 1, bytes: len as i64 });
            rest -= len as i64;
        }
        self.charge(
            (channel, if is_broadcast { Item::Broadcast } else { Item::Link }),
            Amount { count: 1, bytes: rest },
        );
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, amount)| self.charge(key, amount));
    }

    /// Writes `kinds.csv`.
    pub fn save(&self, radios: &[Radio], folder: &Path) -> Result<(), Error> {
        write_file(folder, "kinds.csv", |out| self.write(radios, out))
    }

    /// The price of each frame is in the rows `broadcast` and `link`, which count datagrams.
    pub fn write(&self, radios: &[Radio], out: &mut impl Write) -> io::Result<()> {
        writeln!(out, "radio,kind,count,bytes,airtime_s")?;
        self.0.iter().try_for_each(|(&(channel, item), &Amount { count, bytes })| {
            let radio = &radios[channel];
            let frames_s = crate::airspace::profile(radio).airtime(0).as_secs_f64() * count as f64;
            let frames_s = if matches!(item, Item::Record(_)) { 0.0 } else { frames_s };
            let airtime_s = frames_s + 8.0 * bytes as f64 / radio.rate_bps as f64;
            writeln!(out, "{},{},{count},{bytes},{airtime_s:.3}", radio.name, item.name())
        })
    }

    /// A kind comes once for each radio.
    pub fn bytes_by_kind(&self) -> Vec<(String, i64)> {
        self.0.iter().map(|((_, item), amount)| (item.name(), amount.bytes)).collect()
    }

    fn charge(&mut self, key: (usize, Item), amount: Amount) {
        let total = self.0.entry(key).or_default();
        total.count += amount.count;
        total.bytes += amount.bytes;
    }
}
