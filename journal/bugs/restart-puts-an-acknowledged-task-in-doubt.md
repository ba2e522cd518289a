# Restart puts an acknowledged task in doubt

This is one of the [faults of acknowledging by id](acknowledging-ahead-hides-the-inbox.md), which share one account.
