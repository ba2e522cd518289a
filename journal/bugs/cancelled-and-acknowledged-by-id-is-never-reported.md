# A cancelled task that was acknowledged by id was never reported

This is one of the [faults of acknowledging by id](acknowledging-ahead-hides-the-inbox.md), which share one account.
