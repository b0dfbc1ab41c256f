import os
import shutil

import pytest
from live_mesh import LiveMesh
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


@pytest.fixture
def make_mesh(emberline, tmp_path):
    """Provisions a mesh and starts its medium. Its nodes wait for start()."""
    meshes = []

    def make(consoles, relays, labels=None):
        meshes.append(LiveMesh(emberline, tmp_path, consoles, relays, labels=labels))
        meshes[-1].start_medium()
        return meshes[-1]

    yield make
    for made in meshes:
        made.close()


@pytest.fixture
def mesh(make_mesh):
    """Two consoles and five relays, running and ready for commands."""
    made = make_mesh(consoles=2, relays=5)
    made.start()
    return made


@pytest.fixture
def named_mesh(make_mesh):
    """The same, with names and zones."""
    made = make_mesh(consoles=2, relays=5, labels={1: "base,", 3: "Gate 3,North;gates", 4: "siren-4,north",
                                                   5: "siren-5,north", 6: "gate-6,gates"})
    made.start()
    return made


@pytest.fixture
def lone_console(make_mesh):
    """A running mesh of one node."""
    made = make_mesh(consoles=1, relays=0)
    made.start()
    return made.consoles[0]


@pytest.fixture
def stranded_console(make_mesh):
    """A console whose mesh is switched off, so that its commands stay queued."""
    console = make_mesh(consoles=1, relays=4).consoles[0]
    console.start()
    console.await_radio()
    return console


@pytest.fixture
def browser(tmp_path):
    """Headless Chromium, kept off the network."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "disable-dev-shm-usage", "window-size=1200,900",
                 f"user-data-dir={tmp_path / 'chromium'}"] + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
    yield driver
    driver.quit()
