//! The `embermesh` binary as its users meet it: real processes, sockets and disks.

mod cards;
mod disks;
mod enrolment;
mod gateway;
mod interface;
mod keys;
mod life;
mod memory;
mod namespace;
mod owners;
mod plain_udp;
mod plans;
mod post;
mod procedures;
mod radios;
mod readers;
mod record;
mod retries;
mod rig;
mod settings;
mod shell;
mod upgrade;
mod volatile;
