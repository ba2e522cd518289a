# On rough ground, a mesh collapsed at 15% of its channel

- **Found by** the study of rough ground, a model, with `wide.py`.
- **How it showed.** Half of the sprawls of 60 to 180 sensors under masts never delivered all their messages.
- **Cause.** Collisions passed for departure, for faint links and for black holes. Each verdict threw away what had been learnt, and learning it again took the air that was short.
- **Fix.** Six changes, which [rough ground](../rough-ground.md) measures. The densest sprawls still fall behind, so the bug stays open.
- **Test.** The sprawls of `test_meshes.py`, `modems/masts.rs`, `losses_raise_a_price_unless_the_other_clear_links_share_them`, and
  `a_neighbour_that_brings_others_readings_has_ten_minutes_…`.
- **Cost.** On a busy channel, a dead parent or a truck that drives off after standing is given up after about a minute. A lost stub is asked about after minutes. A neighbour that brings
  others' readings and discards tasks is suspected after 10 minutes, where it was 2. The wire is unchanged.
