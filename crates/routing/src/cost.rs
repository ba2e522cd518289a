//! The cost of a route. Its two highest bits are its [`Bar`], so the cheapest route is also the one that takes most classes.
//! The rest is its *price*, which is the sum of its links'. Release 0.4.0 takes a bar for a high price, and so passes it on.

use embermesh_bundle::Bar;

const PRICE_BITS: u32 = 30;
const MOST_PRICE: u32 = (1 << PRICE_BITS) - 1;

/// What a metered link adds to its airtime for 1,000 bytes, in microseconds. It is dearer than ten hops on the slowest modem.
pub const METERED_PENALTY: u32 = 50_000_000;

/// Whether a route seems to cross a metered link. A suspect adds twice that penalty, so two links with no bar pass for one.
pub fn is_paid(cost: u32) -> bool {
    bar(cost) != Bar::Nothing || price(cost) / (METERED_PENALTY / 100) % 2 == 1
}

pub fn new(bar: Bar, price: u32) -> u32 {
    (bar as u32) << PRICE_BITS | price.min(MOST_PRICE)
}

pub fn bar(cost: u32) -> Bar {
    Bar::from_bits((cost >> PRICE_BITS) as u8)
}

pub fn price(cost: u32) -> u32 {
    cost & MOST_PRICE
}

pub fn sum(one: u32, other: u32) -> u32 {
    new(bar(one).max(bar(other)), price(one) + price(other))
}
