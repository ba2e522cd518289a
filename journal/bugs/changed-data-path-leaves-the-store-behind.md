# A `data` path that was one folder short passed for a lost disk

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** With `/card` in place of `/card/data`, the node began a second store. What it accepted there was left behind when the path was
  mended.
- **Cause.** The record of where a store was goes by its path, so a new path has no history.
- **Fix.** A data folder with no store is refused if a folder directly in it has one.
- **Test.** `a_path_that_stops_one_folder_short_of_the_store_is_no_lost_disk`, in `crates/store/src/disk/site.rs`.
- **Cost.** An old store that was moved aside must go outside the data folder.

Any other empty folder still counts as a lost disk, since that is how an operator gives a node a new one.
