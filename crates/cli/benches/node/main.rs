//! One node's speed and size, as real processes with sync and encryption on, and dtn7's beside them.
//!
//! ```text
//! cargo bench -p embermesh --bench node [-- NAME...]
//! ```
//!
//! The names are `accepts`, `backlog`, `expiry`, `air`, `idle`, `restart`, `file` and `dtn7`; the default is all of them.
//! Data goes under `TMPDIR`, which should be on a real disk. dtn7 is measured if `dtnd` is on the `PATH`
//! (`cargo install dtn7 --locked`).

mod air;
mod dtn7;
mod load;
mod memory;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/node/rig.rs"]
mod rig;
mod speed;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let names: Vec<String> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let wanted = |name: &str| names.is_empty() || names.iter().any(|it| it == name);
    println!("| figure, with {} B messages | measured | target |\n| --- | --- | --- |", load::BODY_BYTES);
    if wanted("accepts") {
        speed::accepts().await;
    }
    if wanted("backlog") {
        speed::backlog().await;
    }
    if wanted("expiry") {
        speed::expiry().await;
    }
    if wanted("air") {
        air::bytes_a_hop().await;
    }
    if wanted("idle") {
        memory::idle().await;
    }
    if wanted("restart") {
        memory::restart().await;
    }
    if wanted("file") {
        memory::file().await;
    }
    if wanted("dtn7") {
        dtn7::measure();
    }
}

fn row(figure: &str, measured: std::fmt::Arguments, target: &str) {
    println!("| {figure} | {measured} | {target} |");
}
