//! The rows of traffic that make one message for many.

use std::collections::{HashMap, HashSet};

use embermesh_bundle::{Class, NodeId};

use crate::{Bodies, Traffic};

/// Gives each group the number of its first row, and checks that its rows belong together.
#[derive(Default)]
pub struct Grouping {
    rows: u32,
    first_rows: HashMap<String, Traffic>,
    members: HashSet<(Option<u32>, NodeId)>,
}

impl Grouping {
    /// Takes every row in order, with the name of its group if it has one.
    pub fn place(&mut self, row: Traffic, name: Option<&str>) -> Result<Traffic, String> {
        let number = self.rows;
        self.rows += 1;
        let Some(name) = name else { return Ok(row) };
        let first = *self.first_rows.entry(name.to_owned()).or_insert(Traffic { group: Some(number), ..row });
        let row = Traffic { group: first.group, ..row };
        if row.count != 1 {
            Err(format!("a row of the group {name:?} must have a `count` of 1"))
        } else if row.kind == Class::Alert {
            Err(format!("the group {name:?} cannot be sent an alert"))
        } else if row.to == Traffic::BEST_POST || row.to == row.from {
            Err(format!("each member of the group {name:?} must be a node other than its source"))
        } else if row != (Traffic { to: row.to, ..first }) {
            Err(format!("the rows of the group {name:?} may differ only in `to`"))
        } else if !self.members.insert((row.group, row.to)) {
            Err(format!("node {} is in the group {name:?} twice", row.to))
        } else {
            Ok(row)
        }
    }
}

/// The first message whose body is not that of its group.
pub fn odd_body(traffic: &[Traffic], bodies: &Bodies) -> Option<usize> {
    let mut of_group = HashMap::new();
    let groups = traffic.iter().flat_map(|row| std::iter::repeat_n(row.group, row.count as usize));
    let mut grouped = groups.enumerate().filter_map(|(message, group)| Some((message, group?, bodies.get(message))));
    grouped.find(|&(_, group, body)| *of_group.entry(group).or_insert(body) != body).map(|(message, ..)| message)
}
