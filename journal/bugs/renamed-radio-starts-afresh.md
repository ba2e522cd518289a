# A renamed radio earned its airtime twice, or began a new allowance

Both were bred by earlier fixes, which tied an account to a radio's name.

## The duty cycle

**Found by** the tester of the links, a model.

**How it showed.** A sensor was restarted ten times, with its radio under two names in turn. It sent for longer than its duty cycle allows.

**Cause.** Each set of names had its own file of [savings](restart-forgets-its-airtime.md). A start took the age of its file for silence, although the radio had been sending under the other name.

**Fix.** A node has one file, and the names are inside it. Every start withdraws it, and inherits only if the names are the same. That includes a start with no duty cycle, which was a twin of the bug.

**Test.** `links/renamed-radio-earns-twice.py`. The sensor now sends for 0.49 s, where 0.91 s are allowed.

**Cost.** The start that renames a radio has no savings, as before.

## The allowance

**Found by** a reader of the promises, a model. 0.5.0 kept the count, since it went by the radio's place.

**Cause.** [A count belongs to a name](metered-count-goes-to-another-radio.md), and one whose name had gone was erased.

**Fix.** A new radio takes over the count of one with the same allowance that has gone in the same start. Several are paired in their order. A radio that had never carried a byte would have looked new, and taken a removed neighbour's count, which was the older bug.
So each radio with an allowance now has a note from its first start, with no bytes in it.

**Test.** Two more cases of `test_a_count_stays_with_its_radio_when_it_is_renamed_or_another_is_removed_or_added`. One of them also changes the order of the names, which 0.5.0 got wrong.

**What failed.** At first every new radio took the highest of the counts that had lost their names, so that none would be paid for twice. The tester of that fix, a model, renamed a busy cell radio and an idle satellite together,
and the satellite was silent for a day. `test_a_renamed_radio_takes_no_count_of_another_that_goes_with_it` shows that.

**Cost.** A radio that replaces another with the same allowance inherits that day's count, as in 0.5.0. One that gets a new name and a new allowance at once begins a new count.
Two with the same allowance swap their counts if they are renamed together and change their order.
