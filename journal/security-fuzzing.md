# Fuzzing live nodes, not only decoders

The decoders are generated by two macros and are hard to get wrong. The risk is in what handlers do with a record that
decodes, and random bytes rarely get that far: they name no flow that exists, and carry no true seal.

A generator for each kind of record would have gone stale with each new kind. So the `node` target runs four real cores,
and spoils *their* records: one integer is replaced, usually by a neighbour of a power of two. It also forges pieces and
notices with true seals. The `link` target does the same inside a meeting's encryption. The seeded tests call the same
functions.

Runs with libFuzzer, debug assertions on, no sanitizer, one core each, on a busy 32-core VM:

| target | seconds | inputs | edges covered | findings |
| --- | --- | --- | --- | --- |
| `node` | 370 | 52,812 | 13,110 | 0 |
| `link` | 220 | 84,473 | 2,915 | 0 |
| `records` | 220 | 11.4 million | 3,181 | 0 |
| `store` | 220 | 482,996 | 1,349 | 0 |
| `gateway` | 150 | 6.4 million | 4,727 | 0 |
| `workload` | 150 | 7,520 | 5,063 | 0 |

`node` manages about 140 inputs a second, and its coverage was still rising, so it deserves hours.

Longer runs at aafe96c, with overflow checks and debug assertions on, no sanitizer, and one core each at a low priority:

| target | seconds | inputs | edges covered | findings |
| --- | --- | --- | --- | --- |
| `node`, from nothing | 3,601 | 181,941 | 24,634 | 0 |
| `gateway`, from its test vectors | 3,601 | 52.2 million | 4,568 | 0 |

`node` still found new edges in its last minutes.

Short inputs cannot show slow growth. Those faults were found by reading, and have tests of their own: flows that are
only offered, ledgers for made-up epochs, notices with thousands of ranges, and a piece too long to pass on.
