use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

use crate::shell::{fails, run};

const LIST: &str = "node,role,latitude,longitude\n1,post,38.5,-122.125\n7,drone,,\n4000000000,sensor,38.625,-122.5\n";

fn enrolled(list: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("list.csv"), list).unwrap();
    run(folder.path(), "init fleet");
    run(folder.path(), "enrol fleet --list list.csv");
    folder
}

fn members(folder: &TempDir) -> String {
    fs::read_to_string(folder.path().join("fleet/members.csv")).unwrap()
}

fn is_marked(data: &Path) -> bool {
    fs::read_dir(data)
        .unwrap()
        .map(Result::unwrap)
        .any(|file| file.file_name() != "lost" && file.metadata().unwrap().len() > 0)
}

#[test]
fn a_list_from_a_spreadsheet_enrols_the_same_nodes_as_a_clean_one() {
    let saved = "\u{feff}Role;Node;Notes;Lat;Lon\r\nPOST;1;\"HQ; north\";38,5;-122,125\r\n;;;;\r\n\
                 Drone ;7;;;\r\nsensor;4000000000;;38,625;-122,5\r\n\r\n";
    assert_eq!(members(&enrolled(saved)), members(&enrolled(LIST)));
}

#[test]
fn a_survey_with_hemispheres_and_a_receiver_with_no_fix_enrols_the_same_nodes_too() {
    let survey = "Node,Role,GPS Lat.,N/S,GPS Long.,E/W\n1,post,38.5,N,122.125,W\n7,drone,0,,0,\n\
                  4000000000,sensor,38 37 30,N,122 30,W\n";
    assert_eq!(members(&enrolled(survey)), members(&enrolled(LIST)));
}

#[test]
fn a_column_of_hardware_generations_is_not_taken_for_that_of_the_keys() {
    let inventory = "node,role,generation\n1,post,3\n7,drone,Mk II\n";
    assert_eq!(members(&enrolled(inventory)), members(&enrolled("node,role\n1,post\n7,drone\n")));
}

#[test]
fn a_mistake_in_a_list_is_named_by_line_and_enrols_nobody() {
    let folder = enrolled(LIST);
    let before = members(&folder);
    for (row, cause) in [
        ("9,sensr,,", "more.csv:3: `role`"),
        ("8,sensor,,", "more.csv:3: node 8 is listed twice"),
        ("9,sensor,-122.5,38.5", "more.csv:3: -122.5, 38.5 is not a latitude"),
        ("9,sensor,38.5,", "more.csv:3: a position needs both"),
        ("7,truck,,", "node 7 is already enrolled as a drone"),
    ] {
        fs::write(folder.path().join("more.csv"), format!("node,role,lat,lon\n8,sensor,,\n{row}\n")).unwrap();
        fails(folder.path(), "enrol fleet --list more.csv", cause);
    }
    for (list, cause) in [
        ("Fleet,2027\n8,post\nnode,role\n9,sensor\n", "more.csv:2: this row stands above the header"),
        ("node,role,Issuer (yes/no)\n8,post,no\n", "more.csv:1: name the column"),
    ] {
        fs::write(folder.path().join("more.csv"), list).unwrap();
        fails(folder.path(), "enrol fleet --list more.csv", cause);
    }
    assert_eq!(members(&folder), before);
    assert!(!folder.path().join("fleet/nodes/8").exists());
}

#[test]
fn secrets_are_for_their_owner_alone() {
    let folder = enrolled(LIST);
    let mode = |path| fs::metadata(folder.path().join(path)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["fleet/authority", "fleet/nodes/7/credentials", "fleet/nodes/7/data"].map(mode), [0o600, 0o600, 0o700]);
}

#[test]
fn an_authority_is_never_overwritten() {
    fails(enrolled(LIST).path(), "init fleet", "already holds a fleet");
}

#[test]
fn a_data_folder_is_marked_once_and_a_successor_gets_none() {
    let folder = enrolled(LIST);
    let node = folder.path().join("fleet/nodes/7");
    assert!(is_marked(&node.join("data")));
    fails(folder.path(), "enrol fleet --replace 7", "may hold messages");
    let credentials = fs::read(node.join("credentials")).unwrap();

    fs::remove_dir_all(&node).unwrap();
    run(folder.path(), "enrol fleet --list list.csv");
    assert!(!node.exists());
    run(folder.path(), "enrol fleet --replace 7");
    assert!(!is_marked(&node.join("data")));
    assert_eq!(fs::read(node.join("credentials")).unwrap(), credentials);
}

#[test]
fn a_later_post_is_added_to_the_credentials_of_every_node() {
    let folder = enrolled(LIST);
    run(folder.path(), "enrol fleet --node 2 --role post --position -33.9,151.2");
    assert!(run(folder.path(), "check --settings fleet/nodes/7/node.toml").contains("posts: 1, 2"));
}

#[test]
fn the_announcement_of_a_first_key_can_be_written_again() {
    let folder = enrolled(LIST);
    fs::remove_dir_all(folder.path().join("fleet/nodes")).unwrap();
    run(folder.path(), "enrol fleet --replace 7");
    assert!(folder.path().join("fleet/decrees/announce-7-0").exists());
}

#[test]
fn a_leaf_gets_images_to_flash_and_its_successor_no_new_store() {
    let folder = enrolled("node,role,latitude,longitude\n1,post,,\n2,Leaf,38.5,-122.125\n");
    let (fleet, file) = (folder.path(), |name| folder.path().join("fleet/nodes/2").join(name));
    let image = || embermesh_trust::Image::read(&fs::read(file("credentials.bin")).unwrap()).unwrap();
    assert!(image().credentials.certificate().is_leaf && image().location.is_some());
    assert_eq!(fs::metadata(file("credentials.bin")).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read(file("store.bin")).unwrap(), embermesh_trust::Image::NEW_STORE);
    assert_eq!(fs::read_dir(file("")).unwrap().count(), 2);
    assert!(members(&folder).contains("\n2,leaf,"));

    fails(fleet, "enrol fleet --node 2 --role sensor", "already enrolled as a leaf");
    fails(fleet, "enrol fleet --node 3 --role leaf --issuer", "cannot issue tasks");
    assert!(run(fleet, "enrol fleet --node 3 --role leaf").contains("Upgrade every node"));
    run(fleet, "revoke fleet 2");
    assert!(run(fleet, "enrol fleet --replace 2").contains("leave that blank"));
    assert!(image().credentials.certificate().is_leaf && !file("store.bin").exists());
    assert_eq!(image().credentials.certificate().generation, 1);
}

fn posts_and_a_leaf(posts: u32) -> TempDir {
    enrolled(&format!("node,role\n100,leaf\n{}", String::from_iter((1..=posts).map(|post| format!("{post},post\n")))))
}

#[test]
fn the_oldest_keys_of_posts_make_way_in_a_leafs_image() {
    let folder = posts_and_a_leaf(30);
    fs::remove_dir_all(folder.path().join("fleet/nodes")).unwrap();
    (0..12).for_each(|_| _ = run(folder.path(), "rotate fleet 1"));
    for command in ["rotate fleet 2", "revoke fleet 3", "enrol fleet --replace 3", "rotate fleet 100"] {
        run(folder.path(), command);
    }
    let flash = fs::read(folder.path().join("fleet/nodes/100/credentials.bin")).unwrap();
    let credentials = embermesh_trust::Image::read(&flash).unwrap().credentials;
    let keys_of =
        |post| Vec::from_iter(credentials.roster().generations(embermesh_bundle::NodeId(post)).map(|it| it.generation));
    assert!(flash.len() <= 4096 && credentials.certificate().is_leaf && credentials.posts().count() == 30);
    assert_eq!((&keys_of(1)[..2], keys_of(2), keys_of(3)), (&[12, 11][..], vec![1, 0], vec![1]));
    assert_eq!(credentials.decrees().len(), 1);
}

#[test]
fn posts_that_outgrow_a_leafs_image_stop_only_a_command_that_needs_one_and_that_changes_nothing() {
    let folder = posts_and_a_leaf(1);
    let read = |path: &str| fs::read(folder.path().join("fleet/nodes").join(path)).unwrap();
    let image = read("100/credentials.bin");
    let list = String::from_iter((2..50).map(|post| format!("{post},post\n")));
    fs::write(folder.path().join("list.csv"), format!("node,role\n{list}")).unwrap();
    run(folder.path(), "enrol fleet --list list.csv");
    let before = read("1/credentials");
    fails(folder.path(), "enrol fleet --node 101 --role leaf", "leaf 101 has room for 4096 bytes");
    assert!(read("1/credentials") == before && read("100/credentials.bin") == image);
}
