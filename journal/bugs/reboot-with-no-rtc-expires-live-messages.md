# A board with no clock of its own withheld live messages after a reboot

**Found by** the tester of the latest fixes, a model. It was caused by the first fix for [a long time off before the first meeting](late-before-a-first-meeting.md), which has the cause, the fix and the test.
