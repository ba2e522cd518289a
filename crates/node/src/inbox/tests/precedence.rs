//! Which of an issuer's tasks run, and in what order.

use embermesh_bundle::{Epoch, Ranges, Seq};
use embermesh_wire::control::{Control, Hindsight, Voucher};
use embermesh_wire::piece::{Order, Span};

use super::device::Seen::{self, Message, Skipped};
use super::device::{Device, LIFETIME_S, span};

/// Three starts of the issuer.
const A: u64 = 1;
const B: u64 = 2;
const C: u64 = 3;

enum Step {
    /// A task arrives: its start, its number, the tasks that it lists, and the starts that it names as earlier.
    Task(u64, Seq, &'static [(u64, Seq)], &'static [u64]),
    /// The application reads and acknowledges all that it can.
    Reads,
    WaitsS(u32),
    /// The issuer answers the last question.
    Answers(Word),
}
use Step::{Answers, Reads, Task, WaitsS};

enum Word {
    MayRun,
    IsOver,
    CameBefore(u64),
    CannotSay,
}

fn play(steps: &[Step]) -> Device {
    let mut device = Device::new();
    device.read_all();
    for step in steps {
        match *step {
            Task(start, seq, lists, names) => {
                let listed = |&(start, seq)| Span { epoch: Some(Epoch::new(start)), ..span(seq, LIFETIME_S / 2) };
                let (after, follows) =
                    (lists.iter().map(listed).collect(), names.iter().copied().map(Epoch::new).collect());
                device.receive_task(start, seq, Order { after, follows, ..Order::default() });
            }
            Reads => device.read_all(),
            WaitsS(seconds) => device.wait_s(seconds),
            Answers(ref word) => answer(&mut device, word),
        }
    }
    device.read_all();
    device
}

fn answer(device: &mut Device, word: &Word) {
    let asked = |control: &Control| if let Control::Vouch { query, .. } = control { Some(query.clone()) } else { None };
    let query = device.sent().iter().rev().find_map(asked).expect("the device has asked");
    let (mut voucher, mut hindsight) = (Voucher::default(), Hindsight::default());
    match *word {
        Word::MayRun => voucher.may_run = query.tasks.clone(),
        Word::IsOver => hindsight.over = query.tasks.clone(),
        Word::CameBefore(start) => hindsight.later = vec![Epoch::new(start)],
        Word::CannotSay => {}
    }
    device.call(|inbox| inbox.hear_voucher(Epoch::new(C), query, voucher, hindsight));
}

fn assert_cases(cases: &[(&str, &[Step], &[Seen])]) {
    for (name, steps, expected) in cases {
        assert_eq!(play(steps).seen, *expected, "{name}");
    }
}

const A0: Step = Task(A, 0, &[], &[]);
const A1_AFTER_A0: Step = Task(A, 1, &[(A, 0)], &[]);
const C0: Step = Task(C, 0, &[], &[]);
const B0_NAMING_BOTH: Step = Task(B, 0, &[], &[A, C]);
const B0: Step = Task(B, 0, &[], &[]);
const B0_NAMING_A: Step = Task(B, 0, &[], &[A]);

#[test]
fn a_task_waits_for_those_that_it_lists() {
    assert_cases(&[
        ("in order", &[A0, A1_AFTER_A0], &[Message(A, 0), Message(A, 1)]),
        ("out of order", &[A1_AFTER_A0, Reads, A0], &[Message(A, 0), Message(A, 1)]),
        ("the first is missing and alive", &[A1_AFTER_A0, WaitsS(LIFETIME_S / 2 - 1)], &[]),
        ("the first is missing and over", &[A1_AFTER_A0, WaitsS(LIFETIME_S / 2 + 3)], &[Skipped(A, 0), Message(A, 1)]),
        ("the first is of another start", &[Task(B, 0, &[(A, 0)], &[]), Reads, A0], &[Message(A, 0), Message(B, 0)]),
        (
            "an unlisted one comes after a later has run",
            &[Task(A, 1, &[], &[]), Reads, A0],
            &[Message(A, 1), Skipped(A, 0)],
        ),
    ]);
}

#[test]
fn no_task_runs_after_one_from_a_later_start() {
    assert_cases(&[
        ("the earlier start comes first", &[A0, Reads, B0_NAMING_A], &[Message(A, 0), Message(B, 0)]),
        ("the later start comes first", &[B0_NAMING_A, Reads, A0], &[Message(B, 0), Skipped(A, 0)]),
        (
            "the earlier start comes again",
            &[A0, B0_NAMING_A, Reads, A1_AFTER_A0],
            &[Message(A, 0), Message(B, 0), Skipped(A, 1)],
        ),
        ("a later start waits for what the device holds of an earlier", &[A1_AFTER_A0, B0_NAMING_A], &[]),
        ("it waits for one that needs its issuer's word", &[C0, Reads, A0, B0_NAMING_BOTH], &[Message(C, 0)]),
        (
            "and follows that too",
            &[C0, Reads, A0, B0_NAMING_BOTH, Answers(Word::MayRun)],
            &[Message(C, 0), Message(A, 0), Message(B, 0)],
        ),
        (
            "the earlier start's gap is filled",
            &[A1_AFTER_A0, B0_NAMING_A, A0],
            &[Message(A, 0), Message(A, 1), Message(B, 0)],
        ),
    ]);
}

#[test]
fn a_start_that_cannot_be_placed_needs_its_issuers_word() {
    assert_cases(&[
        ("no answer", &[A0, Reads, B0, WaitsS(LIFETIME_S - 1)], &[Message(A, 0)]),
        ("it cannot say", &[A0, Reads, B0, Answers(Word::CannotSay)], &[Message(A, 0)]),
        ("it vouches", &[A0, Reads, B0, Answers(Word::MayRun)], &[Message(A, 0), Message(B, 0)]),
        ("it knows the end", &[A0, Reads, B0, Answers(Word::IsOver)], &[Message(A, 0), Skipped(B, 0)]),
        ("it was overtaken", &[A0, Reads, B0, Answers(Word::CameBefore(A))], &[Message(A, 0), Skipped(B, 0)]),
    ]);
}

#[test]
fn the_issuer_is_told_which_task_holds_up_the_rest() {
    let device = play(&[A1_AFTER_A0, WaitsS(11)]);
    let [Control::HeldUp(holdup)] = device.sent() else { panic!("{:?}", device.sent()) };
    assert_eq!(holdup.blocking.iter().map(Span::pieces).collect::<Ranges>(), (0..1).into());
}
