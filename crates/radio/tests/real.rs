//! Radios as they really are: one channel for all in earshot, a price on every frame, and loss that grows with length.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_radio::{Air, Contact, Profile, RadioId};

/// A datagram of 984 bytes takes 10 ms, and arrives at once.
const IDEAL: Profile = Profile::ideal(800_000, Duration::ZERO, 984);
const SHARED: Profile = Profile { shared: true, queue: Duration::from_secs(10), ..IDEAL };

fn ms(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

/// Radios in a row, each in contact with the next.
fn chain(profile: Profile, radios: u32, loss: f64) -> Air {
    let mut air = Air::new(1);
    (0..radios).for_each(|_| _ = air.add_radio(profile));
    for next in 1..radios {
        air.add_contact(Contact { loss, ..Contact::lasting(RadioId(next - 1), RadioId(next), Instant::ZERO) });
    }
    air
}

fn send(air: &mut Air, at_ms: u64, from: u32, to: Option<u32>, len: usize) {
    air.send(ms(at_ms), RadioId(from), to.map(RadioId), &vec![0; len]).unwrap();
}

/// Each arrival's time in milliseconds, sender and receiver.
fn arrivals(air: &mut Air) -> Vec<(u64, u32, u32)> {
    let (mut seen, mut datagram) = (Vec::new(), Vec::new());
    while let Some(now) = air.poll_deadline() {
        while let Some(arrival) = air.poll_arrival(now, &mut datagram) {
            seen.push((arrival.at.as_millis(), arrival.from.0, arrival.to.0));
        }
    }
    seen
}

#[test]
fn a_datagram_silences_the_neighbours_of_both_ends_and_nobody_else() {
    let mut air = chain(SHARED, 8, 0.0);
    send(&mut air, 0, 2, Some(3), 984);
    send(&mut air, 1, 0, Some(1), 984);
    send(&mut air, 2, 4, Some(5), 984);
    send(&mut air, 3, 7, Some(6), 484);
    assert_eq!(arrivals(&mut air), [(8, 7, 6), (10, 2, 3), (20, 0, 1), (20, 4, 5)]);
    let spent: Vec<_> =
        air.finish(ms(50)).iter().map(|one| (one.busy.as_millis(), one.overheard.as_millis())).collect();
    assert_eq!(spent, [(10, 0), (10, 10), (10, 10), (10, 10), (10, 10), (10, 5), (5, 10), (5, 0)]);
}

#[test]
fn a_contact_that_loses_everything_silences_all_the_same() {
    let mut air = chain(SHARED, 3, 1.0);
    send(&mut air, 0, 0, Some(1), 984);
    assert_eq!(arrivals(&mut air), []);
    assert_eq!(air.finish(ms(50))[2].overheard, Duration::from_millis(10));
}

#[test]
fn a_silenced_radio_misses_a_broadcast_and_stays_silent_until_it_ends() {
    let mut air = chain(SHARED, 5, 0.0);
    send(&mut air, 0, 0, Some(1), 984);
    send(&mut air, 5, 3, None, 984);
    send(&mut air, 6, 2, Some(1), 984);
    assert_eq!(arrivals(&mut air), [(10, 0, 1), (15, 3, 4), (25, 2, 1)]);
}

#[test]
fn a_datagram_between_two_busy_neighbourhoods_goes_soon_after_100_ms() {
    let mut air = chain(SHARED, 6, 0.0);
    // The outer pairs overlap, so one of the middle two is always silenced.
    send(&mut air, 0, 0, Some(1), 984);
    send(&mut air, 5, 5, Some(4), 984);
    send(&mut air, 6, 2, Some(3), 984);
    for _ in 0..50 {
        send(&mut air, 7, 0, Some(1), 984);
        send(&mut air, 7, 5, Some(4), 984);
    }
    let seen = arrivals(&mut air);
    assert_eq!(seen.len(), 103);
    assert!(seen.contains(&(125, 2, 3)), "{seen:?}");
}

#[test]
fn every_datagram_pays_the_overhead() {
    let mut air = chain(Profile { overhead: Duration::from_millis(2), ..IDEAL }, 2, 0.0);
    send(&mut air, 0, 0, Some(1), 84);
    send(&mut air, 0, 0, Some(1), 984);
    assert_eq!(arrivals(&mut air), [(3, 0, 1), (15, 0, 1)]);
}

#[test]
fn short_datagrams_cross_a_link_that_full_ones_cannot() {
    let passing = |len| {
        let mut air = chain(Profile { loss_by_length: true, ..IDEAL }, 2, 0.99);
        (0..10_000).for_each(|index| send(&mut air, 10 * index, 0, Some(1), len));
        arrivals(&mut air).len()
    };
    // A tenth of the length passes with a chance of 0.01 ^ 0.1, which is 63%.
    assert!((6100..6500).contains(&passing(84)));
    assert!((60..140).contains(&passing(984)));
}

#[test]
fn the_queue_holds_the_airtime_that_is_set() {
    let mut air = chain(Profile { queue: Duration::from_secs(1), ..IDEAL }, 2, 0.0);
    (0..200).for_each(|_| send(&mut air, 0, 0, Some(1), 984));
    assert_eq!(arrivals(&mut air).len(), 101);
}

const MODEM: Profile = Profile { collisions: true, ..SHARED };

/// Each radio's milliseconds busy, overhearing and sending.
fn spent_ms(air: Air) -> Vec<[u128; 3]> {
    air.finish(ms(1000)).iter().map(|one| [one.busy, one.overheard, one.sending].map(|time| time.as_millis())).collect()
}

#[test]
fn modems_that_cannot_hear_each_other_collide_only_where_both_are_heard() {
    let mut air = chain(MODEM, 4, 0.0);
    send(&mut air, 0, 0, Some(1), 984);
    send(&mut air, 6, 2, None, 984);
    assert_eq!(arrivals(&mut air), [(16, 2, 3)]);
    assert_eq!(spent_ms(air), [[10, 0, 10], [10, 6, 0], [10, 0, 10], [10, 0, 0]]);
}

#[test]
fn datagrams_that_only_touch_do_not_collide() {
    let mut air = chain(MODEM, 3, 0.0);
    send(&mut air, 0, 0, Some(1), 984);
    send(&mut air, 10, 2, Some(1), 984);
    assert_eq!(arrivals(&mut air), [(10, 0, 1), (20, 2, 1)]);
}

#[test]
fn a_modem_talks_over_what_it_has_not_noticed_and_no_time_counts_twice() {
    let mut air = chain(MODEM, 4, 0.0);
    send(&mut air, 0, 1, Some(2), 984);
    air.send(Instant::from_micros(999), RadioId(2), Some(RadioId(3)), &[0; 484]).unwrap();
    air.send(Instant::from_micros(999), RadioId(0), Some(RadioId(1)), &[0; 484]).unwrap();
    assert_eq!(arrivals(&mut air), [(5, 2, 3)]);
    assert_eq!(spent_ms(air), [[5, 5, 5], [10, 0, 10], [10, 0, 5], [5, 0, 0]]);
}

#[test]
fn a_modem_pauses_for_up_to_16_ms_after_a_datagram_of_its_own_or_one_that_it_noticed() {
    for (after_ms, from, to) in [(1, 1, 0), (1, 0, 1), (10, 0, 1)] {
        let mut air = chain(MODEM, 2, 0.0);
        for round in 0..300 {
            send(&mut air, 100 * round, 0, Some(1), 984);
            send(&mut air, 100 * round + after_ms, from, Some(to), 984);
        }
        let seen = arrivals(&mut air);
        let second = || seen.iter().skip(1).step_by(2).map(|arrival| arrival.0 % 100);
        assert_eq!((seen.len(), second().min(), second().max()), (600, Some(20), Some(35)));
    }
}

#[test]
fn a_datagram_reaches_its_modem_within_the_jitter_and_passes_no_other() {
    let mut air = chain(Profile { jitter: Duration::from_millis(40), ..MODEM }, 3, 0.0);
    for round in 0..1000 {
        send(&mut air, 200 * round, 1, Some(0), 984);
        send(&mut air, 200 * round, 1, Some(2), 984);
    }
    let seen = arrivals(&mut air);
    let first = || seen.iter().step_by(2).map(|arrival| arrival.0 % 200);
    assert_eq!((seen.len(), first().min(), first().max()), (2000, Some(10), Some(49)));
    assert!(seen.chunks(2).all(|pair| (pair[0].2, pair[1].2) == (0, 2) && pair[1].0 >= pair[0].0 + 10));
}

#[test]
fn a_modem_listens_when_a_datagram_reaches_it_and_not_when_it_was_handed_over() {
    let mut air = chain(Profile { jitter: Duration::from_millis(100), ..MODEM }, 2, 0.0);
    for round in 0..1000 {
        send(&mut air, 200 * round, 0, Some(1), 984);
        send(&mut air, 200 * round, 1, Some(0), 984);
    }
    // Only pairs that start within 1 ms of each other collide, which is one in fifty.
    assert!((1920..2000).contains(&arrivals(&mut air).len()));
}

#[test]
fn a_contact_that_loses_everything_collides_all_the_same() {
    let mut air = chain(MODEM, 2, 0.0);
    let far = air.add_radio(MODEM);
    air.add_contact(Contact { loss: 1.0, ..Contact::lasting(RadioId(1), far, Instant::ZERO) });
    send(&mut air, 0, 0, Some(1), 984);
    send(&mut air, 8, 2, Some(7), 84);
    assert_eq!(arrivals(&mut air), []);
}

#[test]
fn a_datagram_on_air_can_arrive_or_collide_after_the_air_is_split() {
    for (is_spoiled, expected) in [(false, &[(10, 0, 1)][..]), (true, &[])] {
        let mut air = chain(MODEM, 3, 0.0);
        send(&mut air, 0, 0, Some(1), 984);
        let mut part = air.split(ms(8), 1, |_| 0).remove(0);
        if is_spoiled {
            send(&mut part, 5, 2, None, 84);
        }
        air.join(part);
        assert_eq!(arrivals(&mut air), expected);
    }
}
