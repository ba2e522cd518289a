//! `embermesh plan`

use std::fs;

use embermesh_bundle::Role;

use crate::rig::Rig;
use crate::shell::{fails, run};

#[tokio::test]
async fn a_table_of_visits_is_published_and_a_wrong_one_says_why() {
    let rig = Rig::new(&[Role::Post, Role::Drone, Role::Truck]);
    let (_post, folder) = (rig.start(1, "").await, rig.path(1, ""));
    let write =
        |rows: &str| fs::write(folder.join("day.csv"), format!("\u{feff}Carrier;Post;From;Until\r\n{rows}")).unwrap();

    write("2;1;10m;12m\r\n3;1;1h;1h 5m\r\n2;1;2020-08-01T14:30-07:00;2020-08-01T14:40-07:00\r\n2;1;40m;42m\r\n");
    let said = "a plan of 2 visits is on its way to carrier 2\na plan of 1 visit is on its way to carrier 3";
    assert_eq!(run(&folder, "plan day.csv"), said);
    assert_eq!(run(&folder, "plan --withdraw 2"), "a withdrawal is on its way to carrier 2");

    for (rows, expected) in [
        ("2;1;14:30;14:40", "`from` is \"14:30\"; give a time with its offset"),
        ("2;1;12m;10m", "`until` must be later than `from`"),
        ("2;3;10m;12m", "carrier 2: the plan cannot be used: node 3 is not a post"),
        ("2;1;2020-08-01T14:30Z;2020-08-01T14:40Z", "no visit that is still to come"),
    ] {
        write(rows);
        fails(&folder, "plan day.csv", expected);
    }
}
