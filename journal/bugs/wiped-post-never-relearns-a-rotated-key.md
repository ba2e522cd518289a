# A post on a new card refused its rotated sensors for good

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Among 20 sensors of 128 kB, no alert came from 17 after they had been rotated, or from 8 that had been added.
- **Cause.** The post knew their certificates only from its store. A sensor keeps about 12 signed decrees, and its own was not sure to be one.
- **Fix.** A node keeps every decree about its own keys, beyond its share.
- **Test.** `a_post_that_has_lost_its_disk_learns_of_a_rotation_from_the_small_node_itself`, in `crates/node/src/tests/decrees.rs`.
- **Cost.** Two decrees on disk for each rotation of that node.
