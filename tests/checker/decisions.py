"""When each `when` fell and whom each `last_printed` stood for, worked out from what the guests printed."""

import re
from collections import defaultdict

from .tapes import INTERVAL, NEVER

NOTES = 3


def matches_of(evidence, watch):
    """The time and the guest of each line that the watch matches."""
    watch = evidence.run["watches"][watch]
    for guest in watch["among"]:
        unended = defaultdict(bytes)
        for output in (output for output in evidence.outputs[evidence.names[guest]] if output.stream < 2):
            # One with no text breaks the line off.
            *lines, unended[output.stream] = (output.text and unended[output.stream] + output.text).split(b"\n")
            if any(re.search(watch["pattern"], line.decode(errors="replace")) for line in lines):
                yield output.time, guest


def last_to_print(evidence, pick):
    lines = (line for line in matches_of(evidence, pick["watch"]) if line[0] < pick["at_ns"] - INTERVAL)
    return max(lines, default=(0, None))[1]


def time_of_sign(evidence, sign):
    if "watch" in sign:
        return min((time for time, _ in matches_of(evidence, sign["watch"])), default=NEVER)
    outputs = evidence.outputs[evidence.names[sign["guest"]]]
    return min((it.time for it in outputs if it.stream == NOTES and it.text == sign["kind"].encode()), default=NEVER)


def events_that_happen(evidence):
    """For each guest, in order, and each with its `at_ns`."""
    run = evidence.run
    signs = [time_of_sign(evidence, sign) + INTERVAL + (run["window_ns"] > 0) for sign in run.get("signs", [])]
    cues = [max((signs[sign] for sign in cue["signs"]), default=0) for cue in run.get("cues", [])]

    def timed(thing):
        return thing | {"at_ns": cues[thing["cue"]] + thing["delay_ns"]} if "cue" in thing else thing

    picked = [last_to_print(evidence, timed(pick)) for pick in run.get("picks", [])]
    for number, guest in enumerate(run["guests"]):
        own = (timed(event) for event in guest["events"] if "pick" not in event or picked[event["pick"]] == number)
        yield sorted((event for event in own if event["at_ns"] < NEVER), key=lambda event: event["at_ns"])
