"""The promises about what is saved, shown and left behind. Each check yields what is wrong."""

from collections import Counter
from itertools import pairwise

from .timing import voices

STREAMS = ("stdout", "stderr")
EXIT_STATUSES = {"completed": 0, "failed": 1, "interrupted": 1}


def shortfall(evidence, held, claim):
    reach = evidence.library.reach(held)
    for guest, needed in enumerate(evidence.needed_for(claim)):
        if reach[guest] < needed:
            return f"the records of {evidence.names[guest]} reach {reach[guest]} and not {needed}"
    return None


def time_of_last_shown(evidence, shown):
    """Showing output is a claim too. `shown` is the size and hash of each stdout."""
    latest = -1
    for name, (size, _) in shown.items():
        for output in evidence.outputs[name]:
            if size > 0 and output.stream == 0:
                size, latest = size - len(output.text), max(latest, output.time)
    return latest


def saved_survives_any_one_host(evidence):
    for glimpse in evidence.glimpses:
        claim = max(glimpse.claim, time_of_last_shown(evidence, glimpse.shown) + 1)
        for hosts in [*([host] for host in glimpse.disks), *evidence.may_fail_together]:
            others = set().union(*(held for host, held in glimpse.disks.items() if host not in hosts))
            if missing := shortfall(evidence, others, claim):
                lost = " and ".join(map(str, hosts))
                yield f"{glimpse.when}, {glimpse.claim} was called saved and {claim} shown; without {lost}, {missing}"


def results_hold_what_is_saved(evidence):
    saved = evidence.summary["saved_until_ns"]
    if evidence.summary["status"] == "running":
        return
    if evidence.progress and saved < evidence.progress[-1]["saved_until_ns"]:
        yield f"the summary's saved_until_ns is {saved}, below that of progress.jsonl"
    if missing := shortfall(evidence, evidence.gathered, evidence.claim):
        yield f"in the results folder, {missing}"


def output_is_shown_once(evidence):
    for who, lines in voices(evidence):
        if wrong := [(at, line) for at, line in enumerate(lines) if line.number != at]:
            yield f"line {wrong[0][0]} of {who} is {wrong[0][1]}"
    for name in evidence.names:
        for number, stream in enumerate(STREAMS):
            outputs = [output for output in evidence.outputs[name] if output.stream == number]
            saved = b"".join(it.text for it in outputs if evidence.completed or it.time < evidence.shown_until)
            shown = evidence.files.get(f"{name}/{stream}", b"")
            # A coordinator that was killed may have shown more than its last summary says.
            if shown != saved and evidence.summary["status"] != "running":
                yield f"{name}/{stream} has {len(shown)} bytes, which are not the {len(saved)} that were saved"
            elif not b"".join(output.text for output in outputs).startswith(shown):
                yield f"{name}/{stream} is not how its records begin"


def nothing_shown_is_taken_back(evidence):
    if evidence.summary["status"] == "running":
        return
    for glimpse in evidence.glimpses:
        for name, (size, digest) in glimpse.shown.items():
            if hash(evidence.files.get(f"{name}/stdout", b"")[:size]) != digest:
                yield f"{glimpse.when}, {name}/stdout had {size} bytes with which it does not begin now"


def repeats_are_equal(evidence):
    for (guest, interval), (first, *repeats) in evidence.versions.items():
        if any((Counter(it.packets), it.outputs) != (Counter(first.packets), first.outputs) for it in repeats):
            yield f"interval {interval} of {evidence.names[guest]} was recorded in two different ways"
    if abridged := evidence.library.hashes(are_abridged=True):
        whole = evidence.library.hashes(are_abridged=False)
        for (guest, interval), repeats in abridged.items():
            if any(repeat not in whole[guest, interval] for repeat in repeats):
                yield f"interval {interval} of {evidence.names[guest]} was abridged, and no whole record is like it"


def requests_are_served_once(evidence):
    served = {(name, *line.values[:2]): line.values[2:] for name, line in evidence.said("served")}
    recorded = {(name, *line.values[:2]): line.values[2:] for name, line in evidence.unshown("served")} | served
    asked = {}
    for name, line in [*evidence.said("asked"), *evidence.unshown("asked"), *evidence.said("answered")]:
        server, number, size = line.values
        key = f"server{server}", int(name.removeprefix("client")), number
        if line.what == "asked":
            asked[key] = size
        elif recorded.get(key) != [asked.get(key), size]:
            yield f"{name} logged {line}, but its server logged {recorded.get(key)}"
    for key, (size, _) in served.items():
        if asked.get(key) != size:
            yield f"{key} was served with {size} bytes, but asked with {asked.get(key)}"
    if evidence.completed:
        for name in {name for name, *_ in served}:
            ledger = Counter(
                tuple(map(int, row.split())) for row in evidence.files.get(f"{name}/files/ledger", b"").splitlines()
            )
            logged = {key[1:] for key in served if key[0] == name}
            # The run may end between a request's row and its line.
            if (
                set(ledger.values()) != {1}
                or logged - ledger.keys()
                or any((name, *row) not in asked for row in ledger)
            ):
                yield f"the ledger of {name} does not list each request once"


def progress_is_honest(evidence):
    for key in ("wall_seconds", "virtual_ns", "saved_until_ns", "packets"):
        for one, later in pairwise(line[key] for line in evidence.progress):
            if later < one:
                yield f"{key} went from {one} to {later}"
    yield from (
        f"more is saved than has happened: {it}" for it in evidence.progress if it["saved_until_ns"] > it["virtual_ns"]
    )
    if evidence.is_witness and evidence.summary["status"] != "running":
        sent = sum(packet.sent < evidence.shown_until or evidence.completed for packet in evidence.packets)
        if evidence.summary["packets"]["sent"] != sent:
            yield f"the summary counts {evidence.summary['packets']['sent']} packets, and the records {sent}"


def the_ending_is_explained(evidence):
    status, reason = evidence.summary["status"], evidence.summary["reason"]
    if (
        evidence.exit_status is not None
        and evidence.exit_status >= 0
        and EXIT_STATUSES.get(status) != evidence.exit_status
    ):
        yield f"the command ended with {evidence.exit_status}, and the summary says {status}"
    if status == "failed" and not reason.strip():
        yield "the run failed without a reason"
    if evidence.completed and evidence.is_witness and evidence.shown_until != evidence.run["duration_ns"]:
        yield f"the run completed at {evidence.shown_until}, before its duration"
    yield from (
        f"it went forward by recovering: {it}"
        for it in evidence.summary["recoveries"]
        if it["resumed_from_ns"] > it["at_ns"]
    )


def faults_change_no_result(evidence):
    if not (reference := evidence.reference):
        return
    if evidence.completed and evidence.summary["digest"] != reference.summary["digest"]:
        yield f"the digest is {evidence.summary['digest']}, and without faults {reference.summary['digest']}"
    for name in sorted(evidence.files.keys() | reference.files.keys()):
        ours, theirs = evidence.files.get(name), reference.files.get(name)
        if not (ours == theirs or not evidence.completed and (theirs or b"").startswith(ours or b"")):
            yield f"guests/{name} differs from the run without faults"


def no_process_is_left(evidence):
    yield from (f"{process} is still there" for process in evidence.leftovers)
