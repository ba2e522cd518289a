# A rule was silent on a later sample

**Found by** the tester of the clients and connectors, a model, on real processes. 0.5.0 has it too.

**How it showed.** Each of these readings had a sample of 95 under `t > 60`, and raised no alert and no count. The same samples in JSON, or with decimal points, did.

| reading | cause | now |
| --- | --- | --- |
| CBOR samples, one on each line | The line break is a number in CBOR, and reading stopped at the first item that was no map. | an alert |
| CBOR with the name twice | It was turned into a JSON object, which keeps the last. | an alert |
| CBOR with samples in a list | The list was dropped unseen. | counted |
| `t=20,5\|21,5\|95,5` | The bar passed for the start of a unit. | counted |

**Fix.** The post walks the CBOR itself, and notes the names that lie in lists. A value with a bar in it is no number.

**Tests.** `no_later_sample_in_cbor_is_passed_over`, a row of `a_unit_or_an_exponent_does_not_cut_a_number_off_at_its_comma`, and the script of this name.

**Cost.** `t=95,5|96` was only counted, until [that was mended](rules-fixes-hide-and-repeat-alerts.md). The history keeps the first value of a repeated name in CBOR, as it does in JSON.
