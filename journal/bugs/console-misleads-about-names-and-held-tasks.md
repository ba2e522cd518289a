# The console misled about names, held tasks, rules and charts

**Found by** the tester of the console, a model. A group could be named `7-9` or `role:drone`, and then took the orders for those nodes. Tasks said
"There are none" beside held tasks, and a cancelled one blamed its file. A task whose file had been cancelled was "Accepted". A truck took rules and
another post showed charts, and neither said how far they reach.

**Cause.** Only plain numbers were refused as names. The rest are words that were written for one post with no held tasks.

**Fix.** A new group may not have a name that means nodes by itself. The page counts the held tasks, and says where rules hold and that a chart may be
partial.

**Test.** The last four tests of `tests/post/test_console_figures.py`.

**Cost.** A program that makes a new group with such a name is refused. Groups that have one already keep working.
