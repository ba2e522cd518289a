# Once a backlog began to expire, its reader got no page

- **Found by** the tester of the core, a model.
- **How it showed.** An application came back after more than a reading's lifetime, at 80 readings a second and syncs of 100 ms. It got
  nothing for as long as the sensors went on, not even an alert.
- **Causes.** Each entry that expires revises the log, and a page waits for the latest revision, so it was put off for ever. Behind that lay
  a second cause. A page ends at an entry that has lapsed until its end is synced, and by then the next has lapsed. So a reader that did
  get pages got only `skipped` entries.
- **Fix.** While the owner waits, no two commits in a row have expiries. A cancellation does not wait. If two pages in a row end at
  different lapsed entries, those that would lapse before the next page are withdrawn, and get new entries if they still live.
- **Rejected.** Expiring those ahead of time would end messages early. Composing the page before its commit would serve them late.
- **Test.** `restores::pages::a_reader_catches_up_with_a_backlog_that_has_begun_to_expire`; `core7/expiring-entries-starve-the-reader.py`.
- **Cost.** Readings with under 10 s to live can lose their turn, and expire. One that was withdrawn is reported only once its source has asked.
  An expiry can be recorded a few seconds later while a reader is busy.
