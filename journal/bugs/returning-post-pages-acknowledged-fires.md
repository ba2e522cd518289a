# A post that came back by a slow link paged fires that had been acknowledged

- **Found by** the tester of paging, a model.
- **How it showed.** At 9.6 kbit/s it paged all 24, and showed them as acknowledged seconds later.
- **Cause.** Facts go in the order of their writing, so an acknowledgement was several answers behind its alert.
- **Fix.** An answer that has an alert has its acknowledgement too. To hold alarms until the pass ends would delay a new fire, for good if the link
  broke.
- **Test.** `a_post_that_comes_back_by_a_slow_link_…` in `crates/lab/tests/promises/picture.rs`.
- **Cost.** Such an acknowledgement crosses twice. The wire's form is as it was, and it is the telling post that must be upgraded.
