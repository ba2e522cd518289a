# A second adoption mixed an old copy into the store

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `embermesh-adopt` refused a post, which then ran on from its folder and was adopted later. The service took its store for
  damaged, and 21 waiting messages were in doubt. The sound original was gone.
- **Cause.** The first try left a marked copy, and the second copied over it. Segments that compaction had deleted meanwhile stayed.
- **Fix.** A marked copy is emptied first. Its mark is now removed before the original, so that no only copy ever has one.
- **Test.** `backups/second-adoption-mixes-in-an-old-copy.py`. `disks::adopting_keeps_each_original…` cuts the power at one more sync.
- **Cost.** One more sync.
