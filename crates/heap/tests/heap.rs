use std::hint::black_box;
use std::thread;

use embermesh_heap::{Account, Heap, Mode, switch};

#[global_allocator]
static HEAP: Heap = Heap;

/// One test, since a process switches once.
#[test]
fn blocks_outlive_the_switch_and_count_against_whoever_made_them() {
    let mut early = black_box(vec![7u8; 100]);
    assert_eq!(Account::open().bytes(), None);
    switch(Mode::Metered);
    early.resize(1 << 20, 7);
    assert!(early.into_iter().all(|byte| byte == 7));

    let [one, other] = [Account::open(), Account::open()];
    let mut block = one.charge(|| black_box(vec![1u8; 1001]));
    let _unpaid = black_box(vec![0u8; 50]);
    assert_eq!((one.bytes(), other.bytes()), (Some(1001), Some(0)));

    one.charge(|| block.reserve_exact(999));
    assert_eq!((one.bytes(), &block[..]), (Some(2000), &[1; 1001][..]));

    thread::spawn(move || other.charge(|| drop(block))).join().unwrap();
    assert_eq!((one.bytes(), other.bytes()), (Some(0), Some(0)));
}
