"""Puts the bytes of recorded packets together again, as docs/records.md describes."""

import struct
from collections import defaultdict
from dataclasses import dataclass

from .tapes import COLUMNS

OPAQUE, IP, ICMP, UDP, TCP = range(5)


@dataclass
class Flow:
    """What its last packet leads us to expect."""

    id: int = 0
    sequence: int = 0
    ack: int = 0
    window: int = 0
    clock: int = 0
    echo: int = 0
    a: int = 0
    b: int = 0
    now: int = 0


def checksum(data):
    total = sum(struct.unpack(f">{len(data) // 2}H", data))
    return 0xFFFF - (total % 0xFFFF or 0xFFFF)


def read_fields(columns, flow, head, length, layout, stamps, packet):
    surprises, now = columns["surprises"].byte(), packet.sent // 1_000_000
    echo = [flow.echo, now + flow.a, flow.now + flow.b][surprises >> 6]
    expected = [flow.id, flow.sequence, flow.ack, flow.window, flow.clock + now - flow.now if stamps else 0, echo]
    names = ["ids", "sequences", "acks", "windows", "clocks", "echoes"]
    fields = [
        (guess + (columns[name].signed() if surprises >> bit & 1 else 0)) % 2 ** (16 if bit in (0, 3) else 32)
        for bit, (name, guess) in enumerate(zip(names, expected))
    ]
    ident, sequence, flow.ack, flow.window, flow.clock, echo = fields
    flow.id = ident + 1
    flow.sequence = sequence + (packet.size - length + (head[33] & 3 != 0) if layout == TCP else 0)
    if echo != flow.echo:
        flow.echo, flow.a, flow.b = echo, echo - now, echo - flow.now
    flow.now = now
    return fields


def read_bytes(columns, skeletons, flow, packet, payloads):
    slot = columns["slots"].byte()
    if slot == 255:
        slot = columns["new_skeletons"].byte()
        skeletons[slot] = columns["new_skeletons"].take(64)
    skeleton = skeletons.get(slot, bytes(64))
    head, (length, layout, stamps, stored) = bytearray(skeleton[:60]), skeleton[60:]
    ident, sequence, ack, window, clock, echo = read_fields(columns, flow, head, length, layout, stamps, packet)
    kept_checksum = columns["checksums"].take(2) if stored else None

    def xor(at, value):
        struct.pack_into(">H", head, at, struct.unpack_from(">H", head, at)[0] ^ value)

    if layout != OPAQUE:
        head[12:20] = packet.ends[:8]
        struct.pack_into(">H", head, 4, ident)
        xor(2, packet.size)
        xor(10, checksum(head[:20]))
    if layout == ICMP:
        head[22:28] = kept_checksum + struct.pack(">I", sequence)
    elif layout == UDP:
        head[20:24], head[26:28] = packet.ends[8:], kept_checksum
        xor(24, packet.size - 20)
    elif layout == TCP:
        head[20:32] = packet.ends[8:] + struct.pack(">II", sequence, ack)
        struct.pack_into(">H", head, 34, window)
        if stamps:
            struct.pack_into(">II", head, stamps, clock, echo)
        head[36:38] = kept_checksum or struct.pack(">H", checksum(head[12:] + struct.pack(">HH", 6, packet.size - 20)))
    kept = bytes(head[:length])
    return kept + columns["tails"].take((packet.size if payloads else length) - len(kept))


class HeaderReader:
    """Follows one tape, from a fresh segment on."""

    def __init__(self):
        self._skeletons = {}
        self._flows = defaultdict(Flow)

    def read(self, segment, packets):
        """The bytes of each of a segment's packets, which must all be given, in order."""
        columns = {name: segment.column(name) for name in COLUMNS[13:24]}
        payloads = segment.directory().payloads
        for packet in packets:
            flow = self._flows[packet.source, packet.destination, packet.protocol, packet.ends]
            yield read_bytes(columns, self._skeletons, flow, packet, payloads)
