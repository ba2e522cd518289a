# After a batch of fixes the map stayed at an older one

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** With no fault, a drone's latest reading gave latitude 38.060 and its marker stood at 38.037, in ten rounds of ten.
- **Cause.** The latest reading was chosen by its number, but the place by its age. Ages are lower bounds, and were up to 2 s short on a busy link.
- **Fix.** A place keeps the id of the message that gave it, and places of one flow are ordered by number everywhere: for the node, on its trail and
  for alerts.
- **Test.** `a_node_is_at_its_last_fix_though_an_earlier_one_seems_younger`, in `crates/post/src/picture/nodes.rs`.
- **Cost.** An id in each saved place. Older folders open, and their places are ordered by time.
