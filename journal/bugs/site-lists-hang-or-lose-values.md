# Lists of sites hung, panicked or lost values

**Found by** the reviewer of outside assumptions and the tester of public reports, both models. A cut KML file hung `enrol` or enrolled a part. An empty point panicked. A value in CDATA was dropped, which made a post an issuer.
Exports of Google Earth, ArcGIS and GDAL were refused, and `POINT_X` with a decimal comma gave no position.

**Cause.** The crate `kml` 0.15 parses all of KML strictly, and does not check the file's end. `POINT_X` and `POINT_Y` had a reader of numbers of their own, whose failure meant no position.

**Fix.** `fleet/layer/kml.rs` walks `quick-xml`'s events, and looks only at points and attributes. `roxmltree` would be shorter, but refuses undeclared prefixes such as `gx:`, which 0.7.0 took.
`fleet/exported.rs` reads positions in attributes for every format, with the reader of angles that `latitude` has.
The twins are refused now: a `NetworkLink`, whose sites were lost, `POINT_X` in metres, two values of one attribute, and `is_issuer` in a layer.

**Test.** `crates/daemon/tests/site_lists.rs`, and the scripts for KML and the decimal comma in `assumed` and `reports`.

**Cost.** Lists with those twins were enrolled before, and must now be mended first. A CSV file that is cut between rows still looks whole.
