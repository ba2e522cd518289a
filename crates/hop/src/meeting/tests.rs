use alloc::vec;

use proptest::prelude::*;

use super::*;

const NOW: Instant = Instant::ZERO;

pub(crate) fn pair() -> [Meeting; 2] {
    [Meeting::new([[1; 32], [2; 32]]), Meeting::new([[2; 32], [1; 32]])]
}

pub(crate) fn queue(meeting: &mut Meeting, lane: Lane, record: &[u8]) {
    let mut record = Some(record);
    meeting.wake(lane, NOW);
    meeting.fill(lane, usize::MAX, NOW, |out| {
        out.extend(record.take().unwrap_or_default());
        out == b"hello"
    });
}

fn parcel(meeting: &mut Meeting, room: usize) -> Vec<u8> {
    let cut = meeting.cut(room, &Lane::ALL, NOW);
    meeting.seal(cut, 0, &[], Note::default())
}

fn pass(from: &mut Meeting, to: &mut Meeting) -> Vec<(Lane, Vec<u8>)> {
    to.open(&parcel(from, 200), 0, NOW).unwrap().unwrap().records
}

/// A child whose second reading awaits its answer, and a parent that has the same custody signal for it as for the first.
fn awaiting_a_signal() -> [Meeting; 2] {
    let [mut child, mut parent] = pair();
    for reading in 0..2 {
        queue(&mut child, Lane::Normal, &[reading; 40]);
        pass(&mut child, &mut parent);
        queue(&mut parent, Lane::Normal, &[31, 0]);
        if reading == 0 {
            assert_eq!(parent.fits_short_entry(false), Some(Brief::default()));
            pass(&mut parent, &mut child);
        }
    }
    [child, parent]
}

#[test]
fn a_ditto_acknowledges_a_frame_and_repeats_the_signal_once() {
    let [mut child, mut parent] = awaiting_a_signal();
    let ditto = parent.fits_short_entry(false).unwrap();
    let tag = parent.seal_short(ditto, NOW);
    assert!(child.open_short(tag, Brief::default(), NOW).is_none() && !child.is_settled());
    assert_eq!(child.open_short(tag, ditto, NOW).unwrap().unwrap().records, [(Lane::Normal, vec![31, 0])]);
    assert!(child.is_settled());

    queue(&mut child, Lane::Normal, &[2; 40]);
    pass(&mut child, &mut parent);
    assert!(parent.is_settled() && child.open_short(tag, ditto, NOW).is_none());
}

#[test]
fn answers_that_each_come_a_frame_late_still_free_its_bytes() {
    let [mut child, mut parent] = pair();
    queue(&mut child, Lane::Urgent, &[7; 500]);
    let (mut answer, mut records) = (None, Vec::new());
    for _ in 0..10 {
        records.extend(pass(&mut child, &mut parent));
        if let Some(late) = answer.replace(parcel(&mut parent, 0)) {
            child.open(&late, 0, NOW).unwrap().unwrap();
        }
        child.give_up_flights(NOW);
    }
    assert_eq!(records, [(Lane::Urgent, vec![7; 500])]);
    assert!(child.is_settled());
}

#[test]
fn one_short_entry_makes_up_for_another_that_was_lost() {
    let [mut child, mut parent] = awaiting_a_signal();
    let _lost = parent.seal_short(parent.fits_short_entry(false).unwrap(), NOW);
    queue(&mut child, Lane::Normal, &[2; 40]);
    assert_eq!(pass(&mut child, &mut parent), [(Lane::Normal, vec![2; 40])]);
    parent.give_up_flights(NOW);
    queue(&mut parent, Lane::Normal, &[31, 0]);

    assert_eq!(parent.fits_short_entry(false), None, "the lost entry may only have crossed the frame");
    let brief = parent.fits_short_entry(true).unwrap();
    let tag = parent.seal_short(brief, NOW);
    assert_eq!(child.open_short(tag, brief, NOW).unwrap().unwrap().records, vec![(Lane::Normal, vec![31, 0]); 2]);
    pass(&mut child, &mut parent);
    assert!(child.is_settled() && parent.is_in_step());
}

#[test]
fn talk_ranks_with_the_normal_lane_until_a_message_follows_it() {
    let [mut child, mut parent] = pair();
    let due = |child: &Meeting| Lane::ALL.map(|lane| child.due(lane));
    queue(&mut child, Lane::Urgent, b"hello");
    assert_eq!(due(&child), [NEVER, NOW]);
    queue(&mut child, Lane::Urgent, b"fire");
    assert_eq!(due(&child), [NOW, NEVER]);
    pass(&mut child, &mut parent);
    queue(&mut child, Lane::Urgent, b"hello");
    assert_eq!(due(&child), [NEVER, NOW]);
}

#[test]
fn a_lucky_guess_at_a_short_tag_misplaces_no_byte() {
    let [mut child, mut parent] = awaiting_a_signal();
    pass(&mut parent, &mut child);
    queue(&mut child, Lane::Normal, &[2; 40]);
    let _lost = parcel(&mut child, 200);
    let guesses = (0..=u16::MAX).filter(|guess| child.open_short(guess.to_le_bytes(), Brief::default(), NOW).is_some());
    assert_eq!(guesses.count(), 1);
    queue(&mut child, Lane::Normal, &[3; 40]);
    assert!(parent.open(&parcel(&mut child, 200), 0, NOW).is_none());
}

proptest! {
    /// Each step queues a record, gives up on what is in flight, or sends a parcel that may be lost or held up.
    #[test]
    fn records_arrive_once_and_in_order_whatever_the_air_does(
        steps in prop::collection::vec((0..2usize, 0..8u8, 1..400usize), 0..120),
    ) {
        let (mut ends, mut held_up) = (pair(), [Vec::new(), Vec::new()]);
        let [mut queued, mut arrived]: [[[Vec<Vec<u8>>; 2]; 2]; 2] = Default::default();
        let clear_air = (0..400).flat_map(|step| [(step % 2, 2, 0), (step % 2, 7, 200)]);
        for (from, action, bytes) in steps.into_iter().chain(clear_air) {
            let sent = match action {
                0 | 1 => {
                    let (lane, records) = (Lane::ALL[usize::from(action)], &mut queued[from][usize::from(action)]);
                    records.push(vec![records.len() as u8; bytes]);
                    queue(&mut ends[from], lane, &records[records.len() - 1]);
                    continue;
                }
                2 => {
                    ends[from].give_up_flights(NOW);
                    continue;
                }
                3 => {
                    held_up[from] = parcel(&mut ends[from], bytes);
                    continue;
                }
                4 => held_up[from].clone(),
                _ => parcel(&mut ends[from], bytes),
            };
            let records = ends[1 - from].open(&sent, 0, NOW).into_iter().flat_map(|opened| opened.unwrap().records);
            records.for_each(|(lane, record)| arrived[from][lane as usize].push(record));
        }
        prop_assert_eq!(arrived, queued);
    }

    #[test]
    fn a_peer_that_has_the_keys_and_lies_causes_no_panic(lies in prop::collection::vec((any::<u8>(), any::<Vec<u8>>()), 1..20)) {
        let [liar, mut honest] = pair();
        queue(&mut honest, Lane::Normal, &[1; 900]);
        for (flags, mut body) in lies {
            parcel(&mut honest, 100);
            let (number, header) = (honest.heard + 1, [((honest.heard + 1) % NUMBERS) as u8, flags & HAS_MISSED | honest.sent as u8]);
            let tag = liar.keys[0].seal(0, number, &covered(&header, honest.sent, None), &mut body);
            prop_assert!(honest.open(&[&header[..], &body, &tag].concat(), 0, NOW).is_some());
        }
    }
}
