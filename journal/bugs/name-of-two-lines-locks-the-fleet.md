# A name of two lines made `members.csv` unreadable

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `enrol` took a name whose second line was `12, Ridge Road`. Every later command on the fleet failed, and so did a post's start.
- **Cause.** The guard against unclosed quotes goes by the order of the columns, which differs between the operator's list and `members.csv`.
- **Fix.** In `members.csv`, a line counts as a swallowed row only if it has a role too, so files that were written earlier open. A name with such a line is refused before anything is written. Twin: the guard missed an unclosed quote in any table whose lines end in a lone CR.
- **Test.** `any_name_that_is_written_can_be_read_back_and_an_unclosed_quote_still_shows`, in `crates/daemon/src/fleet/member.rs`.
- **Cost.** None.
