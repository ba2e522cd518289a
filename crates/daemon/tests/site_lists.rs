//! A list of sites is read whole and rightly, or refused with its cause, in every format.

use embermesh_daemon::fleet::{Member, read_list};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const POINT: &str = "<Point><coordinates>-122.7501,38.5,0</coordinates></Point>";
const PLAIN: &str = "node,role,issuer,name,latitude,longitude\n7,post,no,Hut & well,38.5,-122.7501";

fn list(name: &str, text: impl AsRef<[u8]>) -> Result<Vec<Member>, String> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(name), text).unwrap();
    read_list(&folder.path().join(name)).map_err(|error| error.cause)
}

fn kml(placemarks: &str) -> String {
    format!(
        "<?xml version='1.0'?>\n<kml xsi:schemaLocation='x'><Document><name>Sites</name>\n{placemarks}</Document></kml>"
    )
}

fn data(node: u32, issuer: &str, name: &str) -> String {
    let values = [("node", &*node.to_string()), ("role", "post"), ("issuer", issuer), ("name", name)]
        .map(|(name, value)| format!("<Data name='{name}'><value>{value}</value></Data>"));
    format!("<ExtendedData>{}</ExtendedData>", values.concat())
}

fn placemark(inside: &str) -> String {
    kml(&format!("<Placemark>{inside}</Placemark>"))
}

fn feature(node: u32, more: &str, geometry: &str) -> String {
    let properties = format!(r#""node": {node}, "role": "post", "name": "Hut & well", {more}"#);
    format!(r#"{{"type": "Feature", "properties": {{{properties}}}, "geometry": {geometry}}}"#)
}

fn geojson(features: &str) -> String {
    format!(r#"{{"type": "FeatureCollection", "features": [{features}]}}"#)
}

const JSON_POINT: &str = r#"{"type": "Point", "coordinates": [-122.7501, 38.5]}"#;

#[test]
fn ordinary_exports_give_what_a_plain_list_does() {
    let usual = data(7, "no", "Hut &amp; well");
    let table = "<META a=b><table><tr><td>Hut<tr><td><table><tr><td>node</td><td>7,000000</td></tr><TR><TH>role<TD>post\
        <tr><td>issuer</td><td>&lt;Null&gt;</td></tr><tr><td>ISSUER</td><td>no</td></tr></table></table>";
    let translated =
        data(7, "no", "").replacen("<Data", "<x:name><x:lang>Hut</x:lang><x:lang>Cabane</x:lang></x:name><Data", 1);
    let collection = format!(r#"{{"type": "GeometryCollection", "geometries": [{JSON_POINT}]}}"#);
    for (name, text) in [
        ("a.kml", placemark(&(data(7, "<![CDATA[no]]>", "H&#117;t <![CDATA[&]]> <b>well</b>") + POINT))),
        ("a.kml", placemark(&format!("<MultiGeometry>{POINT}</MultiGeometry>{usual}"))),
        ("a.kml", placemark(&(usual.clone() + &POINT.replace(',', ", ")))),
        ("a.kml", placemark(&(usual.clone() + &POINT.replace("<c", "<gx:altitudeMode>x</gx:altitudeMode><c")))),
        ("a.kml", placemark(&format!("<name>Hut & well</name><description><![CDATA[{table}]]></description>{POINT}"))),
        ("a.kml", placemark(&format!("<name>Hut & well</name>{translated}{POINT}"))),
        ("a.geojson", geojson(&feature(7, r#""issuer": false"#, &collection))),
        ("a.geojson", geojson(&feature(7, r#""issuer": 0, "POINT_X": -122.7501, "POINT_Y": 38.5"#, "null"))),
        ("a.csv", "node;role;issuer;name;POINT_X;POINT_Y\n7;post;no;Hut & well;\u{2212}122,7501;38,5".into()),
    ] {
        assert_eq!(list(name, &text), Ok(list("a.csv", PLAIN).unwrap()), "{text}");
    }
}

#[test]
fn an_empty_point_or_one_at_zero_is_no_position() {
    for point in ["<Point/>", "<Point><coordinates/></Point>", "<Point><coordinates>0,0,0</coordinates></Point>"] {
        assert_eq!(list("a.kml", placemark(&(data(7, "no", "") + point))).unwrap()[0].position, None, "{point}");
    }
}

#[test]
fn what_might_lose_a_site_or_a_value_is_refused_with_the_cause() {
    let usual = data(7, "no", "");
    for (name, text, cause) in [
        ("a.kml", kml("<NetworkLink><Link><href>more.kml</href></Link></NetworkLink>"), "line 3: it links to another"),
        ("a.kml", kml(POINT), "in no placemark"),
        ("a.kml", "<a>".repeat(100_000), "nested"),
        ("a.kml", placemark(&format!("{usual}<MultiGeometry>{POINT}{POINT}</MultiGeometry>")), "not one point"),
        ("a.kml", placemark(&(usual.clone() + &POINT.replace('.', ","))), "feature 1: \"-122,7501,38,5,0\""),
        ("a.kml", placemark(&(usual.clone() + &data(7, "yes", ""))), "two values of `issuer`"),
        ("a.geojson", geojson(&feature(7, r#""is_issuer": false"#, JSON_POINT)), "`is_issuer` just `issuer`"),
        ("a.csv", "node,role,POINT_X,POINT_Y\n7,post,526000.1234,4261000".into(), "may not be in degrees"),
    ] {
        let refusal = list(name, &text).expect_err(cause);
        assert!(refusal.contains(cause), "{refusal}");
    }
}

/// The same sites in each format.
fn files(nodes: &[u32]) -> [(&'static str, String); 3] {
    let each = |site: &dyn Fn(u32) -> String, between| Vec::from_iter(nodes.iter().map(|&it| site(it))).join(between);
    let rows = each(&|node| format!("{node},post,no,Hut & well,38.5,-122.7501"), "\n");
    let marks = each(&|node| format!("<Placemark>{}{POINT}</Placemark>", data(node, "no", "Hut &amp; well")), "\n");
    [
        ("a.kml", kml(&marks)),
        ("a.geojson", geojson(&each(&|node| feature(node, r#""issuer": "no""#, JSON_POINT), ","))),
        ("a.csv", format!("node,role,issuer,name,latitude,longitude\n{rows}")),
    ]
}

#[test]
fn a_layer_that_is_cut_anywhere_is_refused() {
    for (name, text) in &files(&[1, 2, 3])[..2] {
        (0..text.len()).for_each(|end| assert!(list(name, &text[..end]).is_err(), "{}", &text[..end]));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_format_gives_the_same_sites_in_any_order(nodes in Just(Vec::from_iter(1..6_u32)).prop_shuffle()) {
        let [kml, geojson, csv] = files(&nodes).map(|(name, text)| list(name, text).unwrap());
        prop_assert_eq!(Vec::from_iter(csv.iter().map(|member| member.node.0)), nodes);
        prop_assert!(kml == csv && geojson == csv);
    }

    #[test]
    fn a_file_that_is_cut_and_reordered_gives_no_node_twice_or_names_its_fault(mut cuts in any::<[prop::sample::Index; 3]>(), is_cut_short: bool) {
        cuts.sort_by_key(|cut| cut.index(1 << 20));
        for (name, text) in files(&[1, 2, 3]) {
            let [first, second, third] = cuts.map(|cut| cut.index(text.len()));
            let mut bytes = text.into_bytes();
            bytes[first..third].rotate_left(second - first);
            bytes.truncate(if is_cut_short { third } else { usize::MAX });
            match list(name, bytes) {
                Ok(members) => prop_assert!(members.iter().all(|one| members.iter().filter(|other| other.node == one.node).count() == 1)),
                Err(cause) => prop_assert!(!cause.trim_end().ends_with(':') && !cause.is_empty()),
            }
        }
    }
}
