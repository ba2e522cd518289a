//! The custody block and the compressed custody signal of CCSDS 734.6-O-1.

use std::collections::BTreeMap;

use embermesh_bundle::Ranges;
use hardy_cbor::decode::{self, Array, Value};
use hardy_cbor::encode::{self, Encoder, ToCbor};

use super::{Bundle, Eid, MAX_HEADER_BYTES, Type, Unacceptable};

pub const CUSTODY_BLOCK: Type = Type::Unrecognised(13);
pub const SIGNAL_RECORD: u64 = 13;

/// A custodian's request to be relieved of a bundle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub number: u64,
    /// Zero means that the custodian keeps a counter for each destination.
    pub sequence_id: u64,
    pub custodian: Eid,
}

impl ToCbor for Claim {
    type Result = ();

    fn to_cbor(&self, encoder: &mut Encoder) {
        encoder.emit(&(self.number, self.sequence_id, &self.custodian));
    }
}

impl Claim {
    /// On a fragment, it speaks of the whole bundle.
    pub fn of(bundle: &Bundle) -> Result<Option<Self>, Unacceptable> {
        let readable = bundle.block(CUSTODY_BLOCK).filter(|block| !block.encrypted);
        readable.map(|block| Self::decode(&block.data)).transpose()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unacceptable> {
        let (claim, _) = decode::parse_array(bytes, |fields, _, _| {
            let (number, sequence_id) = (fields.parse()?, fields.parse()?);
            // Signals name a number by a range that ends after it.
            advance(number, 1)?;
            Ok::<_, Unacceptable>(Self { number, sequence_id, custodian: parse_endpoint(fields)? })
        })?;
        Ok(claim)
    }

    pub fn counter(&self, destination: &Eid) -> Counter {
        if self.sequence_id == 0 { Counter::Destination(destination.clone()) } else { Counter::Id(self.sequence_id) }
    }
}

/// Which of a custodian's counters a number came from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    Id(u64),
    Destination(Eid),
}

/// The answer to any number of claims by one custodian. No set in it is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signal {
    pub accepted: BTreeMap<Counter, Ranges>,
    pub refused: BTreeMap<Counter, Ranges>,
}

impl Signal {
    pub fn add(&mut self, counter: Counter, number: u64, accepted: bool) {
        self.disposition(accepted).entry(counter).or_default().insert_one(number);
    }

    /// The administrative record: `[13, {disposition: [[counter, first, length or runs], ...]}]`.
    pub fn encode(&self) -> Vec<u8> {
        let mut dispositions = vec![(1, &self.accepted), (-1, &self.refused)];
        dispositions.retain(|(_, sequences)| !sequences.is_empty());
        encode::emit_array(Some(2), |record| {
            record.emit(&SIGNAL_RECORD);
            record.emit_map(Some(dispositions.len()), |map| {
                for (disposition, sequences) in dispositions {
                    map.emit(&disposition);
                    map.emit_array(Some(sequences.len()), |list| {
                        sequences.iter().for_each(|(counter, numbers)| emit_sequence(list, counter, numbers));
                    });
                }
            });
        })
    }

    /// `None` for an administrative record of another type.
    pub fn decode(record: &[u8]) -> Result<Option<Self>, Unacceptable> {
        if record.len() > MAX_HEADER_BYTES {
            return Err(Unacceptable::malformed("the administrative record is too long"));
        }
        let mut signal = Self::default();
        let (is_signal, _) = decode::parse_array(record, |record, _, _| {
            if record.parse::<u64>()? != SIGNAL_RECORD {
                record.skip_to_end(8)?;
                return Ok(false);
            }
            record.parse_map(|map, _, _| {
                while let Some(disposition) = map.try_parse::<i64>()? {
                    map.parse_array(|list, _, _| parse_sequences(list, signal.disposition(disposition > 0)))?;
                }
                Ok::<_, Unacceptable>(true)
            })
        })?;
        Ok(is_signal.then_some(signal))
    }

    fn disposition(&mut self, accepted: bool) -> &mut BTreeMap<Counter, Ranges> {
        if accepted { &mut self.accepted } else { &mut self.refused }
    }
}

/// Runs alternate between numbers that are in the set and numbers that are not.
fn emit_sequence(list: &mut encode::Array, counter: &Counter, numbers: &Ranges) {
    let edges: Vec<u64> = numbers.iter().flat_map(|range| [range.start, range.end]).collect();
    let runs: Vec<u64> = edges.windows(2).map(|pair| pair[1] - pair[0]).collect();
    list.emit_array(Some(3), |sequence| {
        match counter {
            Counter::Id(id) => sequence.emit(id),
            Counter::Destination(destination) => sequence.emit(destination),
        }
        sequence.emit(&numbers.first().unwrap_or_default());
        match &runs[..] {
            [only] => sequence.emit(only),
            several => sequence.emit(several),
        }
    });
}

fn parse_sequences(list: &mut Array, sets: &mut BTreeMap<Counter, Ranges>) -> Result<(), Unacceptable> {
    while !list.at_end()? {
        list.parse_array(|sequence, _, _| {
            // A parse that fails consumes nothing.
            let counter =
                sequence.parse().map(Counter::Id).or_else(|_| parse_endpoint(sequence).map(Counter::Destination))?;
            let mut next: u64 = sequence.parse()?;
            let runs = sequence.parse_value(|value, _, _| parse_runs(value))?;
            for (index, run) in runs.into_iter().enumerate() {
                let range = next..advance(next, run)?;
                next = range.end;
                if index % 2 == 0 {
                    sets.entry(counter.clone()).or_default().insert(range);
                }
            }
            // The optional source says nothing new: a signal is addressed to it.
            Ok::<_, Unacceptable>(sequence.skip_to_end(8)?)
        })?;
    }
    Ok(())
}

fn parse_runs(value: Value) -> Result<Vec<u64>, Unacceptable> {
    let runs = match value {
        Value::UnsignedInteger(only) => vec![only],
        Value::Array(runs) => std::iter::from_fn(|| runs.try_parse().transpose()).collect::<Result<_, _>>()?,
        _ => Vec::new(),
    };
    let well_formed = runs.len() % 2 == 1 && !runs.contains(&0);
    well_formed.then_some(runs).ok_or(Unacceptable::malformed("a custody signal needs an odd count of runs above zero"))
}

fn parse_endpoint(fields: &mut Array) -> Result<Eid, Unacceptable> {
    fields.parse().map_err(Unacceptable::malformed)
}

fn advance(number: u64, by: u64) -> Result<u64, Unacceptable> {
    number.checked_add(by).ok_or_else(|| Unacceptable::malformed("a custody number is too large"))
}
