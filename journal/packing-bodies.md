# Packing a body: a dictionary, or the changes in its numbers

## The problem

Every figure had used random bytes. A real weather reading is 292 bytes of JSON, of which about 13 are news. The studies advised a fleet dictionary, at 60 bytes or more. The issue asked for 30, with nothing to set up, on any format.

## What was built

- **Own dictionary.** Zstandard, with the flow's last eight bodies as its dictionary, renewed by the same rule as below. It is `experiments/pack-by-dictionary.patch`, and was not tuned.
- **Fields.** A pattern is text with numeric fields in it, and a body is a list of literals and of copies from the pattern. A copy passes through fields, and writes each one's change with a range coder. So it is a
  dictionary too, and a missing key or a new layout costs only a few more copies. There is no parser for JSON or CSV: a number is any run of digits. A struct is divided by dynamic programming over recent bodies.

The table has mean bytes for a body, over 20 flows of 240 bodies (`experiments/packing_shapes.py`, seed 20001). The coder's constants are first guesses, and were run once on seed 1 and not changed. All shapes but the last few draw on
one station's day, so another instrument's noise is untested. `frugal-N` is the reference workload's reading, in flows of N. The trained dictionary has 8 kB from 20 other flows, at level 19, and is not charged for. The last two
designs are charged for each pattern once, with its tag.

| shape | plain | zstd alone | with the first body | with a trained dictionary | own dictionary | **fields** | of which patterns |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cbor | 301.5 | 222.9 | 76.6 | 63.5 | 82.1 | **26.4** | 4.6 |
| cbor-integers | 47.2 | 47.2 | 45.8 | 39.4 | 47.6 | **12.6** | 2.1 |
| cbor-shortest | 287.7 | 220.5 | 81.3 | 62.7 | 83.9 | **28.3** | 4.5 |
| csv | 98.8 | 67.6 | 58.6 | 52.4 | 70.5 | **18.2** | 2.4 |
| flat-json | 292.2 | 200.4 | 63.1 | 55.2 | 72.8 | **16.5** | 3.4 |
| frugal-12 | 293.5 | 201.6 | 64.6 | 55.3 | 89.5 | **48.4** | 19.0 |
| frugal-120 | 292.9 | 200.7 | 59.8 | 54.0 | 71.3 | **18.7** | 4.6 |
| frugal-240 | 292.7 | 200.8 | 63.5 | 54.6 | 72.4 | **16.6** | 3.4 |
| frugal-2880 | 292.8 | 200.8 | 70.2 | 55.6 | 73.3 | **14.5** | 2.4 |
| json-optional-fields | 248.8 | 176.6 | 82.1 | 52.8 | 71.4 | **28.7** | 2.8 |
| json-unrounded | 453.2 | 306.1 | 144.1 | 138.6 | 152.8 | **91.5** | 6.1 |
| json-with-uuid | 336.6 | 236.4 | 91.6 | 76.7 | 107.0 | **49.0** | 3.8 |
| layout-changes | 340.5 | 185.0 | 119.1 | 61.3 | 89.7 | **33.9** | 8.0 |
| layouts-mixed | 199.2 | 143.1 | 81.2 | 39.5 | 54.2 | **16.5** | 3.5 |
| msgpack | 253.6 | 215.1 | 67.0 | 61.9 | 68.7 | **21.2** | 4.9 |
| nested-json | 631.4 | 288.2 | 85.3 | 72.2 | 109.3 | **28.4** | 5.0 |
| nmea | 119.0 | 85.8 | 59.4 | 43.0 | 63.0 | **17.3** | 2.1 |
| prose | 228.4 | 155.7 | 152.4 | 104.1 | 159.6 | **159.7** | 0.2 |
| random | 300.0 | 300.0 | 300.0 | 300.0 | 300.0 | **300.0** | 0.0 |
| struct-big-endian | 33.0 | 33.0 | 33.0 | 33.0 | 33.0 | **13.0** | 2.1 |
| struct-floats | 54.0 | 54.0 | 54.0 | 54.0 | 54.0 | **37.8** | 3.1 |
| struct-little-endian | 33.0 | 33.0 | 33.0 | 32.9 | 33.0 | **13.3** | 2.2 |
| tasks | 52.2 | 48.5 | 26.1 | 9.5 | 15.7 | **9.1** | 1.3 |

Fields win on every shape of reading, in flows of 240 by 1.4 to 3.3 times over the trained dictionary. They are kept.

## Where it misses

- **Prose** takes 160 bytes against 104. The trained dictionary knows the corpus, and a pattern of about 1 kB cannot.
- **Files** are packed a piece at a time, so that two tries can mix and any part can be read. 100 kB of prose takes 52.5 kB, against 35.5 for Zstandard on the whole. Earlier plain pieces of the same message would be a safe dictionary; that is not built.
- **Short flows.** Twelve readings average 48 bytes, since the first has no pattern and the second pays for one. A restart begins a new flow.
- **Time.** Most shapes pack in 8 to 21 µs. Structs of floats, MessagePack and JSON with a UUID take 35 to 54.

## Choices within the design

- **A pattern is renewed by trial.** A new one is measured beside the old on up to 12 later bodies, and takes over if its saving, for as long again as the old has served, is 1.5 times its length. That is about once in 100 readings.
- **A counter or a time is predicted from the piece's number,** which the destination has anyway.
- **The range coder, and not ANS.** Its output can be rounded to the byte, where ANS would spend about a byte on its first symbol. That is reckoned, not measured.
- **The source unpacks what it has packed,** for 2 µs, and sends the plain bytes if they differ. A mistake in the coder would otherwise be a wrong answer that no retry mends.
- **No byte marks a plain body.** The coding is a flag of the run, which costs two bytes for all of its pieces.

`cargo bench -p embermesh-keyring` packs and encrypts a weather reading in 16.5 µs on a busy machine, and the post reads it in 9.8. The packer keeps 10 kB. Zstandard's context comes on top, and was not measured.

Fuzzing ran 165,000 inputs in 400 s, and found nothing.
