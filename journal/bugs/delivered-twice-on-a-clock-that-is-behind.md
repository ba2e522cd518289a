# A clock that was a month behind had a message delivered twice

**Found by** the developer of the [horizon](expired-after-a-month-apart.md), a model, by reading.

**Showed as** a second delivery. The source was switched off before its receipt came, and returned after 32 days on a clock that had stood still, beside a truck whose clock had too.

**Cause.** The destination forgot the ledger after 31 days, and judged the copy by its age. The first guess was that only a guessed age could fool it, but two stopped clocks confirm each other. No rule about ages would do.

**Fix.** An old ledger is packed, not forgotten, so the copy is known by its number. Only when all packs take over a sixteenth of the store or the memory do the oldest give way to a horizon.
A source that asks after a month now hears `delivered`, where it heard `in_doubt`.

The first form packed every old ledger. A pack has only the tally, so a task that was served and then passed as late could have been reported `expired`. Such a ledger still gives way to a horizon.

**Test.** `final_reports::a_source_whose_clock_stood_still_for_a_month_has_nothing_delivered_twice`.

**Cost.** About 130 bytes for each old start of a source, up to that sixteenth. Past that bound the fault remains, and must: a store of fixed size cannot name every start for ever.
