# An order that had run was called refused

**Found by** the tester of the applications, a model. The post was replaced before its reply came, and its successor did not know the group.

**Cause.** The Python transport raised a final refusal without regard to an earlier try that had no answer.

**Fix.** For any call but a read, that now raises `Unreachable`. `send_order` had a twin: a refusal of its second round hid a first that was accepted
in part.

**Test.** The script `apps/order-is-called-refused-though-it-ran`.

**Cost.** None.
