# One reader for positions

0.4.0 enrolled five of six surveyors' lists with no position, and the sixth in the wrong hemisphere, without a word. One `NaN` in
any field made an alert's JSON invalid, so the alert was marked at its drone's last fix, 11 km from where it said.

`Position::among` now reads both a list's row and a message's fields. It splits a name into words, and takes a column only if it knows
every word. One that it half knows, such as `Latitude (rad)` or `X`, refuses the list by name. A longer list of whole names was the
other option, and would have stayed silent about the next one.

Of 64 variants of a list as people save it, 44 give the clean result, 16 are refused with their line and cause, and 4 differ as they should.

- **JSON5** would take `NaN` and `Infinity`, but not C's `-nan` or Arduino's `ovf`. Bare words become `null` before serde_json sees them.
- **A wrong guess:** a column `Location` or `Coordinates` with two numbers was at first read as latitude and longitude. KML has them the
  other way round, and -77.0, 38.9 is valid both ways, so it is refused.
- **Another:** `Lat S` in a list with degrees, minutes and seconds apart read as "south". Such lists are refused.
- **An alert with no fix** still borrows the last one, since a jammed drone's fire is better marked roughly than not at all. The page and
  TAK say how old the fix is. An alert that names a place which cannot be used borrows nothing, if its source moves.

A reading with five fields takes 10 µs, and a hostile one with 10,000 takes 25 ms.

## What a second reader broke

Of 34 further lists, 12 gave a wrong place, and 10 that 0.4.0 had taken rightly were refused. Most came of taking any name with both `N` and `S` in it for a hemisphere.
`S/N` is a serial number, and `Activo (S/N)` is yes or no, so an active node moved to the south. A name now counts only if it is about nothing else, and one such as
`Facing (E/W)` refuses the row only where it would change the sign. `E/O` and `Southern` were passed over. The two angles could come from different pairs of fields,
so a drone with half a fix took its station's longitude. `Elevation (m)` after a whole latitude passed for minutes.

## Tests that changed

- `test_an_alert_is_ringed_where_it_was_raised_and_a_wrong_position_does_not_shrink_the_map` enrolled its stray node at 0, 0, which is now
  no position. The stray is at 1, 1, and the assertions are the same.
