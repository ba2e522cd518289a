# A lone source in a quiet crowd is refused after its first second

**Cause.** A source in a crowd [judges its rate after 0.9 s](../crowd-begins-at-once.md), and its first receipt takes longer. So ten readings a second, on an idle channel, were refused several times. Release 0.6.0 refused none.

**Fix.** It judges so early only if its channel is known to be full, or four readings have yet to be sent.
Going by a short round trip instead let a reading of the thirty sources wait 36 s. Going by a single unsent reading still refused the lone source.

**Left.** Where 40% of frames are lost, a lone source in a crowd is refused more than under 0.6.0.

**Test.** `and_is_refused_nothing_at_a_tenth_of_it`.
