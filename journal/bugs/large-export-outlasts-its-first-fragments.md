# A file's first fragments expired at the peer before its last had left

- **Found by** the author of [an earlier fix](export-expires-after-delivered.md), a model.
- **How it showed.** A peer took the start of a file over `max_bundle_bytes`, and stayed away for `export.lifetime_s`. It never had the whole.
- **Cause.** Such a file is spooled as separate fragments. Those that waited were renewed, and those that had left were not.
- **Fix.** An export's fragments get 30 days more, which is as long as any message lives, and as long as a gateway holds a fragment.
- **Not chosen.** Keeping acknowledged fragments, to send them again. A peer drops a repeat while its older copy lives, and then loses that:
  [our own gateway did](longer-lived-fragment-is-dropped.md). Under a new id the file could arrive twice. And a file may be larger than the spool.
- **Test.** In `crates/gateway/tests/gateway/`: `exports.rs`, `the_first_fragments_of_a_large_export…`, in which a second agent joins and expires them.
  The script that first showed it took every fragment to be dead after 30 s, whatever lifetime it carried.
- **Cost.** The parts of a file that is never completed can hold a peer's room for a month.
- **Left.** Such a file is lost if its peer has a part and then stays away for over 30 days. A test that is expected to fail shows it. No design
  avoids that for a file that is larger than the spool, unless fragments never expire: the start must be let go for the end to come in.
