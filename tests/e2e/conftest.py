"""Fixtures that run the real program. `simclock.run(scenario)` is what most tests need."""

import os
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from support.harness import SIMCLOCK, Simclock
from support.rig import Rig
from support.watched_rig import WatchedRig

FAILED = pytest.StashKey[bool]()

# A shell starts a job in the background with SIGINT ignored, as `nohup` does with SIGHUP, and the commands under test
# would inherit that. A handler ends at an exec, so xdist's workers need none, and they may load this on another thread.
if threading.current_thread() is threading.main_thread():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: None)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    # pytest reports an expected failure as skipped too.
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI"):
        report.outcome, report.longrepr = "failed", f"CI must run every test: {report.longrepr}"
    if report.failed:
        item.stash[FAILED] = True


@pytest.fixture(autouse=True)
def keep_only_failed_tests_files(request, tmp_path):
    yield
    if FAILED not in request.node.stash:
        # Guests leave folders that their owner may not list, and trees too deep for shutil.
        subprocess.run(["chmod", "-Rf", "u+rwx", tmp_path])
        subprocess.run(["rm", "-rf", tmp_path], check=True)


@pytest.fixture(autouse=True)
def work_in_the_tests_own_folder(monkeypatch, tmp_path):
    """Tests run side by side, so a relative path must not lead into the folder that pytest was started in."""
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def simclock(tmp_path):
    tool = Simclock(tmp_path)
    yield tool
    tool.end_all()
    assert not tool.unexplained_recoveries()
    assert not tool.unexpected_repairs()


@pytest.fixture
def shared():
    """A folder that guests see, which they do not in /tmp."""
    folder = Path(tempfile.mkdtemp(prefix=".simclock-test-", dir=Path.home()))
    (folder / "data").write_text("sound\n")
    yield folder
    shutil.rmtree(folder)


@pytest.fixture(scope="session")
def vm_kernel():
    subprocess.run([SIMCLOCK, "build-vm-kernel"], check=True, stdout=subprocess.DEVNULL)


@pytest.fixture
def make_rig(simclock):
    """make_rig(3) gives three agents, as on machines of their own."""
    rigs = []

    def make(hosts):
        rigs.append(Rig(simclock, hosts))
        return rigs[-1]

    yield make
    for rig in rigs:
        rig.close()


@pytest.fixture
def watched_rig(simclock):
    """Like make_rig, and gathers evidence for the checker."""
    rigs = []

    def make(hosts, sync_microseconds):
        rigs.append(WatchedRig(simclock, hosts, sync_microseconds))
        return rigs[-1]

    yield make
    for rig in rigs:
        rig.close()
