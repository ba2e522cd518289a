# `embermesh-adopt` copied the store of a running node

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** One or two of 130 accepted readings were on no disk afterwards.
- **Cause.** The script ignored the store's lock, and deleted what was accepted between its copy and its removal.
- **Fix.** It takes that lock, and that of the folder it copies to, for as long as it runs, or refuses.
- **Test.** `a_running_nodes_store_is_not_adopted`, in `crates/cli/tests/node/cards.rs`.
- **Cost.** None.
