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
may be unlawful. Asking and awaiting the answer before each frame would add a round trip. The question is sent just behind the
frame, and the modem's default delay of 500 ms covers the repair. It first went ahead of the frame, which [was wrong](#a-second-reading).

**Plain KISS on a stock RNode.** A fault for any modem that has heard nothing would also name every sensor that is alone. So
after 20 s of silence the node sends RNode's `CMD_DETECT` once, whose number KISS leaves unused. Only if that is answered does it
ask for the radio's state.

**Jams and deafness** are told in one place, from one sample of the level each second. The firmwares' own noise floors ignore
samples far above the floor, so they hide a jam.

**One leading byte** on every frame, which an RNode always adds, lets the three kinds hear each other. It costs the other two
about 1% of a reading's frame.

## Waiting for a busy channel

The first drivers sent as soon as the channel was clear, on the guess that the link does all the waiting. It does not. It is
tuned for the simulator's modem, which pauses for up to 16 ms after a busy channel, so those who had waited all started together.

- The SX1262's driver now pauses at random. On seed 1 of `experiments/modem_valley.py`, the airtime fell from 540 s to 362 s, and
  the median wait after the faults from 101 s to 23 s. Seed 2 then gave 422 s and 47 s.
- MeshCore's persistence would also delay frames on a clear channel, which spoils turns. So the driver asks whether the channel is
  busy right behind each frame, and lowers the persistence only then. **No gain was measured:** 408 s before, and 421 and 383 s after.
  The stand-in became harsher in the same step, since it now takes four symbols to notice a preamble, so the two cannot be told apart.

## The valleys

[The figures](../docs/figures.md#drivers-on-stand-ins) have the runs. Nothing was lost or repeated in any that finished, and no
frame stayed in a modem for more than 5.8 s and was then sent.

The long waits are mostly the link's. In `sim`, the same grid with the same presets and only the jam gave readings a p99 of 61 to
131 s by contention, and 90 to 286 s by rounds, over two seeds. With an RNode's timing, rounds gave about 520 s. Telling the link of
30 ms of jitter in place of the SX1262's 5 did not help on real processes: the worst wait went from 405 s to 357 s.
At `lora-sf7-500` and a reading every 90 s, RNodes with rounds delivered everything, but took up to 607 s.

The first valley on `fsk-50` had not settled after six minutes, and was stopped. The stand-in shared Python's lock with the test, so
each of a chip's answers could take 5 ms, which is a whole frame. With a shorter switching interval and fewer system calls in the
stand-in, the same test took 48 s. While the stand-in lagged, nodes also warned of a neighbour from another fleet. The likely cause is a
frame that was overwritten in the chip's buffer before it was read, which was not confirmed.

CI's valley on MeshCore passed four times with rounds at `lora-sf7-500`, in 141 to 277 s. It now uses contention at
`lora-sf6-500`, which takes about a minute.

## ARM

rustup could fetch no target, and conda-forge had no standard library for Rust 1.95 on ARM. So `packaging/cross` builds one from
source when none is installed, and only that way was tried. Each package took about 27 minutes of one core. For 32 bits, RaptorQ
needed its vector code turned off, and the runner assumed that a resource limit has 64 bits.

Both packages' binaries talk with an x86 node under QEMU 7.2, and open its stores. QEMU lacks the `termios2` calls, so serial ports
could not be tried there. The SX1262's driver was not tried on ARM either. `sim` has another digest on armhf than on x86, though
those two builds were of different commits.

## A second reading

A second reader compared each driver and its stand-in with the same three sources. For what was from memory, the witnesses were
RNode's `sx126x.cpp`, RadioLib at 34459e85a, and the opening of an extract of the data sheet's revision 2.2. **No opcode, byte
order, layout or order of set-up is wrong,** and nothing was found that would keep a board silent.

**One fault could send unlawfully.** MeshCore's question went ahead of the frame. A modem that restarted between the two had the
frame and no question, and sent it on 869.618 MHz unless the next second's question came in time. That could also have failed
CI's tests of resets. The question now follows the frame.
`test_a_meshcore_modem_that_restarts_just_before_a_frame_never_sends_on_its_own_channel` failed before that. A node that stalls
for those 500 ms still lets one frame out, which only a firmware that is built for the channel prevents.

| from memory before | now |
| --- | --- |
| the amplifier's setting, the boosted gain and the two bands for image calibration | RNode has the same bytes, and Semtech's driver the same gain. |
| the sync word after a reset | RNode knows the chip by it too. |
| the reset's pulse, the bus's mode and its speed | The extract gives 100 µs, mode 0 and 16 MHz. |
| which commands need standby, and the TCXO before calibration | RadioLib keeps the same order. |
| the times for which BUSY is high | Still unchecked. The driver looks at BUSY before each command, and so does not depend on them. |

These differ from the sources, and were left:

- **The remedy for I and Q** is applied once. Semtech and RNode apply it after each change of the packet's parameters, and RNode
  says that such a change undoes it. RadioLib applies it before, and MeshCore receives through that. Look here first if a real
  SX1262 sends and does not hear.
- **The chip stays on its linear regulator,** which suits any board. One that has the inductor could listen on less current.
- **Preambles differ.** An RNode's has up to 94 symbols, and MeshCore listens for 16 or 32. RadioLib's issue 1597 reports lost frames
  when a receiver expects a shorter one, though in another mode of receiving. The stand-ins ignore this, so the manual no longer
  promises that mixed kinds hear each other.
- **MeshCore only repeats its settings,** and ignores RadioLib's errors, so reading them back does not prove them. Its issue 1821
  reports that a radio hears nothing just after a change. Its next frame restarts the receiver, and so does its reset of the gain
  every 32 s. The stand-in hears at once.

The regions' limits agree with the reader's own knowledge of the three rules, whose texts were not opened again. Of 22 settings
at the edges of bands, powers, gains and duty cycles, `check` passed no unlawful one. Behind a very large gain it names a power
that is below the radio's least.
