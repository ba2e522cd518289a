//! A peer that holds the session's keys may send anything at all.

use embermesh_bundle::Role;
use embermesh_trust::Authority;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::session::Session;
use crate::wire::{Ack, AckForm, Detail, Flags, Frame, Level, Pair, Runs, Segment, Truncated};
use crate::{MAX_RECORD_BYTES, Outbound, RadioSpec};

const SPECS: [RadioSpec; 2] = [RadioSpec::ip(20_000, 240), RadioSpec::ip(30_000, 400)];

struct Endless;

impl Outbound for Endless {
    fn pull(&mut self, _: NodeId, _: Lane, out: &mut Vec<u8>) {
        out.resize(300, 0);
    }
}

/// Small as often as large.
fn any_size(dice: &mut ChaCha8Rng) -> u32 {
    dice.random::<u32>() >> dice.random_range(0..32)
}

fn any_ack(dice: &mut ChaCha8Rng, form: AckForm, meeting: &Meeting) -> Ack {
    let [delay_ms, wait_ms, crowd] = [(); 3].map(|()| Level::at_least(any_size(dice)));
    let largest = meeting.last_number.saturating_sub(any_size(dice) as u64 % 200).max(meeting.recovery.largest_acked);
    let detail = Detail {
        runs: Runs(dice.random()),
        delay_ms,
        credit: any_size(dice),
        wait_ms,
        crowd,
        open: dice.random(),
        polls: dice.random(),
        reordering: dice.random(),
        full: dice.random(),
        pair: dice.random_bool(0.1).then(|| Pair { bytes: any_size(dice) as u16, gap_us: any_size(dice) }),
    };
    Ack {
        largest: Truncated::new(largest, dice.random_range(1..=3)),
        detail: (form == AckForm::Detailed).then_some(detail),
    }
}

#[test]
fn no_frames_panic_a_meeting_or_grow_it_without_bound() {
    let certificate = Authority::from_seed([1; 32]).certify(NodeId(2), Role::Sensor, false, 0);
    let session = Session::new((certificate, crate::Dialect { version: 2, features: 0 }), [0; 3], [[1; 32], [2; 32]]);
    let mut fullest = 0;
    for seed in 0..40 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut now = Instant::ZERO;
        let mut radios = SPECS.map(|spec| Radio::new(spec, Role::Truck, now));
        let (mut meeting, mut events, mut out) = (Meeting::new(0, 0), VecDeque::new(), Vec::new());
        for _ in 0..5000 {
            now += Duration::from_micros((any_size(&mut dice) >> 10).into());
            let index = dice.random_range(0..2);
            let mut flags = std::iter::repeat_with(|| dice.random()).find_map(Flags::from_byte).unwrap();
            flags.has_segment = [false; 2];
            let bytes: Vec<u8> = (0..dice.random_range(0..400)).map(|_| dice.random_range(1..100)).collect();
            let segment = Segment { lane: Lane::ALL[index], offset: any_size(&mut dice).into(), bytes: &bytes };
            let ack = (flags.ack != AckForm::Absent).then(|| any_ack(&mut dice, flags.ack, &meeting));
            let claimed = (meeting.receipts.largest + u64::from(any_size(&mut dice))).saturating_sub(2);
            let low = Truncated::new(claimed, dice.random_range(1..=3));
            if let Some(number) = meeting.receipts.fresh_number(low) {
                let frame = Frame { flags, ack, segments: [segment].into_iter().collect(), is_padded: false };
                let arrival = Arrival { number, number_bytes: low.bytes, bytes: bytes.len(), frame };
                meeting.receive(now, index, arrival, &session, &mut radios, &mut events).unwrap();
            }
            meeting.wake(Lane::ALL[index]);
            meeting.liveness.tick(now);
            meeting.plan(now, &radios, |_, _| ());
            meeting.grant(now, index, &mut radios[index]);
            let supply = Supply { source: &mut Endless, record: &mut Vec::new() };
            if meeting.compose(now, Turn::Control, (index, &mut radios[index]), &session, supply, &mut out) {
                assert!(out.len() <= SPECS[index].mtu);
            }
            fullest = meeting.receiving.iter().map(|lane| lane.early_bytes).fold(fullest, u64::max);
        }
    }
    let limit = 2 * Channel::new(SPECS[1]).lane_window(Duration::ZERO);
    assert!((limit..limit + 500).contains(&fullest));
}

#[test]
fn an_impossible_record_length_is_refused() {
    for len in [0, MAX_RECORD_BYTES + 1, usize::MAX] {
        let prefix = embermesh_bundle::Wire::to_bytes(&len);
        assert!(ReceiveLane::default().receive(0, &prefix, &mut |_| panic!("nothing is whole")).is_err());
    }
}
