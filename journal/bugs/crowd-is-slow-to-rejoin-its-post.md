# A crowd is slow to rejoin its post

**Found by** the generator `light.py`, in seeds 30101, 30195 and 20121. After the post's restart, messages took up to 20 minutes.

**The causes, the fixes and the cost** are in [Crowds that drown or exhaust their post](../hidden-crowds.md). **The tests** are those three seeds, in `tests/bugs/test_meshes.py`.
