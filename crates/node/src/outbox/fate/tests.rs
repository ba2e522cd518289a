//! The whole of [`Fate`], as tables.

use embermesh_bundle::{Class, Epoch, FlowId, Instant, NodeId, Now};
use embermesh_clock::{Clock, Past};
use embermesh_wire::piece::Retry;

use super::*;

const DELIVERED: Option<Outcome> = Some(Outcome::Delivered);
const EXPIRED: Option<Outcome> = Some(Outcome::Expired);
const IN_DOUBT: Option<Outcome> = Some(Outcome::InDoubt);

fn awaited(told: Told) -> Awaited {
    let flow = FlowId { destination: NodeId(2), source: NodeId(1), class: Class::Task, epoch: Epoch::new(1) };
    let id = MessageId { flow, seq: 0 };
    Awaited { id, pieces: 1, stamp: stamp(), lifetime_ms: 1000, retried: Retried::default(), told, errand: None }
}

fn stored(change: fn(&mut OwnMessage)) -> Fate {
    let stamp = stamp();
    let (retried, [has_come_back, wants_receipt, told_overdue, told_in_doubt, is_in_doubt]) = Default::default();
    let mut one = OwnMessage {
        pieces: 0..1,
        stamp,
        retried,
        has_come_back,
        wants_receipt,
        told_overdue,
        told_in_doubt,
        is_in_doubt,
    };
    change(&mut one);
    Fate::Stored(one)
}

fn stamp() -> Stamp {
    let (clock, _) = Clock::start(Past::default(), Epoch::new(1), Now { mono: Instant::ZERO, wall_ms: 0 });
    clock.start_stamp()
}

fn retry() -> Retried {
    Retried::of(Some(Retry { start: Epoch::new(1), booked_s_ago: 0 }))
}

#[test]
fn each_ending_brings_the_report_that_is_owed() {
    let told = |told| Fate::Awaited(awaited(told));
    let retried = |told| Fate::Awaited(Awaited { retried: retry(), ..awaited(told) });
    let endings = [Ending::Delivered, Ending::Expired, Ending::InDoubt, Ending::Forgotten];
    let table = [
        (stored(|_| {}), [None, EXPIRED, IN_DOUBT, None]),
        (stored(|one| one.wants_receipt = true), [DELIVERED, EXPIRED, IN_DOUBT, None]),
        (stored(|one| one.told_overdue = true), [DELIVERED, EXPIRED, IN_DOUBT, None]),
        (stored(|one| one.told_in_doubt = true), [DELIVERED, EXPIRED, None, None]),
        (stored(|one| one.has_come_back = true), [None, EXPIRED, None, None]),
        (stored(|one| one.retried = retry()), [None, EXPIRED, IN_DOUBT, IN_DOUBT]),
        (told(Told::Nothing), [DELIVERED, EXPIRED, IN_DOUBT, None]),
        (told(Told::Overdue), [DELIVERED, EXPIRED, IN_DOUBT, None]),
        (retried(Told::Overdue), [DELIVERED, EXPIRED, IN_DOUBT, IN_DOUBT]),
        (told(Told::Hearsay), [DELIVERED, EXPIRED, None, None]),
        (told(Told::Unknown), [DELIVERED, EXPIRED, None, None]),
        (told(Told::InDoubt), [DELIVERED, EXPIRED, None, None]),
        (retried(Told::InDoubt), [DELIVERED, EXPIRED, None, None]),
        (told(Told::InDoubtEarly), [DELIVERED, EXPIRED, None, None]),
        (told(Told::GivenUp), [DELIVERED, None, None, None]),
        (told(Told::Forgotten), [DELIVERED, None, None, None]),
        (told(Told::Expired), [None, None, None, None]),
        (Fate::Ended(Ending::Expired), [None, None, None, None]),
        (Fate::Unknown, [None, None, None, None]),
    ];
    for (fate, owed) in table {
        assert_eq!(endings.map(|ending| fate.report_on(ending)), owed, "{fate:?}");
    }
}

#[test]
fn each_happening_moves_an_awaited_message_on() {
    use Told::{Expired, Forgotten, GivenUp, Hearsay, InDoubt, InDoubtEarly, Nothing, Overdue, Unknown};
    let doubted = |is_of_this_start| Happening::Doubted { is_of_this_start };
    let happenings = [Happening::Warned, doubted(true), doubted(false), Happening::Retried, Happening::Settled];
    let table = [
        (Nothing, [Some(Overdue), Some(GivenUp), Some(InDoubtEarly), Some(Nothing), None]),
        (Overdue, [Some(Overdue), None, Some(InDoubt), Some(Overdue), None]),
        (Expired, [Some(Expired), None, Some(InDoubt), Some(Expired), None]),
        (Hearsay, [Some(Hearsay), None, Some(InDoubt), Some(Nothing), None]),
        (Unknown, [Some(Unknown), None, Some(InDoubt), Some(Nothing), None]),
        (InDoubt, [Some(InDoubt), None, Some(InDoubt), Some(InDoubt), None]),
        (InDoubtEarly, [Some(Overdue), Some(GivenUp), Some(GivenUp), Some(InDoubtEarly), None]),
        (GivenUp, [None, None, Some(InDoubt), Some(GivenUp), None]),
        (Forgotten, [Some(Forgotten), None, Some(InDoubt), Some(Nothing), None]),
    ];
    for (told, next) in table {
        assert_eq!(happenings.map(|happening| told.after(happening)), next, "{told:?}");
    }
}

#[test]
fn a_repeat_and_a_trace_tell_the_same_news() {
    let told = |told| Fate::Awaited(awaited(told));
    let (overdue, in_doubt) = ((Some(Outcome::Overdue), Some(State::Overdue)), (IN_DOUBT, Some(State::InDoubt)));
    let (expired, unreported) = ((EXPIRED, Some(State::Expired)), (None, Some(State::Overdue)));
    let table = [
        (stored(|_| {}), &(None, None)),
        (stored(|one| one.told_overdue = true), &overdue),
        (stored(|one| one.is_in_doubt = true), &in_doubt),
        (stored(|one| (one.told_overdue, one.is_in_doubt) = (true, true)), &in_doubt),
        (told(Told::Nothing), &unreported),
        (told(Told::Hearsay), &unreported),
        (told(Told::Unknown), &unreported),
        (told(Told::Forgotten), &unreported),
        (told(Told::Overdue), &overdue),
        (told(Told::InDoubt), &in_doubt),
        (told(Told::InDoubtEarly), &in_doubt),
        (told(Told::GivenUp), &in_doubt),
        (told(Told::Expired), &expired),
        (Fate::Ended(Ending::Delivered), &(DELIVERED, Some(State::Delivered))),
        (Fate::Ended(Ending::Expired), &expired),
        (Fate::Ended(Ending::InDoubt), &in_doubt),
        (Fate::Unknown, &(None, Some(State::Unknown))),
    ];
    for (fate, answers) in table {
        assert_eq!(&(fate.news(), fate.state()), answers, "{fate:?}");
    }
}
