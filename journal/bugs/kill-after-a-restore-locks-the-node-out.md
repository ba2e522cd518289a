# A kill in the first start after a restore locked the node out

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The node refused everything for good, saying that its store was under a mount or moved aside.
- **Cause.** The link pointed at the new tag before the record named it. The record's tag was then missing, while the link's count said that it existed somewhere.
- **Fix.** A folder that holds the linked tag is the node's own, which also frees a node that is locked out today. Twins: the link is replaced in one step, and the file `lost` is removed after the record is written, not before.
- **Test.** `a_restored_store_opens_whichever_of_its_link_and_its_record_was_written`, in `crates/store/src/disk/site.rs`.
- **Cost.** None.
- **Not done.** Writing the record first also works, but needs another sync, and frees no node that is locked out already.
