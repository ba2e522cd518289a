# A reading that had waited for its link could not be disclaimed

- **Found by** the tester of the core, a model.
- **How it showed.** It was served, outlived and disclaimed, and still ended `in_doubt`.
- **Cause.** Only relays' word made it too old, so it was withdrawn and not shown as skipped. Its owner had then read past it, which bars a disclaimer.
- **Fix.** For a message that has been served, the date under its seal proves its end if relays' ages agree, as a task's does. It is then shown as skipped in its place. Allowing a disclaimer after the withdrawal was rejected, because a bridge forgets what it did with entries that it has passed.
- **Test.** `restores::pages::a_reading_that_had_waited_for_its_link_can_be_disclaimed`; `core7/disclaimed-reading-ends-in-doubt-if-it-had-waited.py`.
- **Cost.** If a captured relay inflates the age, the source's clock is also behind, and the reply that served the message is lost, then it ends in doubt where a sound copy could have been served again.
- **Left.** A reading with no sealed date, from a source that has lost the time, still ends in doubt.
