# Drivers for radios that can be bought

## The problem

The node spoke only plain KISS. A stock RNode starts with its radio off, queues what it is given, and reports no error, so a
node on one looked like a node in an empty valley. MeshCore's modem starts on its own channel with a delay of 500 ms, and
refuses a second frame. A bare SX1262 could not be used at all. No hardware was at hand.

## What each stand-in follows

They are in `tests/standins`. The node under test is the real binary, on a pty, a TCP socket, or Linux's own calls for SPI and
GPIO, which a preloaded library redirects. So the product has no path that exists only for tests.

| stand-in | source | files and functions |
| --- | --- | --- |
| `rnode.py` | markqvist/RNode_Firmware at 56775c5, version 1.86, for an ESP32 with an SX1262 | `RNode_Firmware.ino`: `serial_callback`, `startRadio`, `tx_queue_handler`, `flush_queue`, `pop_queue`, `transmit`, `add_airtime`, `update_airtime`, `update_csma_parameters`, `update_modem_status`, `update_noise_floor`, `receive_callback`. `Utilities.h`: `updateBitrate`, `kiss_indicate_*`, `host_disconnected`. `Remote.h`, `Config.h`, `Framing.h`, `Boards.h` |
| `meshcore.py` | meshcore-dev/MeshCore at 0ec908371, KISS firmware version 2 | `examples/kiss_modem/`: `KissModem.cpp` (`processFrame`, `processTx`, `handleSetRadio` and the other handlers), `KissModem.h`, `main.cpp`. `src/helpers/radiolib/RadioLibWrappers.{h,cpp}`, `CustomSX1262Wrapper.h` |
| `sx1262.py` | Lora-net/sx126x_driver at a10c5df, v2.5.0, which is Semtech's own | `src/sx126x.c`, `sx126x.h`, `sx126x_regs.h`: opcodes, layouts, flags, registers, the three remedies and the formulas for airtime |

**The SX1262's data sheet could not be opened.** These are from memory of it, in both the driver and the stand-in, so a mistake
would go unseen: the registers' values after a reset, the times for which BUSY is high, which commands need standby, the
amplifier's setting for 22 dBm, the boosted gain 0x96, and the bands for image calibration. MeshCore's built-in channel in the
stand-in is only an example.

The stand-ins leave these out:

- **All:** capture, fading and path loss that differs by link. Any overlap spoils both frames, and a jam spoils everything.
- **RNode:** split frames, the airtime locks, which a reset clears, its own errors, and the new floor that it takes after 2.5 s of
  interference below -83 dBm. It measures its floor each second, and not every 3 ms. Wi-Fi closes its connections on a reset.
- **MeshCore:** its output queue of two frames, the reset of its gain control, and the commands that the driver does not use.
- **SX1262:** sleep, time-outs, whitening, sync words and false preambles. The header's flag rises with the preamble's.

## Options

**No crate drives the SX1262.** `spidev` and `gpiocdev-uapi` supply the bus, and the 27 commands are ours.

- `lora-phy` 3.0.1 has no FSK, and depends on `defmt` even under Linux.
- `sx1262` 0.3.0 has FSK, and was the plan until it was read against Semtech's code. Its LoRa bandwidths are FSK's codes, so
  125, 250 and 500 kHz cannot be set. It lacks the flag for a valid header, so the five flags above it are one bit off. It sends
  five bytes for the TCXO where the chip takes four, and panics on a status byte that Semtech lists as possible.
- `gpiocdev` itself refuses a path that is not a real GPIO chip, so its lower layer is used.

**An RNode's queue.** No command empties it, and stopping the radio keeps it.

- `CMD_STAT_TX` looked like a count of frames sent. Nothing in the firmware ever raises it.
- `CMD_READY` says only whether all 200 places are taken.
- Handing over nothing while it reports interference would miss a jam by another LoRa signal, and one collision would stop the
  node for a second.
- Chosen: it reports its own airtime right after each sending, in steps of 1.5 ms. A rise accounts for frames. The driver keeps
  at most four full frames' airtime unaccounted for, and resets the modem after eight reports without progress. The sum also
  drops every 7.5 s, which can hide a frame. So frames are taken to have left if the channel was clear.
- After a reset in a jam it takes the jam for its floor, and sends. So a jam costs one reset.

**An RNode in TNC mode** repeats a new setting without applying it, so reading it back proves nothing. It applies them all when
its radio starts, so the driver always stops the radio first.

**A MeshCore modem that restarts** behind a USB bridge says nothing, and would send the next frame on its built-in channel, which
may be unlawful. Asking and awaiting the answer before each frame would add a round trip. The question is sent just ahead of the
frame, and the modem's default delay of 500 ms covers the repair.

**Plain KISS on a stock RNode.** A fault for any modem that has heard nothing would also name every sensor that is alone. So
after 20 s of silence the node sends RNode's `CMD_DETECT` once, whose number KISS leaves unused. Only if that is answered does it
ask for the radio's state.

**Jams and deafness** are told in one place, from one sample of the level each second. The firmwares' own noise floors ignore
samples far above the floor, so they hide a jam.

**One leading byte** on every frame, which an RNode always adds, lets the three kinds hear each other. It costs the other two
about 1% of a reading's frame.
