# An export that its peer kept refusing expired after `delivered`

- **Found by** the author of [the fix that allowed it](refused-exports-fill-the-spool-for-good.md), a model.
- **How it showed.** A peer refused files for a lifetime. They were deleted to make room for readings, and their sources were not told.
- **Cause.** All classes drew on one share, so refused exports had either to go or to stop the rest.
- **Fix.** No export but a task expires. Each class has a sixteenth of a share beyond a full one, as only alerts had. More of the stuck class waits in the
  mesh, where it ends with a true report, and the others pass it. Any number may now pass: the application's record says which have.
  Tasks pass too, by `/v1/inbox/tasks`, since they would otherwise wait for as long as files keep coming.
- **Not chosen.** Charging refused exports to a share of their own. They fill the first before the peer has answered, and a peer that is away refuses nothing.
- **Test.** In `crates/gateway/tests/gateway/`: `exports.rs`, `refused_exports_stay…`. In `crates/cli/tests/node/gateway.rs`: `any_number_of_readings_pass…`.
- **Cost.** A class stops once its refused exports fill the share, even if the peer would take some of it, until the settings are mended. The log says why.
