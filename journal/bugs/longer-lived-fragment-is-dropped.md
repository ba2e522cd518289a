# A gateway acknowledged a fresh copy of a fragment, and kept the dying one

- **Found by** the gateway's fixer, a model, by reading.
- **How it showed.** In a test, a file began again while its first fragments still lived at the next gateway. They expired there, and it was never joined.
- **Cause.** Any fragment whose bytes had arrived was a repeat, whatever its lifetime.
- **Fix.** A repeat that ends later replaces the stored one.
- **Test.** In `crates/gateway/tests/gateway/`: `exports.rs`, `a_fragment_that_comes_again…`.
- **Cost.** One more write. It covers repeats that are cut as before.
