# 0.3.0 could not read the new positions

- **Found by** the tester of the fixes to order and reports, a model.
- **How it showed.** A `recv --follow` of 0.3.0 exited when its node was upgraded.
- **Cause.** The fix that names a position's log put three new fields first. That also broke the documented rule that a position begins with its
  start, on which Python's record depends.
- **Fix.** The new fields come last, and are six, which is what 0.3.0 passes over.
- **Test.** The unit test in crates/node/src/position.rs now pins the text.
- **Cost.** A position that is cut after its third field is still valid, and says the same without naming its log.
