# A retry was accepted after damage, and never arrived

**Found by** the search of lone sources (seed 3900000579), and then shown on real processes.

**How it showed.** The first two pages of a lone sensor's log went bad. Its retries were accepted, reported `overdue` at once, and never delivered.

**Cause.** Those pages held both copies of the calendar. A start then rebuilds it from the dates in the stored pieces, and a stamp from before the earliest of those may be of any age.
A retry keeps the stamp of its outline, and outlines had no dates. We first suspected the destination, which turns away what is too old by a guess. It was right to.

**Fix.** An outline has its date too (`DatedOutline`, a new note of store 5).

| option | verdict |
| --- | --- |
| Stamp such a retry afresh | Not built. It would outlive its first try, and `overdue` would still come early. |
| Add four bytes to the outline | Built. The smallest store then took too few readings for `readings_for_a_post_that_is_lost…`. |
| A new form that saves those bytes in its flags and its stamp | Chosen. It costs no room. |

**A twin.** The rebuilt calendar had one start for all dated stamps. A node that had been off for two days between its oldest message and its newest then took the newest for two days old,
though damage had not touched it. The calendar now has a start for each stretch between two times off.

**Tests.** `retries_arrive_however_many_of_the_first_pages_are_bad` and `a_lost_calendar_ages_nothing_by_the_time_off_before_it_was_stamped`. The script and the four seeds
passed with this fix alone. Now that [copies lie further apart](two-bad-pages-lose-a-report.md), the seeds pass without it too.

**What is left.** Outlines that earlier releases wrote have no dates.
