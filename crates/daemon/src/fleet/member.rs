//! Lists of nodes: those that an operator wants enrolled, and the fleet's own record of those that are.

use std::collections::BTreeSet;
use std::path::Path;

use embermesh_bundle::{NodeId, Role};
use embermesh_workload::{Error, Kind, Row, Table, column_name, yes_or_no};

use super::layer::{self, Feature};
use super::{Position, exported};

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub node: NodeId,
    pub role: Role,
    /// A sensor on a microcontroller.
    pub is_leaf: bool,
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
        Self::of_kind(node, Kind { role, is_leaf: false })
    }

    pub fn of_kind(node: NodeId, Kind { role, is_leaf }: Kind) -> Self {
        Self {
            node,
            role,
            is_leaf,
            issuer: role == Role::Post,
            generation: 0,
            revoked: None,
            position: None,
            name: None,
        }
    }

    pub fn kind(&self) -> Kind {
        Kind { role: self.role, is_leaf: self.is_leaf }
    }

    /// Whether it is revoked, and has no successor.
    pub fn is_vacant(&self) -> bool {
        self.revoked >= Some(self.generation)
    }
}

/// Reads an operator's list. A column `generation` there is of hardware, if anything, and not of keys.
pub fn read_list(path: &Path) -> Result<Vec<Member>, Error> {
    let Some(features) = layer::read(path) else { return read(open(path)?, |_, _| Ok(None)) };
    let features = features?;
    let is_in_degrees = features.iter().any(|feature| exported::shows_degrees(&Vec::from_iter(feature.cells())));
    let mut seen = BTreeSet::new();
    let member = |(feature, number): (&Feature, usize)| {
        let once = |member: Member| match seen.insert(member.node) {
            true => Ok(member),
            false => Err(format!("node {} is listed twice", member.node)),
        };
        let member = member_at(feature, is_in_degrees).and_then(once);
        member.map_err(|cause| Error::in_file(path, format!("feature {number}: {cause}")))
    };
    features.iter().zip(1..).map(member).collect()
}

fn member_at(feature: &Feature, is_in_degrees: bool) -> Result<Member, String> {
    let optional = |name| match feature.values(name).find(|&value| Some(value) != feature.attribute(name)) {
        Some(_) => Err(format!("it has two values of `{name}`")),
        None => Ok(feature.attribute(name)),
    };
    let needed = |name| optional(name)?.ok_or_else(|| format!("it has no attribute `{name}`"));
    let (node, role) = (needed("node")?, needed("role")?.parse().map_err(|cause| format!("`role`: {cause}"))?);
    // A GIS may keep whole numbers in a field for fractions. Three zeros may as well be thousands.
    let is_no_fraction = |zeros: &str| zeros.len() != 3 && zeros.bytes().all(|digit| digit == b'0');
    let whole = node.split_once(['.', ',']).filter(|(_, zeros)| is_no_fraction(zeros)).map_or(node, |(whole, _)| whole);
    let number = whole.parse().ok().filter(|&number| number > 0);
    let node = NodeId(number.ok_or_else(|| format!("`node`: {node:?} is not a node number from 1 to {}", u32::MAX))?);
    let position = match feature.position {
        None => exported::position_in(&Vec::from_iter(feature.cells()), is_in_degrees)?,
        point => point,
    };
    let mut member =
        Member { position, name: feature.attribute("name").map(Into::into), ..Member::of_kind(node, role) };
    let names = || feature.attributes.iter().map(|(name, _)| column_name(name));
    if let Some(text) = optional("issuer")? {
        member.issuer = yes_or_no(text).map_err(|cause| format!("`issuer`: {cause}"))?;
    } else if let Some(name) = names().find(|name| name.contains("issuer"))
        && names().all(|name| name != "issuer")
    {
        return Err(format!("name the attribute `{name}` just `issuer`"));
    }
    Ok(member)
}

fn has_points_in_degrees(table: &Table) -> bool {
    // A row that cannot be read has its error given when the members are read.
    let mut has_any = false;
    _ = table.rows(|row| {
        has_any |= exported::shows_degrees(&Vec::from_iter(row.cells()));
        Ok(())
    });
    has_any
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
    cell.parse::<Kind>().is_ok()
}

fn read(table: Table, generation_in: impl Fn(&Row, &str) -> Result<Option<u16>, Error>) -> Result<Vec<Member>, Error> {
    let (mut seen, is_in_degrees) = (BTreeSet::new(), has_points_in_degrees(&table));
    table.rows(|row| {
        let (node, role) = (row.lone_node("node")?, row.parse("role")?);
        if !seen.insert(node) {
            return Err(row.error(format!("node {node} is listed twice")));
        }
        let (generation, revoked) = (generation_in(row, "generation")?.unwrap_or(0), generation_in(row, "revoked")?);
        let position = exported::position_in(&Vec::from_iter(row.cells()), is_in_degrees);
        let position = position.map_err(|cause| row.error(cause))?;
        let mut member = Member { position, generation, revoked, ..Member::of_kind(node, role) };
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
    for member @ Member { node, issuer, generation, revoked, position, name, .. } in members {
        // Such a line could not be told from a row that an unclosed quote has swallowed.
        let has_role = |line: &&str| line.contains(',') && line.split(',').take(2).map(str::trim).any(is_role);
        if let Some(line) = name.iter().flat_map(|name| name.split(['\r', '\n']).skip(1)).find(has_role) {
            anyhow::bail!("node {node}'s name has a line that reads as a row, {line:?}; put the name on one line");
        }
        table.serialize((
            node,
            member.kind().to_string(),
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

    fn list(name: &str, text: &str) -> Result<Vec<Member>, String> {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(name), text).unwrap();
        read_list(&folder.path().join(name)).map_err(|error| error.cause)
    }

    fn geojson(more: &str, properties: &str, coordinates: &str) -> String {
        format!(
            r#"{{"type": "FeatureCollection", {more} "features": [{{"type": "Feature", "properties": {{{properties}}},
            "geometry": {{"type": "Point", "coordinates": {coordinates}}}}}]}}"#
        )
    }

    fn kml(data: &str) -> String {
        format!(
            r#"<?xml version="1.0" encoding="UTF-8"?><kml xmlns="http://www.opengis.net/kml/2.2"><Document><Folder>
            <Placemark><name>Hut &amp; well</name><ExtendedData>{data}</ExtendedData>
            <Point><coordinates>-122.7501,38.5,0</coordinates></Point></Placemark></Folder></Document></kml>"#
        )
    }

    #[test]
    fn a_layer_as_a_gis_exports_it_gives_what_a_plain_list_does() {
        let plain = list("a.csv", "node,role,name,latitude,longitude\n7,sensor,Hut & well,38.5,-122.7501").unwrap();
        let named = r#""crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS84"}},"#;
        for (name, text) in [
            ("a.csv", "X,Y,node,role,name\n-122.7501,38.5,7,sensor,Hut & well".into()),
            ("a.csv", "Node,Role,Name,POINT_X,POINT_Y\n7,sensor,Hut & well,-122.7501,38.5".into()),
            ("a.csv", "WKT,node,role,name\nPOINT (-122.7501 38.5),7,sensor,Hut & well".into()),
            ("a.csv", "wkt,node,role,name\nMultiPoint Z ((-122.7501 38.5 90)),7,sensor,Hut & well".into()),
            ("a.csv", ",node,role,name,geometry\n0,7,sensor,Hut & well,POINT (-122.7501 38.5)".into()),
            (
                "a.GeoJSON",
                geojson(named, r#""NODE": 7.0, "Role": "Sensor", "name": "Hut & well""#, "[-122.7501, 38.5, 90]"),
            ),
            (
                "a.kml",
                kml(r#"<Data name="node"><value>7</value></Data><Data name="role"><value>sensor</value></Data>"#),
            ),
            (
                "a.kml",
                kml(
                    r#"<SchemaData><SimpleData name="node">7</SimpleData><SimpleData name="role">sensor</SimpleData></SchemaData>"#,
                ),
            ),
        ] {
            assert_eq!(list(name, &text).as_ref(), Ok(&plain), "{text}");
        }
    }

    #[test]
    fn a_site_at_round_degrees_is_read_if_another_has_decimals() {
        let members = list("a.csv", "X,Y,node,role\n-122.75,38.5,1,post\n-122.7501,38.5,2,sensor").unwrap();
        assert_eq!(members[0].position, Some(Position { latitude: 38.5, longitude: -122.75 }));
    }

    #[test]
    fn a_layer_in_metres_or_without_numbers_is_refused_with_the_cause() {
        let (site, in_utm) = (r#""node": 7, "role": "sensor""#, r#""crs": {"properties": {"name": "EPSG:32610"}},"#);
        for (name, text, cause) in [
            ("a.csv", "X,Y,node,role\n526000.1234,4261000,7,sensor".into(), "`X` may be a position"),
            ("a.csv", "X,Y,node,role\n12.5,40,7,sensor".into(), "`X` may be a position"),
            ("a.csv", "X,Y,node,role\n1.2345,40,7,sensor\n0,0,8,sensor".into(), "`X` may be a position"),
            ("a.csv", "WKT,node,role\n\"MULTIPOINT (1.2345 2, 3 4)\",7,sensor".into(), "`WKT` may be a position"),
            ("a.geojson", geojson("", site, "[526000, 4261000]"), "EPSG:4326"),
            ("a.geojson", geojson(in_utm, site, "[1, 2]"), "is in EPSG:32610"),
            ("a.geojson", geojson("", r#""node": 7.5, "role": "sensor""#, "[1, 2]"), "not a node number"),
            ("a.kml", kml(""), "feature 1: it has no attribute `node`"),
        ] {
            assert!(list(name, &text).unwrap_err().contains(cause), "{text}");
        }
    }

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
