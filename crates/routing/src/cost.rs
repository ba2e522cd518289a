//! The cost of a route. Its four highest bits are its [`Terms`], so the cheapest route is the one that takes most classes,
//! then an honest one, then a free one. The rest is its *price*, which is the sum of its links'. Earlier releases take the
//! terms that they do not know for a high price, and so pass them on.

use embermesh_bundle::Bar;

const BAR_SHIFT: u32 = 30;
const SUSPECT: u32 = 1 << 29;
const METERED: u32 = 1 << 28;
const MOST_PRICE: u32 = METERED - 1;

/// What a metered link adds to its airtime for 1,000 bytes, in microseconds, so that a route pays as few times as it can.
pub const METERED_PENALTY: u32 = 50_000_000;

/// What no airtime outweighs. A route has the worst of each among its links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Terms {
    pub bar: Bar,
    pub is_suspect: bool,
    pub is_metered: bool,
}

/// Whether a route crosses a metered link. Release 0.5.0 shows that only by a bar.
pub fn is_paid(cost: u32) -> bool {
    bar(cost) != Bar::Nothing || terms(cost).is_metered
}

pub fn new(terms: Terms, price: u32) -> u32 {
    let flags = u32::from(terms.is_suspect) * SUSPECT + u32::from(terms.is_metered) * METERED;
    (terms.bar as u32) << BAR_SHIFT | flags | price.min(MOST_PRICE)
}

pub fn terms(cost: u32) -> Terms {
    Terms { bar: bar(cost), is_suspect: cost & SUSPECT != 0, is_metered: cost & METERED != 0 }
}

pub fn bar(cost: u32) -> Bar {
    Bar::from_bits((cost >> BAR_SHIFT) as u8)
}

pub fn price(cost: u32) -> u32 {
    cost & MOST_PRICE
}

/// The same terms at half the price.
pub fn half(cost: u32) -> u32 {
    new(terms(cost), price(cost) / 2)
}

pub fn sum(one: u32, other: u32) -> u32 {
    new(Terms { bar: bar(one).max(bar(other)), ..terms(one | other) }, price(one) + price(other))
}
