# A post exited while its folder's disk was away

- **Found by** the developer of the operator's tools, a model, by reading.
- **How it showed.** It carried no messages and gave no status until the disk came.
- **Cause.** The console's routes are mounted before the server starts, and need the folder.
- **Fix.** The node runs without the post's services, and its status says why. When the folder is back, the process opens everything afresh.
- **Test.** In `clients/python/tests/test_post_keeps.py`: `test_the_node_works_while…`.
- **Cost.** To clients and neighbours, the return looks like a restart. The console has only as much of that time as the node kept for watchers.
- **Not chosen.** Starting with an empty picture would need a merge with the saved one, and orders would forget their keys meanwhile.
