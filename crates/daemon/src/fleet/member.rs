//! Lists of nodes: those that an operator wants enrolled, and the fleet's own record of those that are.

use std::collections::BTreeSet;
use std::path::Path;

use embermesh_bundle::{NodeId, Role};
use embermesh_workload::{Error, Row, Table};

use super::Position;

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub node: NodeId,
    pub role: Role,
    /// Whether it may issue tasks.
    pub issuer: bool,
    /// How many times its keys have been changed.
    pub generation: u16,
    /// The last generation that `embermesh revoke` ended.
    pub revoked: Option<u16>,
    pub position: Option<Position>,
    /// What people call it.
    pub name: Option<String>,
}

impl Member {
    /// Posts issue tasks, and other nodes do not, unless they are enrolled otherwise.
    pub fn new(node: NodeId, role: Role) -> Self {
        Self { node, role, issuer: role == Role::Post, generation: 0, revoked: None, position: None, name: None }
    }

    /// Whether it is revoked, and has no successor.
    pub fn is_vacant(&self) -> bool {
        self.revoked >= Some(self.generation)
    }
}

/// Reads an operator's list. A column `generation` there is of hardware, if anything, and not of keys.
pub fn read_list(path: &Path) -> Result<Vec<Member>, Error> {
    read(open(path)?, |_, _| Ok(None))
}

/// Reads the fleet's own record.
pub fn read_members(path: &Path) -> Result<Vec<Member>, Error> {
    read(open(path)?.with_rows_known_by(is_role), |row, column| {
        row.optional(column).map(|_| row.parse(column)).transpose()
    })
}

fn open(path: &Path) -> Result<Table, Error> {
    Table::open(path, &["node", "role"])?.with_no_row_left_out().with_exact_name("issuer")
}

fn is_role(cell: &str) -> bool {
    cell.parse::<Role>().is_ok()
}

fn read(table: Table, generation_in: impl Fn(&Row, &str) -> Result<Option<u16>, Error>) -> Result<Vec<Member>, Error> {
    let mut seen = BTreeSet::new();
    table.rows(|row| {
        let (node, role) = (row.lone_node("node")?, row.parse("role")?);
        if !seen.insert(node) {
            return Err(row.error(format!("node {node} is listed twice")));
        }
        let (generation, revoked) = (generation_in(row, "generation")?.unwrap_or(0), generation_in(row, "revoked")?);
        let position = Position::among(row.cells()).map_err(|cause| row.error(cause))?;
        let mut member = Member { position, generation, revoked, ..Member::new(node, role) };
        member.name = row.optional("name").map(Into::into);
        if row.optional("issuer").is_some() {
            member.issuer = row.flag("issuer")?;
        }
        Ok(member)
    })
}

pub(super) fn to_csv<'a>(members: impl Iterator<Item = &'a Member>) -> anyhow::Result<Vec<u8>> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(["node", "role", "issuer", "generation", "latitude", "longitude", "name", "revoked"])?;
    for Member { node, role, issuer, generation, revoked, position, name } in members {
        // Such a line could not be told from a row that an unclosed quote has swallowed.
        let has_role = |line: &&str| line.contains(',') && line.split(',').take(2).map(str::trim).any(is_role);
        if let Some(line) = name.iter().flat_map(|name| name.split(['\r', '\n']).skip(1)).find(has_role) {
            anyhow::bail!("node {node}'s name has a line that reads as a row, {line:?}; put the name on one line");
        }
        table.serialize((
            node,
            role,
            issuer,
            generation,
            position.map(|at| at.latitude),
            position.map(|at| at.longitude),
            name,
            revoked,
        ))?;
    }
    Ok(table.into_inner()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_that_is_written_can_be_read_back_and_an_unclosed_quote_still_shows() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let named = |name: &str| [Member { name: Some(name.into()), ..Member::new(NodeId(1), Role::Post) }];
        for name in ["Station 4\n12, Ridge Road", "Hut\r\nRidge Road, 12\r\n3;4", "\"A\", b"] {
            std::fs::write(&file, to_csv(named(name).iter()).unwrap()).unwrap();
            assert_eq!(read_members(file.path()).unwrap(), named(name));
        }
        assert!(to_csv(named("Station 4\n12, post").iter()).is_err());
        for end in ["\n", "\r\n", "\r"] {
            std::fs::write(&file, ["node,role,name", "1,post,\"Hut", "2,sensor,North"].join(end)).unwrap();
            assert!(read_members(file.path()).unwrap_err().to_string().contains("not closed"));
        }
    }
}
