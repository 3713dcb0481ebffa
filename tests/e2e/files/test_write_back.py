"""What `disk.writeback` saves."""


import pytest

from support.open_bugs import output_of


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind, kill", [("process", "33s"), ("vm", "45s"), ("vm", "33s")])
def test_a_write_that_is_older_than_a_writeback_of_30_s_survives_a_kill(simclock, kind, kill):
    process = {"command": ["sh", "-c", "cat file; echo kept >>file; sleep 99"], "expect": "running"}
    guest = {"kind": kind, "disk": {"writeback": "30s"}, "run": [process]}
    assert output_of(simclock, guest, events=[{"at": kill, "kill": "a", "for": "1s"}]) == "kept"
