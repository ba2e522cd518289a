//! Symbols, and the range coder that writes each in as many bits as it is unlikely.
//!
//! Every probability is a whole number, so that all machines agree on them. They are part of the stored format.

use std::borrow::Borrow;
use std::num::NonZeroU32;

use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{DefaultRangeDecoder, DefaultRangeEncoder};
use constriction::stream::{Decode, Encode};
use embermesh_bundle::Malformed;

const PRECISION: usize = 16;
const CERTAIN: u32 = 1 << PRECISION;
/// Costs are counted in parts of a bit.
pub const BIT: u32 = 16;
pub const BYTE: u32 = 8 * BIT;
const MOST_BITS_AT_ONCE: u32 = 12;

/// The part of `0..CERTAIN` that stands for one symbol. It is neither empty nor the whole.
#[derive(Clone, Copy)]
pub struct Share {
    start: u32,
    end: u32,
}

impl Share {
    fn one_of(count: usize, index: usize) -> Self {
        let edge = |index: usize| ((index << PRECISION) / count) as u32;
        Self { start: edge(index), end: edge(index + 1) }
    }

    fn of_flag(is_set: bool, percent_set: u32) -> Self {
        let edge = CERTAIN * percent_set / 100;
        if is_set { Self { start: 0, end: edge } } else { Self { start: edge, end: CERTAIN } }
    }

    fn size(self) -> NonZeroU32 {
        NonZeroU32::new(self.end - self.start).expect("no share is empty")
    }
}

/// How likely each of the symbols `0..N` is, as the starts of their shares.
#[derive(Clone, Debug)]
pub struct Odds<const N: usize>([u16; N]);

impl<const N: usize> Odds<N> {
    /// In proportion to `weights`, except that no symbol is impossible.
    pub fn new(weights: [u64; N]) -> Self {
        let (total, spare, mut below) = (weights.iter().sum::<u64>(), u64::from(CERTAIN) - N as u64, 0);
        Self(std::array::from_fn(|symbol| {
            let start = below * spare / total + symbol as u64;
            below += weights[symbol];
            start as u16
        }))
    }

    fn share(&self, symbol: usize) -> Share {
        Share { start: self.0[symbol].into(), end: self.0.get(symbol + 1).map_or(CERTAIN, |&end| end.into()) }
    }
}

/// Takes symbols, to write them or only to count them.
pub trait Sink {
    fn put(&mut self, share: Share);

    fn symbol<const N: usize>(&mut self, symbol: usize, odds: &Odds<N>) {
        self.put(odds.share(symbol));
    }

    fn flag(&mut self, is_set: bool, percent_set: u32) {
        self.put(Share::of_flag(is_set, percent_set));
    }

    fn one_of(&mut self, count: usize, index: usize) {
        if count > 1 {
            self.put(Share::one_of(count, index));
        }
    }

    /// The lowest `count` bits of `value`.
    fn bits(&mut self, count: u32, value: u64) {
        for done in (0..count).step_by(MOST_BITS_AT_ONCE as usize) {
            let values = 1 << (count - done).min(MOST_BITS_AT_ONCE);
            self.one_of(values, (value >> done) as usize % values);
        }
    }

    /// How many bits it has, which is likely to be near `spread`, and then those below the highest.
    fn magnitude(&mut self, value: u64, spread: Spread) {
        let len = u64::BITS - value.leading_zeros();
        self.symbol(len as usize, spread.odds());
        self.bits(len.saturating_sub(1), value);
    }

    fn signed(&mut self, value: i64, spread: Spread) {
        self.magnitude(value.unsigned_abs(), spread);
        self.bits((value != 0).into(), (value < 0).into());
    }
}

/// How large a number usually is: it has fewer bits than this. At zero it is hardly ever anything but zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread(pub u8);

impl Spread {
    pub const COUNT: usize = 66;

    /// Up to the spread every value is equally likely. Each further bit is rarer, with a long tail for jumps.
    fn odds(self) -> &'static Odds<65> {
        static ALL: std::sync::LazyLock<[Odds<65>; Spread::COUNT]> = std::sync::LazyLock::new(|| {
            let weight = |spread: usize, len: usize| -> u64 {
                const PEAK: u64 = 1 << 24;
                match (len + 1).checked_sub(spread) {
                    _ if spread == 0 && len == 0 => 24 * PEAK,
                    None => PEAK >> (spread - 1 - len).min(63),
                    Some(0) => PEAK,
                    Some(over) => ((PEAK * 5 / 2) >> (2 * over).min(63)) + PEAK / (8 * over.pow(2) as u64),
                }
            };
            std::array::from_fn(|spread| Odds::new(std::array::from_fn(|len| weight(spread, len))))
        });
        &ALL[usize::from(self.0)]
    }
}

/// What `write` would take, in parts of a [`BIT`].
pub fn cost_of(write: impl FnOnce(&mut Cost)) -> u32 {
    let mut cost = Cost(0);
    write(&mut cost);
    cost.0
}

pub struct Cost(u32);

impl Sink for Cost {
    fn put(&mut self, share: Share) {
        // Between powers of two the logarithm is taken to be straight.
        let (size, whole_bits) = (share.size().get(), share.size().ilog2());
        self.0 += (PRECISION as u32 + 1 - whole_bits) * BIT - ((size * BIT) >> whole_bits);
    }

    fn bits(&mut self, count: u32, _: u64) {
        self.0 += count * BIT;
    }
}

/// The fewest bytes from which a [`Reader`] gets the symbols that `write` puts.
pub fn encode(write: impl FnOnce(&mut Writer)) -> Vec<u8> {
    let mut writer = Writer { coder: DefaultRangeEncoder::new(), len: 0, width: 1.0 };
    write(&mut writer);
    let Ok(words) = writer.coder.into_compressed();
    let mut bytes: Vec<u8> = words.into_iter().flat_map(u32::to_be_bytes).collect();
    // The words are a fraction at the low end of the final interval. That is so wide that it also has the fraction
    // rounded up to `len` bytes.
    if bytes.split_off(writer.len.min(bytes.len())).iter().any(|&byte| byte != 0) {
        for byte in bytes.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                break;
            }
        }
    }
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    bytes
}

pub struct Writer {
    coder: DefaultRangeEncoder,
    len: usize,
    /// The coder's interval is at least this many units of byte `len`.
    width: f64,
}

impl Sink for Writer {
    fn put(&mut self, share: Share) {
        self.coder.encode_symbol((), share).expect("no share is empty");
        // The coder rounds a share down, by less than one part in `CERTAIN`.
        self.width *= f64::from(share.size().get()) / f64::from(CERTAIN + 2);
        while self.width < 1.0 {
            (self.width, self.len) = (self.width * 256.0, self.len + 1);
        }
    }
}

/// Reads what a [`Sink`] was given. Its input goes on with zeros for ever, so its callers must bound their loops.
pub struct Reader(DefaultRangeDecoder);

impl Reader {
    pub fn new(bytes: &[u8]) -> Self {
        let word = |chunk: &[u8]| u32::from_be_bytes(std::array::from_fn(|at| chunk.get(at).copied().unwrap_or(0)));
        let Ok(decoder) = DefaultRangeDecoder::from_compressed(bytes.chunks(4).map(word).collect::<Vec<_>>());
        Self(decoder)
    }

    pub fn symbol<const N: usize>(&mut self, odds: &Odds<N>) -> Result<usize, Malformed> {
        self.take(|point| {
            let symbol = odds.0.partition_point(|&start| u32::from(start) <= point) - 1;
            (symbol, odds.share(symbol))
        })
    }

    pub fn flag(&mut self, percent_set: u32) -> Result<bool, Malformed> {
        self.take(|point| {
            let is_set = point < Share::of_flag(true, percent_set).end;
            (is_set, Share::of_flag(is_set, percent_set))
        })
    }

    pub fn one_of(&mut self, count: usize) -> Result<usize, Malformed> {
        match count {
            0 => Err(Malformed("a packed body chooses from nothing")),
            1 => Ok(0),
            _ => self.take(|point| {
                let index = ((point as usize + 1) * count - 1) >> PRECISION;
                (index, Share::one_of(count, index))
            }),
        }
    }

    pub fn bits(&mut self, count: u32) -> Result<u64, Malformed> {
        let mut steps = (0..count).step_by(MOST_BITS_AT_ONCE as usize);
        steps.try_fold(0, |value, done| {
            Ok(value | (self.one_of(1 << (count - done).min(MOST_BITS_AT_ONCE))? as u64) << done)
        })
    }

    pub fn magnitude(&mut self, spread: Spread) -> Result<u64, Malformed> {
        match self.symbol(spread.odds())? as u32 {
            0 => Ok(0),
            len => Ok(1 << (len - 1) | self.bits(len - 1)?),
        }
    }

    pub fn signed(&mut self, spread: Spread) -> Result<i64, Malformed> {
        let magnitude = self.magnitude(spread)?.cast_signed();
        Ok(if self.bits((magnitude != 0).into())? == 1 { magnitude.wrapping_neg() } else { magnitude })
    }

    /// A magnitude of at most `most`.
    pub fn count(&mut self, spread: Spread, most: usize) -> Result<usize, Malformed> {
        let count = usize::try_from(self.magnitude(spread)?).ok().filter(|&count| count <= most);
        count.ok_or(Malformed("a count in a packed body is too large"))
    }

    fn take<T>(&mut self, find: impl Fn(u32) -> (T, Share)) -> Result<T, Malformed> {
        self.0.decode_symbol(Finder(find)).map_err(|_| Malformed("a packed body is damaged"))
    }
}

impl EntropyModel<PRECISION> for Share {
    type Symbol = ();
    type Probability = u32;
}

impl EncoderModel<PRECISION> for Share {
    fn left_cumulative_and_probability(&self, _: impl Borrow<()>) -> Option<(u32, NonZeroU32)> {
        Some((self.start, self.size()))
    }
}

/// Finds the symbol whose share has a point.
struct Finder<F>(F);

impl<T, F: Fn(u32) -> (T, Share)> EntropyModel<PRECISION> for Finder<F> {
    type Symbol = T;
    type Probability = u32;
}

impl<T, F: Fn(u32) -> (T, Share)> DecoderModel<PRECISION> for Finder<F> {
    fn quantile_function(&self, point: u32) -> (T, u32, NonZeroU32) {
        let (symbol, share) = self.0(point);
        (symbol, share.start, share.size())
    }
}
