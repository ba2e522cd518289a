# Beyond 10,000 alerts, alarms that waited were dropped with no sign

- **Found by** the tester of peaks and limits, a model.
- **How it showed.** A front raised 12,000 alerts while the pager was down for 20 s. 2,000 were never paged, and were on no console.
- **Cause.** A full table forgot an alert without asking whether anybody had seen it, and its alarm went with it.
- **Fix.** At its usual size the table forgets only what is acknowledged, or the paged alerts of a node that has over 100. Otherwise it grows, to
  40,000 or as far as memory allows. What it must drop then is counted in a fault. To stop reading the inbox there would hide each new fire.
- **Test.** `a_front_beyond_the_tables_usual_size_…` and `a_post_that_can_hold_no_more_…` in `picture/alarms/tests.rs`.
- **Cost.** A post whose operators acknowledge nothing keeps up to four times as many alerts, and twice their words.
