use std::path::PathBuf;

use embermesh_bundle::{NodeId, Role};
use embermesh_workload::import::{Imported, Input, Options, import};
use embermesh_workload::{Error, Radio};

use crate::{Files, meetings, saved_and_loaded};

pub const ION: &str = "\
m horizon +0
a range +0 +100 1 2 324
a contact +0 +60 1 2 131072
a contact +10 +80 2 1 4000  # the uplink
@ +1000
a contact +0 +60 2 3 16384
a contact +0 +60 3 2 16384
@ +1000
a contact +0 +60 2 3 16384
a contact +0 +60 3 2 16384
a contact +0 +60 1 3 16384
";
pub const ONE: &str = "0 CONN 0 1 up\n5 CONN 1 0 up\n9 CONN 0 1 down\n9.5 CONN 0 1 down\n\
    120 CONN 2 0 up\n120 CONN 2 0 down\n130 C M1 0 2 100\n140 CONN 1 2 up\n200 CONN 0 2 down\n";
pub const SOCIOPATTERNS: &str = "1385982020 1157 1232\n1385982040\t1232\t1157\tMED\tADM\r\n\n1385982100 1157 9\n";
/// One stands on the equator while the other passes at 11.1 m/s, having started earlier in another time zone.
pub const GPX: &str = r#"<?xml version="1.0" encoding="UTF-8"?>
<gpx xmlns="http://www.topografix.com/GPX/1/1"><metadata><time>2020-01-01T00:00:00Z</time></metadata>
<trk><trkseg><trkpt lat="0" lon="0"><time>2026-08-01T12:00:30Z</time></trkpt></trkseg></trk>
<trk><name>R&amp;D</name><trkseg>
<trkpt lat="0" lon="-0.005"><ele>12</ele><time>2026-08-01T14:00:00+02:00</time></trkpt>
<trkpt lat="0" lon="0.005"><time>2026-08-01T12:01:40.000</time></trkpt>
</trkseg></trk></gpx>"#;

pub type Format = fn(PathBuf) -> Input;
pub const AS_ION: Format = |plan| Input::Ion { plan, max_delay_ms: 1000.0 };
pub const AS_ONE: Format = |trace| Input::One { trace, sighting_s: 10.0 };
pub const AS_SOCIOPATTERNS: Format = |list| Input::SocioPatterns { list };
pub const AS_GPX: Format = |file| Input::Gpx { files: vec![file], range_m: 100.0 };

pub fn imported(format: Format, content: impl AsRef<[u8]>) -> Result<Imported, Error> {
    let radio = Radio::ideal("field", 1_000_000, 5.0, 1200);
    let options = Options { radio, loss: 0.0, posts: vec![], readings: 50, tasks: 5, duration_s: None, seed: 1 };
    import(&format(Files::new(&[("trace", content)]).path("trace")), &options)
}

#[test]
fn an_ion_plan_advances_its_base_and_links_both_directions_at_the_slower_rate() {
    let Imported { workload, notes } = imported(AS_ION, ION).unwrap();
    assert_eq!(meetings(&workload), [(1, 2, 0.0, 50.0), (2, 3, 990.0, 1050.0), (2, 3, 1990.0, 2050.0)]);
    let radio = &workload.radios[workload.contacts[0].radio];
    assert_eq!((radio.rate_bps, radio.delay_ms), (32_000, 1000.0));
    assert!(notes.contains(&"contacts with no way back, left out: 1".to_owned()), "{notes:?}");
}

#[test]
fn an_ion_plan_may_use_dates() {
    let plan =
        "@ 2026/08/01-23:59:00\na contact +0 +600 1 2 9000\na contact 2026/08/01-23:00:00 2026/08/02-00:01:00 2 1 9000";
    assert_eq!(meetings(&imported(AS_ION, plan).unwrap().workload), [(1, 2, 0.0, 120.0)]);
}

#[test]
fn a_one_trace_survives_repeats_sightings_and_links_left_up() {
    let workload = imported(AS_ONE, ONE).unwrap().workload;
    assert_eq!(meetings(&workload), [(1, 2, 0.0, 9.0), (1, 3, 120.0, 130.0), (2, 3, 140.0, 200.0)]);
}

#[test]
fn sociopatterns_windows_join_up_and_keep_their_sparse_numbers() {
    let workload = imported(AS_SOCIOPATTERNS, SOCIOPATTERNS).unwrap().workload;
    assert_eq!(meetings(&workload), [(1157, 1232, 0.0, 40.0), (9, 1157, 80.0, 100.0)]);
}

#[test]
fn gpx_tracks_meet_on_one_clock() {
    let workload = imported(AS_GPX, GPX).unwrap().workload;
    assert_eq!(meetings(&workload), [(1, 2, 41.007, 58.993)]);
    assert_eq!((workload.duration_s, workload.scene.unwrap().tracks.len()), (100.0, 2));
}

#[test]
fn in_an_import_every_node_moves_and_any_sends_to_any_other() {
    let workload = imported(AS_ONE, ONE).unwrap().workload;
    assert!(workload.nodes.iter().all(|node| node.role == Role::Truck));
    for (from, to) in (1..=3).flat_map(|from| (1..=3).map(move |to| (NodeId(from), NodeId(to)))) {
        assert_eq!(workload.messages().any(|message| (message.from, message.to) == (from, to)), from != to);
    }
    assert_eq!(saved_and_loaded(&workload), workload);
}

#[test]
fn a_mistake_names_its_line_and_cause() {
    let mistakes = [
        (AS_ION, ION.replace("+80", "80"), 4, "is not a time"),
        (AS_ION, ION.replace("+80", "2026/08/01-00:00:00"), 4, "mixed"),
        (AS_ONE, ONE.replace("1 0 up", "1 0 op"), 2, "not up or down"),
        (AS_SOCIOPATTERNS, SOCIOPATTERNS.replace(" 9\n", "\n"), 4, "expected `t i j`"),
        (AS_GPX, GPX.replace("time>", "name>"), 3, "no <time>"),
        (AS_GPX, GPX.replace("-0.005", "200"), 5, "`lon`"),
        (AS_GPX, GPX.replace("\n</trkseg></trk></gpx>", ""), 6, "cut short"),
    ];
    for (format, text, line, cause) in mistakes {
        let error = imported(format, &text).err().unwrap();
        assert!(error.line == Some(line) && error.cause.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn what_receivers_really_write_changes_no_track() {
    let clean = imported(AS_GPX, GPX).unwrap().workload;
    let first_point = |point: &str| GPX.replacen("<trkpt", &format!("{point}<trkpt"), 1);
    let recordings = [
        first_point(r#"<trkpt lat="3" lon="4"/>"#),
        first_point(r#"<trkpt lat="3" lon="4"><time></time></trkpt>"#),
        first_point(r#"<trkpt lat="3" lon="4"><time>1970-01-01T00:00:07Z</time></trkpt>"#),
        first_point(r#"<trkpt lat="3" lon="4"><time>2026-08-01T11:00:00Z</time><fix>none</fix></trkpt>"#),
        GPX.replacen("<trk>", r#"<trk><trkseg><trkpt lat="3" lon="4"/></trkseg></trk><trk>"#, 1),
        GPX.replace("</time>", "</time><extensions><lap:time>17</lap:time></extensions>"),
        GPX.replace("<time>", "<time><![CDATA[").replace("</time>", "]]></time>"),
        GPX.replace("0.005", "0,005"),
    ];
    for recording in recordings {
        assert_eq!(imported(AS_GPX, &recording).unwrap().workload, clean, "{recording}");
    }
}

#[test]
fn a_point_at_zero_zero_is_no_fix_in_a_track_that_is_elsewhere() {
    let elsewhere = GPX.replace(r#"lat="0""#, r#"lat="38.5""#);
    let no_fix = r#"<trkpt lat="0.0" lon="0.0"><time>2026-08-01T11:59:00Z</time></trkpt><trkpt"#;
    let noisy = imported(AS_GPX, elsewhere.replacen("<trkpt", no_fix, 1)).unwrap();
    assert_eq!(noisy.workload, imported(AS_GPX, &elsewhere).unwrap().workload);
    assert!(noisy.notes.iter().any(|note| note.ends_with("no fix, left out: 1")));
}

#[test]
fn a_sociopatterns_list_may_have_commas() {
    let with_commas = SOCIOPATTERNS.replace([' ', '\t'], ",");
    let workloads = [SOCIOPATTERNS, &with_commas].map(|list| imported(AS_SOCIOPATTERNS, list).unwrap().workload);
    assert_eq!(workloads[0], workloads[1]);
}
