//! Units, voids and damage, in small GeoTIFFs that have a post in the middle and a sensor 1.7 km east of it.

use std::io::Cursor;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const SIDE: usize = 81;
const POST: usize = SIDE / 2;

#[derive(Clone, Copy, Default)]
struct Declared<'a> {
    keys: &'a [[u16; 2]],
    void: &'a str,
    band: &'a str,
    /// The scale and the offset in the placing.
    vertical: [f64; 2],
    has_mask: bool,
}

fn tile(declared: Declared, value_in: impl Fn(usize) -> f32) -> Vec<u8> {
    let mut bytes = Cursor::new(Vec::new());
    let mut tiff = TiffEncoder::new(&mut bytes).unwrap();
    let mut image = tiff.new_image::<colortype::Gray32Float>(SIDE as u32, SIDE as u32).unwrap();
    image.rows_per_strip(20).unwrap();
    let (tags, [scale, offset]) = (image.encoder(), declared.vertical);
    let more = declared.keys.iter().flat_map(|&[key, value]| [key, 0, 1, value]);
    tags.write_tag(Tag::GeoKeyDirectoryTag, &Vec::from_iter(IN_DEGREES.into_iter().chain(more))[..]).unwrap();
    tags.write_tag(Tag::ModelPixelScaleTag, &[0.001, 0.001, scale][..]).unwrap();
    tags.write_tag(Tag::ModelTiepointTag, &[0.0, 0.0, 0.0, -122.5405, 38.5405, offset][..]).unwrap();
    tags.write_tag(Tag::GdalNodata, declared.void).unwrap();
    tags.write_tag(Tag::Unknown(42112), declared.band).unwrap();
    image.write_data(&Vec::from_iter((0..SIDE).map(value_in)).repeat(SIDE)).unwrap();
    if declared.has_mask {
        let mut mask = tiff.new_image::<colortype::Gray8>(SIDE as u32, SIDE as u32).unwrap();
        mask.encoder().write_tag(Tag::NewSubfileType, 4_u32).unwrap();
        mask.write_data(&[0; SIDE * SIDE]).unwrap();
    }
    bytes.into_inner()
}

/// The first file is the tile.
fn plan_on(files: &[(&str, &[u8])]) -> anyhow::Result<Plan> {
    let folder = TempDir::new()?;
    files.iter().try_for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes))?;
    let sites = [site(1, Role::Post, 38.5, -122.5), site(2, Role::Sensor, 38.5, -122.48)];
    Plan::make(&sites, NodeId(2), &[folder.path().join(files[0].0)], Options { most_masts: 0, ..usual() })
}

fn plan(declared: Declared, value_in: impl Fn(usize) -> f32) -> anyhow::Result<Plan> {
    plan_on(&[("a.tif", &tile(declared, value_in))])
}

fn ground_under_the_post(plan: anyhow::Result<Plan>) -> f64 {
    let hubs = fs::read(saved(&plan.unwrap())("hubs.geojson")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&hubs).unwrap()["features"][0]["properties"]["ground_m"]
        .as_f64()
        .unwrap()
}

fn in_unit(unit: &str) -> String {
    format!("<GDALMetadata><Item name='UNITTYPE' role='unittype' sample='0'>{unit}</Item></GDALMetadata>")
}

#[test]
fn a_unit_or_a_scale_counts_wherever_the_file_declares_it() {
    let plain = Declared::default();
    for (declared, expected_m) in [
        (Declared { keys: &[[4096, 5703]], ..plain }, 1000.0),
        (Declared { keys: &[[4096, 5702]], ..plain }, 304.8),
        (Declared { keys: &[[4096, 8050], [4099, 9001]], ..plain }, 304.8),
        (Declared { keys: &[[4099, 1033]], ..plain }, 10.0),
        (Declared { keys: &[[4096, 5703]], vertical: [0.5, 7.0], ..plain }, 507.0),
        (Declared { band: &in_unit("ftUS"), ..plain }, 304.8),
        (Declared { band: &in_unit("Decimetres"), ..plain }, 100.0),
    ] {
        assert_eq!(
            ground_under_the_post(plan(declared, |_| 1000.0)),
            expected_m,
            "{:?} {}",
            declared.keys,
            declared.band
        );
    }
    let notes = b"<PAMDataset><PAMRasterBand band='1'><Scale>0.5</Scale></PAMRasterBand></PAMDataset>";
    assert_eq!(ground_under_the_post(plan_on(&[("a.tif", &tile(plain, |_| 1000.0)), ("a.tif.aux.xml", notes)])), 500.0);
}

#[test]
fn heights_that_might_be_misread_are_refused_with_the_cause() {
    let plain = Declared::default();
    for (declared, value, cause) in [
        (Declared { keys: &[[4096, 5715]], ..plain }, 100.0, "depths"),
        (Declared { keys: &[[4099, 9014]], ..plain }, 100.0, "EPSG:9014"),
        (Declared { band: &in_unit("fathom"), ..plain }, 100.0, "\"fathom\""),
        (Declared { has_mask: true, ..plain }, 100.0, "mask; convert it with"),
        (Declared { void: "-99.900000000000006", ..plain }, -99.9, "no height at node 1"),
        (plain, 9400.0, "declare its unit"),
    ] {
        let refusal = refusal(plan(declared, |_| value));
        assert!(refusal.contains(cause), "{refusal}");
    }
    let masked = refusal(plan_on(&[("a.tif", &tile(plain, |_| 100.0)), ("a.tif.msk", b"")]));
    assert!(masked.contains("mask") && masked.contains("-dstnodata"), "{masked}");
}

#[test]
fn a_void_on_a_path_is_never_passed_over_in_silence() {
    let across = |columns: usize, value, land_m| {
        let is_gap = |column| (POST + 5..POST + 5 + columns).contains(&column);
        let plan = plan(Declared::default(), |column| if is_gap(column) { value } else { land_m }).unwrap();
        let page = fs::read_to_string(saved(&plan)("survey.html")).unwrap();
        assert_eq!(page.contains("Warning"), !plan.warnings.is_empty());
        (plan.sensors[0].service.is_some(), plan.warnings.concat())
    };
    assert_eq!(across(10, 0.0, 20.0), (true, String::new()), "the sea is at 0 m");
    for (columns, value, land_m, is_served, words) in [
        (10, -32768.0, 20.0, false, "were left out"),
        (10, 0.0, 1800.0, false, "were left out"),
        (3, f32::NAN, 20.0, true, "short void"),
    ] {
        let (served, warning) = across(columns, value, land_m);
        assert!(served == is_served && warning.contains(words) && warning.contains("38.50000, -122.49"), "{warning}");
    }
}

#[test]
#[should_panic(expected = "the sea is taken for a margin")]
fn a_link_crosses_a_bay_between_bluffs() {
    let is_served = |void| {
        let height = |column| if (POST + 5..POST + 15).contains(&column) { 0.0 } else { 40.0 };
        plan(Declared { void, ..Declared::default() }, height).unwrap().sensors[0].service.is_some()
    };
    assert!(is_served("-9999"));
    assert!(is_served(""), "the sea is taken for a margin");
}

fn whole() -> Vec<u8> {
    tile(Declared { void: "-99", band: &in_unit("ft"), ..Declared::default() }, |_| 1000.0)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_tile_that_is_cut_short_is_refused_or_read_rightly(lost in prop_oneof![1..500_usize, 1..26_000_usize]) {
        let bytes = whole();
        if let Ok(plan) = plan_on(&[("a.tif", &bytes[..bytes.len() - lost])]) {
            prop_assert_eq!(ground_under_the_post(Ok(plan)), 304.8);
        }
    }

    /// The tags are at the two ends of the file.
    #[test]
    fn a_tile_whose_tags_are_reordered_gives_a_plan_or_names_its_fault(swaps in prop::collection::vec((0..600_usize, 0..600_usize), 1..6)) {
        let mut bytes = whole();
        let length = bytes.len();
        swaps.into_iter().for_each(|(one, other)| bytes.swap((length - 300 + one) % length, (length - 300 + other) % length));
        if let Err(cause) = plan_on(&[("a.tif", &bytes)]) {
            let cause = format!("{cause:#}");
            prop_assert!(cause.contains("a.tif: ") || cause.contains("no height at node"), "{}", cause);
        }
    }

    #[test]
    fn an_hgt_tile_of_another_length_is_refused(length in 0..5000_usize) {
        prop_assert!(refusal(plan_on(&[("N38W123.hgt", &vec![0; length])])).contains("cut short"));
    }
}
