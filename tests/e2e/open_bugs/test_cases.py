"""Each program in cases/ shows one open bug, which its first comment describes.

A case exits with 0 if simclock is right, with 1 if the bug shows, and with 2 if it could not be set up. With the
argument `control` it leaves the trigger out, and so exits with 0.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.harness import PATIENCE, SIMCLOCK, signal_family
from support.open_bugs import open_bug
from support.open_cases import CASES_OF

CASES = Path(__file__).resolve().parent / "cases"
# Cases with agents wait for wall time, and the other depends on where a guest's kernel allocates its memory.
UNSTEADY = ("hosts/", "limits/", "guests/emptied-disk-joins-a-folder-to-an-old-mount")
UNSTEADY_PATIENCE = 45


def expected_failure(issue, case):
    if case.startswith(UNSTEADY):
        return pytest.param(case, UNSTEADY_PATIENCE, marks=pytest.mark.xfail(strict=False, reason=issue), id=case)
    return pytest.param(case, PATIENCE, marks=open_bug(issue), id=case)


def run_case(case, folder, patience):
    environment = {**os.environ, "SIMCLOCK": str(SIMCLOCK), "TMPDIR": str(folder)}
    with open(folder / "said", "w") as said:
        process = subprocess.Popen(
            [sys.executable, "-B", CASES / case], stdin=subprocess.DEVNULL, stdout=said, stderr=said, env=environment
        )
    try:
        process.wait(patience)
    finally:
        if process.poll() is None:
            # Stopped first, so that it starts nothing more.
            process.send_signal(signal.SIGSTOP)
            signal_family(process.pid, signal.SIGKILL)
            process.wait()
    return process.returncode, (folder / "said").read_text(errors="replace")


@pytest.mark.parametrize(
    "case, patience", [expected_failure(issue, case) for issue, cases in CASES_OF.items() for case in cases]
)
def test_the_case_is_right(vm_kernel, tmp_path, case, patience):
    status, said = run_case(case, tmp_path, patience)
    # Python exits with 1 after an exception too.
    if status not in (0, 1) or "Traceback (most recent call last)" in said:
        pytest.fail(f"the case could not be set up: {said}")
    assert status == 0, said


def test_every_case_is_listed_once():
    found = [str(path.relative_to(CASES)) for path in CASES.glob("*/*") if path.is_file() and not path.suffix]
    assert sorted(found) == sorted(case for cases in CASES_OF.values() for case in cases)
