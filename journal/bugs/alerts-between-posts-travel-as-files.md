# Alerts between posts travelled as files

**Found by** the tester of paging, a model. Two of its three forms were known issues.

**How it showed.** A post whose store was full of unread readings showed a fire, and never told the post with the pager. No alert crossed a metered link
that bars files, and one took an hour over LoRa under a duty cycle.

**Cause.** All of the picture went in the class of files, and a port's messages stopped at 80% of a store whatever their class. An ask for alerts also
waited for the answer to any other ask, and its budget under a duty cycle could save up for less than one message.

**Fix.** Nudges go as alerts. An ask for alerts alone has its own turn and goes as an alert, and so does its answer. It is used on narrow routes, and on any
route once an ask for the whole picture has been refused or has had no answer. A service's alerts may fill a store to 89%. Under a duty cycle, alerts may
take half of the least supported cycle, and can save up for 2 kB.

**Test.** `paging/full-post-keeps-its-alerts-from-the-post-that-pages.py`, `picture::an_alert_crosses_a_metered_link_that_bars_files`,
`picture::an_alert_crosses_within_a_minute_under_a_duty_cycle`, and the two tests of full stores in `ports.rs`.

**Cost.** No format changes. A post of 0.7.0 understands such an ask, but answers it as a file. Alerts apart go 1.2 kB at a time. An answer that outgrows
one piece, as it can when it names the alerts of some fifty starts, still goes as a file. The application's alerts have 2% of a full store to themselves, and had 5%.
