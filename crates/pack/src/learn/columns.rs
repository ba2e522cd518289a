//! Nothing marks the numbers of a packed struct. So its bytes are divided in the way that would have packed the
//! examples of its length best.

use super::Example;
use super::fit::{Sighting, best_field};
use super::tokens::{Token, Tokens};
use crate::notation::Order;
use crate::symbols::BIT;

/// What one more field must gain. Without it, a number's bytes would be taken apart whenever they happen not to carry.
const FIELD_COST: u32 = 6 * BIT;
/// A byte that has not changed yet is best taken for the high end of its neighbour.
const CONSTANT_COST: u32 = 1;

pub fn find(body: &[u8], examples: &[Example]) -> Tokens {
    let likeness = |example: &Example| example.body.iter().zip(body).filter(|(one, other)| one == other).count();
    let is_alike = |example: &&Example| example.body.len() == body.len() && 12 * likeness(example) >= body.len();
    let alike: Vec<&Example> = examples.iter().rev().filter(is_alike).collect();
    let divisions = [Order::LittleEndian, Order::BigEndian].map(|order| divide(body, &alike, order));
    divisions.into_iter().min_by_key(|&(cost, _)| cost).map(|(_, tokens)| tokens).unwrap_or_default()
}

/// The cheapest division, and its cost.
fn divide(body: &[u8], alike: &[&Example], order: Order) -> (u32, Tokens) {
    let varies: Vec<bool> = (0..body.len()).map(|at| alike.iter().any(|other| other.body[at] != body[at])).collect();
    // For each place, the cost of the rest, and the width of the number that starts there.
    let mut best = vec![(0, None); body.len() + 1];
    let mut sightings = Vec::new();
    for at in (0..body.len()).rev() {
        best[at] = (if varies[at] { u32::MAX } else { best[at + 1].0 + CONSTANT_COST }, None);
        for width in [1, 2, 4, 8] {
            let place = at..at + usize::from(width);
            let lowest = if order == Order::LittleEndian { at } else { place.end - 1 };
            if place.end > body.len() || !varies[lowest] {
                continue;
            }
            sightings.clear();
            sightings.extend(alike.iter().map(|example| Sighting {
                step: example.number.wrapping_sub(alike[0].number).cast_signed(),
                bytes: &example.body[place.clone()],
            }));
            if let Some((_, cost)) = best_field(Token::Binary(width, order), &sightings) {
                best[at] = best[at].min((best[place.end].0 + cost + FIELD_COST, Some(width)));
            }
        }
    }
    let (mut tokens, mut at) = (Vec::new(), 0);
    while at < body.len() {
        let width = best[at].1;
        tokens.extend(width.map(|width| (at..at + usize::from(width), Token::Binary(width, order))));
        at += width.map_or(1, usize::from);
    }
    (best[0].0, tokens)
}
