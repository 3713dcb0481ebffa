"""Scenarios for programs/files/stalled_victims.py."""

import json
import runpy

from support.harness import PROGRAMS

PROGRAM = PROGRAMS / "files/stalled_victims.py"
_NAMES = runpy.run_path(PROGRAM)
CALLS, LAST_CALLS, PERIOD = list(_NAMES["CALLS"]), list(_NAMES["LAST_CALLS"]), _NAMES["PERIOD"]
ENDINGS = [*_NAMES["OWN_ENDINGS"], *_NAMES["SIGNALS"]]
KINDS = ["vm", "process"]


def is_comparable(ending, call):
    """Linux gives a ring's sync to a thread of its own, which must stop too. A process guest has no such thread."""
    return (ending, call) != ("stop", "ring-sync")


def trial(ending, *calls):
    """A call is a name, or that with the number of its file."""
    return {"calls": [[call, 0] if isinstance(call, str) else call for call in calls], "ending": ending}


def stalls(trials, kinds=KINDS, cpu="free"):
    """Each request that is made in a trial's first 7 s takes 10 s."""
    run = ["/usr/bin/python3", "victims.py", json.dumps(trials)]
    guests = {kind: {"kind": kind, "cpu": cpu, "run": run, "files": {"victims.py": str(PROGRAM)}} for kind in kinds}
    stall = {"guest": kinds, "set": {"disk": {"latency": "10s"}}, "for": "4500ms"}
    events = [{"at": f"{number * PERIOD + 2.5}s", **stall} for number in range(len(trials))]
    return {"duration": f"{len(trials) * PERIOD}s", "guests": guests, "events": events}


def seen_by(run, kind):
    assert run.stderr(kind) == ""
    return [json.loads(line) for line in run.stdout(kind).splitlines()]
