mod bpsec;
mod custody;
mod forwarding;
mod parsers;
mod rig;
mod sessions;
mod settings;
mod upgrade;
