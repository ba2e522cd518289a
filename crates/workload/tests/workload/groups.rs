use embermesh_workload::{Error, Workload};

use crate::{Files, saved_and_loaded};

fn scenario() -> Workload {
    let plan = "duration_s = 50\nradios.field = { rate_bps = 1000000, delay_ms = 5, mtu = 1200 }\n\
        nodes = [{ role = 'post', count = 2 }, { role = 'sensor', count = 3 }]\n\
        [[traffic]]\nkind = 'bulk'\nfrom = 'post'\nto = 'sensor'\npairs = 'all'\ngroup = true\n\
        lifetime_s = 60\nat_s = 10\nbytes = 5000";
    Workload::load(&Files::new(&[("plan.toml", plan)]).path("plan.toml")).unwrap()
}

fn with_second_row(row: &str, bodies: &str) -> Result<Workload, Error> {
    let folder = Files::new(&[("bodies.txt", "")]);
    scenario().save(&folder.path("")).unwrap();
    let rows = format!("at_s,from,to,kind,bytes,lifetime_s,count,every_s,group\n1,1,3,task,9,60,1,0,all\n{row}\n");
    std::fs::write(folder.path("traffic.csv"), rows).unwrap();
    std::fs::write(folder.path("bodies.txt"), bodies).unwrap();
    Workload::load(&folder.path(""))
}

#[test]
fn a_scenario_gives_each_sender_one_group_and_saving_keeps_them() {
    let workload = scenario();
    assert_eq!(workload.traffic.len(), 6);
    for one in &workload.traffic {
        assert!(workload.traffic.iter().all(|other| (one.from == other.from) == (one.group == other.group)));
    }
    assert_eq!(saved_and_loaded(&workload), workload);
}

#[test]
fn a_row_that_does_not_fit_its_group_is_named() {
    assert_eq!(with_second_row("2,1,4,task,9,60,2,1,", "").unwrap().traffic[1].group, None);
    let cases = [
        ("2,1,4,task,9,60,1,0,all", "", 3, "differ only in `to`"),
        ("1,1,4,task,9,60,2,0,all", "", 3, "`count` of 1"),
        ("1,1,3,task,9,60,1,0,all", "", 3, "twice"),
        ("1,1,4,task,9,60,1,0,all", "YQ==\n", 2, "the same body"),
    ];
    for (row, bodies, line, cause) in cases {
        let error = with_second_row(row, bodies).unwrap_err();
        assert!(error.line == Some(line) && error.cause.contains(cause), "{error}");
    }
}
