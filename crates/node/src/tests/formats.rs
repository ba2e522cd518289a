//! No layout changes unless its version does. fixtures/README.md says what to do when one of these fails.

use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};

use embermesh_bundle::{Class, Epoch, FlowId, NodeId, Reader, Variant, Wire};
use embermesh_routing::Gossip;
use embermesh_vault::{NoteKinds, StoredPiece};
use embermesh_wire::control::{CallOff, Control};
use embermesh_wire::parcel::Contents;
use embermesh_wire::piece::Head;
use embermesh_wire::{FIRST_OPTIONAL_TAG, Record};

use crate::notes::{AnyNote, FORMAT_VERSION, v1};

const SAMPLES: usize = 4;
const TRIES: u32 = 3000;

fn folder(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures/formats").join(name)
}

/// Lines of bytes that begin with `prefix` and decode, each with the numbers that it decodes to.
///
/// They are found by feeding the decoder fixed noise, so a new kind or field needs no example written for it.
fn samples(prefix: &[u8], decode: impl Fn(&[u8]) -> Option<(Vec<u8>, String)>) -> String {
    let found = (0..TRIES).filter_map(|seed| {
        let mut noise = [0; 400];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut noise);
        // Small bytes are the valid tags, flags and counts.
        let noise = noise.map(|byte| if byte < 224 { byte % (2 + seed as u8 % 4) } else { byte % 32 * 4 + 1 });
        decode(&[prefix, &noise].concat())
    });
    // Only a fleet that enrols a leaf has such a certificate, and all of its nodes must be able to read that.
    let mut found: Vec<_> = found.filter(|(_, shown)| !shown.contains("is_leaf: true")).take(40).collect();
    found.sort_by(|one, other| (one.0.len(), &one.0).cmp(&(other.0.len(), &other.0)));
    found.dedup();
    let line = |(bytes, shown): &(Vec<u8>, String)| {
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        // Names may change freely.
        let values = shown.split(|letter: char| !letter.is_ascii_digit()).filter(|digits| !digits.is_empty());
        format!("{hex} {}\n", &blake3::hash(values.collect::<Vec<_>>().join(" ").as_bytes()).to_hex()[..8])
    };
    found.iter().rev().step_by(found.len().div_ceil(SAMPLES).max(1)).map(line).collect()
}

fn samples_of<T: Wire + Debug>(prefix: &[u8]) -> String {
    samples(prefix, |bytes| Reader::new(bytes).get::<T>().ok().map(|value| (value.to_bytes(), format!("{value:?}"))))
}

fn kinds_of<T: Wire + Debug + Variant>(name: &str) -> impl Iterator<Item = (String, String)> {
    T::TAGS.iter().map(move |&tag| (format!("{name}-{tag}"), samples_of::<T>(&[tag])))
}

/// Whether a release that does not know this kind of record skips it, so that a released version may gain it.
fn is_optional(kind: &str) -> bool {
    let tag = kind.strip_prefix("record-").or(kind.strip_prefix("gossip-"));
    kind.starts_with("parcel-") || tag.is_some_and(|tag| tag.parse::<u8>().unwrap() >= FIRST_OPTIONAL_TAG)
}

/// Compares the kinds with their files. If asked to, it first writes those that are not released.
fn assert_unchanged(version: &str, kinds: Vec<(String, String)>) {
    let folder = folder(version);
    let is_released = folder.join("released").exists();
    if std::env::var_os("UPDATE_FORMATS").is_some() {
        if !is_released {
            _ = fs::remove_dir_all(&folder);
            fs::create_dir_all(&folder).unwrap();
        }
        let may_be_written = |kind: &str| !is_released || is_optional(kind) && !folder.join(kind).exists();
        for (kind, text) in kinds.iter().filter(|(kind, _)| may_be_written(kind)) {
            fs::write(folder.join(kind), text).unwrap();
        }
    }
    let advice = if is_released { "it is released, so raise the version" } else { "run again with UPDATE_FORMATS=1" };
    for (kind, text) in &kinds {
        assert!(!text.is_empty(), "no sample of {kind} was found");
        assert!(
            fs::read_to_string(folder.join(kind)).ok().as_ref() == Some(text),
            "{version}/{kind} changed: {advice}"
        );
    }
    let files = fs::read_dir(&folder).unwrap().count() - usize::from(is_released);
    assert_eq!(files, kinds.len(), "{version} has lost a kind: {advice}");
}

fn stored_piece(bytes: &[u8]) -> Option<(Vec<u8>, String)> {
    let (stored, mut out) = (StoredPiece::decode(bytes).ok()?, Vec::new());
    stored.encode(&mut out);
    Some((out, format!("{stored:?}")))
}

/// Those with a key and a pattern, in the record itself.
fn coded_pieces() -> String {
    let has_pattern = |bytes: &[u8]| StoredPiece::decode(bytes).is_ok_and(|one| one.piece.coding.pattern.is_some());
    let flow = FlowId { destination: NodeId(1), source: NodeId(2), class: Class::Reading, epoch: Epoch::new(3) };
    let mut start = (133u8, ((flow, Some([4; 16])), [5; 3]).to_bytes()).to_bytes();
    // A stamp, an origin, a number, a travel and a head, all of zeros, and then every flag of a coding.
    let zeros = (0..64).find(|&zeros| StoredPiece::decode(&[start.clone(), vec![0; zeros + 1 + 12]].concat()).is_ok());
    start.extend(std::iter::repeat_n(0, zeros.unwrap()).chain([7]));
    samples(&start, |bytes| stored_piece(bytes).filter(|_| has_pattern(bytes)))
}

#[test]
fn the_layouts_on_disk_are_those_of_their_version() {
    let pieces = [
        ("piece".into(), samples(&[0], stored_piece)),
        ("piece-coded".into(), coded_pieces()),
        ("head".into(), samples_of::<Head>(&[])),
    ];
    let notes = AnyNote::tags().into_iter().map(|tag| (format!("note-{tag}"), samples_of::<AnyNote>(&[tag])));
    let kinds = notes.chain(kinds_of::<Control>("control")).chain(pieces);
    assert_unchanged(&format!("store-{FORMAT_VERSION}"), kinds.collect());
}

#[test]
fn the_layouts_on_air_are_those_of_their_version() {
    let kinds = kinds_of::<Record>("record").chain(kinds_of::<Gossip>("gossip")).chain(kinds_of::<Contents>("parcel"));
    assert_unchanged(&format!("wire-{}", embermesh_link::VERSION), kinds.collect());
}

#[test]
fn all_that_earlier_versions_stored_is_still_read_and_no_tag_has_changed_its_layout() {
    for version in 1..FORMAT_VERSION {
        for file in fs::read_dir(folder(&format!("store-{version}"))).unwrap().map(Result::unwrap) {
            let kind = file.file_name().into_string().unwrap();
            for (hex, _) in fs::read_to_string(file.path()).unwrap().lines().filter_map(|line| line.split_once(' ')) {
                let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
                let bytes: Vec<u8> = (0..hex.len()).step_by(2).map(byte).collect();
                let again = match kind.split('-').next().unwrap() {
                    "note" => v1::read(&bytes).ok().map(|note| note.to_bytes()),
                    "piece" => stored_piece(&bytes).map(|(bytes, _)| bytes),
                    "head" => Head::from_bytes(&bytes).ok().map(|head| head.to_bytes()),
                    _ if Control::is_retired(&bytes) => continue,
                    _ => Control::from_bytes(&bytes).ok().map(|control| control.to_bytes()),
                };
                let again = again.unwrap_or_else(|| panic!("{kind} of version {version} is not read"));
                let has_new_tag = kind.starts_with("note") && !AnyNote::tags().contains(&bytes[0]);
                assert!(again == bytes || has_new_tag, "{kind} of version {version} is read differently");
            }
        }
    }
}

#[test]
fn no_two_kinds_of_record_share_a_tag() {
    let mut tags = [&AnyNote::tags()[..], &v1::RETIRED_TAGS].concat();
    tags.sort_unstable();
    assert_eq!(tags.windows(2).find(|pair| pair[0] == pair[1]), None);
    assert!(!tags.iter().any(|&tag| StoredPiece::is_one(&[tag])));
}

/// Releases up to 0.5.0 sign for the tags 4 to 7 unread, and never for a tag that they do not know.
#[test]
fn earlier_releases_sign_for_word_that_an_errand_is_called_off() {
    let call = Control::CallOff(CallOff { errand: [9; 10], left_s: 60, over_s: 0, resumed: None });
    assert!(matches!(call.to_bytes()[..], [4..=7, ..]));
    assert_eq!(Control::read(&call.to_bytes()).unwrap(), call);
}
