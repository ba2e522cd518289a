# Beside a post of 0.7.0, a grown fire was paged with each reading

- **Found by** the second tester of alarms, a model. It was a regression of the alert for a fire that grows far worse.
- **How it showed.** Under `rh < 15 and temp_c > 50`, six readings of 400 after one of 51 were paged under six ids, and no console showed any.
- **Cause.** The old post ranks alerts by the first condition alone, and withdrew the new one. The new post let that stand, so its next reading had outgrown all alerts again.
- **Fix.** A post keeps an alert unless one of its heirs stands for it. It does not tell it again, since the old post would withdraw it without end.
- **Test.** `a_post_that_ranks_only_by_the_first_condition_…` in `rules/tests.rs`.
- **Cost.** None. The post of 0.7.0 still shows only the first alert.
