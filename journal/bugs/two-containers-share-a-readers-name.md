# Two containers with one path both read a device's tasks

**Found by** a model, by reading. A test then showed that the second copy was not refused.

**Cause.** `run_tasks` reads under the path of its file, and two containers can have different files there.

**Fix.** It also locks one byte of the socket's folder, which they share. The byte stands for the path and the socket. That needs no right to write.

**Rejected.** A random name in the program's folder. A device that lost that folder would be refused until somebody came.

**Test.** `test_a_second_device_program_with_another_file_at_the_same_path_is_refused`.

**Cost.** One descriptor. It does not help if only the socket itself is mounted, and two such `Outbox`es still share the reports.
