//! The link layer's promises, on the radio model. Add `-- --nocapture` to see the figures.

mod airtime;
mod crowds;
mod cuts;
mod delays;
mod discovery;
mod duty;
mod lanes;
mod mesh;
mod modems;
mod radios;
mod real;
mod rides;
mod security;
mod strangers;
mod unheard;
