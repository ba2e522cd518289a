# Exports that the peer refused filled the spool for good

- **Found by** the tester of the fixes, a model. [An earlier fix](export-expires-after-delivered.md) caused it.
- **How it showed.** A peer took readings and refused files. The files filled the mesh's share, and no reading left again.
- **Cause.** Every export but a task was renewed for ever, also one that would never be taken.
- **Fix.** An export is not renewed if it is a lifetime old, was refused since its last renewal, and the share is at least half full. It is logged and counted.
- **Not chosen.** Ending every refused export, as 0.3.0 did: a peer with wrong settings would lose data while there was room. Waiting until the share is
  full: it would then stay nearly full, and readings would wait for each renewal.
- **Test.** In `crates/gateway/tests/gateway/exports.rs`: `only_refused_exports_expire…`.
- **Cost.** Such an export is lost after its source has heard `delivered`. A spool of any size must either drop these or stop the rest.
