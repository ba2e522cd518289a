# Numbers were silently cut at a comma or a space

**Found by** the tester of the clients, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** `1,250/cm3`, `999,9|rh=20`, `1.250,500` and French thousands were read as 1, 999, 1.25 and 1. No alert was raised, and nothing was counted.

**Cause.** The slash of a unit was taken for that of a date, and `9|rh` for a name. Points parted thousands only before one or two decimals, and every space ended a number.

**Fix.** A bar parts fields, and spaces that do not break part thousands. The other forms keep both meanings, so a rule counts them if the verdicts differ.

**Test.** `a_unit_or_an_exponent_does_not_cut_a_number_off_at_its_comma`.

**Cost.** The history leaves out `20.125,1013`, which now has two meanings. A plain space still ends a number, since it parts columns too.
