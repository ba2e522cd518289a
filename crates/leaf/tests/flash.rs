//! A leaf alone with its flash. `embermesh-lab` tests it among nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_leaf::sim::SimFlash;
use embermesh_leaf::{
    Config, Event, Image, Instant, Leaf, MessageId, NodeId, OpenError, Outcome, Radio, Refusal, USUAL_PERIOD,
};
use embermesh_trust::Authority;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

const MONTH: Duration = Duration::from_secs(30 * 86_400);

fn config() -> Config {
    let authority = Authority::generate();
    let roster = [authority.certify(NodeId(1), Role::Post, true, 0), authority.certify_leaf(NodeId(2), 0)];
    let credentials = authority.enrol(NodeId(2), Role::Sensor, false, 0, &roster.into_iter().collect());
    let radio = Radio { rate_bps: 50_000, mtu: 240, overhead: Duration::ZERO, jitter: Duration::ZERO, duty_cycle: 1.0 };
    Config { image: Image { credentials, location: None }, radio, period: USUAL_PERIOD }
}

fn open(config: &Config, flash: SimFlash, start: u64) -> Result<Leaf<SimFlash>, OpenError> {
    Leaf::open(config.clone(), flash, ChaCha20Rng::seed_from_u64(start).random(), Instant::ZERO)
}

fn held(leaf: &Leaf<SimFlash>) -> BTreeSet<MessageId> {
    leaf.holdings().flat_map(|(flow, all)| all.iter().flatten().map(move |seq| MessageId { flow, seq })).collect()
}

/// Sends a mix of which most soon expires, so that pages are compacted and used again. Returns what lasts, and the flash.
fn live(config: &Config, seed: u64, cut_at: Option<u64>) -> Option<(BTreeSet<MessageId>, SimFlash)> {
    let mut leaf = open(config, SimFlash { cut_at, ..SimFlash::new(28 << 10) }, seed).ok()?;
    let (mut dice, mut now, mut lasting) = (ChaCha20Rng::seed_from_u64(seed), Instant::ZERO, BTreeSet::new());
    for _ in 0..300 {
        now += Duration::from_secs(dice.random_range(0..4));
        let lifetime = if dice.random_bool(0.07) { MONTH } else { Duration::from_secs(dice.random_range(1..40)) };
        let send = if dice.random_bool(0.2) { Leaf::send_alert } else { Leaf::send_reading };
        let sent = send(&mut leaf, now, None, lifetime, &vec![7; dice.random_range(0..=512)]);
        lasting.extend(sent.ok().filter(|_| lifetime == MONTH));
        while leaf.poll_event(now).is_some() {}
    }
    Some((lasting, leaf.flash().clone()))
}

#[test]
fn what_was_accepted_outlasts_a_cut_in_any_write_or_erase() {
    let config = config();
    for seed in 0..2 {
        let (_, whole) = live(&config, seed, None).unwrap();
        assert!(whole.erases > 14, "each page should be used again");
        for cut_at in 0..whole.changes {
            let Some((lasting, flash)) = live(&config, seed, Some(cut_at)) else { continue };
            let mut leaf = open(&config, SimFlash { cut_at: None, ..flash }, !seed).unwrap();
            assert!(lasting.is_subset(&held(&leaf)), "seed {seed}, cut at {cut_at}");
            let next = leaf.send_alert(Instant::ZERO, None, MONTH, b"fire");
            assert!(next.is_ok_and(|id| !lasting.contains(&id)) || next == Err(Refusal::Full), "{next:?}");
            let before = held(&leaf);
            assert_eq!(held(&open(&config, leaf.flash().clone(), 9).unwrap()), before, "seed {seed}, cut at {cut_at}");
        }
    }
}

#[test]
fn a_few_lasting_readings_among_many_resets_do_not_fill_the_flash() {
    let (config, mut flash) = (config(), SimFlash::new(32 << 10));
    for start in 0..300 {
        let mut leaf = open(&config, flash, start).unwrap();
        (start % 10 == 0).then(|| leaf.send_reading(Instant::ZERO, None, MONTH, b"41 C").unwrap());
        flash = leaf.flash().clone();
    }
    assert_eq!(held(&open(&config, flash, 300).unwrap()).len(), 30);
}

#[test]
fn any_flash_and_any_datagrams_are_taken_calmly() {
    let (config, mut dice) = (config(), ChaCha20Rng::seed_from_u64(1));
    let (_, used) = live(&config, 1, None).unwrap();
    for damage in [1, 10, 100, 100_000].repeat(10) {
        let mut flash = used.clone();
        (0..damage).for_each(|_| flash.bytes[dice.random_range(0..used.bytes.len())] = dice.random());
        let mut leaf = open(&config, flash, damage).unwrap();
        for second in 0..100 {
            let now = Instant::ZERO + Duration::from_secs(second);
            let mut datagram = Vec::from_iter((0..dice.random_range(0..300)).map(|_| dice.random()));
            leaf.handle_datagram(now, &mut datagram);
            while leaf.poll_event(now).is_some() || leaf.poll_transmit(now).is_some() {}
        }
        assert!(!leaf.is_broken());
    }
}

#[test]
fn each_refusal_has_its_cause() {
    let (config, now) = (config(), Instant::ZERO);
    assert_eq!(open(&config, SimFlash::new(20 << 10), 0).err(), Some(OpenError::FlashTooSmall));
    let hasty = Config { period: Duration::ZERO, ..config.clone() };
    assert_eq!(open(&hasty, SimFlash::new(24 << 10), 0).err(), Some(OpenError::BadConfig));
    let mut leaf = open(&config, SimFlash::new(24 << 10), 0).unwrap();
    assert_eq!(leaf.send_reading(now, None, MONTH, &[7; 513]), Err(Refusal::TooLarge));
    assert_eq!(leaf.send_reading(now, None, MONTH * 2, b"41 C"), Err(Refusal::BadLifetime));
    assert_eq!(leaf.send_reading(now, Some(NodeId(9)), MONTH, b"41 C"), Err(Refusal::NoSuchPost));
    let mut refusal_of =
        |send: fn(&mut Leaf<SimFlash>) -> _| std::iter::repeat_with(|| send(&mut leaf)).find_map(Result::err);
    assert_eq!(refusal_of(|leaf| leaf.send_reading(Instant::ZERO, None, MONTH, b"41 C")), Some(Refusal::Full));
    assert_eq!(refusal_of(|leaf| leaf.send_alert(Instant::ZERO, None, MONTH, b"fire")), Some(Refusal::RateLimited));
}

#[test]
fn the_flash_of_0_7_0_opens_whole() {
    let read = |name| std::fs::read(format!("../../fixtures/0.7.0-leaf/{name}")).unwrap();
    let config = Config { image: Image::read(&read("credentials.bin")).unwrap(), ..config() };
    let released = SimFlash { bytes: read("store.bin"), ..SimFlash::erased(0) };
    let changes = open(&config, released.clone(), 0).unwrap().flash().changes;
    for cut_at in 0..=changes {
        let mut flash = SimFlash { cut_at: Some(cut_at), ..released.clone() };
        _ = Leaf::open(config.clone(), &mut flash, [1; 32], Instant::ZERO);
        let mut leaf = open(&config, SimFlash { cut_at: None, ..flash }, 1).unwrap();
        let readings = (5..165).filter(|seq| *seq > 105 || seq % 11 != 6).map(|seq| (1, seq));
        let held = Vec::from_iter(held(&leaf).iter().map(|id| (id.flow.destination.0, id.seq)));
        assert_eq!(held, Vec::from_iter(readings.chain([(2, 0), (2, 1)])), "cut at {cut_at}");
        let Some(Event::Interrupted { id }) = leaf.poll_event(Instant::ZERO) else { panic!("cut at {cut_at}") };
        assert_eq!(id.to_string(), "1-3-task-f95be89dfc01-3");
    }
}

/// A flash with two pages of readings, and their ids.
fn laden(config: &Config) -> (BTreeSet<MessageId>, SimFlash) {
    let mut leaf = open(config, SimFlash::new(28 << 10), 0).unwrap();
    let sent = (0..30).map(|_| leaf.send_reading(Instant::ZERO, None, MONTH, &[7; 200]).unwrap()).collect();
    (sent, leaf.flash().clone())
}

#[test]
fn no_run_of_failed_reads_loses_a_message() {
    let config = config();
    let (sent, whole) = laden(&config);
    // Lifetimes that end make it move every page.
    let work = |flash: &mut SimFlash| {
        let mut leaf = Leaf::open(config.clone(), flash, [1; 32], Instant::ZERO).ok()?;
        for now in (0..40).map(|turn| Instant::ZERO + Duration::from_secs(2 * turn)) {
            _ = leaf.send_reading(now, None, Duration::from_secs(1), &[7; 512]);
            while leaf.poll_event(now).is_some() {}
        }
        Some(leaf.is_broken())
    };
    let mut sound = whole.clone();
    work(&mut sound);
    let mut dice = ChaCha20Rng::seed_from_u64(1);
    for count in [1, 2, 40, u64::MAX].repeat(100) {
        // Half of them fall in the start.
        let end = if dice.random() { sound.reads } else { whole.reads + 600 };
        let first = dice.random_range(whole.reads..end);
        let mut flash = SimFlash { failing_reads: first..first.saturating_add(count), ..whole.clone() };
        let is_broken = work(&mut flash);
        assert!(count > 40 || is_broken == Some(false), "{count} from {first}");
        let leaf = open(&config, SimFlash { failing_reads: 0..0, ..flash }, 2).unwrap();
        assert!(sent.is_subset(&held(&leaf)), "{count} from {first}");
    }
}

#[test]
fn a_word_that_decays_takes_at_most_its_own_message() {
    let config = config();
    let (sent, whole) = laden(&config);
    for at in (0..whole.bytes.len()).step_by(8).filter(|at| whole.bytes[*at..at + 8] != [0xff; 8]) {
        let mut flipped = whole.clone();
        flipped.bytes[at] ^= 0x10;
        for flash in [flipped, SimFlash { unreadable: Some(at), ..whole.clone() }] {
            let leaf = open(&config, flash, 1).unwrap();
            assert!(sent.difference(&held(&leaf)).count() <= 1, "at {at}");
        }
    }
}

#[test]
fn a_store_that_was_full_takes_readings_again_while_an_alert_waits() {
    let (config, brief) = (config(), Duration::from_secs(20));
    let mut leaf = open(&config, SimFlash::new(64 << 10), 0).unwrap();
    let lifetimes = (0..).map(|number| if number % 20 == 0 { MONTH } else { brief });
    let filled = lifetimes.map_while(|it| leaf.send_reading(Instant::ZERO, None, it, &[7; 40]).ok()).count();
    leaf.send_alert(Instant::ZERO, None, MONTH, b"fire").unwrap();
    let now = Instant::ZERO + 2 * brief;
    while leaf.poll_event(now).is_some() {}
    let again = std::iter::from_fn(|| leaf.send_reading(now, None, MONTH, &[7; 40]).ok()).count();
    assert!(again > filled * 4 / 5, "it took {filled}, and then {again}");
}

#[test]
fn mixed_lifetimes_are_each_reported_overdue_once_and_leave_room_for_an_alert() {
    // The last end all at once, which is more than one sweep holds.
    for (pairs, apart_s) in [(300, 30), (600, 0)] {
        let (mut leaf, mut now) = (open(&config(), SimFlash::new(128 << 10), 0).unwrap(), Instant::ZERO);
        let (mut brief, mut warned) = (Vec::new(), Vec::new());
        for pair in 0..=pairs {
            if pair < pairs {
                leaf.send_reading(now, None, MONTH, b"41 C").unwrap();
                brief.push(leaf.send_reading(now, None, Duration::from_secs(20), b"gust").unwrap().seq);
            }
            now += Duration::from_secs(if pair < pairs { apart_s } else { 30 });
            while let Some(Event::Report { first, count, outcome }) = leaf.poll_event(now) {
                assert_eq!(outcome, Outcome::Overdue);
                warned.extend(first.seq..first.seq + count);
            }
        }
        assert_eq!(warned, brief);
        leaf.send_alert(now, None, MONTH, b"fire").unwrap();
    }
}
