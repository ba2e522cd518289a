"""Plays the scripts of mended bugs on real processes, and their seeds. All must pass."""

import pytest
from listing import BINARY, listed
from playing import play, play_script


@pytest.mark.parametrize("line", listed("fixed.txt"))
def test_real_processes_do_right(line):
    play_script(line)


@pytest.mark.parametrize("line", listed("scripts.txt"))
def test_a_broken_binary_does_not_pass_for_an_open_bug(line):
    with pytest.raises(AssertionError):
        play_script(line, "/bin/false")


@pytest.mark.parametrize("seed", [1999500987, 10400001238, 11000001719, 11000002096, 11000700902])
def test_a_seed_that_once_failed_passes(seed):
    done = play(BINARY, "sim", "--replay", seed)
    assert done.returncode == 0, done.stdout + done.stderr
