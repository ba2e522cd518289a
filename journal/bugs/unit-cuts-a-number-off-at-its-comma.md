# A unit or an exponent cut a number off at its comma

**Found by** the second tester of the posts' fixes, a model, on real processes.

**How it showed.** The post read `"1,013 hPa"` as 1, raised a false alert under `< 900`, and kept 1 in the history. It read
`"1.250,5"` as 1.25. Release 0.5.0 took no number from either. The post also read `0,9ppm` as 0 and `9,520000e+01` as 9, as
0.5.0 does, and so missed alerts. It counted none of these as unread.

**Cause.** The [fix for a column after a comma](column-after-a-comma-hides-a-fire.md) let the comma end the number, beyond
doubt, unless a whole number came before it and a plain one after it.

**Fix.** Digits that a unit follows have both meanings, and so has a point that may part thousands. One digit, a comma and
an exponent are one number.

**Test.** `a_unit_or_an_exponent_does_not_cut_a_number_off_at_its_comma` and `numbers_are_read_as_devices_write_them`.

**Cost.** `95,4th` and `3.712,5` now have two meanings, so the history leaves them out. A rule whose limit lies between
the two counts the reading as unread.
