# A valley's first readings wait on one disk while their sensors join in turn

**Found by** the reviewer of [cold starts on modems](../cold-starts-on-modems.md), a model.

**How it showed.** 24 sensors on LoRa start together. One that burnt 36 s after its first reading lost it in about a fifth of the runs.

**Cause.** Sensors join one after another, and each calls only a neighbour that brings it nearer to a post. An only copy ended that wait only if nobody in earshot had a route, or was about to.
So an outer sensor waited for its turn, although the idle sensor beside it would have been as good a disk.

**Fix.** Among at most eight in earshot, a node that has an only copy and no meeting skips the waits. If it is calling nobody, it calls the neighbour that hears the fewest.
In a larger crowd it waits as before, since those waits are what lets a crowd start at all.

| fires of 120 that lose a reading | the kept case, on which we tuned | the valley of `lora.rs` |
| --- | --- | --- |
| before | 22 | 28 |
| skipping the waits | 14 | |
| and calling any neighbour | 8 | 8 |

**Test.** `nine_first_readings_in_ten_have_a_second_disk_while_it_starts` in `lora.rs`. The form that allows no loss is an expected failure beside it.

**Cost.** These are of unused seeds, and the first two are of a trial that had no limit on the crowd. On four seeds of `lora-valley`, 114 readings were late against 98, and the p99 was 20 to 33 s against 18 to 24.
Of 40 light meshes, none collapsed, and 10 had a late message against 8. Of 400 small meshes from 12100080000, 79 have a late copy before and after.

**A fault of the first fix.** At 1%, the extra meeting spent the savings that the route needed. The tester of the fix, a model, saw 28 of 64 readings arrive in 400 s, against 42. So a radio that earns under 5% of the time waits as before.
That has no test of its own. Another tester, a model, reran the script on 16b145ac. In `sim`, 12 seeds gave the same counts and medians as 60e85672. On real processes, three seeds delivered 10, 7 and 10 of 16, against 11, 16 and 12.
So the mend is not confirmed there. Three runs on a shared machine cannot tell that from chance, and it is not traced.

**What is left.** A handshake and a first reading take about 1.5 s of air, and an inner sensor shares its air with up to 24 others. That is 36 s with no collision, so some sensors must miss the 30 s if all have a reading at once.
