"""A checkpoint never takes a page for a twin that was crafted to have its XXH3 sums."""

import signal

from support.harness import wait_for
from support.small_programs import c_source, compile_c
from support.twins import twins


def test_twins_in_one_process_and_in_a_fork_come_through_a_restore(simclock):
    (simclock.folder / "twins").write_bytes(b"".join(twins(4096)))
    program = compile_c(simclock, c_source("memory/twin_pages.c"))
    scenario = {"duration": "9s", "guests": {"g": {"run": str(program), "files": ["twins"]}}}
    with simclock.held_at(1):
        run = simclock.start(scenario, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] == 1e9 for line in run.progress), "the checkpoint")
        run.process.send_signal(signal.SIGINT)
        run.wait(1)
    assert run.summary["checkpoint_ns"] == 1e9
    assert simclock.start_resume(run.dir).wait().stdout("g") == "1 1 1\n" * 2
