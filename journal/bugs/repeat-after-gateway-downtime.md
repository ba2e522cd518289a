# A task ran twice when the sending gateway had been down

**Found by** the tester of the connectors, a model.

**How it showed.** A task of 20 s ran again 30 s later.

**Cause.** The receiver forgot it at the end of its lifetime, and the sender's age block left out its time off.

**Fix.** Both: [memories outlast lifetimes](gateway-forgets-the-newest-bundle.md), and [tasks age while a gateway is
off](gateway-downtime-revives-task.md).

**Test.** Those of the two accounts.
