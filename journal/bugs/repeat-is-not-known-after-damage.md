# A repeat under its key is not known after damage

**Found by** the tester of the last check, a model, in seed 3000440304 of the fault search. 60e85672 has it too.

**How it shows.** One record is spoilt at a source whose store of 256 kB is full, and the source is killed. A retry under the same key is then not answered as a repeat. The seed passes without the damage,
or with a store that is ten times as large. Four tries on real processes were right.

**Open.** It came after the last fix could be tested. It is not traced, and no fix was tried. We do not know whether the retry was refused or accepted anew.

**Test.** `a_full_source_knows_a_repeat_after_damage_and_a_kill`, which is expected to fail.
