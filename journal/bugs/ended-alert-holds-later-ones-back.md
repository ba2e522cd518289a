# An alert that had ended kept later ones behind a backlog

- **Found by** the tester of the core, a model.
- **How it showed.** A fire waited behind twelve pages of readings.
- **Cause.** A stretch of alerts ended at the first one that could not be served, since a position says the same of all in it.
- **Fix.** An alert that is closed joins the stretch as `skipped`, which any position may acknowledge. A stretch that would pass nothing begins afresh behind one that is late.
- **Test.** `restores::pages::alerts_that_have_ended_keep_no_later_one_behind_a_backlog`; `core7/ended-alert-keeps-later-alerts-behind-a-backlog.py`.
- **Cost.** Skipped alerts take places on the page, so a page's worth of them between two live ones delays the second by a page.
