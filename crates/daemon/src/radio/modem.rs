//! A radio that has a driver, and what that has measured.

use std::collections::BTreeMap;
use std::task::Context;

use anyhow::Result;
use embermesh_api::status::{SignalStatus, Status};
use embermesh_bundle::{Instant, NodeId};
use embermesh_modem::{Device, Modem, News, Signal};

use crate::Fault;

pub struct ModemRadio {
    pub modem: Modem,
    pub fault: Fault,
    /// Who sent the last datagram, until its signal is known.
    speaker: Option<NodeId>,
    /// Only the fleet's members can add to it.
    signals: BTreeMap<NodeId, (Instant, Signal)>,
    noise_dbm: Option<f32>,
    heard_at: Option<Instant>,
}

impl ModemRadio {
    pub fn open(name: &str, device: Device) -> Result<Self> {
        let (modem, fault) = (Modem::open(device)?, Fault::new(format!("radio {name}")));
        Ok(Self { modem, fault, speaker: None, signals: BTreeMap::new(), noise_dbm: None, heard_at: None })
    }

    /// `each` returns who sent the datagram.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        now: Instant,
        mut each: impl FnMut(&mut [u8]) -> Option<NodeId>,
    ) -> bool {
        let mut any = false;
        while let Some(news) = self.modem.poll_news(cx) {
            match news {
                News::Works => self.fault.clear(),
                News::Fails(cause) => self.fault.fail(cause),
                News::Heard(mut datagram) => {
                    (self.speaker, self.heard_at, any) = (each(&mut datagram), Some(now), true)
                }
                News::Signal(signal) => self.signals.extend(self.speaker.take().map(|node| (node, (now, signal)))),
                News::NoiseDbm(dbm) => self.noise_dbm = Some(dbm),
            }
        }
        any
    }

    /// Adds its figures to a status in which it has that `place` among the radios.
    pub fn describe(&self, place: usize, now: Instant, status: &mut Status) {
        if let Some(radio) = status.radios.get_mut(place) {
            radio.noise_dbm = self.noise_dbm.map(f64::from);
            radio.heard_s_ago = self.heard_at.map(|at| (now - at).as_secs_f64());
        }
        for neighbour in status.neighbours.iter_mut().filter(|it| it.link.radio == place) {
            neighbour.link.signal = self.signals.get(&neighbour.node).map(|&(at, signal)| SignalStatus {
                rssi_dbm: signal.rssi_dbm.into(),
                snr_db: signal.snr_db.map(f64::from),
                measured_s_ago: (now - at).as_secs_f64(),
            });
        }
    }
}
