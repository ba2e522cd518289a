use embermesh_workload::{Error, Workload};

use crate::scenarios::shipped;
use crate::{Files, saved_and_loaded};

pub const CLEAN: [(&str, &str); 5] = [
    ("workload.toml", "duration_s = 60\nseed = 7\n\n[radios.field]\nrate_bps = 1000000\ndelay_ms = 5\nmtu = 1200\n"),
    ("nodes.csv", "node,role,radios,storage_bytes\n1,post,field,4000000000\n4294967295,sensor,field,128000\n"),
    ("contacts.csv", "start_s,end_s,a,b,radio,loss\n0.5,30,1,4294967295,field,0.005\n"),
    (
        "traffic.csv",
        "at_s,from,to,kind,bytes,lifetime_s,count,every_s\n-30,4294967295,1,reading,300,600,3,20\n5,1,4294967295,task,80,60,1,0\n",
    ),
    ("faults.csv", "at_s,node,fault,for_s,value\n10,1,power_loss,5,0\n"),
];

pub fn load_with(file: &str, content: impl AsRef<[u8]>) -> Result<Workload, Error> {
    let files = CLEAN.map(|(name, clean)| (name, if name == file { content.as_ref() } else { clean.as_bytes() }));
    Workload::load(&Files::new(&files).path(""))
}

fn clean() -> Workload {
    load_with("", "").unwrap()
}

#[test]
fn messages_are_numbered_by_expanding_rows_in_file_order() {
    assert_eq!(clean().messages().map(|message| message.at_s).collect::<Vec<_>>(), [-30.0, -10.0, 10.0, 5.0]);
}

#[test]
fn a_saved_workload_loads_unchanged() {
    for workload in [clean(), shipped("demo.toml")] {
        assert_eq!(saved_and_loaded(&workload), workload);
    }
}

#[test]
fn spreadsheet_habits_change_nothing() {
    let habits: [fn(&str) -> String; 10] = [
        |text| format!("\u{feff}{text}"),
        |text| text.replace('\n', "\r\n"),
        |text| text.replace('\n', "\r"),
        |text| text.replace(',', ";").replace('.', ","),
        |text| text.replace(',', "\t"),
        |text| text.replace(',', " , "),
        |text| text.to_uppercase(),
        |text| text.replace('\n', "\n\n,,,\n"),
        |text| format!("sep=,\nFleet plan, August\n\n{text}# the end\n"),
        |text| text.replace('\n', ",\"a note, with a comma\"\n"),
    ];
    for (file, text) in &CLEAN[1..] {
        for saved in habits.map(|habit| habit(text)) {
            assert_eq!(load_with(file, &saved), Ok(clean()), "{saved:?}");
        }
    }
}

#[test]
fn columns_may_come_in_any_order_and_numbers_as_spreadsheets_show_them() {
    let nodes = "Storage Bytes,Role,Node,Radios\n4E+09,Post,1.0,field\n128000.00,Sensor,4294967295,Field\n";
    assert_eq!(load_with("nodes.csv", nodes), Ok(clean()));
}

#[test]
fn thousands_may_be_grouped_where_that_leaves_no_doubt() {
    for bytes in ["4,000,000,000", "4.000.000.000", "4\u{a0}000\u{a0}000\u{a0}000"] {
        let nodes = format!("node;role;radios;storage_bytes\n1;post;field;{bytes}\n4294967295;sensor;field;128 000\n");
        assert_eq!(load_with("nodes.csv", nodes), Ok(clean()), "{bytes}");
    }
    let fault = |value| load_with("faults.csv", format!("node;fault;at_s;for_s;value\n1;clock;1;1;{value}"));
    assert_eq!(fault("\u{2212}3 600").unwrap().faults[0].value, -3600.0);
    assert!(["1.2.3", "12 34", "\u{2212}3,600", "1,000,00"].iter().all(|value| fault(value).is_err()));
}

#[test]
fn a_mistake_names_its_file_line_and_cause() {
    let mistakes = [
        ("nodes.csv", "128000", "128.000", 3, "ambiguous"),
        ("nodes.csv", "128000", "128,000", 3, "comma in a number"),
        ("nodes.csv", "4294967295", "4.29E+09", 3, "written in full"),
        ("nodes.csv", "4294967295", "4294967296", 3, "not a node number"),
        ("nodes.csv", "\n4294967295", "\r\n\r\n1", 4, "listed twice"),
        ("nodes.csv", "sensor", "sensr", 3, "is not sensor, drone, truck, post or leaf"),
        ("nodes.csv", "role", "kind", 1, "lacks `role`"),
        ("contacts.csv", "field", "trunk", 2, "no radio \"trunk\""),
        ("contacts.csv", "0.005", "5", 2, "`loss` is 5"),
        ("contacts.csv", "0.5", "31", 2, "before it starts"),
        ("contacts.csv", "0.5", "NaN", 2, "not a number"),
        ("contacts.csv", "0.5", "#N/A", 2, "not a number"),
        ("traffic.csv", "\n5,1,", "\n5,2,", 3, "node 2 is not in nodes.csv"),
        ("traffic.csv", ",3,", ",99999999999,", 2, "limit of 500000000 messages"),
        ("faults.csv", "power_loss,5", "kill,", 2, "`for_s` is empty"),
        ("workload.toml", "seed", "sead", 2, "unknown field `sead`"),
        ("workload.toml", "1200", "\"1200\"", 7, "expected a whole number"),
        ("workload.toml", "seed =", "seed\u{a0}=", 2, "a no-break space"),
        ("workload.toml", "1200", "9000", 4, "`mtu` is 9000"),
    ];
    for (file, right, wrong, line, cause) in mistakes {
        let (_, text) = CLEAN.iter().find(|(name, _)| *name == file).unwrap();
        let error = load_with(file, text.replacen(right, wrong, 1)).unwrap_err();
        assert!(
            error.file.ends_with(file) && error.line == Some(line) && error.cause.contains(cause),
            "{wrong}: {error}"
        );
    }
}

#[test]
fn three_digits_after_a_mark_are_decimals_only_if_the_file_shows_that_mark_elsewhere() {
    let fault = |cells| load_with("faults.csv", format!("node;fault;at_s;for_s;value\n1;clock;{cells}"));
    assert_eq!(fault("0,5;1,250;0").unwrap().faults[0].for_s, 1.25);
    assert_eq!(fault("0.5;1.250;0").unwrap().faults[0].for_s, 1.25);
    assert_eq!(fault("0,5;9;172.800").unwrap().faults[0].value, 172_800.0);
    for cells in ["0,5;9.5;172.800", "1;9;172,800", "1;9;172.800"] {
        assert!(fault(cells).unwrap_err().cause.contains("ambiguous"), "{cells}");
    }
}

#[test]
fn text_that_is_not_utf8_is_refused_at_its_line() {
    let error = load_with("faults.csv", b"at_s,node,fault,for_s,value,note\n1,1,kill,1,0,caf\xe9\n").unwrap_err();
    assert_eq!((error.line, error.cause.contains("UTF-8")), (Some(2), true));
}
