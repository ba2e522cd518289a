use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_radio::{Air, Contact, Mischief, Profile, RadioId, TooLarge};

const A: RadioId = RadioId(0);
const B: RadioId = RadioId(1);
const C: RadioId = RadioId(2);

fn ms(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

/// Three radios on which `frame` takes 10 ms, and arrives 5 ms later.
fn air(seed: u64, pairs: &[(RadioId, RadioId)]) -> Air {
    let mut air = Air::new(seed);
    for _ in 0..3 {
        air.add_radio(Profile::ideal(800_000, Duration::from_millis(5), 1200));
    }
    pairs.iter().for_each(|&(a, b)| air.add_contact(Contact::lasting(a, b, Instant::ZERO)));
    air
}

fn frame(mark: u8) -> [u8; 984] {
    [mark; 984]
}

/// Each arrival's time in milliseconds, receiver and mark.
fn arrivals(air: &mut Air) -> Vec<(u64, RadioId, u8)> {
    let (mut seen, mut datagram) = (Vec::new(), Vec::new());
    while let Some(now) = air.poll_deadline() {
        while let Some(arrival) = air.poll_arrival(now, &mut datagram) {
            seen.push((arrival.at.as_millis(), arrival.to, datagram[0]));
        }
    }
    seen
}

#[test]
fn a_busy_receiver_serves_the_longest_waiting_first() {
    let mut air = air(1, &[(A, B), (C, B)]);
    air.send(ms(0), A, Some(B), &frame(1)).unwrap();
    air.send(ms(1), C, Some(B), &frame(2)).unwrap();
    air.send(ms(2), B, Some(A), &frame(3)).unwrap();
    air.send(ms(3), A, Some(B), &frame(4)).unwrap();
    assert_eq!(arrivals(&mut air), [(15, B, 1), (25, B, 2), (35, A, 3), (45, B, 4)]);
}

#[test]
fn a_broadcast_does_not_wait_for_its_hearers_but_adds_to_their_airtime() {
    let mut air = air(1, &[(A, B), (C, B), (C, B)]);
    air.send(ms(0), A, Some(B), &frame(1)).unwrap();
    air.send(ms(1), C, None, &frame(2)).unwrap();
    air.send(ms(2), B, Some(A), &frame(3)).unwrap();
    assert_eq!(arrivals(&mut air), [(15, B, 1), (16, B, 2), (35, A, 3)]);
    let busy: Vec<_> = air.finish(ms(100)).iter().map(|usage| usage.busy.as_millis()).collect();
    assert_eq!(busy, [20, 30, 10]);
}

#[test]
fn a_queue_holds_200_ms_or_four_datagrams() {
    for (rate_bps, queued) in [(800_000, 20), (20_000, 4)] {
        let mut air = Air::new(1);
        let radio = air.add_radio(Profile::ideal(rate_bps, Duration::ZERO, 1200));
        (0..30).for_each(|_| air.send(ms(0), radio, None, &frame(0)).unwrap());
        let usage = air.finish(ms(9000))[0];
        assert_eq!(
            (usage.sent_datagrams, usage.sent_bytes, usage.dropped),
            (1 + queued, (1 + queued) * 984, 29 - queued)
        );
    }
}

#[test]
fn datagrams_outside_a_contact_or_cut_by_its_end_use_airtime_and_are_lost() {
    let mut air = air(1, &[]);
    air.add_contact(Contact { end: ms(125), ..Contact::lasting(A, B, ms(100)) });
    for (at, mark) in [(50, 1), (100, 2), (120, 3), (200, 4)] {
        air.send(ms(at), A, Some(B), &frame(mark)).unwrap();
    }
    assert_eq!(arrivals(&mut air), [(115, B, 2)]);
    assert_eq!(air.finish(ms(300))[0].busy.as_millis(), 40);
}

#[test]
fn airtime_is_split_between_windows() {
    let mut air = air(1, &[]);
    air.send(ms(29_996), A, None, &frame(0)).unwrap();
    assert_eq!(air.take_usage(ms(29_999)), []);
    let rows: Vec<_> =
        air.finish(ms(40_000)).iter().map(|row| (row.start_s, row.busy.as_millis(), row.sent_bytes)).collect();
    assert_eq!(rows, [(20, 4, 984), (30, 6, 0)]);
}

#[test]
fn loss_follows_its_probability_and_its_seed() {
    let survivors = |seed, loss| {
        let mut air = air(seed, &[]);
        air.add_contact(Contact { loss, ..Contact::lasting(A, B, ms(0)) });
        (0..2000).for_each(|turn| air.send(ms(10 * turn), A, Some(B), &frame(0)).unwrap());
        arrivals(&mut air)
    };
    assert!((1330..1470).contains(&survivors(1, 0.3).len()));
    assert_eq!(survivors(1, 0.3), survivors(1, 0.3));
    assert_ne!(survivors(1, 0.3), survivors(2, 0.3));
    assert_eq!((survivors(1, 0.0).len(), survivors(1, 1.0).len()), (2000, 0));
}

#[test]
fn a_one_way_contact_carries_nothing_back_and_a_cut_one_nothing_at_all() {
    let mut air = air(1, &[]);
    air.add_contact(Contact { one_way: true, ..Contact::lasting(A, B, ms(0)) });
    air.send(ms(0), A, Some(B), &frame(1)).unwrap();
    air.send(ms(20), B, Some(A), &frame(2)).unwrap();
    air.cut(ms(40), A, B);
    air.send(ms(40), A, Some(B), &frame(3)).unwrap();
    assert_eq!(arrivals(&mut air), [(15, B, 1)]);
}

#[test]
fn mischief_repeats_and_reorders() {
    let marks = |duplicate, reorder| {
        let mut air = air(1, &[(A, B)]);
        air.set_mischief(Mischief { duplicate, reorder, most_lateness: Duration::from_secs(1) });
        (0..20).for_each(|mark| air.send(ms(0), A, Some(B), &frame(mark)).unwrap());
        arrivals(&mut air).iter().map(|&(.., mark)| mark).collect::<Vec<_>>()
    };
    assert_eq!(marks(1.0, 0.0).len(), 40);
    assert!(marks(0.0, 0.5).len() == 20 && !marks(0.0, 0.5).is_sorted());
}

#[test]
fn a_datagram_over_the_mtu_is_refused() {
    assert_eq!(air(1, &[]).send(ms(0), A, None, &[0; 1201]), Err(TooLarge { len: 1201, mtu: 1200 }));
}

#[test]
fn parts_that_run_alone_give_what_the_whole_would() {
    let busy = || {
        let mut air = air(1, &[(A, B)]);
        air.add_contact(Contact { end: ms(12), ..Contact::lasting(A, C, ms(0)) });
        air.add_contact(Contact::lasting(C, B, ms(45)));
        (0..4).for_each(|mark| air.send(ms(0), A, None, &frame(mark)).unwrap());
        (4..9).for_each(|mark| air.send(ms(0), C, Some(B), &frame(mark)).unwrap());
        air
    };
    let (mut whole, mut split, mut seen) = (busy(), busy(), Vec::new());
    assert!(split.pairs_in_earshot(ms(13), ms(30)).iter().all(|&(a, b)| a != C && b != C));
    for mut part in split.split(ms(30), 2, |radio| usize::from(radio == C)) {
        let mut datagram = Vec::new();
        while let Some(arrival) = part.poll_arrival(ms(30), &mut datagram) {
            seen.push((arrival.at.as_millis(), arrival.to, datagram[0]));
        }
        split.join(part);
    }
    seen.extend(arrivals(&mut split));
    let mut expected = arrivals(&mut whole);
    [&mut seen, &mut expected].into_iter().for_each(|list| list.sort());
    assert_eq!((seen.len(), seen), (7, expected));
    assert_eq!(split.finish(ms(200)), whole.finish(ms(200)));
}
