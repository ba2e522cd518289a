use std::fs;
use std::os::unix::fs::PermissionsExt;

use embermesh_bundle::{NodeId, Role, Wire};
use embermesh_trust::{Authority, Certificate, Credentials, Decree, FileProblem, Roster, Ruling};

const POST: NodeId = NodeId(1);
const SENSOR: NodeId = NodeId(20);
const DRONE: NodeId = NodeId(4_000_000_000);

struct Fleet {
    authority: Authority,
    roster: Roster,
    post: Credentials,
    sensor: Credentials,
    drone: Credentials,
}

fn fleet(seed: u8) -> Fleet {
    let authority = Authority::from_seed([seed; 32]);
    let members = [(POST, Role::Post), (SENSOR, Role::Sensor), (DRONE, Role::Drone)];
    let roster = members.iter().map(|&(node, role)| authority.certify(node, role, node == POST, 0)).collect();
    let [post, sensor, drone] = members.map(|(node, role)| authority.enrol(node, role, node == POST, 0, &roster));
    Fleet { authority, roster, post, sensor, drone }
}

#[test]
fn only_posts_hold_the_roster() {
    let Fleet { post, sensor, drone, .. } = fleet(1);
    assert_eq!(post.known(DRONE), Some(drone.certificate()));
    assert_eq!(sensor.known(DRONE), None);
    assert_eq!(sensor.known(POST), Some(post.certificate()));
    assert_eq!(sensor.posts().collect::<Vec<_>>(), [POST]);
    assert!(sensor.is_post(POST) && !post.is_post(SENSOR));
}

#[test]
fn a_certificate_changed_in_any_bit_or_from_another_fleet_is_not_vouched_for() {
    let Fleet { sensor, drone, .. } = fleet(1);
    assert!(sensor.vouches_for(drone.certificate()));
    assert!(!sensor.vouches_for(fleet(2).post.certificate()));
    let bytes = drone.certificate().to_bytes();
    for bit in 0..bytes.len() * 8 {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!Certificate::from_bytes(&changed).is_ok_and(|forged| sensor.vouches_for(&forged)), "bit {bit}");
    }
}

#[test]
fn a_remembered_signature_holds_for_one_signer_and_one_digest() {
    let Fleet { post, sensor, .. } = fleet(1);
    let signature = post.sign(&[7; 32]);
    for _ in 0..2 {
        assert!(post.certificate().verifies(&[7; 32], &signature));
        assert!(!post.certificate().verifies(&[8; 32], &signature));
        assert!(!sensor.certificate().verifies(&[7; 32], &signature));
    }
}

#[test]
fn only_the_two_ends_share_a_pair_key() {
    let Fleet { post, sensor, drone, .. } = fleet(1);
    let tag = sensor.pair_key(post.certificate()).tag(b"reading");
    assert_eq!(post.pair_key(sensor.certificate()).tag(b"reading"), tag);
    assert_ne!(post.pair_key(sensor.certificate()).tag(b"Reading"), tag);
    assert_ne!(drone.pair_key(post.certificate()).tag(b"reading"), tag);
}

#[test]
fn a_rotated_post_verifies_what_was_tagged_for_its_old_key() {
    let Fleet { authority, roster, post, sensor, .. } = fleet(1);
    let tag = sensor.pair_key(post.certificate()).tag(b"reading");
    let rotated = authority.enrol(POST, Role::Post, true, 2, &roster);
    let matches: Vec<_> = rotated.pair_keys(sensor.certificate()).map(|key| key.tag(b"reading") == tag).collect();
    assert_eq!(matches, [false, false, true]);
    assert!(sensor.vouches_for(rotated.certificate()));
}

#[test]
fn only_our_authority_can_decree() {
    let Fleet { authority, sensor, .. } = fleet(1);
    let revoke = |node| Ruling::Revoke { node, up_to_generation: 0 };
    let mut decree = Decree::from_bytes(&authority.decree(revoke(DRONE)).to_bytes()).unwrap();
    assert!(sensor.obeys(&decree));
    decree.ruling = revoke(POST);
    assert!(!sensor.obeys(&decree));
    assert!(!sensor.obeys(&fleet(2).authority.decree(revoke(DRONE))));
}

#[test]
fn saved_secrets_are_private_and_load_as_they_were() {
    let Fleet { authority, post, .. } = fleet(1);
    let folder = tempfile::tempdir().unwrap();
    let [authority_file, post_file] = ["a", "p"].map(|name| folder.path().join(name));
    authority.save(&authority_file).unwrap();
    post.save(&post_file).unwrap();
    for secret in [&authority_file, &post_file] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(fleet(2).authority.save(&authority_file).is_err(), "an authority is never replaced");
    let certify = |authority: &Authority| authority.certify(POST, Role::Post, true, 0);
    assert_eq!(certify(&Authority::load(&authority_file).unwrap()), certify(&authority));
    let loaded = Credentials::load(&post_file).unwrap();
    assert_eq!((loaded.sign(&[1; 32]), loaded.fleet_key()), (post.sign(&[1; 32]), post.fleet_key()));
    assert_eq!(loaded.roster(), post.roster());
}

#[test]
fn a_file_survives_an_editor_and_says_what_else_is_wrong() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("sensor");
    fleet(1).sensor.save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let load = |text: String| {
        fs::write(&path, text).unwrap();
        Credentials::load(&path).map_err(|error| error.problem)
    };
    assert!(load(format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))).is_ok());
    assert!(matches!(load(text.replace("credentials 5", "credentials 6")), Err(FileProblem::UnknownVersion(6))));
    assert!(matches!(load(text.replace("credentials", "roster")), Err(FileProblem::WrongKind(_))));
    assert!(matches!(load(text[..text.len() - 9].to_owned()), Err(FileProblem::Damaged)));
}

#[test]
fn debug_output_shows_no_secret() {
    let Fleet { authority, post, sensor, .. } = fleet(171);
    let shown = format!("{authority:?} {post:?} {:?}", post.pair_key(sensor.certificate()));
    assert!(!shown.contains('['), "no array of bytes in {shown}");
}

#[test]
fn only_a_fleet_that_an_old_release_founded_has_files_that_one_can_read() {
    let folder = tempfile::tempdir().unwrap();
    let (new, old) = (Authority::from_seed([1; 32]), Authority::from_seed([1; 32]).admitting_old_releases());
    for (authority, is_old, first_lines) in [
        (new, false, ["authority 3", "credentials 5"]),
        (Authority::from_seed([1; 32]).without_identity_keys(), false, ["authority 2", "credentials 4"]),
        (old, true, ["authority 1", "credentials 1"]),
    ] {
        let paths = first_lines.map(|name| folder.path().join(name));
        authority.save(&paths[0]).unwrap();
        let enrolled = Authority::load(&paths[0]).unwrap().enrol(NodeId(2), Role::Sensor, false, 0, &Roster::default());
        enrolled.save(&paths[1]).unwrap();
        assert_eq!(Credentials::load(&paths[1]).unwrap().admit_old_releases(), is_old);
        for (path, line) in paths.iter().zip(first_lines) {
            assert!(fs::read_to_string(path).unwrap().starts_with(&format!("embermesh {line}\n")));
        }
    }
}
