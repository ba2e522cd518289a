# Heights were silently wrong

**Found by** the reviewer of outside assumptions and the tester of public reports, both models. Feet in EPSG:5702 were read as metres. A void of -99.9, a masked area and the zeros around a warped tile were ground.
A link over void water was dropped with no word, and a mast was bought.

**Cause.** Whatever the reader did not know, it took for metres and for ground. Only two systems in feet were listed. The void was compared at 64 bits with pixels of 32. The advised `gdalwarp` named no void. Nothing counted the paths that voids ended.

**Fix.** `terrain/band.rs` says what a number means. Its lists are all the vertical systems of EPSG 13.102, as PROJ 9.9 has it, that are not heights in metres. An unknown unit is refused, and so is a mask, which the `tiff` crate cannot read.
The advice has `-dstnodata`, and the zeros of tiles that were converted without it are known by their cliff. A warning counts the paths that were bridged or left out.
GDAL's own output showed two twins: with a vertical system it keeps the scale in the placing, and a void or a scale can be in an `.aux.xml` file.

Taking a void between low shores for the sea was not tried, since a missing tile or a masked island looks the same.

**Test.** `crates/survey/tests/survey/heights.rs`, and the scripts `geotiff-in-feet-is-read-as-metres`, `geotiff-void-is-read-as-ground`, `water-with-no-height-blocks-every-link` and `advised-gdalwarp-puts-sensors-in-a-trench`.

**Cost.** A tile with a mask must be converted first. Links over wide void water are still not planned until it is filled. Feet that a file does not declare are noticed only above 9,000.
