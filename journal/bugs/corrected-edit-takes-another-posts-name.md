# A corrected edit took another post's name

**Found by** a tester, a model, in virtual time. Six posts each set a layer while apart, and one had a clock a year ahead. After they joined, one layer was gone.

**Cause.** A post that corrects the ranks writes the later edit again as its own. If that then lost to a third edit, its copy was named after the corrector, and took the
place of the corrector's own.

**Fix.** A correction names the edit's author, and the copy is named after that.

**Tests.** `every_layer_that_clashes_is_kept_under_its_authors_name_though_one_clock_is_ahead`, and `large_layers_that_clash_…`. In the latter, each of two layers goes to
each post between two and three times, and each of six between four and five.

**Limits.** A post of 0.6.0 neither gives nor passes on the author.
