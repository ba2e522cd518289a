# A file that needed more than a lifetime on the link began again for ever

- **Found by** the author of [the fix before](renewal-restarts-a-file-for-ever.md), a model.
- **How it showed.** After each `export.lifetime_s` the parts were thrown away and cut anew, so the end never left.
- **Cause.** The parts had only one lifetime more than their bundle.
- **Fix.** They get [30 days](large-export-outlasts-its-first-fragments.md). A renewal keeps them, unless they are that old or the destination has changed.
- **Not chosen.** Doubling the time at each new beginning. It ends, but counts on the peer to keep the repeats.
- **Test.** In `crates/gateway/tests/gateway/`: `exports.rs`, `a_file_that_needs_many_lifetimes…`.
- **Cost.** As in that entry. A file still begins again after 30 days.
