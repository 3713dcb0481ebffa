"""The promise about packets that come to a guest that the scenario has killed or paused."""

from collections import Counter, namedtuple

from .decisions import events_that_happen
from .tapes import INTERVAL, NEVER, Chapter

RING = 1024
UNDOES = {"start": "kill", "resume": "pause"}
# `kind` is the fate of what it loses. `resumed` says whether the guest went on from it with what its NIC held.
Outage = namedtuple("Outage", "kind start end resumed")


def outages_of(events):
    outages, kind, start, holds = [], None, 0, {"kill": Counter(), "pause": Counter()}
    for event in events:
        if event["kind"] in UNDOES:
            hold = UNDOES[event["kind"]]
            holds[hold] = holds[hold] - Counter([event.get("value")]) if event.get("ends_one") else Counter()
        else:
            holds.setdefault(event["kind"], Counter())[event.get("value")] += 1
        if (now := "guest_off" if holds["kill"] else "guest_paused" if holds["pause"] else None) != kind:
            outages += [Outage(kind, start, event["at_ns"], event["kind"] == "resume")] if kind else []
            kind, start = now, event["at_ns"]
    return outages + ([Outage(kind, start, NEVER, False)] if kind else [])


def kept_packets_are_counted(evidence, chapters, kept):
    """A packet that a NIC keeps is recorded as delivered, and only these counts take that back."""
    end = evidence.shown_until
    more, lost = Counter(), Counter()
    for packet, outage in kept:
        if packet.delivered < end:
            more[packet.destination, packet.delivered // INTERVAL] += 1
        if outage.end < end:
            more[packet.destination, outage.end // INTERVAL] -= 1
            lost[packet.destination, outage.end // INTERVAL] += not outage.resumed
    for guest, interval in sorted({*more, *chapters}):
        due = more[guest, interval], lost[guest, interval]
        versions = chapters.get((guest, interval), [Chapter()])
        counted = tuple(versions[0].kept[0]) if versions[0].kept else (0, 0)
        if counted != due and interval * INTERVAL < end:
            yield f"{evidence.names[guest]} is said to keep and lose {counted} packets in interval {interval}, not {due}"


def guests_lose_what_their_events_say(evidence):
    outages = [outages_of(events) for events in events_that_happen(evidence)]
    if evidence.run["trace"] == "off" or not (any(outages) or evidence.is_witness):
        return
    chapters = evidence.versions if evidence.is_witness else evidence.library.chapters(with_packets=True)
    held, kept, overflowed = Counter(), [], set()
    for packet in (packet for versions in chapters.values() for packet in versions[0].packets):
        own = outages[packet.destination]
        if packet.drop in ("guest_off", "guest_paused"):
            overflowed |= {packet.destination} if packet.drop == "guest_paused" else set()
            if not any(outage.kind == packet.drop and outage.end > packet.sent for outage in own):
                yield f"{packet} met no {'kill' if packet.drop == 'guest_off' else 'pause'}"
        elif packet.delivered is not None and packet.delivered < evidence.run["duration_ns"]:
            for outage in (outage for outage in own if outage.start <= packet.delivered < outage.end):
                held[packet.destination, outage] += 1
                kept += [(packet, outage)] if outage.kind == "guest_paused" else []
                if outage.kind == "guest_off" or held[packet.destination, outage] > RING:
                    yield f"{packet} was delivered to a guest that was {outage.kind.removeprefix('guest_')}"
    version = min((segment.version for segment in evidence.library.segments.values()), default=5)
    # Before version 5, a NIC kept nothing that the scenario doomed.
    if version >= 5:
        for guest in overflowed - {guest for (guest, _), packets in held.items() if packets >= RING}:
            yield f"{evidence.names[guest]} lost packets as they came in a pause, though its NIC had room"
    if version >= 3:
        yield from kept_packets_are_counted(evidence, chapters, kept)
    elif any(not outage.resumed for _, outage in kept):
        yield "a packet was delivered to a guest that was paused, and never resumed"
