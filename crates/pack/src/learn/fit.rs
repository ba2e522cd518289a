//! Chooses the field that would have packed the sightings of a token best.

use ciborium_ll::Header;

use super::tokens::Token;
use crate::field::Field;
use crate::notation::{Binary, Cbor, Decimal, Digits, MOST_CHOICE_BYTES, MOST_CHOICES, Notation, Rounded, header_of};
use crate::symbols::{BIT, BYTE, Sink, Spread, cost_of};

/// About what it costs to leave a copy and take it up again, round a sighting that does not fit.
const MISS_COST: u32 = 28 * BIT;
/// Any wandering value has a trend in hindsight, which gains it less than this a sighting.
const LEAST_GAIN_OF_SLOPE: u32 = 5 * BIT / 2;

/// What stood in a token's place in one body.
#[derive(Clone, Copy)]
pub struct Sighting<'a> {
    pub step: i64,
    pub bytes: &'a [u8],
}

/// The field, and what the sightings would have cost. The newest comes first. `None` if the token is best left as text.
pub fn best_field(token: Token, sightings: &[Sighting]) -> Option<(Field, u32)> {
    let fitted = notations(token, sightings).into_iter().filter_map(|notation| fit(notation, sightings));
    fitted.min_by_key(|&(_, cost)| cost)
}

fn notations(token: Token, sightings: &[Sighting]) -> Vec<Notation> {
    match token {
        Token::Decimal => decimals(sightings),
        Token::Clock => vec![Notation::Clock],
        Token::Word => choice(sightings).into_iter().collect(),
        Token::Binary(width @ ..4, order) => vec![Notation::Binary(Binary { width, order, float: None })],
        Token::Binary(width, order) => floats(sightings, |float| Notation::Binary(Binary { width, order, float })),
        Token::Cbor => {
            let is_float = |one: &&Sighting| matches!(header_of(one.bytes), Some((Header::Float(_), _)));
            let lens = || sightings.iter().filter(is_float).map(|one| one.bytes.len());
            let (is_single, shrinks) =
                (lens().all(|len| len < 9), lens().min() != lens().max() || lens().min() == Some(3));
            let numbers = match lens().next() {
                Some(_) => floats(sightings, |rounded| Notation::Cbor(Cbor::Float { rounded, is_single, shrinks })),
                None => vec![Notation::Cbor(Cbor::Integer)],
            };
            numbers.into_iter().chain(choice(sightings)).collect()
        }
    }
}

/// One with the most decimals that were seen, and one that takes the longest few for accidents of rounding.
fn decimals(sightings: &[Sighting]) -> Vec<Notation> {
    let (mut counts, mut least_decimals, mut least_whole) = (Vec::new(), 0, 1);
    for Digits { whole, fraction, .. } in sightings.iter().filter_map(|one| Digits::find(one.bytes)) {
        counts.push(fraction.len() as u8);
        least_decimals = least_decimals.max(if fraction.ends_with(b"0") { fraction.len() as u8 } else { 0 });
        least_whole = least_whole.max(if whole.starts_with(b"0") { whole.len() as u8 } else { 1 });
    }
    counts.sort_unstable();
    let least_decimals = least_decimals.max(counts[0].min(1));
    let mut tried = vec![counts[counts.len() - 1], counts[counts.len() * 2 / 3]];
    tried.dedup();
    let with =
        |decimals| Notation::Decimal(Decimal { decimals, least_decimals: least_decimals.min(decimals), least_whole });
    tried.into_iter().map(with).collect()
}

/// The bare bits, and the fewest decimals to which the sightings were rounded.
fn floats(sightings: &[Sighting], notation: impl Fn(Option<Rounded>) -> Notation) -> Vec<Notation> {
    let fits_most = |notation: &Notation| {
        sightings.iter().filter(|one| notation.find(one.bytes).is_none()).nth(sightings.len() / 8).is_none()
    };
    Rounded::all().map(Some).map(&notation).find(fits_most).into_iter().chain([notation(None)]).collect()
}

/// `None` unless the words differ, and some come again.
fn choice(sightings: &[Sighting]) -> Option<Notation> {
    let mut words: Vec<&[u8]> =
        sightings.iter().map(|one| one.bytes).filter(|word| word.len() <= MOST_CHOICE_BYTES).collect();
    words.sort_unstable();
    let mut groups: Vec<_> = words.chunk_by(|one, other| one == other).collect();
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    let is_worth_it = groups.len() > 1 && 4 * groups.len() <= 3 * words.len();
    is_worth_it.then(|| Notation::Choice(groups.iter().take(MOST_CHOICES).map(|group| group[0].into()).collect()))
}

fn fit(notation: Notation, sightings: &[Sighting]) -> Option<(Field, u32)> {
    let (mut values, mut missed) = (Vec::with_capacity(sightings.len()), cost_of(|cost| notation.describe(cost)));
    for &Sighting { step, bytes } in sightings {
        match notation.find(bytes).filter(|found| found.len == bytes.len()) {
            Some(found) => values.push((step, found.value)),
            None => missed += MISS_COST + bytes.len() as u32 * BYTE,
        }
    }
    let &(step, newest) = values.first()?;
    let is_choice = matches!(notation, Notation::Choice(_));
    let mut field =
        Field { spread: first_spread(&notation), notation, base: if is_choice { 0 } else { newest }, slope: 0 };
    // The base's own sighting says nothing of how far others are from it.
    let others = &values[usize::from(!is_choice)..];
    let mut cost = choose_spread(&mut field, others);
    if let Some(slope) = usual_slope(&field.notation, &values).filter(|&slope| slope != 0 && !is_choice) {
        let mut sloped = Field { base: newest.wrapping_sub(slope.wrapping_mul(step)), slope, ..field.clone() };
        let sloped_cost = choose_spread(&mut sloped, others);
        if sloped_cost + LEAST_GAIN_OF_SLOPE * values.len() as u32 <= cost {
            (field, cost) = (sloped, sloped_cost);
        }
    }
    Some((field, cost + missed))
}

/// For a field that has been seen only once. Whole numbers are mostly names, dates and counts, and the rest are measured.
fn first_spread(notation: &Notation) -> Spread {
    Spread(match *notation {
        Notation::Clock => 10,
        Notation::Decimal(Decimal { decimals: 0, .. }) | Notation::Cbor(Cbor::Integer) => 1,
        Notation::Cbor(Cbor::Float { rounded: None, is_single, .. }) => {
            if is_single {
                20
            } else {
                48
            }
        }
        Notation::Decimal(Decimal { decimals, .. }) => 3 + 2 * decimals,
        _ => 6,
    })
}

/// Returns what the values cost at that spread.
fn choose_spread(field: &mut Field, values: &[(i64, i64)]) -> u32 {
    let mut counts = [0; 65];
    for &(step, value) in values {
        counts[(u64::BITS - field.change(value, step).unsigned_abs().leading_zeros()) as usize] += 1;
    }
    let lens: Vec<u8> = (0..=64).filter(|&len| counts[usize::from(len)] > 0).collect();
    let cost_at = |spread: u8| -> u32 {
        let cost_of_one = |len: u8| cost_of(|cost| cost.signed((1u128 << len >> 1) as i64, Spread(spread)));
        lens.iter().map(|&len| counts[usize::from(len)] * cost_of_one(len)).sum()
    };
    let spreads = lens.iter().flat_map(|&len| [len, len + 1]);
    let Some((cost, spread)) = spreads.map(|spread| (cost_at(spread), spread)).min() else { return 0 };
    field.spread = Spread(spread);
    cost
}

/// The median of the slopes between sightings that are half of the list apart, which a stray one does not move.
fn usual_slope(notation: &Notation, values: &[(i64, i64)]) -> Option<i64> {
    let slope = |(&(later_step, later), &(step, value)): (&(i64, i64), &(i64, i64))| {
        let steps = Some(later_step.wrapping_sub(step)).filter(|&steps| steps > 0)?;
        Some(notation.change(value, later).saturating_add(steps / 2).div_euclid(steps))
    };
    let mut slopes: Vec<i64> = values.iter().zip(&values[values.len() / 2..]).filter_map(slope).collect();
    slopes.sort_unstable();
    (slopes.len() > 1).then(|| slopes[slopes.len() / 2])
}
