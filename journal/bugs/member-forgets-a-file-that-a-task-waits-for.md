# A member forgot a file that a task could still wait for

**Found by** the review of the known limits, a model.

**How it showed.** A task expired although its member had read the file, after about 100 later files, or four from an issuer that is no post.

**Cause.** The note of files that were handed over had 512 bytes, and took only posts' files.

**Fix.** It has 16 KiB, or a 64th of a small store, and takes the files of any node that may be an issuer. A post's files are dropped last. That is still a bound on files and not on time, since no
state may grow with the number of messages. It is over 4,000 files, which is 130 a day for the 30 days of a lifetime.

**Test.** `waiting_tasks::many_later_files_do_not_change_whether_it_runs`, which now has 2,000 files in place of 16, and a truck as an issuer.

**Cost.** The note is written again for each file, so that can cost up to 16 KiB of writing. Its format is the same.
