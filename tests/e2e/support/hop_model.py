"""docs/packets.md as a plain program: one clock, real queues, and nothing worked out ahead.

It is given the packets that guests wrote and the instants of the events, and tells each packet's fate and arrival.
It knows no chance, so `loss` is 0 or 1, and no two paths may be equally long.
"""

import heapq
import itertools
from collections import Counter, deque
from dataclasses import dataclass, field

# The order of what happens at one instant.
LAST_BIT, EVENT, NEXT_IN_QUEUE, ARRIVAL = range(4)
INTERVAL = 10**8


@dataclass
class Packet:
    sent: int
    source: str
    destination: str
    size: int
    fate: str = ""
    arrival: int = 0
    joined: int = 0
    waited: int = 0


@dataclass
class Port:
    near: str
    far: str
    number: int
    first_settings: dict
    changes: list = field(default_factory=list)
    queue: deque = field(default_factory=deque)
    sending: Packet = None
    begun_under: dict = None
    begun_at: int = 0
    done_at: int = 0
    last_arrival: int = 0

    @property
    def settings(self):
        return {key: value for layer in (self.first_settings, *self.changes) for key, value in layer.items()}


def rounded_up(numerator, denominator):
    return -(-numerator // denominator)


class Network:
    def __init__(self, reconverge, duration):
        self.reconverge, self.duration = max(reconverge, 1), duration
        self.now, self.agenda, self.order = 0, [], itertools.count()
        self.ports, self.router_of, self.partitions, self.next_hop = {}, {}, [], {}
        self.carried = Counter()  # Bytes, by link and by the start of an interval.

    def add_link(self, a, b, forth, back):
        for near, far, settings in ((a, b, forth), (b, a, back)):
            self.ports[near, far] = Port(near, far, len(self.ports), {"down": False, "loss": 0, **settings})

    def add_guest(self, name, router, up, down):
        self.router_of[name] = router
        self.add_link(name, router, up, down)

    def at(self, instant, rank, action, *arguments, link=0):
        if rank != EVENT or instant < self.duration:
            heapq.heappush(self.agenda, (instant, rank, link, next(self.order), action, arguments))

    def change(self, start, end, ends, settings):
        """`ends` names one direction."""
        port, own = self.ports[ends], dict(settings)
        self.at(start, EVENT, self.set_changes, port, lambda: [*port.changes, own])
        self.at(end, EVENT, self.set_changes, port, lambda: [each for each in port.changes if each is not own])

    def part(self, start, end, pairs):
        self.partitions.append((start, min(end, self.duration), pairs))

    def kill(self, instant, guest):
        self.at(instant, EVENT, self.lose_power, self.ports[guest, self.router_of[guest]])

    def run(self, packets):
        self.find_routes(self.costs())
        for packet in packets:
            self.at(packet.sent, ARRIVAL, self.join, self.ports[packet.source, self.router_of[packet.source]], packet)
        while self.agenda:
            self.now, _, _, _, action, arguments = heapq.heappop(self.agenda)
            action(*arguments)

    def costs(self):
        costs = {}
        for (near, far), port in self.ports.items():
            both = port.settings, self.ports[far, near].settings
            if not {near, far} & set(self.router_of) and not any(each["down"] for each in both):
                costs[near, far] = sum(each["latency"] for each in both)
        return costs

    def find_routes(self, costs):
        self.next_hop = {}
        for target in set(self.router_of.values()):
            offers = [(0, target, target)]
            while offers:
                distance, router, towards = heapq.heappop(offers)
                if (router, target) not in self.next_hop:
                    self.next_hop[router, target] = towards
                    for (near, far), cost in costs.items():
                        if far == router:
                            heapq.heappush(offers, (distance + cost, near, router))

    def set_changes(self, port, changes):
        before = port.settings["bandwidth"]
        port.changes = changes()
        if port.sending:
            self.finish_at(port, self.now + rounded_up((port.done_at - self.now) * before, port.settings["bandwidth"]))
        if port.settings["down"] and port.near not in self.router_of:
            self.empty(port, "link_down")
        self.at(self.now + self.reconverge, EVENT, self.find_routes, self.costs())

    def lose_power(self, port):
        self.empty(port, "sender_off")
        if port.sending:
            self.drop(port.sending, "sender_off")
            port.sending = None

    def drop(self, packet, fate, instant=None):
        packet.fate = fate if (self.now if instant is None else instant) < self.duration else "in_flight"

    def empty(self, port, fate):
        while port.queue:
            self.drop(port.queue.pop(), fate)

    def join(self, port, packet):
        packet.joined = self.now
        limit, unit = port.settings["queue"]
        wanted = sum(1 if unit == "packets" else each.size for each in (*port.queue, packet))
        if port.near not in self.router_of and port.settings["down"]:
            self.drop(packet, "link_down")
        elif not port.sending:
            self.begin(port, packet)
        elif port.near not in self.router_of and wanted > limit:
            self.drop(packet, "queue_full")
        else:
            port.queue.append(packet)

    def is_parted(self, packet):
        instant, ends = packet.sent + packet.waited, (packet.source, packet.destination)
        return any(start <= instant < end and ends in pairs for start, end, pairs in self.partitions)

    def begin(self, port, packet):
        packet.waited += self.now - packet.joined
        port.sending, port.begun_under, port.begun_at = packet, port.settings, self.now
        self.finish_at(port, self.now + rounded_up((packet.size + 38) * 8 * 10**9, port.settings["bandwidth"]))

    def finish_at(self, port, instant):
        port.done_at = instant
        self.at(instant, LAST_BIT, self.finish, port, port.sending)

    def finish(self, port, packet):
        if port.sending is not packet or port.done_at != self.now:
            return
        port.sending = None
        self.at(self.now, NEXT_IN_QUEUE, lambda: port.queue and self.begin(port, port.queue.popleft()))
        if port.begun_under["down"] or port.begun_under["loss"]:
            self.drop(packet, "link_down" if port.begun_under["down"] else "loss", port.begun_at)
        else:
            port.last_arrival = max(self.now + port.begun_under["latency"], port.last_arrival + 1)
        is_cut_off = self.is_parted(packet) and port.near == packet.source
        if port.begun_at < self.duration and (is_cut_off or not packet.fate):
            self.carried[port.near, port.far, port.begun_at - port.begun_at % INTERVAL] += packet.size
        if is_cut_off:
            self.drop(packet, "partition", port.begun_at)
        elif not packet.fate:
            self.at(port.last_arrival, ARRIVAL, self.arrive, port.far, packet, link=port.number)

    def arrive(self, place, packet):
        last_router = self.router_of[packet.destination]
        if place == packet.destination and self.is_parted(packet):
            self.drop(packet, "partition")
        elif place == packet.destination:
            packet.fate, packet.arrival = "arrived", self.now
        elif place == last_router:
            self.join(self.ports[place, packet.destination], packet)
        elif (place, last_router) in self.next_hop:
            self.join(self.ports[place, self.next_hop[place, last_router]], packet)
        else:
            self.drop(packet, "no_route")
