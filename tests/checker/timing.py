"""The promises about clocks and packets. Each check yields what is wrong."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from .evidence import MONOTONIC_START
from .tapes import INTERVAL
from .topology import Topology

UDP = 17
UDP_HEADERS = 28
# What queues on an idle path and a few system calls may add.
SLACK = 10_000
# A ticker shares its guest's core, in slices of 50 µs.
SHARED_CORE_SLACK = 150_000
# The most that a probe leaves between datagrams, and so how far its log may end before what is shown.
PROBE_PERIOD = 4_000_000
TICK = 20_000_000


def voices(evidence):
    for name, lines in evidence.lines.items():
        by_voice = defaultdict(list)
        for line in lines:
            by_voice[line.voice].append(line)
        yield from ((f"{name} ({voice})", its_lines) for voice, its_lines in by_voice.items())


def clocks_never_go_back(evidence):
    for who, lines in voices(evidence):
        for one, later in pairwise(lines):
            if later.clock <= one.clock or later.realtime <= one.realtime:
                yield f"{who} logged {one} and then {later}"


def clocks_stay_within_horizons(evidence):
    if evidence.run["trace"] != "full":
        return
    for name, lines in evidence.lines.items():
        grants = sorted(evidence.grants[name])
        yield from (
            f"{name} read {it.latest_read} in a grant up to {it.horizon}"
            for it in grants
            if it.latest_read > it.horizon
        )
        # Grants that end below a reading cannot hold it, so the next one must own up to it.
        horizons = [grant.horizon for grant in grants]
        latest_reads = list(accumulate((grant.latest_read for grant in grants), max))
        for line in lines:
            at = bisect_left(latest_reads, line.realtime)
            if at == len(grants) or horizons[at] - line.realtime > INTERVAL + evidence.window:
                yield f"{name} read {line.realtime}, and no grant of that time allows it"


def packets_are_on_time(evidence):
    """By the records, for every packet."""
    lateness = evidence.summary["lateness_ns"]
    if not 0 <= lateness["min"] <= lateness["max"] <= evidence.window:
        yield f"the summary's lateness is {lateness}"
    if evidence.is_witness:
        topology = Topology(evidence.run, evidence.network)
        for packet in evidence.packets:
            if packet.arrival is None:
                continue
            if packet.arrival - packet.sent < topology.idle_time(packet.source, packet.destination, packet.size):
                yield f"{packet} is faster than its path"
            if not 0 <= packet.delivered - packet.arrival <= evidence.window:
                yield f"{packet} was delivered outside the window"


def datagrams(evidence):
    """For each datagram: the probes' numbers, its sender's line, and its receiver's line or None."""
    for name, line in evidence.said("next"):
        receiver = line.values[0]
        got = {line.values[0]: line for line in evidence.lines[receiver] if line.what == "got"}
        for sent in evidence.lines[name]:
            if sent.what == "sent":
                yield evidence.names.index(name), evidence.names.index(receiver), sent, got.get(sent.values[0])


def guests_measure_the_topology(evidence):
    """By the guests' own clocks."""
    if not evidence.is_witness:
        return
    topology = Topology(evidence.run, evidence.network)
    for source, destination, sent, got in datagrams(evidence):
        number, size, before, _ = sent.values
        idle = topology.idle_time(source, destination, size + UDP_HEADERS)
        if got and not idle <= (took := got.clock - before + MONOTONIC_START) <= idle + evidence.window + SLACK:
            yield f"datagram {number} of {evidence.names[source]} took {took} ns on a path of {idle} ns"
    served = {(name, *it.values[:2]): it for name, it in [*evidence.unshown("served"), *evidence.said("served")]}
    for what, sign in (("asked", 1), ("answered", -1)):
        for name, line in [*evidence.said(what), *evidence.unshown(what)]:
            server, number, _ = line.values
            least = topology.idle_time(evidence.names.index(name), evidence.names.index(f"server{server}"), 0)
            other = served.get((f"server{server}", int(name.removeprefix("client")), number))
            if other and sign * (other.clock - line.clock) < least:
                yield f"{name} {what} {number} at {line.clock}, and server{server} served it at {other.clock}"


def records_match_what_guests_saw(evidence):
    recorded = defaultdict(list)
    for packet in evidence.packets:
        if packet.protocol == UDP:
            recorded[packet.source].append(packet)
    for packets in recorded.values():
        packets.sort(key=lambda packet: packet.sent)
    for source, destination, sent, got in datagrams(evidence):
        number, size, before, _ = sent.values
        which = f"datagram {number} of {evidence.names[source]}"
        packet = recorded[source][number] if number < len(recorded[source]) else None
        if not packet or (packet.destination, packet.size) != (destination, size + UDP_HEADERS):
            yield f"{which} is recorded as {packet}"
        elif not before - MONOTONIC_START <= packet.sent <= sent.clock:
            yield f"{which} was sent just before {sent.clock}, but is recorded as {packet}"
        elif got and (
            packet.delivered is None or got.values[1] != size or not 0 <= got.clock - packet.delivered <= SLACK
        ):
            yield f"{which} is recorded as {packet}, but its receiver logged {got}"
        elif not got and packet.delivered is not None and packet.delivered < evidence.shown_until - SLACK:
            yield f"{which} is recorded as {packet}, but its receiver logged nothing"


def guests_perceive_no_gap(evidence):
    for what, slack, period in (("sent", SLACK, PROBE_PERIOD), ("woke", SHARED_CORE_SLACK, TICK)):
        last = {name: 0 for name in evidence.lines if name.startswith("probe" if what == "sent" else "client")}
        for name, line in evidence.said(what):
            last[name] = line.clock
            if not 0 <= (late := line.clock + MONOTONIC_START - line.values[-1]) <= slack:
                yield f"a timer of {name} fired {late} ns after its time, at {line.clock}"
        for name, clock in last.items():
            if evidence.shown_until - clock > period + slack:
                yield f"{name} fell silent at {clock}, but the run is shown until {evidence.shown_until}"
    for who, lines in voices(evidence):
        yield from (
            f"the clocks of {who} part in {it}" for it in lines if not 0 < it.realtime - it.clock <= SHARED_CORE_SLACK
        )


def time_stops_while_a_host_is_silent(evidence):
    segments = evidence.library.segments
    for silence in evidence.silences:
        if (moved := silence.last["virtual_ns"] - silence.first["virtual_ns"]) > INTERVAL:
            yield f"virtual time went on for {moved} ns while {silence.host} was silent"
        first, last = (
            max((segments[one].until for one in held), default=0) for held in (silence.first_held, silence.last_held)
        )
        # A worker may lead the silent one by an interval, and its last segment may have been on its way.
        if last > max(first, silence.last["virtual_ns"]) + 3 * INTERVAL:
            yield f"the other hosts recorded from {first} to {last} while {silence.host} was silent"
