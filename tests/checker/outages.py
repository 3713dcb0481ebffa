"""The promise about packets that come to a guest that the scenario has killed or paused."""

from collections import Counter, namedtuple

from .tapes import NEVER

RING = 1024
# `kind` is the fate of what it loses. `resumed` says whether the guest went on from it with what its NIC held.
Outage = namedtuple("Outage", "kind start end resumed")


def outages_of(events):
    outages, kind, start = [], None, 0
    for event in events:
        changes = {
            None: {"kill": "guest_off", "pause": "guest_paused"},
            "guest_paused": {"kill": "guest_off", "resume": None},
            "guest_off": {"start": None},
        }[kind]
        if event["kind"] in changes:
            outages += [Outage(kind, start, event["at_ns"], event["kind"] == "resume")] if kind else []
            kind, start = changes[event["kind"]], event["at_ns"]
    return outages + ([Outage(kind, start, NEVER, False)] if kind else [])


def guests_lose_what_their_events_say(evidence):
    outages = [outages_of(guest["events"]) for guest in evidence.run["guests"]]
    if evidence.run["trace"] == "off" or not (any(outages) or evidence.is_witness):
        return
    chapters = evidence.versions if evidence.is_witness else evidence.library.chapters(with_packets=True)
    held = Counter()
    for packet in (packet for versions in chapters.values() for packet in versions[0].packets):
        own = outages[packet.destination]
        if packet.drop in ("guest_off", "guest_paused"):
            if not any(outage.kind == packet.drop and outage.end > packet.sent for outage in own):
                yield f"{packet} met no {'kill' if packet.drop == 'guest_off' else 'pause'}"
        elif packet.delivered is not None and packet.delivered < evidence.run["duration_ns"]:
            for outage in (outage for outage in own if outage.start <= packet.delivered < outage.end):
                held[packet.destination, outage] += 1
                if not outage.resumed or held[packet.destination, outage] > RING:
                    yield f"{packet} was delivered to a guest that was {outage.kind.removeprefix('guest_')}"
