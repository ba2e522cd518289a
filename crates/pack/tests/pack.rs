use std::sync::Arc;

use embermesh_pack::{MAX_BODY_BYTES, Packed, Packer, pack_alone, unpack};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

/// Eight values that wander, in tenths.
fn weather(count: usize) -> Vec<[i32; 8]> {
    let (mut random, mut tenths) = (ChaCha8Rng::seed_from_u64(1), [3, 527, 31, 3047, 7735, -18, 1863, 2760]);
    let next = || {
        tenths.iter_mut().for_each(|value| *value += random.random_range(-3..=3));
        tenths
    };
    std::iter::repeat_with(next).take(count).collect()
}

fn document(index: usize, tenths: [i32; 8]) -> Value {
    let [temp, humidity, wind, direction, pressure, solar, sky, ground] = tenths.map(|value| f64::from(value) / 10.0);
    json!({
        "time": format!("2027-08-11T{:02}:{:02}:00Z", (22 + index / 60) % 24, index % 60),
        "seq": 70_000 + index,
        "state": if index % 5 == 2 { "charging" } else { "ok" },
        "air": {"temp_c": temp, "humidity_pct": humidity, "pressure_hpa": pressure, "wind": [wind, direction]},
        "light": {"solar_wm2": solar, "sky_wm2": sky, "ground_wm2": ground},
    })
}

fn as_json(index: usize, tenths: [i32; 8]) -> Vec<u8> {
    document(index, tenths).to_string().into_bytes()
}

fn as_cbor(index: usize, tenths: [i32; 8]) -> Vec<u8> {
    let mut body = Vec::new();
    ciborium::into_writer(&document(index, tenths), &mut body).unwrap();
    body
}

fn as_csv(index: usize, tenths: [i32; 8]) -> Vec<u8> {
    format!("{index:06},{}\n", tenths.map(|value| format!("{:.2}", f64::from(value) / 10.0)).join(",")).into_bytes()
}

fn as_struct(index: usize, tenths: [i32; 8]) -> Vec<u8> {
    let floats = tenths.map(|value| (value as f32 / 10.0).to_be_bytes());
    [&(index as u32 * 30).to_be_bytes(), floats.as_flattened()].concat()
}

type Shape = fn(usize, [i32; 8]) -> Vec<u8>;
const SHAPES: [Shape; 4] = [as_json, as_cbor, as_csv, as_struct];

fn flow(shape: Shape, count: usize) -> Vec<Vec<u8>> {
    weather(count).into_iter().enumerate().map(|(index, tenths)| shape(index, tenths)).collect()
}

/// Packs a flow, and unpacks it backwards to show that no body needs an earlier one.
fn round_trip(bodies: &[Vec<u8>], first_number: u64) -> Vec<Option<Packed>> {
    let (mut packer, number) = (Packer::default(), |index: usize| first_number.wrapping_add(index as u64));
    let all: Vec<_> = bodies.iter().enumerate().map(|(index, body)| packer.pack(body, number(index))).collect();
    for (index, packed) in all.iter().enumerate().rev() {
        if let Some(Packed { pattern, bytes }) = packed {
            assert_eq!(unpack(pattern.as_deref(), bytes, number(index)).unwrap(), bodies[index]);
            assert!(bytes.len() < bodies[index].len());
        }
    }
    all
}

/// Patterns are included.
fn mean_bytes(bodies: &[Vec<u8>]) -> usize {
    let all = round_trip(bodies, 0);
    let mut patterns: Vec<Arc<[u8]>> = all.iter().flatten().filter_map(|packed| packed.pattern.clone()).collect();
    patterns.dedup();
    let lens = all.iter().zip(bodies).map(|(packed, body)| packed.as_ref().map_or(body.len(), |one| one.bytes.len()));
    lens.chain(patterns.iter().map(|pattern| pattern.len())).sum::<usize>().div_ceil(bodies.len())
}

#[test]
fn readings_shrink_to_about_the_changes_in_their_numbers_whatever_their_format() {
    let sizes = SHAPES.map(|shape| mean_bytes(&flow(shape, 300)));
    assert!(sizes.iter().all(|&size| size <= 13), "{sizes:?}");
}

#[test]
fn a_layout_that_changes_or_alternates_is_learnt() {
    let changing = flow(|index, tenths| SHAPES[index / 200](index, tenths), 800);
    let alternating = flow(|index, tenths| SHAPES[index % 3](index, tenths), 800);
    let sizes = [changing, alternating].map(|bodies| mean_bytes(&bodies));
    assert!(sizes.iter().all(|&size| size <= 16), "{sizes:?}");
}

#[test]
fn random_bytes_are_left_as_they_are() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for len in [0, 1, 4, 20, 300, MAX_BODY_BYTES, MAX_BODY_BYTES + 1] {
        let bodies: Vec<Vec<u8>> = (0..100).map(|_| (0..len).map(|_| random.random()).collect()).collect();
        assert!(round_trip(&bodies, 0).iter().all(Option::is_none), "{len}");
    }
}

#[test]
fn a_block_that_would_unpack_to_too_much_is_refused() {
    let block_of = |len| {
        let mut frame = Vec::with_capacity(1000);
        zstd_safe::compress(&mut frame, &b"ab".repeat(len / 2), 3).unwrap();
        frame.split_off(10)
    };
    assert_eq!(unpack(None, &block_of(MAX_BODY_BYTES), 0).map(|body| body.len()), Ok(MAX_BODY_BYTES));
    assert!(unpack(None, &block_of(MAX_BODY_BYTES + 2), 0).is_err());
}

/// Stores hold packed bodies, so every later release must read these. Add to the file, and never change a line.
#[test]
fn what_was_once_packed_still_unpacks() {
    let bytes = |hex: &str| -> Vec<u8> {
        (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
    };
    let lines: Vec<_> = include_str!("../../../fixtures/packed.csv").lines().skip(1).collect();
    assert!(lines.len() >= 13);
    for line in lines {
        let [number, pattern, packed, body] = line.split(',').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let pattern = Some(bytes(pattern)).filter(|pattern| !pattern.is_empty());
        assert_eq!(unpack(pattern.as_deref(), &bytes(packed), number.parse().unwrap()), Ok(bytes(body)));
    }
}

/// Replaces up to so many bytes, at a place, with others.
type Splice = (prop::sample::Index, usize, Vec<u8>);

fn splices() -> impl Strategy<Value = Vec<Splice>> {
    let numeric = "-?[0-9]{0,21}(\\.[0-9]{0,21})?|-0.0|00|23:59:60|null".prop_map(String::into_bytes);
    vec((any::<prop::sample::Index>(), 0..12usize, prop_oneof![numeric, vec(any::<u8>(), 0..5)]), 0..3)
}

fn spliced(mut bytes: Vec<u8>, splices: &[Splice]) -> Vec<u8> {
    for (place, len, with) in splices {
        let at = place.index(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + len), with.iter().copied());
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_flow_unpacks_to_the_very_bytes(shape in 0..4usize, changes in vec(splices(), 1..40), first: u64) {
        let bodies = flow(SHAPES[shape], changes.len()).into_iter().zip(&changes);
        round_trip(&bodies.map(|(body, changes)| spliced(body, changes)).collect::<Vec<_>>(), first);
    }

    #[test]
    fn numbers_keep_their_spelling(bodies in vec("level=-?0{0,2}[0-9]{1,19}(\\.[0-9]{0,3}0{0,2})? at ridge", 20)) {
        round_trip(&bodies.into_iter().map(String::into_bytes).collect::<Vec<_>>(), 0);
    }

    #[test]
    fn damaged_input_unpacks_to_a_bounded_body_or_is_refused(
        shape in 0..4usize, in_pattern in splices(), in_body in splices(), number: u64,
    ) {
        let Packed { pattern, bytes } = round_trip(&flow(SHAPES[shape], 12), 0).pop().flatten().unwrap();
        let alone = spliced(pack_alone(&flow(as_json, 1)[0]).unwrap().bytes, &in_body);
        let (pattern, bytes) = (spliced(pattern.unwrap().to_vec(), &in_pattern), spliced(bytes, &in_body));
        for body in [unpack(Some(&pattern), &bytes, number), unpack(None, &alone, number)].into_iter().flatten() {
            prop_assert!(body.len() <= MAX_BODY_BYTES);
        }
    }
}

#[test]
fn a_series_sends_its_text_only_once() {
    let (mut packer, bodies) = (Packer::for_series(), flow(as_json, 4));
    let all: Vec<_> = bodies.iter().zip(0..).map(|(body, number)| packer.pack(body, number).unwrap()).collect();
    assert!(all.iter().all(|packed| packed.pattern == all[0].pattern && packed.bytes.len() < 30), "{all:?}");
    assert_eq!(unpack(all[0].pattern.as_deref(), &all[0].bytes, 0).unwrap(), bodies[0]);
    let prose = "The fire has crossed the road, and the crew on the road has left the fire to the crew of truck 7.";
    assert_eq!(Packer::for_series().pack(prose.as_bytes(), 0), pack_alone(prose.as_bytes()));
}
