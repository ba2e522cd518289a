# Published revocations were lost beside a small neighbour

- **Found by** the tester of the fixes to keys, a model.
- **How it showed.** Of 40 revocations that were published at a sensor of 128 kB, the post learnt 21, after that sensor and its neighbour had
  restarted.
- **Cause.** The [fix that gives their room back within a meeting](published-decrees-shut-out-alerts.md) made an [older
  fault](published-announcement-is-erased.md) show on a steady link.
- **Fix.** That of the older fault.
- **Test.** The same.
- **Cost.** The same.
