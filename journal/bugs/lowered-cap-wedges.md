# A lowered cap wedged a node

**Found by** the tester of the operator's tools, a model.

**How it showed.** With 1.8 MB held and a cap of 1 MB, none of 5,000 readings was delivered before it expired.

The cause, the fix and the test are those of [lowered-cap-stops-delivery](lowered-cap-stops-delivery.md).
