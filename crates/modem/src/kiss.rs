//! Plain KISS, for a modem that has been set up by other means.

use anyhow::Result;

use crate::framing::{DATA, with_padding};
use crate::host::{Attendant, Host, ticks};
use crate::line::{Address, Line};
use crate::rnode::{ASK, DETECT, DETECT_ANSWER, DETECT_QUESTION, OFF, RADIO_STATE};

/// A modem that passes no frame for so long after it is opened may be an RNode that waits to be set up.
const SUSPECT_AFTER_TICKS: u32 = 20;

pub struct Kiss {
    pub address: Address,
    pub baud: u32,
}

impl Attendant for Kiss {
    async fn serve(&mut self, host: &mut Host) -> Result<()> {
        let mut line = Line::open(&self.address, self.baud).await?;
        host.works().await;
        let (mut ticks, mut age, mut has_heard, mut is_rnode, mut is_off) = (ticks(), 0u32, false, false, false);
        loop {
            tokio::select! {
                frame = line.read() => match frame?[..] {
                    [DATA, ref datagram @ ..] => {
                        has_heard = true;
                        host.heard(datagram).await;
                    }
                    [DETECT, DETECT_ANSWER] => is_rnode = true,
                    [RADIO_STATE, state] if is_rnode => {
                        is_off = state == OFF;
                        if is_off {
                            host.fails("it is an RNode whose radio is off; use `driver = \"rnode\"`".into()).await;
                        } else {
                            host.works().await;
                        }
                    }
                    _ => {}
                },
                // An RNode would keep what it cannot send.
                datagram = host.next_datagram() => if !is_off {
                    line.write(DATA, &with_padding(datagram)).await?;
                },
                _ = ticks.tick() => {
                    line.check_speed()?;
                    age = age.saturating_add(1);
                    // KISS gives the first question no meaning, but the second would reach another modem's hardware.
                    if is_rnode {
                        line.write(RADIO_STATE, &[ASK]).await?;
                    } else if age == SUSPECT_AFTER_TICKS && !has_heard {
                        line.write(DETECT, &[DETECT_QUESTION]).await?;
                    }
                }
            }
        }
    }
}
