# A post's folder was left behind when its data moved

- **Found by** the tester of the operator's tools, a model, by reading.
- **How it showed.** After `data` was moved, or a used post was adopted, the post began with no groups and none of its unacknowledged alerts.
- **Cause.** The folder is by default beside `data`, and its record goes by its path, so a new path looked like a first start. `embermesh-adopt` moved only `data`.
- **Fix.** A symbolic link beside the record names the folder that was last used. While that still holds a store, the post's services wait rather than begin empty, and `status` and `check` say so. `embermesh-adopt` moves the folder as it moves `data`.
- **Test.** `a_posts_folder_is_not_left_behind_when_its_data_moves` and `adopting_a_post_that_has_run_takes_its_folder_too`, in `crates/cli/tests/node/cards.rs`.
- **Cost.** None. The link goes by the node's socket, so a change of both settings at once is not noticed.
