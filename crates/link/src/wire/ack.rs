//! Acknowledgements: what has arrived, and on what terms more may be sent.

use embermesh_bundle::{Malformed, Reader, Wire, wire_struct};

use super::{Level, Truncated};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The largest frame number received, in as many bytes as it came in.
    pub largest: Truncated,
    /// Without it, the last [`Self::BRIEF_DEPTH`] frames arrived, and the receiver is open and no more crowded.
    pub detail: Option<Detail>,
}

impl Ack {
    pub const BRIEF_DEPTH: u64 = 8;
    pub const BRIEF_RUNS: Runs = Runs((1 << Self::BRIEF_DEPTH) - 1);

    pub fn runs(&self) -> Runs {
        self.detail.as_ref().map_or(Self::BRIEF_RUNS, |detail| detail.runs)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.largest.encode(out);
        self.detail.iter().for_each(|detail| detail.encode(out));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Detail {
    pub runs: Runs,
    /// How long ago the largest arrived.
    pub delay_ms: Level,
    /// How many frames past the largest are granted.
    pub credit: u32,
    /// When to expect the next grant.
    pub wait_ms: Level,
    /// How many neighbours share the receiver's radio.
    pub crowd: Level,
    /// The receiver has airtime to spare, so frames need no credit.
    pub open: bool,
    /// The credit is a poll. No receiver is open while it grants credit, so on air the two share a bit.
    pub polls: bool,
    /// The receiver has seen frames pass each other.
    pub reordering: bool,
    /// The receiver's radio is so busy with its own traffic that frames must wait for it.
    pub full: bool,
    /// A pair of frames that the receiver has timed since its last acknowledgement.
    pub pair: Option<Pair>,
}

/// The second frame of a pair: its length, and how long after the first it arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair {
    pub bytes: u16,
    pub gap_us: u32,
}
wire_struct!(Pair { bytes, gap_us });

impl Wire for Detail {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { runs, delay_ms, credit, wait_ms, crowd, open, polls, reordering, full, pair } = self;
        let terms = u64::from(*credit) << 4
            | u64::from(*full) << 3
            | u64::from(pair.is_some()) << 2
            | u64::from(*reordering) << 1
            | u64::from(*open || *polls);
        runs.encode(out);
        [delay_ms, wait_ms, crowd].iter().for_each(|level| level.encode(out));
        terms.encode(out);
        pair.iter().for_each(|pair| pair.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (runs, delay_ms, wait_ms, crowd) = (input.get()?, input.get()?, input.get()?, input.get()?);
        let terms: u64 = input.get()?;
        let credit = u32::try_from(terms >> 4).map_err(|_| Malformed("too much credit"))?;
        let pair = (terms & 4 != 0).then(|| input.get()).transpose()?;
        let [open, reordering, full] = [1, 2, 8].map(|bit| terms & bit != 0);
        let (open, polls) = (open && credit == 0, open && credit > 0);
        Ok(Self { runs, delay_ms, credit, wait_ms, crowd, open, polls, reordering, full, pair })
    }
}

/// Which recent frames arrived: bit `n` stands for the frame `n` before the largest.
///
/// On air it is the lengths of its runs, received and missing by turns. A set top bit means that another follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Runs(pub u128);

impl Runs {
    /// How far back an acknowledgement can reach.
    pub const DEPTH: u64 = 127;

    pub fn has(self, frames_back: u64) -> bool {
        frames_back < Self::DEPTH && self.0 >> frames_back & 1 != 0
    }
}

impl Wire for Runs {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut bits = self.0 & u128::MAX >> 1;
        let mut received = true;
        loop {
            let run = if received { bits.trailing_ones() } else { bits.trailing_zeros() };
            bits >>= run;
            out.push(run as u8 | u8::from(bits != 0) << 7);
            if bits == 0 {
                return;
            }
            received = !received;
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (mut bits, mut depth, mut received) = (0, 0, true);
        loop {
            let byte: u8 = input.get()?;
            let run = u64::from(byte & 0x7f);
            if depth + run > Self::DEPTH {
                return Err(Malformed("acknowledgement reaches too far back"));
            }
            if received {
                bits |= ((1 << run) - 1) << depth;
            }
            if byte < 0x80 {
                return Ok(Self(bits));
            }
            (depth, received) = (depth + run, !received);
        }
    }
}
