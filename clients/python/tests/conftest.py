import tempfile
from pathlib import Path

import pytest
from rig import Rig


@pytest.fixture
def rig():
    # Not pytest's own folder, whose path can be too long for a socket.
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(Path(folder))
        yield rig
        rig.close()
