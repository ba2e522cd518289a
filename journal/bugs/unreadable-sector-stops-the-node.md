# One unreadable sector stopped a node for good

**Found** by the tester of the core, a model. With 512 bytes giving an I/O error, the store never opened, and none of 1,000 readings arrived.

**Cause.** Recovery read each segment whole, and returned any error.

**Fix.** A segment that fails is read sector by sector, and bad sectors read as zeros from then on. They are believed only if they fail again after a sync and something else is legible, since a card that is away for a moment must not be cut short. The log goes on in a new segment.

**Test.** `an_unreadable_sector_costs_what_the_same_sector_of_zeros_would` and `a_disk_that_can_read_nothing_is_left_as_it_is`, in the store's tests.

**Cost.** A running node that meets such a sector opens its store again, which takes 2 s.
