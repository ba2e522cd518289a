"""The manual's settings for drivers pass `check`."""

import re
from pathlib import Path

DOCS = Path(__file__).parents[2] / "docs"


def test_each_example_of_a_driver_is_lawful(rig):
    pages = "".join((DOCS / page).read_text() for page in ("first-radios.md", "radios.md"))
    examples = re.findall(r"```toml\n(\[radios.lora\]\ndriver.*?)```", pages, re.DOTALL)
    assert len(examples) >= 3
    rig.enrol()
    for example in examples:
        (rig.home(2) / "node.toml").write_text(example)
        assert b"for a full frame" in rig.run("check", "--settings", rig.home(2) / "node.toml")
