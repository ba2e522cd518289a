"""The fixtures that all tests on real nodes share. pytest.ini loads them."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright
from rig import PATIENCE_S, Rig

QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]

os.environ["EMBERMESH_VOLATILE"] = "1"  # The temporary folder may be a tmpfs.
expect.set_options(timeout=PATIENCE_S * 1000)
AGREE = """new MutationObserver(() => {
  if (!window.leavesQuestionsOpen) document.querySelector("#question:not([hidden]) #question-yes")?.click();
}).observe(document, { subtree: true, attributeFilter: ["hidden"] })"""


@pytest.fixture
def page():
    chromium = shutil.which("chromium")
    assert chromium, "install chromium"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium, args=QUIET).new_page(has_touch=True)
        page.set_default_timeout(PATIENCE_S * 1000)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("dialog", lambda dialog: (errors.append(f"a box stops the page: {dialog.message}"), dialog.accept()))
        page.add_init_script(AGREE)
        yield page
        assert errors == []


def build_of(commit):
    return subprocess.check_output([Path(__file__).parents[1] / ".ci/released", commit], text=True).strip()


@pytest.fixture(scope="session")
def last_release():
    return build_of("c1793a84")


@pytest.fixture(scope="session")
def release_0_6():
    return build_of("34784444")


@pytest.fixture(scope="session")
def release_0_5():
    return build_of("8c097293")


@pytest.fixture
def rig():
    # Not pytest's own folder, whose path can be too long for a socket.
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(Path(folder))
        yield rig
        rig.close()
