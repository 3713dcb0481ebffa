"""An agent that is short of threads or descriptors refuses work, says why, and goes on once it has them again."""

import subprocess

import pytest

from support.harness import BUILD, flags

SCENARIO = {
    "duration": "2s",
    "guests": {"g": {"keep": "none", "cpu": "free", "run": ["sh", "-c", "seq 9000 >f; sleep 1; echo done"]}},
}
CAUSES = {"threads": "it cannot start another thread", "descriptors": "Too many open files"}


def start_agent(simclock, key, log, kind, first, **keywords):
    library = BUILD / "tests/checker/libshortage.so"
    assert library.exists()
    simclock("keygen", key)
    words = ["agent", *flags(dict(listen="127.0.0.1:0", data=simclock.fresh_path("data"), key_file=key))]
    wrapper = ["env", f"LD_PRELOAD={library}", f"SHORTAGE={kind} {first} {10**9}", f"SHORTAGE_LOG={log}"]
    return simclock.spawn(words, wrapper, stdout=subprocess.PIPE, **keywords)


class ShortAgent:
    """From `begin` on, its call number `first` for one of these fails, and so do all later ones."""

    def __init__(self, simclock, kind, first):
        self._log, key = simclock.fresh_path("shortage"), simclock.fresh_path("key")
        self.process = start_agent(simclock, key, self._log, kind, first)
        address = self.process.stdout.readline().split()[-1].decode()
        self.cluster = simclock.scenario_file({"key_file": str(key), "hosts": [address]})
        # It has then started all the threads that it keeps.
        self.first_run = simclock.run(SCENARIO, cluster=self.cluster, cores=1)

    def begin(self):
        self._log.touch()

    def end(self):
        assert self._log.read_text()
        self._log.unlink()


@pytest.mark.parametrize(
    "kind, first",
    [*(("threads", first) for first in (0, 1, 2, 3, 6, 9)), *(("descriptors", first) for first in (0, 50, 100))],
)
def test_it_names_what_it_lacks_and_serves_the_next_run(simclock, kind, first):
    agent = ShortAgent(simclock, kind, first)
    agent.begin()
    refused = simclock.start(SCENARIO, cluster=agent.cluster, cores=1, host_timeout="500ms").wait(status=None)
    assert refused.status in (1, 2) and CAUSES[kind] in refused.said and "its disk" not in refused.said
    agent.end()
    assert simclock.run(SCENARIO, cluster=agent.cluster, cores=1).digest == agent.first_run.digest


def test_it_does_not_abort_if_it_has_no_thread_for_a_drain(simclock):
    agent = ShortAgent(simclock, "threads", 0)
    agent.begin()
    agent.process.terminate()
    assert agent.process.wait(timeout=60) in (0, 1)
    agent.end()


@pytest.mark.parametrize("first", [0, 1, 2])
def test_it_names_what_it_lacks_if_it_cannot_start(simclock, first):
    log = simclock.fresh_path("shortage")
    log.touch()
    agent = start_agent(simclock, simclock.fresh_path("key"), log, "threads", first, stderr=subprocess.PIPE)
    _, said = agent.communicate(timeout=60)
    assert agent.returncode == 1 and CAUSES["threads"] in said.decode()
