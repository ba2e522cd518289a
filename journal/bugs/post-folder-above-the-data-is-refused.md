# A post's folder that had the data folder in it was refused

- **Found by** the tester of the fixes to the tools, a model.
- **How it showed.** With `data = CARD/data` and `post.folder = CARD`, a new post had no console, and was told to name the node's own store.
- **Cause.** [My guard against a short path](changed-data-path-leaves-the-store-behind.md) applied to every store, and cannot tell whose it has
  found.
- **Fix.** It applies only to the data folder, which the manual says must hold nothing else.
- **Test.** `a_path_that_stops_one_folder_short_of_the_store_is_no_lost_disk` tries both kinds.
- **Cost.** None.
