"""Networks with full queues and every kind of event, drawn from a seed, both as a scenario and for the hop model."""

import itertools
import random
from collections import defaultdict

from support.hop_model import Network

MS = 10**6
DURATION = 1500 * MS
NEWS = 100 * MS
NEVER = 2**61
UNITS = {
    "bandwidth": lambda rate: f"{rate}bps",
    "upload": lambda rate: f"{rate}bps",
    "latency": lambda time: f"{time}ns",
    "queue": lambda size: f"{size[0]} packets" if size[1] == "packets" else f"{size[0]}B",
}


def as_written(settings):
    return {key: UNITS[key](value) if key in UNITS else value for key, value in settings.items()}


def uplink_of(access):
    return {**access, "bandwidth": access["upload"]} if "upload" in access else access


class DrawnNetwork:
    def __init__(self, seed, vms=0):
        chance = self.chance = random.Random(seed)
        self.seed, self.vms = seed, vms
        self.reconverge = chance.choice([0, 3 * MS, 50 * MS, 200 * MS])
        self.window = chance.choice([0, 0, 0, 2 * MS])
        self.routers = [f"r{index}" for index in range(chance.randint(2, 7))]
        pairs = {(chance.choice(self.routers[:place]), self.routers[place]) for place in range(1, len(self.routers))}
        pairs |= {tuple(sorted(chance.sample(self.routers, 2))) for _ in range(chance.randint(0, 5))}
        self.links = {pair: self.draw_link() for pair in sorted(pairs)}
        self.guests = {
            f"g{index}": (chance.choice(self.routers), {**self.draw_link(), "upload": self.draw_bandwidth()})
            for index in range(chance.randint(3, 6))
        }
        self.events = [self.draw_event(is_cued=index < 3 and seed % 4 > 0) for index in range(chance.randint(5, 12))]

    def draw_bandwidth(self):
        return self.chance.choice([1_000_000, 3_333_333, 10_000_000, 10_000_000, 1_000_000_000])

    def draw_link(self):
        chance = self.chance
        return {
            "bandwidth": self.draw_bandwidth(),
            "latency": chance.randint(20_000, chance.choice([100_000, 3 * MS, 3 * MS, 150 * MS])),
            "queue": chance.choice([(chance.randint(1, 60), "packets"), (chance.randint(2000, 100_000), "bytes")]),
        }

    def draw_settings(self):
        choices = {**self.draw_link(), "down": True, "loss": 1}
        if self.chance.random() < 0.3:
            choices["bandwidth"] = 9600
        keys = self.chance.sample([*choices, "down", "down", "bandwidth"], self.chance.randint(1, 2))
        return {key: choices[key] for key in keys}

    def draw_event(self, is_cued):
        chance, names = self.chance, list(self.guests)
        event = {"action": chance.choice(["link"] * 4 + ["guest", "kill", "partition"] * 2 + ["pause", "crash"])}
        event["word"] = chance.choice(["first", "second"]) if is_cued else None
        event["guest"] = chance.choice([*names, None])  # None stands for the last to print "leader".
        least = NEWS if event["guest"] is None else 0
        event["time"] = (
            chance.choice([least, chance.randint(least, 600 * MS)])
            if is_cued
            else chance.randrange(least + 1, DURATION)
        )
        event["for"] = chance.choice(
            [chance.randint(1, 5 * MS), *(chance.randint(1, 500 * MS) for _ in range(4)), NEVER]
        )
        event["one_way"] = chance.random() < 0.3
        event["link"] = chance.choice(list(self.links))[:: chance.choice([1, -1])]
        event["others"] = chance.sample([name for name in names if name != event["guest"]], 2)
        event["set"] = self.draw_settings()
        if event["action"] == "guest" and "bandwidth" in event["set"]:
            event["set"]["upload"] = chance.choice([event["set"]["bandwidth"], self.draw_bandwidth()])
        return event

    def written_event(self, event):
        action, everyone = event["action"], list(self.guests)
        guest = event["guest"] or {"last_printed": "leader", "among": everyone}
        if event["word"]:
            written = {"when": {"printed": event["word"], "by": everyone}, "delay": f"{event['time']}ns"}
        else:
            written = {"at": f"{event['time']}ns"}
        written[action] = {"link": list(event["link"]), "partition": [guest, event["others"]]}.get(action, guest)
        if action in ("link", "partition"):
            written["one_way"] = event["one_way"]
        if action in ("link", "guest"):
            written["set"] = as_written(event["set"]) if action == "link" else {"access": as_written(event["set"])}
        return written if event["for"] == NEVER else {**written, "for": f"{event['for']}ns"}

    def scenario(self, program):
        guests = {
            name: {
                "at": router,
                "access": as_written(access),
                "run": [str(program), str(self.seed * 10 + index), str(index), str(len(self.guests))],
                "expect": "any",
                "cpu": "free",
                **({"kind": "vm", "memory": "64MiB"} if index < self.vms else {}),
            }
            for index, (name, (router, access)) in enumerate(self.guests.items())
        }
        links = [{"between": list(ends), **as_written(settings)} for ends, settings in self.links.items()]
        return {
            "duration": f"{DURATION}ns",
            "window": f"{self.window}ns",
            "network": {"routers": self.routers, "links": links, "reconverge": f"{self.reconverge}ns"},
            "guests": guests,
            "events": [self.written_event(event) for event in self.events],
        }

    def happenings(self, lines):
        """Each event that happens, with its start and its guest. A line is its instant, its guest and its word."""
        for event in self.events:
            start = event["time"]
            if event["word"]:
                start += min([at for at, _, word in lines if word == event["word"]], default=NEVER)
                start += NEWS + bool(self.window)
            leaders = [(at, guest) for at, guest, word in lines if word == "leader" and at < start - NEWS]
            guest = event["guest"] or max(leaders, default=(0, None))[1]
            if start < DURATION and (guest or event["action"] == "link"):
                yield event, start, guest

    def model(self, happenings):
        network = Network(self.reconverge, DURATION)
        for (a, b), settings in self.links.items():
            network.add_link(a, b, settings, settings)
        for name, (router, access) in self.guests.items():
            network.add_guest(name, router, uplink_of(access), access)
        for event, start, guest in happenings:
            end = start + event["for"]
            if event["action"] == "link":
                for ends in [event["link"], event["link"][::-1]][: 2 - event["one_way"]]:
                    network.change(start, end, ends, event["set"])
            elif event["action"] == "guest":
                network.change(start, end, (guest, network.router_of[guest]), uplink_of(event["set"]))
                network.change(start, end, (network.router_of[guest], guest), event["set"])
            elif event["action"] == "partition":
                pairs = set(itertools.product([guest], event["others"]))
                network.part(start, end, pairs if event["one_way"] else pairs | {pair[::-1] for pair in pairs})
            elif event["action"] == "kill":
                network.kill(start, guest)
        return network

    def foretell(self, packets, lines):
        """Gives each packet the fate that the trace must have. They are in the order in which they were written."""
        happenings = list(self.happenings(lines))
        self.network = self.model(happenings)
        self.network.run(packets)
        spans = defaultdict(list)
        for event, start, guest in happenings:
            spans[event["action"], guest].append((start, start + event["for"]))
        for packet in (packet for packet in packets if packet.fate == "arrived"):
            due = taken = packet.arrival + -packet.arrival % (self.window or 1)
            for start, end in sorted(spans["pause", packet.destination]):
                taken = end if start <= taken < end else taken
            kills = spans["kill", packet.destination]
            if due >= DURATION or any(start <= due < end for start, end in kills):
                packet.fate = "in_flight" if due >= DURATION else "guest_off"
            else:
                is_lost = taken >= DURATION or any(due < start <= taken for start, _ in kills)
                packet.fate = "guest_paused" if is_lost else "delivered"
