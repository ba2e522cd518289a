# One fire raised an alert for each reading

**Found by** the tester of the posts' fixes, a model, on real processes. It was the stated cost of [showing a second fire](second-fire-is-hidden-within-90-minutes.md).

**How it showed.** A sensor reported to a post's number every 15 minutes, while another post was off. Its backlog raised twelve alerts, against one before that fix.

**Cause.** Any gap might have held cool readings for the other post.

**Fix.** Three consecutive hot readings at an even pace show how rarely the sensor reports, and are one fire.

**Test.** The script of this name.

**Cost.** The second reading still raises an alert, which the third withdraws. Three evenly spaced fires would count as one, if the middle one had a single reading
and every cool reading went to a post that was apart.

**Still open.** A sensor with no even pace repeats its alert while a post is apart. One that sends other readings in between was [mended later](battery-reports-repeat-an-alert.md).
