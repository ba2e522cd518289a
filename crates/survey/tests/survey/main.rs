//! Surveys of made-up ground: a plain at 200 m, with a ridge that runs from north to south at 122.5 degrees west.

mod heights;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use embermesh_bundle::{NodeId, Role};
use embermesh_phy::{Driver, Region, Waveform};
use embermesh_survey::{Degrees, Options, Plan, Site};
use embermesh_workload::Workload;
use tempfile::TempDir;
use tiff::encoder::{TiffEncoder, colortype};
use tiff::tags::Tag;

const IN_DEGREES: [u16; 12] = [1, 1, 0, 2, 1024, 0, 1, 2, 2048, 0, 1, 4326];

fn ground_m(longitude: f64) -> f64 {
    200.0 + (300.0 - 60_000.0 * (longitude + 122.5).abs()).max(0.0)
}

fn hgt(folder: &Path) -> PathBuf {
    let row = (0..1201).flat_map(|column| (ground_m(f64::from(column) / 1200.0 - 123.0).round() as i16).to_be_bytes());
    let path = folder.join("N38W123.hgt");
    fs::write(&path, Vec::from_iter(row).repeat(1201)).unwrap();
    path
}

fn geotiff(folder: &Path, keys: &[u16], unit_m: f64) -> PathBuf {
    geotiff_of_band(folder, keys, unit_m, "")
}

fn geotiff_of_band(folder: &Path, keys: &[u16], unit_m: f64, band: &str) -> PathBuf {
    let path = folder.join("ground.tif");
    let mut tiff = TiffEncoder::new(File::create(&path).unwrap()).unwrap();
    let mut image = tiff.new_image::<colortype::Gray32Float>(1201, 1201).unwrap();
    let (step, tags) = (1.0 / 1200.0, image.encoder());
    tags.write_tag(Tag::GeoKeyDirectoryTag, keys).unwrap();
    tags.write_tag(Tag::ModelPixelScaleTag, &[step, step, 0.0][..]).unwrap();
    tags.write_tag(Tag::ModelTiepointTag, &[0.0, 0.0, 0.0, -123.0 - step / 2.0, 39.0 + step / 2.0, 0.0][..]).unwrap();
    tags.write_tag(Tag::Unknown(42112), band).unwrap();
    let row = (0..1201).map(|column| (ground_m(f64::from(column) * step - 123.0).round() / unit_m) as f32);
    image.write_data(&Vec::from_iter(row).repeat(1201)).unwrap();
    path
}

fn site(node: u32, role: Role, latitude: f64, longitude: f64) -> Site {
    let at = Degrees { latitude, longitude };
    Site { node: NodeId(node), role, is_leaf: false, name: None, issuer: role == Role::Post, at }
}

/// A post west of the ridge, with ten sensors beside it and ten on the other side.
fn sites() -> Vec<Site> {
    let side = |first: u32, longitude| {
        (0..10).map(move |index| site(first + index, Role::Sensor, 38.495 + f64::from(index) / 1000.0, longitude))
    };
    [site(1, Role::Post, 38.5, -122.53)].into_iter().chain(side(10, -122.52)).chain(side(20, -122.48)).collect()
}

fn options(region: Region, preset: &str) -> Options {
    Options {
        waveform: Waveform::new(Driver::Sx1262, preset.to_owned().try_into().unwrap()).unwrap(),
        region,
        channels: Vec::new(),
        sensor_height_m: 2.0,
        mast_height_m: 12.0,
        foliage_db: 10.0,
        margin_db: 10.0,
        reading_bytes: 20,
        every_s: 30.0,
        most_hops: 2,
        most_masts: usize::MAX,
        least_sensors: 5,
        flight_km: 25.0,
    }
}

fn usual() -> Options {
    options(Region::Us915, "lora-sf7-500")
}

fn survey(sites: &[Site], options: Options) -> anyhow::Result<Plan> {
    let folder = TempDir::new()?;
    Plan::make(sites, NodeId(1000), &[hgt(folder.path())], options)
}

fn saved(plan: &Plan) -> impl Fn(&str) -> PathBuf + use<> {
    let folder = TempDir::new().unwrap();
    plan.save(folder.path(), Path::new("sites.csv")).unwrap();
    move |name| folder.path().join(name)
}

fn refusal(outcome: anyhow::Result<Plan>) -> String {
    format!("{:#}", outcome.err().expect("it is refused"))
}

#[test]
fn sensors_behind_a_ridge_get_a_mast_on_another_channel_and_the_scenario_has_their_links() {
    let plan = survey(&sites(), usual()).unwrap();
    let hubs = Vec::from_iter(plan.sensors.iter().map(|sensor| sensor.service.unwrap().hub));
    assert_eq!(hubs, [[0; 10], [1; 10]].concat());
    assert!(plan.hubs[1].is_new && plan.hubs[1].site.node == NodeId(1001) && plan.hubs[1].site.at.longitude > -122.501);

    let workload = Workload::load(&saved(&plan)("scenario.toml")).unwrap();
    let radio_between = |a, b| {
        let contact = workload.contacts.iter().find(|it| [it.a.0, it.b.0] == [a, b] || [it.b.0, it.a.0] == [a, b]);
        contact.map(|contact| contact.radio)
    };
    let radios = [(1, 10), (1001, 20), (1, 1001)].map(|(a, b)| radio_between(a, b).unwrap());
    assert!(radios[0] != radios[1] && workload.radios[radios[0]].collisions && !workload.radios[radios[2]].collisions);
    assert_eq!([radio_between(1, 20), radio_between(10, 20)], [None, None]);
}

#[test]
fn with_no_masts_a_drone_visits_them_unless_they_are_beyond_its_flight() {
    let plan = survey(&sites(), Options { most_masts: 0, ..usual() }).unwrap();
    assert!(plan.sensors.iter().all(|sensor| (sensor.site.node.0 >= 20) == (sensor.flight == Some(0))));
    assert!(plan.flights.len() == 1 && (8700.0..11_000.0).contains(&plan.flights[0].length_m));
    let file = saved(&plan);
    assert!(fs::read_to_string(file("routes.gpx")).unwrap().contains("<rtept lat=\"38.5\" lon=\"-122.53\">"));
    let workload = Workload::load(&file("scenario.toml")).unwrap();
    for node in (20..30).chain([1]) {
        assert!(workload.contacts.iter().any(|it| [it.a.0.min(it.b.0), it.a.0.max(it.b.0)] == [node, 1001]), "{node}");
    }
    let duration = fs::read_to_string(file("scenario.toml")).unwrap();
    let duration_s: f64 =
        duration.lines().find_map(|line| line.strip_prefix("duration_s = ")).unwrap().parse().unwrap();
    assert!(duration_s > 1700.0 + 2.0 * plan.flights[0].length_m / 15.0, "the last readings are never brought home");

    let plan = survey(&sites(), Options { most_masts: 0, flight_km: 8.0, ..usual() }).unwrap();
    assert!(plan.to_string().contains("10  sensors that nothing reaches"), "{plan}");
    assert_eq!(Workload::load(&saved(&plan)("scenario.toml")).unwrap().nodes.len(), 11);
}

#[test]
fn a_sensor_on_the_ridge_relays_for_one_behind_it() {
    let sensors = [site(2, Role::Sensor, 38.5, -122.5), site(3, Role::Sensor, 38.5, -122.493)];
    let plan =
        survey(&[&sites()[..1], &sensors].concat(), Options { foliage_db: 0.0, margin_db: 15.0, ..usual() }).unwrap();
    let service = plan.sensors[1].service.unwrap();
    assert_eq!((service.hub, service.via, service.hops, plan.hubs.len()), (0, Some(0), 2, 1));
}

#[test]
fn a_leaf_stays_a_leaf_and_relays_for_nobody() {
    let sensors =
        [Site { is_leaf: true, ..site(2, Role::Sensor, 38.5, -122.5) }, site(3, Role::Sensor, 38.5, -122.493)];
    let sites = [&sites()[..1], &sensors].concat();
    let plan = survey(&sites, Options { foliage_db: 0.0, margin_db: 15.0, ..usual() }).unwrap();
    assert!(plan.sensors[0].service.is_some() && plan.sensors[1].service.is_none());
    let file = saved(&plan);
    assert!(fs::read_to_string(file("nodes.csv")).unwrap().contains("\n2,leaf,"));
    assert_eq!(Workload::load(&file("scenario.toml")).unwrap().leaves, [NodeId(2)].into());
    assert!(refusal(survey(&sites, Options { reading_bytes: 513, ..usual() })).contains("leaf"));
}

#[test]
fn the_scenario_names_the_sensors_that_its_verdict_does_not_cover() {
    let caveat = |options| Workload::load(&saved(&survey(&sites(), options).unwrap())("scenario.toml")).unwrap().caveat;
    assert_eq!(caveat(usual()), None);
    for (flight_km, cause) in [(8.0, "nothing reaches"), (25.0, "only a drone visits")] {
        let caveat = caveat(Options { most_masts: 0, flight_km, ..usual() }).unwrap();
        assert!(caveat.ends_with(&format!("{cause}, 10 of 20: 20, 21, 22, 23, 24, 25, 26, 27, 28, 29.")), "{caveat}");
    }
}

#[test]
fn a_crowd_gets_as_many_masts_as_its_airtime_and_its_duty_cycle_need() {
    let crowd = (0..300)
        .map(|it| site(2 + it, Role::Sensor, 38.5 + f64::from(it / 20) * 4e-4, -122.6 + f64::from(it % 20) * 4e-4));
    let sites = Vec::from_iter([site(1, Role::Post, 38.499, -122.6)].into_iter().chain(crowd));
    let hubs = |region, preset| {
        let plan = survey(&sites, Options { least_sensors: 1, ..options(region, preset) }).unwrap();
        assert!(plan.sensors.iter().all(|sensor| sensor.service.is_some()), "{plan}");
        plan.hubs.len()
    };
    let counts = [(Region::Us915, "lora-sf5-500"), (Region::Au915, "lora-sf7-125"), (Region::Eu868, "fsk-50")];
    assert_eq!(counts.map(|(region, preset)| hubs(region, preset)), [1, 4, 9]);
}

#[test]
fn a_geotiff_in_metres_or_in_feet_gives_the_plan_that_an_hgt_tile_does() {
    let folder = TempDir::new().unwrap();
    let margins = |tile| {
        let plan = Plan::make(&sites(), NodeId(29), &[tile], usual()).unwrap();
        Vec::from_iter(plan.sensors.iter().map(|sensor| sensor.service.map(|it| it.margin_db.round())))
    };
    let expected = margins(hgt(folder.path()));
    assert_eq!(margins(geotiff(folder.path(), &IN_DEGREES, 1.0)), expected);
    assert_eq!(margins(geotiff(folder.path(), &[&IN_DEGREES[..], &[4099, 0, 1, 9002]].concat(), 0.3048)), expected);
    for (role, value, unit_m) in [("unittype", "US survey foot", 0.3048), ("scale", "0.1", 0.1)] {
        let band = format!("<GDALMetadata><Item sample=\"0\" role=\"{role}\">{value}</Item></GDALMetadata>");
        assert_eq!(margins(geotiff_of_band(folder.path(), &IN_DEGREES, unit_m, &band)), expected, "{role}");
    }
}

#[test]
fn what_a_sparse_geotiff_leaves_out_is_void() {
    let folder = TempDir::new().unwrap();
    let path = geotiff(folder.path(), &IN_DEGREES, 1.0);
    let mut tiff = tiff::decoder::Decoder::new(File::open(&path).unwrap()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    for tag in [Tag::StripOffsets, Tag::StripByteCounts] {
        let list = Vec::from_iter(tiff.get_tag_u32_vec(tag).unwrap().into_iter().flat_map(u32::to_ne_bytes));
        let at = bytes.windows(list.len()).position(|it| it == list).unwrap();
        bytes[at..at + list.len()].fill(0);
    }
    fs::write(&path, bytes).unwrap();
    assert!(refusal(Plan::make(&sites(), NodeId(29), &[path], usual())).contains("no height at node 1"));
}

#[test]
fn a_plan_never_replaces_its_own_list_of_sites() {
    let folder = TempDir::new().unwrap();
    let list = folder.path().join("nodes.csv");
    fs::write(&list, "the only copy").unwrap();
    assert!(survey(&sites(), usual()).unwrap().save(&folder.path().join("."), &list).is_err());
    assert_eq!(fs::read_to_string(list).unwrap(), "the only copy");
}

#[test]
fn terrain_that_will_not_do_is_refused_with_the_cause() {
    let folder = TempDir::new().unwrap();
    let with = |tile| refusal(Plan::make(&sites(), NodeId(29), &[tile], usual()));
    let in_utm = with(geotiff(folder.path(), &[1, 1, 0, 2, 1024, 0, 1, 1, 3072, 0, 1, 32610], 1.0));
    assert!(in_utm.contains("EPSG:32610") && in_utm.contains("gdalwarp"), "{in_utm}");
    let renamed = folder.path().join("ground.hgt");
    fs::rename(hgt(folder.path()), &renamed).unwrap();
    assert!(with(renamed).contains("like N38W123.hgt"));
    File::options().write(true).open(hgt(folder.path())).unwrap().set_len(100_000).unwrap();
    assert!(with(folder.path().join("N38W123.hgt")).contains("cut short"));

    let beyond = refusal(survey(&[sites(), vec![site(7, Role::Sensor, 38.5, -121.9)]].concat(), usual()));
    assert!(beyond.contains("node 7") && beyond.contains("N38W122"), "{beyond}");
    let mistyped = refusal(survey(&[sites(), vec![site(7, Role::Sensor, 38.5, 122.5)]].concat(), usual()));
    assert!(mistyped.contains("nodes 1 and 7 are over 150 km apart"), "{mistyped}");
}

#[test]
fn an_unlawful_preset_or_channel_is_refused_with_its_rule() {
    assert!(refusal(survey(&sites(), options(Region::Us915, "lora-sf7-125"))).contains("15.247"));
    let on = |mhz: &[f64]| Options { channels: mhz.iter().map(|&it| it.try_into().unwrap()).collect(), ..usual() };
    assert!(refusal(survey(&sites(), on(&[868.3]))).contains("15.247"));
    assert!(refusal(survey(&sites(), on(&[915.0, 915.2]))).contains("overlap"));
}

#[test]
fn a_sites_name_stays_text_on_the_page() {
    let mut sites = sites();
    sites[0].name = Some("<script>Hut</script>".into());
    let page = fs::read_to_string(saved(&survey(&sites, usual()).unwrap())("survey.html")).unwrap();
    assert!(page.contains("&lt;script&gt;Hut") && !page.contains("<script>"));
}
