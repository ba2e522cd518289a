//! A source that has forgotten a final report never takes it back.

use embermesh_api::Outcome::{Delivered, Expired, MayBeOutdated, Overdue};
use embermesh_api::Warning;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start};
use embermesh_lab::sim::Harness;
use embermesh_store::Disk;

use crate::*;

#[test]
fn an_old_disk_at_the_issuer_hears_again_how_a_task_ended() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, 60.0);
    mesh.act(1, [Snapshot(0)]);
    mesh.meet(1, 2, 30.0);
    mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 60.0);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.outcomes(first), [Delivered, Delivered]);
}

#[test]
fn an_old_disk_at_the_source_takes_back_no_final_report_however_much_has_happened_since() {
    for (was_delivered, restarts) in [(true, false), (false, false), (true, true)] {
        let mut mesh = pair();
        let first = mesh.task(1, 2, 60.0);
        mesh.act(1, [Snapshot(0)]);
        mesh.run_for(if was_delivered { 0.0 } else { 70.0 });
        for _ in 0..12 {
            mesh.task(1, 2, DAY_S);
            mesh.meet(1, 2, 30.0);
            mesh.task(1, 2, 5.0);
            mesh.run_for(10.0);
        }
        let before = mesh.outcomes(first);
        assert_eq!(before.last(), Some(if was_delivered { &Delivered } else { &Expired }));
        mesh.act(1, [Kill, Restore(0), Start]);
        mesh.run_for(1.0);
        mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts));
        let new = mesh.task(1, 2, 5.0);
        mesh.run_for(60.0);
        mesh.meet(1, 2, 60.0);
        // After a restart the source cannot say that this never left, so it has to warn.
        let later = mesh.task(1, 2, 5.0);
        mesh.act(1, POWER_CUT);
        mesh.run_for(60.0);
        mesh.meet(1, 2, 60.0);
        assert_eq!([first, new, later].map(|id| mesh.outcomes(id)), [before, vec![Expired], vec![Overdue, Expired]]);
        assert_eq!((mesh.status(1).reports_unread, mesh.holdings(1)), (0, vec![]));
    }
}

#[test]
fn an_old_disk_at_the_source_still_reports_what_was_open() {
    let mut mesh = pair();
    let open = mesh.reading(2, 1, 100.0);
    mesh.act(2, [Snapshot(0)]);
    mesh.reading(2, 1, 5.0);
    mesh.run_for(10.0);
    mesh.act(2, [Kill, Restore(0), Start]);
    let new = mesh.reading(2, 1, 100.0);
    mesh.run_for(1.0);
    mesh.act(2, POWER_CUT);
    mesh.run_for(160.0);
    let told =
        |id| mesh.reports(2).iter().filter(|one| one.id == id).map(|one| one.outcome.clone()).collect::<Vec<_>>();
    assert_eq!([told(open), told(new)], [[MayBeOutdated(Warning::Overdue)], [Overdue]]);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(open), [MayBeOutdated(Warning::Overdue), Expired]);
}

#[test]
fn a_copy_that_returns_to_its_source_casts_no_doubt_on_a_final_report() {
    for (lifetime_s, away_s) in [(DAY_S, 0.0), (600.0, 600.0)] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let id = mesh.reading(2, 1, lifetime_s);
        mesh.meet(2, 3, 30.0);
        mesh.meet(1, 2, 30.0);
        mesh.act(2, POWER_CUT);
        mesh.act(1, WIPE);
        mesh.meet(2, 3, 120.0);
        assert!(mesh.holds(2, id));
        mesh.run_for(away_s);
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(id), [Delivered]);
    }
}

/// The backup's files replace those of the same name, and later files stay.
#[test]
fn a_backup_that_is_unpacked_over_the_store_takes_back_no_final_report() {
    // The backlog decides how much of the backup's last file was still to be written.
    (0..200).for_each(|backlog| unpack_a_backup_with(backlog, true));
}

#[test]
fn nor_does_a_backup_of_the_segments_alone() {
    (0..200).step_by(20).for_each(|backlog| unpack_a_backup_with(backlog, false));
}

fn unpack_a_backup_with(backlog: usize, has_the_note: bool) {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Post]);
    mesh.readings(2, 3, backlog);
    let send = |mesh: &mut Harness, lifetime_s| {
        let envelope = Envelope { lifetime: Duration::from_secs(lifetime_s), ..envelope(1, Class::Reading, None) };
        accepted(mesh.call(2, submit(envelope)))
    };
    let first = send(&mut mesh, 60);
    let backup = mesh.disk(2).snapshot();
    mesh.meet(1, 2, 30.0);
    while mesh.disk(2).list().unwrap().last() == backup.list().unwrap().last() {
        mesh.readings(2, 3, 20);
    }
    mesh.reading(2, 1, 1.0);
    mesh.run_for(60.0);
    mesh.act(2, [Kill]);
    for file in backup.list().unwrap() {
        let (disk, mut bytes) = (mesh.disk(2), vec![0; backup.length(file).unwrap() as usize]);
        backup.read(file, 0, &mut bytes).unwrap();
        disk.create(file).and(disk.resize(file, 0)).and(disk.write(file, 0, &bytes)).and(disk.sync(file)).unwrap();
    }
    if has_the_note {
        mesh.disk(2).note_synced(backup.synced(), &backup.echo());
    }
    mesh.act(2, [Start]);
    mesh.run_for(60.0);
    // What it accepts from now on is warned of as ever.
    let later = send(&mut mesh, 5);
    mesh.act(2, POWER_CUT);
    mesh.run_for(60.0);
    assert_eq!([first, later].map(|id| mesh.outcomes(id)), [vec![Delivered], vec![Overdue]], "{backlog}");
}

#[test]
fn an_empty_disk_warns_of_what_its_mirror_has_given_back() {
    for restarts in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let id = mesh.reading(2, 1, 300.0);
        mesh.meet(2, 3, 30.0);
        mesh.act(2, WIPE);
        mesh.meet(2, 3, 120.0);
        mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        mesh.run_for(200.0);
        assert_eq!(
            mesh.reports(2).iter().map(|one| &one.outcome).collect::<Vec<_>>(),
            [&MayBeOutdated(Warning::Overdue)]
        );
        mesh.connect(1, 2);
        mesh.run_for(600.0);
        assert_eq!(mesh.outcomes(id), [MayBeOutdated(Warning::Overdue), Expired]);
    }
}
