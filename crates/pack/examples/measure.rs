//! Measures packing on folders of recorded flows, beside Zstandard. `experiments/packing_shapes.py` makes some.
//!
//!     cargo run --release -p embermesh-pack --example measure -- FOLDER...
//!
//! Each file of a folder is one flow, in which each body follows its length in four little-endian bytes. The first half of
//! the files only train Zstandard's dictionary. Sizes are mean bytes for a body, and the packer's include its patterns.

use std::path::Path;
use std::time::{Duration, Instant};

use embermesh_pack::{MAX_BODY_BYTES, Packer, unpack};
use zstd_safe::{CCtx, CParameter};

const DICTIONARY_BYTES: usize = 8 << 10;
/// The magic number and the headers, which a sender could leave out as the packer does.
const FRAME_BYTES: usize = 9;
/// A pattern's tag, length and name.
const PATTERN_OVERHEAD_BYTES: usize = 20;

type Flow = Vec<Vec<u8>>;

#[derive(Default)]
struct Figures {
    body_bytes: usize,
    pattern_bytes: usize,
    patterns: usize,
    packing: Duration,
    unpacking: Duration,
}

fn main() -> std::io::Result<()> {
    println!(
        "| shape | plain | zstd | zstd, first body | zstd, trained | packed | of which patterns | patterns a flow | µs to pack | µs to unpack |"
    );
    println!("|{}", " --- |".repeat(10));
    for folder in std::env::args().skip(1) {
        let flows = read_flows(folder.as_ref())?;
        let (training, flows) = flows.split_at(flows.len() / 2);
        let (dictionary, mut figures) = (train(training), Figures::default());
        flows.iter().for_each(|flow| figures.add(flow));
        let total = |bytes_of: &dyn Fn(&Flow) -> usize| flows.iter().map(bytes_of).sum::<usize>() as f64;
        let bodies = total(&Vec::len);
        let cells = [
            total(&|flow| flow.iter().map(Vec::len).sum()) / bodies,
            total(&|flow| zstd_bytes(flow, &[])) / bodies,
            total(&|flow| zstd_bytes(&flow[..1], &[]) + zstd_bytes(&flow[1..], &flow[0])) / bodies,
            total(&|flow| zstd_bytes(flow, &dictionary)) / bodies,
            (figures.body_bytes + figures.pattern_bytes) as f64 / bodies,
            figures.pattern_bytes as f64 / bodies,
            figures.patterns as f64 / flows.len() as f64,
            figures.packing.as_secs_f64() * 1e6 / bodies,
            figures.unpacking.as_secs_f64() * 1e6 / bodies,
        ];
        let name = Path::new(&folder).file_name().unwrap_or_default().display();
        println!("| {name} | {} |", cells.map(|cell| format!("{cell:.1}")).join(" | "));
    }
    Ok(())
}

impl Figures {
    fn add(&mut self, flow: &Flow) {
        let (mut packer, mut last_pattern) = (Packer::default(), None);
        for (piece, number) in flow.iter().flat_map(|body| body.chunks(MAX_BODY_BYTES)).zip(0..) {
            let began = Instant::now();
            let packed = packer.pack(piece, number);
            self.packing += began.elapsed();
            self.body_bytes += packed.as_ref().map_or(piece.len(), |packed| packed.bytes.len());
            let Some(packed) = packed else { continue };
            let began = Instant::now();
            let unpacked = unpack(packed.pattern.as_deref(), &packed.bytes, number);
            self.unpacking += began.elapsed();
            assert_eq!(unpacked.as_deref(), Ok(piece));
            if let Some(pattern) = packed.pattern.filter(|pattern| last_pattern.as_ref() != Some(pattern)) {
                self.patterns += 1;
                self.pattern_bytes += last_pattern.insert(pattern).len() + PATTERN_OVERHEAD_BYTES;
            }
        }
    }
}

fn read_flows(folder: &Path) -> std::io::Result<Vec<Flow>> {
    let mut paths = folder.read_dir()?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
    paths.sort();
    let split = |mut rest: &[u8]| {
        let next = || {
            let (len, after) = rest.split_first_chunk()?;
            let body;
            (body, rest) = after.split_at_checked(u32::from_le_bytes(*len) as usize)?;
            Some(body.to_vec())
        };
        std::iter::from_fn(next).collect()
    };
    paths.iter().map(|path| Ok(split(&std::fs::read(path)?))).collect()
}

/// It is empty if the bodies have too little in common.
fn train(flows: &[Flow]) -> Vec<u8> {
    let (bodies, mut dictionary) = (flows.concat(), Vec::with_capacity(DICTIONARY_BYTES));
    let lens: Vec<usize> = bodies.iter().map(Vec::len).collect();
    zstd_safe::train_from_buffer(&mut dictionary, &bodies.concat(), &lens).map_or(Vec::new(), |_| dictionary)
}

fn zstd_bytes(bodies: &[Vec<u8>], dictionary: &[u8]) -> usize {
    let mut context = CCtx::create();
    for parameter in
        [CParameter::CompressionLevel(19), CParameter::ContentSizeFlag(false), CParameter::DictIdFlag(false)]
    {
        context.set_parameter(parameter).expect("these are valid");
    }
    context.load_dictionary(dictionary).expect("any bytes are a dictionary");
    let len_of = |body: &Vec<u8>| {
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(body.len()));
        context.compress2(&mut frame, body).map_or(body.len(), |len| body.len().min(len - FRAME_BYTES))
    };
    bodies.iter().map(len_of).sum()
}
