# A rule passed over samples after a bar, and counted harmless readings

**Found by** the tester of the posts' fixes, a model, on real processes. The fixes for [cut numbers](rule-silently-cuts-numbers.md) and
[uncounted samples](unreadable-sample-is-not-counted.md) bred it.

| reading | what happened | fix |
| --- | --- | --- |
| `t=20\|95` | It was read as 20, and not counted. | A bar before a number parts no fields. |
| CBOR with `t` and `bat` | It was counted, since the byte before the name `t` is the letter `a`. | Only decoded names count beside a readable one. |
| `t=20.125,1013` | It was counted, and left out of the history. | Points part thousands only before three decimals at most. |

**Tests.** `a_unit_or_an_exponent_does_not_cut_a_number_off_at_its_comma` and `so_is_one_in_cbor_or_beyond_what_the_post_reads`.

**Cost.** A sample within a CBOR array is again not counted beside a readable one.

**Left alone.** A cool reading is still counted if it also has `"t": null`, or `t: 60` in a note. It does name the field without a number that the post reads.
