# Routes take links that pass only short frames

**Found by** the generator `light.py`, in seeds 30168 and 6035 among others. Messages took up to half an hour in a mesh with a light load.

**The cause, the fix and the cost** are in [Judging a link before using it](../faint-links.md). **The tests** are those two seeds, in `tests/bugs/test_meshes.py`.
