# Presets, and the rules of the bands

## The problem

A user had to work out `rate_bps`, `overhead_us` and `duty_cycle` by hand, and nothing checked them. The manual's own
example, SF7 at 125 kHz, may not stay on one channel in the United States.

## What was chosen

`crates/phy` holds the presets, each modem's exact airtime and timing, and the bands. It needs no standard library.
Settings and scenarios both call it, so a simulated radio cannot drift from the real one's figures.

- **Named presets, and no free choice of spreading factor, bandwidth and coding rate.** All nodes must agree, and one word
  is easier to compare than three numbers. Anything under 3 kbit/s is left out, since the link is not built for it.
- **No hopping.** It needs a shared clock before the first frame, and an RNode cannot retune between queued frames. SF9 at
  500 kHz has 7,031 bit/s for SF7's 5,468 at 125 kHz, and loses about 1 dB. SF5 at 500 kHz has 62.5 kbit/s, so the United
  States also get a radio of the 50 kbit/s class. FSK cannot be made 500 kHz wide within the SX1262's filter of 467 kHz.
- **The link keeps its straight line.** It counts a fixed price and a time for each byte, while LoRa's airtime rises in
  steps of five symbols. Giving the link and the simulator the steps would gain half a step on average, about 2% of a
  reading's frame. So `Waveform::overhead` finds the lowest line that no step rises above, and a duty cycle is never
  exceeded. A test holds the excess to six symbols.
- **The airtime formula is our own,** in four lines. `lora-modulation` 0.1.5 uses the older chips' formula for SF5 and
  SF6, which differs from the SX1262's. It serves as the test's oracle from SF7 up.
- **`antenna_gain_dbi` was added,** since two of the three regions limit radiated power. Without it, `check` would pass a
  mast with 8 dBi at four times the limit.

## What was read, and what was not

| rule | read in | not checked |
| --- | --- | --- |
| 47 CFR 15.247: 500 kHz, 1 W, less above 6 dBi, 8 dBm in 3 kHz | The opening of the 2005 edition at edocket.access.gpo.gov, and (a)(2), (b)(3), (b)(4) and (e) as several unrelated projects quote them from the eCFR of 2026. | The margin of 250 kHz at each edge is our own. One of those projects cites 635 kHz as the measured width of LoRa at 500 kHz. |
| the same: what 8 dBm in 3 kHz means for LoRa at 500 kHz | Semtech's support, in thread 778 of its developers' forum: 25 to 27 dBm, by the spreading factor. We take 26. We first took the spectrum to be flat, which gave 30. | Semtech's note AN1200.62. That gain above 6 dBi lowers this limit too is (e)'s reference to (b), from memory. Australia's density is still counted as if LoRa were flat, which may be 4 dB too kind at 125 kHz. |
| Decision 2006/771/EC: 868.0–868.6, 868.7–869.2 and 869.4–869.65 MHz | Spain's note UN-39, which carries it out. | The Decision's own table, of which only the opening could be read. 25 mW is taken as 14 dBm, and 500 mW as 27. |
| the same: 865–868 MHz at 1% | Issue 401 of arduino-lmic, which cites EN 300 220. | Its power of 25 mW is from memory. |
| Australia's LIPD class licence: 915–928 MHz, 1 W radiated, 25 mW in 3 kHz, any width | Issue 237 of LoRaMac-node, which cites the amendment F2016L00636, and issue 43 of basicstation. | The licence's own schedule, and any change since 2016. For FSK we take the power to be even over a band as wide as the bit rate. |

Listening first, in place of a duty cycle, is not offered in Europe, since it also demands changing channel. Nothing here
covers spurious emissions or the approval of the equipment.
