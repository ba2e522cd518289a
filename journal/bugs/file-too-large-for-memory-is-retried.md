# A file that could never fit the memory was refused as `memory_full`

**Found by** the tester of stores, a model, by reading.

**How it showed.** That refusal says to retry, so a client would for ever. It takes a node with under 60 MB of memory.

**Cause.** The largest message was worked out from the store's cap alone.

**Fix.** The memory bounds it too, so such a file is `too_large`. A disk that is too small still gives `disk_full`, since another program may free it.

**Test.** `draining::a_file_that_can_never_fit_the_memory_is_refused_for_good`.

**Cost.** A file that needs 80% to 88% of the memory was taken by an empty node, and no longer is.
