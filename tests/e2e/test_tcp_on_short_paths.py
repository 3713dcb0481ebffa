"""Our TCP against a VM guest's, where round trips are shorter than a tick or packets are reordered."""

import subprocess
import sys

import pytest

from harness import ROOT


@pytest.mark.parametrize(
    "case",
    [
        "data-centre 20 µs, 0.1% loss",
        "data-centre 60 µs, 0.1% loss",
        "data-centre 200 µs, 30 KB queue",
        "reordering 200 µs, 5000 KB, 10%",
        "reordering 10000 µs, 1000 KB, 10%",
    ],
)
def test_a_transfer_takes_within_a_tenth_of_linuxs_time(case):
    command = [sys.executable, ROOT / "benchmarks/accuracy/compare.py", "--seeds", "2", "--jobs", "2", case]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count("±") == 2
