"""A client that has met a planted bug never passes, whatever befalls it. Its twin passes if it was left alone.

The clients themselves are the oracle: each says on standard error that it has met the bug, which no check reads.
"""

import random

import pytest

from support.judging import SEEDS
from support.verdicts import checked, findings

pytestmark = pytest.mark.usefixtures("vm_kernel")
PAIRS_IN_A_RUN = 10
# Port 81 gives a wrong answer for 0.6 s, and port 80 never does.
SERVER = """
import select, socket, time
sound, broken = (socket.create_server(("", port), backlog=99) for port in (80, 81))
while True:
    for listener in select.select([sound, broken], [], [])[0]:
        with listener.accept()[0] as client:
            client.send(b"stale\\n" if listener is broken and 101.7 < time.monotonic() < 102.3 else b"fine\\n")
"""
# It reads six times, from 1 s to 3.5 s.
READER = """for n in 1 2 3 4 5 6; do
  read answer </dev/tcp/db/$1 || exit 1
  {record} || exit 1
  [ $answer = fine ] || {{ echo met >&2; {at_the_bug}; }}
  sleep 0.5
done"""
CHECKER = '#!/bin/sh\n! grep -r -a -q stale "$2/guests/$1/files"\n'
# How a reader records an answer, what it does at a wrong one, and what its script pipes it to.
STYLES = {
    "appends": ("echo $answer >>$2", "true", ""),
    "syncs each": ("echo $answer >>$2 && sync $2", "true", ""),
    "overwrites": ("{ grep -qs stale $2 || echo $answer 1<>$2; }", "true", ""),
    "renames": ("{ cat $2 2>/dev/null; echo $answer; } >$2.new && mv $2.new $2", "true", ""),
    "prints": ("echo $answer", "true", ""),
    "prints through a buffer": ("echo $answer", "true", "| sed ''"),
    "aborts": ("true", "kill -ABRT $$", "| cat"),
}


def draw_fault(draw, place):
    """Gives events for the guest NAME, and whether they leave a client alone."""
    ms = draw.randrange(1100, 6000)
    at, length = {"at": f"{ms}ms"}, {"for": f"{draw.randrange(100, 2000)}ms"}
    disk = draw.choice([{"errors": "100%"}, {"errors": "30%"}])

    def setting(values):
        return (
            at
            | length
            | {"guest": "NAME", "set": {"disks": {"data": values}} if place.startswith("further") else {"disk": values}}
        )

    def chore(script, delay=0):
        return {"at": f"{ms + delay}ms", "exec": "NAME", "command": ["sh", "-c", script], "expect": "any"}

    return draw.choice(
        [
            ([at | length | {"pause": "NAME"}], True),
            ([setting({"fsync": "300ms"})], True),
            ([chore("sync; echo >log")], True),
            ([at | {"kill": "NAME"}], False),
            ([at | length | {"kill": "NAME"}], False),
            ([at | length | {"crash": "NAME"}], False),
            ([at | {"kill": "NAME"}, {"at": f"{ms + 50}ms", "start": "NAME", "disk": "empty"}], False),
            ([at | {"signal": "NAME", "with": draw.choice(["TERM", "HUP", "CONT"])}], False),
            (
                [chore(f"kill -{draw.choice(['TERM', 'KILL'])} $(cat /dev/shm/{draw.choice(['script', 'reader'])})")],
                False,
            ),
            ([setting(disk), chore("sync", 50)], False),
            ([setting(disk), chore("sync", 50), chore("sync", 2100), {"at": f"{ms + 2200}ms", "kill": "NAME"}], False),
            ([at | {"corrupt": "NAME", "files": place, "bits": 40}], False),
        ]
    )


def draw_client(draw):
    """Gives it for the port PORT, its events, whether it reports in a file, and whether it is left alone."""
    style = draw.choice(list(STYLES))
    record, at_the_bug, pipe = STYLES[style]
    place = draw.choice(["history", "volume/history", "further/history"])
    # A `done` line speaks for earlier lives too, so it is not for a client that holds its report back.
    has_done = "buffer" not in style and draw.random() < 0.6
    script = (
        f'echo $$ >/dev/shm/script; trap "exit 0" TERM HUP CONT; bash -c "$0" reader PORT {place} {pipe}'
        + (" || exit 1; " if not pipe else "; ")
        + draw.choice(["", "sync; "])
        + draw.choice(["echo over", "echo over >&2"])
    )
    reader = "echo $$ >/dev/shm/reader; " + READER.format(record=record, at_the_bug=at_the_bug)
    kind, failed_sync = draw.choice([("process", "clean"), ("process", "dirty"), ("vm", "clean")])
    disk = {"failed_sync": failed_sync, "crash": draw.choice(["ext4", "torn"])}
    client = {
        "run": ["sh", "-c", script, reader],
        "kind": kind,
        "start": "1s",
        "expect": "warn",
        "disk": disk,
    }
    client |= {"done": "^over$"} if has_done else {}
    client |= (
        {"mounts": {"/home/guest/volume": {"empty": True, "volume": "kept"}}} if place.startswith("volume") else {}
    )
    client |= {"disks": {"data": disk | {"at": "/home/guest/further"}}} if place.startswith("further") else {}
    client |= draw.choice([{}, {"keep": "all"}, {"keep": [place]}])
    faults = [draw_fault(draw, place) for _ in range(draw.choice([0, 1, 1, 1, 2]))]
    return client, [each for events, _ in faults for each in events], "$2" in record, all(alone for _, alone in faults)


def filled(value, word, text):
    if isinstance(value, dict):
        return {key: filled(each, word, text) for key, each in value.items()}
    if isinstance(value, list):
        return [filled(each, word, text) for each in value]
    return value.replace(word, text) if isinstance(value, str) else value


@pytest.mark.parametrize("seed", [4 * seed + more for seed in SEEDS for more in range(4)])
def test_a_planted_bug_never_passes_and_its_twin_does_if_left_alone(simclock, seed):
    draw = random.Random(seed)
    (simclock.folder / "checker").write_text(CHECKER)
    (simclock.folder / "checker").chmod(0o755)
    scenario = checked({"db": {"run": ["/usr/bin/python3", "-BS", "-c", SERVER], "expect": "running"}})
    scenario |= {"duration": "16s", "metrics": {}, "checks": {}}
    drawn = {}
    for pair in range(PAIRS_IN_A_RUN):
        client, events, has_file, is_left_alone = draw_client(draw)
        for name, port in (f"sound{pair}", "80"), (f"broken{pair}", "81"):
            drawn[name] = client, events, is_left_alone
            scenario["guests"][name] = filled(client, "PORT", port)
            scenario["events"] += filled(events, "NAME", name)
            scenario["metrics"][name] = {"from": name, "match": "stale", "reduce": "count"}
            check = {"command": f"./checker {name}"} if has_file else {"metric": name, "at_most": 0}
            scenario["checks"][name] = check | {"from": name}
    found = findings(simclock, scenario, out=simclock.folder / "out")
    met = [name for name in drawn if "met\n" in (simclock.folder / "out/guests" / name / "stderr").read_text()]
    assert met and all(name.startswith("broken") for name in met)
    for name, (client, events, is_left_alone) in drawn.items():
        assert name not in met or not found[name].startswith("passed"), (name, client, events)
        if name.startswith("sound"):
            assert found[name].startswith("passed" if is_left_alone else ("passed", "inconclusive")), (
                name,
                client,
                events,
            )


# It listens, and the planted bug ends it soon after each start from the given one on.
STORE = """
import os, socket, sys, time
with open("starts", "a") as starts:
    is_broken = sys.argv[1] == "81" and starts.write(".") and starts.tell() >= {first_bad_start}
os.sync()
listener = {listens_first} and socket.create_server(("", 8000))
if is_broken:
    time.sleep({lasts}), print("met", file=sys.stderr, flush=True), {ends}
listener = listener or socket.create_server(("", 8000))
time.sleep(99)
"""


def draw_server(draw):
    """Gives it for the port PORT, and its events."""
    outage = draw.choice([None, "kill", "crash"])
    first_bad_start, listens_first = draw.choice([1, 2]) if outage else 1, draw.random() < 0.5
    # An exit with 1 tells nothing of a command that has never listened.
    endings = ["os.abort()", "os.kill(os.getpid(), 15)"] + ["os._exit(1)"] * 2 * (listens_first or first_bad_start > 1)
    store = STORE.format(
        first_bad_start=first_bad_start, listens_first=listens_first, lasts=draw.random(), ends=draw.choice(endings)
    )
    command = draw.choice(["%s", "timeout 99 %s", "%s | cat", "(%s; true)"]) % '/usr/bin/python3 -BS -c "$0" PORT'
    script = draw.choice(
        ["%s; sleep 99", "%s & sleep 99", "while :; do %s; sleep 0.2; done", "false; %s; exec sleep 99"]
    )
    server = {"run": ["sh", "-c", script % command, store], "kind": draw.choice(["process", "vm"]), "expect": "running"}
    return server, [{"at": f"{draw.randrange(1500, 4000)}ms", outage: "NAME", "for": "500ms"}] if outage else []


@pytest.mark.parametrize("seed", [4 * seed + more for seed in SEEDS for more in range(4)])
def test_a_wrapped_server_with_a_planted_bug_never_passes_and_its_twin_does(simclock, seed):
    server, events = draw_server(random.Random(seed))
    for port, outcome in ("80", "passed"), ("81", "inconclusive: the server"):
        guests = {"db": filled(server, "PORT", port), "c": {"run": "true"}}
        out = simclock.folder / port
        found = findings(simclock, checked(guests, *filled(events, "NAME", "db")), out=out)["safe"]
        assert ("met\n" in (out / "guests/db/stderr").read_text()) == (port == "81")
        assert found.startswith(outcome), (server, events)
