//! The cost of a route. Its highest digits are its [`Terms`], so the cheapest route is the one that takes most classes,
//! then an honest one, then a free one. The rest is its *price*, which is the sum of its links'. Earlier releases take the
//! terms that they do not know for a high price, and so pass them on.

use embermesh_bundle::Bar;

const BAR_SHIFT: u32 = 30;
const SUSPECT: u32 = 2 * METERED;
/// A whole number of penalties, since release 0.5.0 takes whatever those leave over for airtime.
const METERED: u32 = 536 * (METERED_PENALTY / 100);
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

/// Release 0.5.0 shows a metered link only by its penalty, and itself takes any route that is as dear for a paid one.
pub fn mark_by_price(cost: &mut u32) {
    let is_metered = price(*cost) >= METERED_PENALTY / 100;
    *cost = sum(*cost, new(Terms { is_metered, ..Terms::default() }, 0));
}

/// Whether a route crosses a metered link.
pub fn is_paid(cost: u32) -> bool {
    bar(cost) != Bar::Nothing || terms(cost).is_metered
}

pub fn new(terms: Terms, price: u32) -> u32 {
    let flags = u32::from(terms.is_suspect) * SUSPECT + u32::from(terms.is_metered) * METERED;
    (terms.bar as u32) << BAR_SHIFT | (flags + price.min(MOST_PRICE))
}

pub fn terms(cost: u32) -> Terms {
    let rest = below_bar(cost);
    Terms { bar: bar(cost), is_suspect: rest >= SUSPECT, is_metered: rest % SUSPECT >= METERED }
}

fn below_bar(cost: u32) -> u32 {
    (cost % (1 << BAR_SHIFT)).min(SUSPECT + METERED + MOST_PRICE)
}

pub fn bar(cost: u32) -> Bar {
    Bar::from_bits((cost >> BAR_SHIFT) as u8)
}

pub fn price(cost: u32) -> u32 {
    below_bar(cost) % METERED
}

/// The same terms at half the price.
pub fn half(cost: u32) -> u32 {
    new(terms(cost), price(cost) / 2)
}

pub fn sum(one: u32, other: u32) -> u32 {
    let (first, second) = (terms(one), terms(other));
    let worst = Terms {
        bar: first.bar.max(second.bar),
        is_suspect: first.is_suspect || second.is_suspect,
        is_metered: first.is_metered || second.is_metered,
    };
    new(worst, price(one) + price(other))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_with_a_penalty_is_marked_as_paid_and_keeps_its_price() {
        let paid = Terms { is_metered: true, ..Terms::default() };
        for (mut cost, marked) in [(499_999, 499_999), (500_088, new(paid, 500_088)), (new(paid, 88), new(paid, 88))] {
            mark_by_price(&mut cost);
            assert_eq!(cost, marked);
        }
    }

    #[test]
    fn release_0_5_takes_no_term_for_airtime() {
        for (is_suspect, is_metered) in [(false, false), (false, true), (true, false), (true, true)] {
            let link = Terms { bar: Bar::Readings, is_suspect, is_metered };
            let cost = sum(new(link, 500_088), sum(new(link, 500_088), 88));
            assert_eq!((terms(cost), price(cost)), (link, 1_000_264));
            assert_eq!(cost % (1 << 30) % 500_000, 264);
        }
    }
}
