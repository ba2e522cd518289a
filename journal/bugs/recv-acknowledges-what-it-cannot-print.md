# `recv` acknowledged what it could not print

- **Found by** the tester of the clients, a model.
- **How it showed.** With its output open only for reading, it acknowledged everything and exited with 0.
- **Cause.** Rust's `stdout` hides `EBADF`.
- **Fix.** Output goes through a plain file handle, which also stops `post picture` from losing its last bytes on a full disk. The check of the
  position's folder now writes a byte, so a full disk shows before anything is printed.
- **Test.** test_unanswered.py, `test_recv_acknowledges_nothing…`.
- **Cost.** Two more system calls a line.

An output that is closed outright still looks like /dev/null: Rust's runtime opens that in its place before `main`.
