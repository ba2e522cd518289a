"""Plays the scripts of mended bugs on real processes. All must pass."""

import pytest
from listing import listed
from playing import play_script


@pytest.mark.parametrize("line", listed("fixed.txt"))
def test_real_processes_do_right(line):
    play_script(line)


@pytest.mark.parametrize("line", listed("scripts.txt"))
def test_a_broken_binary_does_not_pass_for_an_open_bug(line):
    with pytest.raises(AssertionError):
        play_script(line, "/bin/false")
