# After an outage, fresh readings were refused while the backlog drained

**Found by** the tester of the second set of fixes, a model. [One account](air-full-on-idle-air.md) has the cause, the fix and the test.
