//! Making ordinary tasks of those that an [earlier release held back](super::holds).
//!
//! The node sends only when its post says so. The post's folder may know of a cancellation that a restored disk has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{Accepted, AwaitedFile, Group, HeldFor, Hold, Refusal, Reply, RequestId, Stage};
use embermesh_bundle::{Class, FlowId, NodeId, Ranges};
use embermesh_clock::Age;
use embermesh_wire::control::{CallOff, Control};

use super::Source;
use super::groups::{accept_all, wait_s};
use super::holds::{HoldNote, MemberNote, seconds};
use crate::flow::every_epoch_of;
use crate::keys::{Digest, digest};

/// The most that the two copies of a member's note take.
const MEMBER_BYTES: usize = 160;
/// The shortest lifetime that a message can have.
const LEAST_LIFETIME_MS: u64 = 1000;

pub fn list(source: &Source) -> Reply {
    let holds = &source.outbox.holds;
    let is_open = |hold| {
        holds.with_news.contains(&hold) || holds.members(hold).any(|note| note.stage.is_open() || note.is_untold)
    };
    Reply::Holds(holds.tasks().map(|(hold, task)| (task.key.clone(), is_open(hold))).collect())
}

pub fn take(source: &mut Source, request: RequestId, told: Hold) -> Result<Option<Reply>, Refusal> {
    let hold = digest(&told.key);
    let saved = save_task(source, hold, &told);
    let (holds, io) = (&mut source.outbox.holds, &mut source.io);
    for (member, news) in told.members {
        // A lack of room for new members must not keep a cancellation from the others.
        if saved.is_ok() || holds.member(hold, member).is_some() {
            holds.advance(hold, member, news, io.clock, io.vault);
        }
    }
    saved?;
    holds.stop_if_over(hold, io.clock, io.vault);
    give_up_on_the_silent(source, hold);
    let (holds, io) = (&mut source.outbox.holds, &mut source.io);
    holds.with_news.remove(&hold);
    let reply = Reply::Held {
        members: holds.members(hold).map(|note| (note.member, note.stage)).collect(),
        is_overdue: holds.task(hold).is_some_and(|task| task.is_overdue(io.clock)),
        ends_ms: holds.task(hold).and_then(|task| task.end_date_ms(io.clock)),
    };
    Ok(if holds.is_synced(io.vault) { Some(reply) } else { io.reply_when_synced(request, reply) })
}

/// Writes the task if it is new, and finds room for the members that are.
fn save_task(source: &mut Source, hold: Digest, told: &Hold) -> Result<(), Refusal> {
    let (holds, clock) = (&source.outbox.holds, source.io.clock);
    let ms = |span: Duration| u32::try_from(span.as_millis()).unwrap_or(u32::MAX);
    let note = match holds.task(hold) {
        None => {
            // Two orders must not share a moment, since that decides which is sent first.
            let mut stamp = clock.stamp(Age::default());
            stamp.at = holds.tasks().map(|(_, other)| other.stamp.at + 1).fold(stamp.at, u64::max);
            let earlier_s = told.age.map(|age| ms(age).div_ceil(1000));
            let (key, body) = (told.key.clone(), told.body.clone());
            Some(HoldNote { key, body, stamp, lifetime_ms: ms(told.lifetime), earlier_s, ends_ms: told.ends_ms })
        }
        // A post that hands over an old order as it starts may learn only later for how long it was off.
        Some(task) if task.earlier_s.is_some() && task.is_of_this_start(clock) => {
            let lifetime_ms = ms(clock.least_age(task.stamp) + told.lifetime);
            let is_shorter = u64::from(task.lifetime_ms.saturating_sub(lifetime_ms)) > LEAST_LIFETIME_MS;
            is_shorter.then(|| HoldNote { lifetime_ms, ..task.clone() })
        }
        Some(_) => None,
    };
    let new: Vec<_> = told.members.keys().filter(|&&member| holds.member(hold, member).is_none()).collect();
    let bytes = new.len() * MEMBER_BYTES + note.as_ref().map_or(0, |note| 2 * (note.key.len() + note.body.len()));
    if let Some(&&destination) = new.first() {
        match source.check_address(destination, Class::Task, told.body.len() as u64) {
            Ok(()) | Err(Refusal::AwaitingKey | Refusal::RevokedNode | Refusal::UnknownNode) => {}
            Err(refusal) => return Err(refusal),
        }
        let flow = FlowId { destination, source: source.io.me, class: Class::Task, epoch: source.io.epoch };
        source.admit_own(flow, bytes as u64).map_err(|full| source.room().refusal_for(full, bytes as u64))?;
    }
    if bytes > 0 {
        let permit = source.io.vault.permit_to_note(bytes / 2)?;
        note.into_iter().for_each(|note| source.outbox.holds.save_task(note, &permit, source.io.vault));
    }
    Ok(())
}

/// Sends what it can, the oldest order first. A member that must wait for one order waits for the later ones too.
pub fn release(source: &mut Source, request: RequestId) -> Option<Reply> {
    let mut oldest_first: Vec<_> = source.outbox.holds.tasks().map(|(hold, task)| (task.stamp.at, hold)).collect();
    oldest_first.sort_unstable();
    let (mut put_off, mut results, mut written) = (BTreeSet::new(), Vec::new(), Vec::new());
    for (_, hold) in oldest_first {
        source.outbox.holds.stop_if_over(hold, source.io.clock, source.io.vault);
        call_off(source, hold);
        let due = |source: &Source| -> BTreeSet<_> {
            let members = source.outbox.holds.members(hold);
            members.filter(|note| note.stage.is_open() && note.file.is_some()).map(|note| note.member).collect()
        };
        results.extend(send(source, hold, &due(source) - &put_off, &mut written).into_iter().map(Ok));
        put_off.extend(due(source));
    }
    source.confirm(request, results, written)
}

/// Those for which there is no room are told later.
fn call_off(source: &mut Source, hold: Digest) {
    let (holds, clock) = (&source.outbox.holds, source.io.clock);
    let Some(task) = holds.task(hold).filter(|task| !clock.is_unsure_of(task.stamp)) else { return };
    let lifetime_ms = u64::from(task.lifetime_ms);
    let left_s = seconds(lifetime_ms.saturating_sub(clock.age(task.stamp).least));
    let over_s = seconds(task.most_ms(clock).saturating_sub(lifetime_ms));
    let call_to = |note: MemberNote| {
        let resumed = note.file.filter(|_| !note.was_never_sent).map(|file| task.mark(file, clock));
        (note, CallOff { errand: hold, left_s, over_s, resumed })
    };
    for (note, call) in Vec::from_iter(holds.members(hold).filter(|note| note.is_untold).map(call_to)) {
        let (is_revoked, call) = (is_revoked(source, note.member), Control::CallOff(call));
        let mut tell = |to| source.admit_lasting_control(to, 0).and_then(|()| source.send_control(to, &call));
        // A revoked member may yet get new keys, and a restore could then have the task run.
        if if is_revoked { left_s == 0 } else { tell(note.member).is_ok() } {
            source.outbox.holds.save_member(MemberNote { is_untold: false, ..note }, source.io.vault);
        }
    }
}

/// Ends the wait for members that may never answer a call-off: those whose keys were revoked, since no successor need come,
/// and those that have signed for it in silence, as an earlier release does. An answer that comes after all still counts.
fn give_up_on_the_silent(source: &mut Source, hold: Digest) {
    let (holds, io) = (&source.outbox.holds, &source.io);
    let is_over = holds.task(hold).is_some_and(|task| task.over_for_ms(io.clock).is_some());
    let told = holds.members(hold).filter(|note| is_over && note.stage == Stage::Stopped && !note.is_untold);
    let has_signed = |destination| {
        let controls = FlowId { destination, source: io.me, class: Class::Control, epoch: io.epoch };
        io.flows.range(every_epoch_of(controls)).all(|(_, flow)| flow.held().is_empty())
    };
    let silent =
        told.map(|note| note.member).filter(|&member| io.keyring.revoked_up_to(member).is_some() || has_signed(member));
    let silent = silent.collect();
    source.outbox.holds.note_silent(hold, silent, source.io.now(), source.io.vault);
}

fn is_revoked(source: &Source, member: NodeId) -> bool {
    source.io.keyring.check_device(member) == Err(Refusal::RevokedNode)
}

/// Each task goes into one commit with the note that it was sent. Those that are refused for now stay held.
fn send(
    source: &mut Source,
    hold: Digest,
    mut members: BTreeSet<NodeId>,
    written: &mut Vec<(FlowId, Ranges)>,
) -> Vec<Accepted> {
    // A member's new keys may be announced long after its old ones are revoked.
    members.retain(|&member| !is_revoked(source, member));
    let (holds, clock) = (&source.outbox.holds, source.io.clock);
    let task = holds.task(hold).filter(|task| !members.is_empty() && task.left_ms(clock) >= LEAST_LIFETIME_MS);
    let Some(task) = task.cloned() else { return Vec::new() };
    // Only a disk that has had the task from its order on, and lost nothing of it, knows which ids it did not have.
    let knows_all = task.earlier_s.is_none() && !source.has_had_damage();
    let mark = |&member: &NodeId| {
        let note = holds.member(hold, member)?;
        let file = AwaitedFile { id: note.file?, has_ended: note.stage == Stage::Due };
        let mut mark = task.mark(file.id, clock);
        let others = source.outbox.devices.ends_of(member).filter(|&(start, _)| start != source.io.epoch);
        mark.others.extend(others.filter(|_| knows_all));
        Some((member, mark.extensions(wait_s(source, file))))
    };
    let marks: BTreeMap<_, _> = members.iter().filter_map(mark).collect();
    let advance = |source: &mut Source, member, stage| {
        source.outbox.holds.advance(hold, member, HeldFor { file: None, stage }, clock, source.io.vault)
    };
    let group = Group::new(members, Class::Task, Duration::from_millis(task.left_ms(clock)));
    let mut group = Group { key: Some(task.key), is_errand: true, ..group };
    while !group.members.is_empty() {
        match accept_all(source, &group, &task.body, &marks, written) {
            Ok(results) => {
                let sent: Vec<Accepted> = results.into_iter().flatten().collect();
                sent.iter().for_each(|one| advance(source, one.id.flow.destination, Stage::Resumed(one.id)));
                return sent;
            }
            Err(Refusal::MembersRefused { nodes, .. }) => {
                nodes.iter().for_each(|member| _ = group.members.remove(member))
            }
            // There may be room for some, and never for all at once.
            Err(_) => group.members = group.members.iter().copied().take(group.members.len() / 2).collect(),
        }
    }
    Vec::new()
}
