# Tasks waited for good beside a battery clock

**Found by** the tester of the core, a model. After a blackout, an issuer with no battery clock met only a truck with none, and restarted once. Its
older tasks then never left, although their device had a battery clock.

**Cause.** To time the later restart, the node marked the blackout as unknown for good. A battery clock then only moved its date.

**Fix.** A blackout that followed a confirmed date is only postponed. The first clock that vouches shows how far the date is behind, and that is the
missing time off.

**Tried, and wrong guesses.** Making the present start a guess again would have been less code. It would put the whole gap before that start, and so
hold back the live tasks from after the blackout.

**Test.** `a_battery_clock_still_times_a_blackout_after_further_restarts`.

**Cost.** The calendar has a new value, in store 5. The blackout stays unknown if a further untimed start comes first, or if its start is merged with
others.
