# A backlog ended in doubt after two clean restarts, although its reader kept a record

- **Found by** the tester of the core, a model.
- **How it showed.** A poller with a record took one task of 20 between two restarts. The other 19 ended `in_doubt`.
- **Cause.** The first read of a start comes before the record, so it got a prelude. A poller's prelude reaches to the log's end, and presenting the record did not take it back.
- **Fix.** An owner that is known to keep a record is asked for it, and gets no prelude meanwhile. Presenting a record takes back any prelude, which covers an owner that has just begun to keep one.
- **Test.** `restores::pages::a_backlog_expires_after_restarts…` and the test after it; `core7/poller-with-a-record-gets-a-backlog-in-doubt.py`.
- **Cost.** An owner that stops keeping a record gets one more empty page, once.
