"""On drawn events, what a run says of each is held against what its guests saw. Every event has a slot of time to
itself, so whatever a guest sees happen in that slot is that event's doing."""

import collections
import itertools
import os
import random
import re

import pytest

from support.eventful import SECOND, of_kind
from support.small_programs import compile_c

MS = SECOND // 1000
SLOT = 100 * MS
FIRST_SLOT, SLOT_OF_LATE_START, LAST_SLOT = 6, 20, 45
NAMES = ["n0", "n1", "n2", "late"]
ROUTERS = {"n0": "west", "n1": "west", "n2": "east", "late": "east"}

WITNESS = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static void tell(int number) { write(1, "signal\n", 7); }
int main(int count, char** words) {
  char self = atoi(words[1]), from;
  int peers = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  struct sockaddr_in address = {AF_INET, htons(9000)};
  setlinebuf(stdout);
  signal(SIGHUP, tell);
  puts(self == atoi(words[2]) ? "start leads" : "start");
  bind(peers, (void*)&address, sizeof address);
  static unsigned long data[512];
  int file = open("data", O_RDWR | O_CREAT, 0600);
  if (lseek(file, 0, SEEK_END) == 0) write(file, data, sizeof data), sync();
  for (;; usleep(10000)) {
    struct timespec real, steady;
    clock_gettime(CLOCK_MONOTONIC, &steady);
    clock_gettime(CLOCK_REALTIME, &real);
    unsigned long sum = 0, heard = 0;
    pread(file, data, sizeof data, 0);
    for (int i = 0; i < 512; ++i) sum = sum * 31 + data[i];
    while (recv(peers, &from, 1, 0) == 1) heard |= 1 << from;
    for (int i = 0; i < 4; ++i) {
      address.sin_addr.s_addr = htonl(0x0a000701 + i);
      sendto(peers, &self, 1, 0, (void*)&address, sizeof address);
    }
    double offset = real.tv_sec - steady.tv_sec + (real.tv_nsec - steady.tv_nsec) / 1e9;
    printf("tick %.0f %lu %lu\n", offset, sum, heard);
  }
}
"""
# Unlike the witnesses, it learns whether a guest's kernel is up when that has no process.
PINGER = "for to in n0 n1 n2 late; do ping -q -i 0.01 $to >/dev/null & done; wait"


def draw_events(chance):
    """Each with its slot, which is None if it waits in vain."""
    slots = [slot for slot in range(FIRST_SLOT, LAST_SLOT + 3) if slot != SLOT_OF_LATE_START]
    chance.shuffle(slots)
    slots, spare = sorted(slots[:16]), slots[16:]
    leader = {"last_printed": "leads", "among": "n"}
    nobody = {"last_printed": "never", "among": "n"}
    offsets = {False: 0, True: 5}
    cut_until = 0
    for slot in slots:
        who = chance.choice([*NAMES, leader, leader, nobody, ["n1", "late"], [nobody, "n2"]])
        action = chance.choice("kill kill pause crash signal exec corrupt guest partition link".split())
        is_cued = chance.random() < 0.4
        event = {action: who}
        ends = sorted(each for each in spare if each > slot)[:5]
        end = chance.choice(ends) if ends and chance.random() < 0.9 else 1000
        if action in ("partition", "link"):
            if slot <= cut_until:
                continue
            cut_until = end
        if action in ("kill", "pause", "crash", "partition", "link") and end in spare:
            spare.remove(end)
            event["for"] = f"{(end - slot) * SLOT}ns"
        if action == "guest":
            offsets[is_cued] += 10 * chance.randint(1, 3)
        sides = [[leader, "n"], [leader, chance.choice(NAMES)], [nobody, "n"], [nobody, "n0", "n2"]]
        event |= {
            "signal": {"with": "SIGHUP"},
            "exec": {"command": f"echo exec {slot}", "expect": "any"},
            "corrupt": {"files": chance.choice(["data", "data", "other"])},
            "guest": {"set": {"clock": {"offset": f"{offsets[is_cued]}s"}}},
            "partition": {"partition": chance.choice(sides)},
            "link": {"link": ["west", "east"], "set": {"down": True}},
        }.get(action, {})
        if not is_cued:
            yield slot, {"at": f"{slot * SLOT}ns", **event}
        elif chance.random() < 0.15:
            yield None, {"when": {"printed": "never", "by": "pinger"}, "delay": f"{slot * SLOT}ns", **event}
        else:
            yield slot, {"when": {"started": "pinger"}, "delay": f"{(slot - 1) * SLOT}ns", **event}


class Seen:
    """What the guests printed and which pings they answered. It reads nothing that the run says of events."""

    def __init__(self, run):
        self.lines = collections.defaultdict(list)
        for at, guest, _, *words in map(str.split, run.tool("logs", run.dir).stdout.splitlines()):
            self.lines[guest, words[0]].append((int(at.replace(".", "")), *words[1:]))
        self.packets = collections.defaultdict(list)
        for row in run.trace(guest="pinger"):
            self.packets[row["src"], row["dst"]].append(row)

    def said(self, guest, word, start, end):
        return [line[1:] for line in self.lines[guest, word] if start * SLOT <= line[0] < end * SLOT]

    def state(self, guest, slot):
        """Late in the slot."""

        def fates(*ends):
            return {row["fate"] for row in self.packets[ends] if 0.4 <= row["sent_ns"] / SLOT - slot < 0.9}

        if self.said(guest, "tick", slot + 0.4, slot + 0.9):
            return "running"
        return "idle" if fates(guest, "pinger") else "off" if "guest_off" in fates("pinger", guest) else "paused"

    def resolve(self, who, slot):
        """With None for a pick that finds nobody."""
        if isinstance(who, list):
            return [name for each in who for name in self.resolve(each, slot)]
        if isinstance(who, str):
            return NAMES[:3] if who == "n" else [who]
        return [name for name in NAMES if (who["last_printed"],) in self.said(name, "start", 0, slot - 1)] or [None]

    def was_hit(self, guest, action, slot):
        """None if the guest could not have seen it."""
        before, after = self.state(guest, slot - 1), self.state(guest, slot)
        if action == "exec":
            return (str(slot),) in self.said(guest, "exec", slot, 1000)
        if action in ("kill", "pause"):
            return before != after
        if action in ("crash", "signal"):
            if before == "paused":
                return None
            return before != after if action == "crash" else bool(self.said(guest, "signal", slot, slot + 1))
        if before != "running":
            return None
        column = 0 if action == "guest" else 1
        return len({tick[column] for tick in self.said(guest, "tick", slot - 0.5, slot + 0.9)}) > 1

    def hears(self, listener, speaker, slot):
        ticks = self.said(listener, "tick", slot + 0.7, slot + 1)
        return any(int(heard) >> NAMES.index(speaker) & 1 for *_, heard in ticks)


def check_cut(seen, event, slot, listed):
    """Gives whether it happened in full, and whether at all."""
    if "link" in event:
        side_of, is_whole = ROUTERS if listed else {}, True
    else:
        sides = [set(seen.resolve(side, slot)) for side in event["partition"]]
        if None in sides[0]:
            sides = [set() for _ in sides]
        sides[1] -= sides[0]
        is_whole = all(sides)
        assert [list(map(set, each["sides"])) for each in listed] == [sides] * (sum(map(bool, sides)) > 1)
        side_of = {name: place for each in listed for place, side in enumerate(each["sides"]) for name in side}
    for one, other in itertools.permutations([name for name in NAMES if seen.state(name, slot) == "running"], 2):
        is_cut = one in side_of and other in side_of and side_of[one] != side_of[other]
        assert seen.hears(one, other, slot) != is_cut, (slot, one, other)
    return is_whole, bool(listed)


def check_guests(seen, event, action, slot, listed):
    named = seen.resolve(event[action], slot)
    hit = {name for each in listed for name in each["guests"]}
    assert hit <= (set() if None in named else set(named))
    for name in NAMES:
        assert seen.was_hit(name, action, slot) in (None, name in hit), (slot, name, event)
    if action == "corrupt":
        # A witness reads all its data before each tick.
        hit = {name for name in hit if seen.said(name, "tick", slot, 1000)}
    return hit == set(named), bool(hit)


DRAWS = int(os.environ.get("SIMCLOCK_OUTCOME_DRAWS", 12))


@pytest.mark.parametrize("kind, draw", [("vm" if draw % 3 == 0 else "process", draw) for draw in range(DRAWS)])
def test_each_reported_outcome_is_what_the_guests_saw(simclock, kind, draw):
    chance = random.Random(draw)
    drawn = list(draw_events(chance))
    witness, leader = compile_c(simclock, WITNESS), chance.randrange(3)

    def guest(place, **keys):
        run = [witness, "{{%s}}" % place, str(leader)]
        return {**of_kind(kind), "run": run, "address": "10.0.7.{{%s + 1}}" % place, "expect": "any", **keys}

    # Routes never change, so the pinger's links are no detour.
    links = [{"between": ends} for ends in (["west", "east"], ["west", "above"], ["east", "above"])]
    scenario = {
        "duration": f"{(LAST_SLOT + 1) * SLOT}ns",
        "network": {"routers": ["west", "east", "above"], "links": links, "reconverge": "1h"},
        "guests": {
            "n": guest("index", count=3, at="west", members={"n2": {"at": "east"}}),
            "late": guest(3, at="east", start=f"{SLOT_OF_LATE_START * SLOT}ns"),
            "pinger": {"run": ["sh", "-c", PINGER], "at": "above", "expect": "running"},
        },
        "events": [event for _, event in drawn],
    }
    run = simclock.run(scenario, hosts=1 + draw % 2)
    seen, summary = Seen(run), run.summary
    late, warned = 0, []
    for slot, event in drawn:
        if slot is None or slot > LAST_SLOT:
            late += 1
            continue
        action = next(key for key in event if key not in ("at", "when", "delay"))
        listed = [
            each
            for each in summary["events"]
            if each["at_ns"] // SLOT == slot and each["action"] == action.replace("guest", "set")
        ]
        if action == "exec":
            # A pause puts it off, and it is listed when it ran.
            listed = [each for each in summary["events"] if f"`echo exec {slot}`" in each["text"]]
            for each in listed:
                ran_in = each["at_ns"] // SLOT
                assert all((str(slot),) in seen.said(name, "exec", ran_in, ran_in + 1) for name in each["guests"])
        if action in ("partition", "link"):
            is_whole, did_something = check_cut(seen, event, slot, listed)
        else:
            is_whole, did_something = check_guests(seen, event, action, slot, listed)
        warned += [(action, slot, did_something)] * (not is_whole)
    assert (summary.get("missed_events"), summary["events_after_end"]) == (len(warned) + late, late)
    told = re.findall(r"the `(\w+)` event at ([\d.]+) s (happened only in part)?", "\n".join(run.warnings))
    assert [(action, round(float(at) * SECOND / SLOT), bool(part)) for action, at, part in told] == warned[:10]
    run.verify()
