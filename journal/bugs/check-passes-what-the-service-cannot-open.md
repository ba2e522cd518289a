# `check` as root passed files that the service could not open

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Root copies new credentials into place, restores a backup or makes an empty data folder. `embermesh check && systemctl restart
  embermesh` then stops a working node, which cannot start again.
- **Cause.** Root can open anything, and `check` never asked whether the data folder could be written.
- **Fix.** For the package's settings file, root becomes the package's user before it checks. The socket's folder and the data folder must be writable.
- **Test.** `check_fails_files_that_root_has_left_closed_to_the_service`, in `crates/cli/tests/node/procedures.rs`. It needs a real root, since a user
  namespace has only one user, and checks nothing without one.
- **Cost.** None. The unit's sandbox is not imitated, so a missing `ReadWritePaths=` still shows only at the start.

The owner of the data folder was my first choice of user. That is wrong in both directions: root may own it by mistake, and a node may run as root in
a user's folder.
