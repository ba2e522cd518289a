//! After a lost disk, an old message is handed over only on the application's word.

use embermesh_api::Record;
use embermesh_bundle::Class::Reading;
use embermesh_bundle::{Epoch, MessageId, Seq};

use super::device::Seen::Message;
use super::device::{Device, flow};

const START: u64 = 1;

fn id(seq: Seq) -> MessageId {
    MessageId { flow: flow(Reading, START), seq }
}

/// Readings 0 and 1 are older than the loss, and reading 2 is newer.
fn after_a_loss() -> Device {
    let mut device = Device::on_a_new_disk();
    device.read_all();
    device.wait_s(60);
    for (seq, age_s) in [(0, 120), (1, 120), (2, 1)] {
        device.receive_reading(START, seq, age_s);
    }
    device.read_all();
    device
}

#[test]
fn only_what_is_older_than_the_loss_is_in_doubt() {
    let device = after_a_loss();
    assert_eq!(device.in_doubt(), [id(0), id(1)]);
    assert_eq!(device.seen, [Message(START, 2)]);
}

#[test]
fn the_applications_word_or_its_record_settles_a_doubt() {
    for has_record in [false, true] {
        let mut device = after_a_loss();
        if has_record {
            let record = Record { had: [(id(0).flow, (0..1).into())].into(), ..Record::default() };
            device.call(|inbox| inbox.present_record(record));
        } else {
            device.call(|inbox| inbox.settle_doubt(&[id(0)], &[id(1)])).unwrap();
        }
        device.read_all();
        assert_eq!(device.in_doubt(), []);
        assert_eq!(device.seen, [Message(START, 2), Message(START, 1)]);
        assert_eq!(device.signed(id(0).flow).closed(), (0..3).into());
    }
}

#[test]
fn a_lost_disks_position_follows_on_until_another_is_presented() {
    let mut device = Device::new();
    device.receive_reading(START, 0, 0);
    device.read_all();
    let mut lost = device.read_from(None).next;
    (lost.place.epoch, lost.place.index, lost.page_end, lost.origin) = (Epoch::new(7), 0, 0, None);
    let [first, repeat] = [(); 2].map(|()| device.read_from(Some(lost)));
    assert!(first.continuity.has_lost_a_disk && first.continuity.follows_on);
    assert!(repeat.continuity.follows_on);

    device.read_from(Some(repeat.next));
    assert!(!device.read_from(Some(lost)).continuity.follows_on);
}

#[test]
fn a_lost_disks_position_still_follows_on_after_a_restart() {
    let mut device = Device::new();
    device.receive_reading(START, 0, 0);
    device.read_all();
    let mut lost = device.read_from(None).next;
    (lost.place.epoch, lost.place.index, lost.page_end, lost.origin) = (Epoch::new(7), 0, 0, None);
    assert!(device.read_from(Some(lost)).continuity.follows_on);
    device.call(|inbox| inbox.clerk.books.recall = Default::default());
    assert!(device.read_from(Some(lost)).continuity.follows_on);
}
