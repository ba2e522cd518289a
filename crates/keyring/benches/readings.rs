//! What it costs a sensor to pack and encrypt its readings, and a post to read them.
//!
//!     cargo bench -p embermesh-keyring --bench readings < FILE
//!
//! The file has one sensor's readings, one on each line.

use std::time::Instant;

use embermesh_bundle::{Class, Epoch, FlowId, NodeId, Role, Wire};
use embermesh_heap::{Account, Heap, Mode};
use embermesh_keyring::{Body, Keyring, plain_body};
use embermesh_pack::Packer;
use embermesh_trust::Authority;
use embermesh_wire::piece::Head;

#[global_allocator]
static HEAP: Heap = Heap;

fn main() -> std::io::Result<()> {
    let readings: Vec<String> = std::io::stdin().lines().collect::<Result<_, _>>()?;
    let (authority, members) = (Authority::from_seed([1; 32]), [(NodeId(1), Role::Post), (NodeId(2), Role::Sensor)]);
    let roster = members.into_iter().map(|(node, role)| authority.certify(node, role, false, 0)).collect();
    let [mut post, mut sensor] =
        members.map(|(node, role)| Keyring::new(authority.enrol(node, role, false, 0, &roster)));
    let flow = FlowId { destination: NodeId(1), source: NodeId(2), class: Class::Reading, epoch: Epoch::new(1) };
    let head = Head::from_bytes(&[0, 9, 0, 0]).expect("that is a head");
    let show = |what: &str, began: Instant| {
        println!("{what}: {:.1} µs a reading", began.elapsed().as_secs_f64() * 1e6 / readings.len() as f64);
    };

    let (mut packer, mut buffers, mut pieces) = (Packer::default(), vec![Vec::new(); readings.len()], Vec::new());
    let began = Instant::now();
    for ((reading, buffer), seq) in readings.iter().map(String::as_bytes).zip(&mut buffers).zip(0..) {
        let packed = packer.pack(reading, seq);
        pieces.push(sensor.make_piece(&flow, seq, head.clone(), Body::of(reading, packed.as_ref()), buffer));
    }
    show("to pack and encrypt", began);

    let began = Instant::now();
    for (mut piece, reading) in pieces.into_iter().zip(&readings) {
        piece.coding.key = None;
        post.find_key(&flow, &mut piece);
        assert!(post.is_genuine(&flow, &piece) && plain_body(&piece).as_deref() == Some(reading.as_bytes()));
    }
    show("to check, decrypt and unpack", began);

    embermesh_heap::switch(Mode::Metered);
    let (account, mut packer) = (Account::open(), Packer::default());
    let held = readings.iter().zip(0..).map(|(reading, seq)| {
        account.charge(|| drop(packer.pack(reading.as_bytes(), seq)));
        account.bytes().unwrap_or_default()
    });
    println!("the packer keeps at most {} bytes, beside Zstandard's context", held.max().unwrap_or_default());
    Ok(())
}
