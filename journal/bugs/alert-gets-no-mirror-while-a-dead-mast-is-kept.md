# An alert got no mirror while its sensor kept a dead mast

- **Found by** the tester of the link's fixes, a model. It was a regression of 9564ea9c.
- **How it showed.** On a busy channel a mast burnt. A sensor accepted an alert, and burnt 40 s later. The alert was lost in 6 runs of 6, where 0.7.0 had mirrored it within 16 s.
- **Cause.** On a contended channel the next hop is the preferred mirror, and the wait for a stalled one was not timed, since mirrors there are paced. That wait used to end with the
  meeting, which now outlasts a minute of silence.
- **Fix.** Urgent messages are never paced, so their wait is always timed.
- **Test.** `field-radios/alert-gets-no-mirror-while-a-dead-mast-is-kept.py`.
- **Cost.** On a busy channel an urgent message can get a second mirror that its slow next hop would have made needless.
- **Left.** A reading still waits for the meeting to end. The known issues list that regression.
