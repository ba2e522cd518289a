//! The `embermesh` binary as its users meet it: real processes, sockets and disks.

mod enrolment;
mod interface;
mod keys;
mod life;
mod plain_udp;
mod plans;
mod post;
mod rig;
mod settings;
mod shell;
