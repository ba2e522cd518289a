# A file never left its island

**Found by** the tester of the links, a model.

**Showed as** a photograph that stayed on the middle of three sensors through five rounds of a drone.

**Cause.** The middle sensor was its mirror, and so had no share of the copies. It took custody on the offer alone, but only a run carries a share, and a file with none could not be lifted.

**Fix.** A sensor or carrier asks for the run all the same if it has no share, and adopts the share that comes with it. A file that is 20 minutes old is lifted without one, which covers shares that were lost on air or burnt with the source.

**Test.** `stranding::ferries::a_file_leaves_its_island_by_way_of_its_mirror`.

**Cost.** The file crosses the hop to its mirror twice.

**What failed.** The first fix passed the share with the answer to the offer, and gave a keeper a new share each time its file's age doubled. It stranded nothing, but a lost answer or a renewal could make a fifth holder, and a file is promised to have four.
