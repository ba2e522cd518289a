"""Plays the scripts of mended bugs on real processes, and their seeds. All must pass."""

import csv

import pytest
from listing import BINARY, ROOT, at_timings, listed, seed_at_timings
from playing import play, play_script


@pytest.mark.parametrize("line", listed("fixed.txt"))
def test_real_processes_do_right(line):
    play_script(line)


@pytest.mark.parametrize("line", listed("scripts.txt"))
def test_a_broken_binary_does_not_pass_for_an_open_bug(line):
    with pytest.raises(AssertionError):
        play_script(line, "/bin/false")


@pytest.mark.parametrize(
    "seed",
    [
        1999500987,
        1999824794,
        5041000082,
        5060001885,
        10400001238,
        11000001719,
        11000002096,
        11000700902,
        20000103420,
    ],
)
def test_a_seed_that_once_failed_passes(seed):
    done = play(BINARY, "sim", "--replay", seed)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("case", sorted(ROOT.glob("tests/bugs/cases/rounds/*.jsonl")), ids=lambda it: it.stem)
def test_rounds_lose_nothing_at_any_timing(case, tmp_path):
    for varied in at_timings(case, range(20), tmp_path):
        done = play(BINARY, "sim", "--replay", varied)
        assert done.returncode == 0, done.stdout + done.stderr


def test_a_parked_drone_hands_on_readings_after_it_has_restarted(tmp_path):
    """A truck goes between post 1 and the drone, which stands beside sensor 4. It is away as the drone restarts."""
    visits = [(at, 1, 2) for at in range(0, 7200, 120)] + [(at, 2, 3) for at in range(60, 7200, 120)]
    files = {
        "workload.toml": "duration_s = 7200\n[radios.field]\nrate_bps = 2000000\ndelay_ms = 5\nmtu = 1200",
        "nodes.csv": "node,role,radios,storage_bytes\n"
        + "".join(f"{n},{role},field,4000000\n" for n, role in enumerate(["post", "truck", "drone", "sensor"], 1)),
        "contacts.csv": "start_s,end_s,a,b,radio,loss\n0,7200,3,4,field,0\n"
        + "".join(f"{at},{at + 30},{a},{b},field,0\n" for at, a, b in visits),
        "traffic.csv": "at_s,from,to,kind,bytes,lifetime_s,count,every_s\n335,4,1,reading,100,86400,5,2",
        "faults.csv": "at_s,node,fault,for_s,value\n380,3,kill,5,",
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    play(BINARY, "sim", tmp_path, "--out", tmp_path / "record")
    with (tmp_path / "record/events.csv").open() as file:
        events = [row["event"] for row in csv.DictReader(file)]
    assert (events.count("accepted"), events.count("delivered")) == (5, 5)


@pytest.mark.parametrize("seed", [5000002579, 5030001424, 5000900144, 5000901135, 5010000594])
def test_a_mesh_at_one_percent_drains_under_rounds(seed):
    done = play(BINARY, "sim", "--replay", seed)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize(
    "seed", [5000000311, 5000061687, 5000440227, 5000900353, 10000000196, 10000001080, 10023100162, 10900001030]
)
def test_a_seed_that_once_failed_on_modems_passes(seed):
    done = play(BINARY, "sim", "--replay", seed)
    assert done.returncode == 0, done.stdout + done.stderr


SATURATED = {
    "lost frames in bursts": 5000901299,
    "a frame that crosses a call": 5000100767,
    "a camp that starts together": 13400000006,
}


@pytest.mark.parametrize("seed", SATURATED.values(), ids=SATURATED)
def test_a_slow_modem_is_saturated_at_no_timing(seed, tmp_path):
    for varied in seed_at_timings(seed, range(10), tmp_path):
        said = play(BINARY, "sim", "--replay", varied).stdout
        assert "kept    No radio is busy" in said, said


@pytest.mark.parametrize("seed", [5060000394, 5060006133])
def test_a_sensor_finds_out_that_its_parent_has_given_up_before_its_hello(seed, tmp_path):
    for varied in seed_at_timings(seed, range(10), tmp_path):
        done = play(BINARY, "sim", "--replay", varied)
        assert done.returncode == 0, done.stdout + done.stderr
