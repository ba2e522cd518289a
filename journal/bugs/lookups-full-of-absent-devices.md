# Lookups for absent devices shut out one that was there

**Found by** the tester of the links, a model.

**Showed as** a task that was never delivered while 4,149 other devices of the same order were out of reach.

**Cause.** A node followed 4,096 lookups, and always dropped the highest numbers.

**Fix.** It follows 16,384, and starts each of its own at a different destination.

**Test.** `every_absent_device_is_looked_up_however_many_there_are`, in the routing crate.

**Cost.** A full table takes four times the memory, a few megabytes. A relay of 0.3.0 still stops at 4,096.
