# An upgrade swapped two held tasks

**Found by** the tester of the operator's tools, a model. A post of 0.5.0 held a long task and then a short one, and was upgraded while its store was full. The second ran first.

**Cause.** The node had room only for the short one, and sends orders as it took them.

**Fix.** The post gives the node no old order ahead of a live one for the same member that waits for room.

**Test.** The script of this name.

**Cost.** The later order waits too, for all its members. A new order can still pass, and I did not try that case.
