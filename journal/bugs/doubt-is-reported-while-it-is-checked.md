# A doubt was reported while its destination was still asking the source

- **Found by** CI, by chance, and traced by a model.
- **How it showed.** `test_the_audit_is_prompt_on_modems` failed about one run in twelve. A reading was `in_doubt`, and nine seconds later `delivered`.
- **Cause.** A late hello adds to a message's greatest age at each hop, so one that is newer than a lost disk can seem older. `cast_doubt` published that at once, and only then asked the source.
- **Fix.** A doubt that only slowness causes is `in_question`, and no notice names it until the asking has ended.
- **Test.** `needless_doubt::a_doubt_that_a_slow_path_causes_is_not_reported…` and the test after it.
- **Cost.** A true doubt of that kind is reported later: on LoRa after about 160 s at 9 timings of 20, where it took at most 26 s. Seed 10000000404 is redrawn, and two of its 13 failing timings now end with messages on air.
- **Left.** The mark is in memory, so a destination that restarts while it asks reports the doubt. A message can still stay in doubt if every question is slow. Taking the promptest run of a meeting as the measure of the others would tighten a question's least age, but a relay whose clock stalls could then make an old message look new. That was reasoned, and not tried.
