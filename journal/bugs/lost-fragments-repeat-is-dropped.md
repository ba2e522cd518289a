# The repeat of a lost fragment was acknowledged and dropped

- **Found by** the tester of the operator's tools, a model, by reading.
- **How it showed.** A fragment was damaged in the spool, or expired there. Its peer sent it again and was acknowledged, and the bundle could not be joined.
- **Cause.** The list of what had arrived was corrected only when the last fragment came.
- **Fix.** Before a fragment is called a repeat, the gateway reads those that brought its bytes.
- **Test.** In `crates/gateway/tests/gateway/keeping.rs`: `the_repeat_of_a_fragment_that_has_expired_or_is_damaged_is_kept`.
- **Cost.** One read for each repeated fragment.
