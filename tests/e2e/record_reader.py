"""A second reader of records/, written to docs/records.md and sharing no code with the product."""

import json
import struct
from dataclasses import dataclass, field

import xxhash
import zstandard

INTERVAL = 100_000_000
WORD = 2**64
COLUMNS = """directory hashes runs flow_low flow_high new_flows outcomes sizes gap_low gap_middle gap_high latencies mishaps
slots new_skeletons surprises ids sequences acks windows clocks echoes checksums tails
outputs output_text grants port_numbers port_packets port_bytes port_queues port_drops files""".split()
DROPS = {2: "queue_full", 3: "loss", 4: "link_down", 5: "no_route", 6: "partition"}
OPAQUE, IP, ICMP, UDP, TCP = range(5)


class Column:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, size):
        self.at += size
        assert self.at <= len(self.data)
        return self.data[self.at - size : self.at]

    def byte(self):
        return self.take(1)[0]

    def word(self):
        return int.from_bytes(self.take(8), "little")

    def number(self):
        byte = self.byte()
        return byte if byte < 128 else byte - 128 + 128 * self.number()

    def signed(self):
        value = self.number()
        return (value >> 1) ^ -(value & 1)

    def list(self, read):
        return [read() for _ in range(self.number())]


@dataclass
class Flow:
    source: int
    protocol: int
    addresses: bytes
    ports: bytes
    latencies: list = field(default_factory=lambda: [0, 0])
    id: int = 0
    sequence: int = 0
    ack: int = 0
    window: int = 0
    clock: int = 0
    echo: int = 0
    a: int = 0
    b: int = 0
    now: int = 0


@dataclass
class Packet:
    source: int
    destination: int
    size: int
    sent: int = 0
    arrival: int = 0
    delivered: int = 0
    fate: str = "delivered"
    data: bytes = b""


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


def read_headers(columns, skeletons, flow, packet, payloads):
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
        head[12:20] = flow.addresses
        struct.pack_into(">H", head, 4, ident)
        xor(2, packet.size)
        xor(10, checksum(head[:20]))
    if layout == ICMP:
        head[22:28] = kept_checksum + struct.pack(">I", sequence)
    elif layout == UDP:
        head[20:24], head[26:28] = flow.ports, kept_checksum
        xor(24, packet.size - 20)
    elif layout == TCP:
        head[20:32] = flow.ports + struct.pack(">II", sequence, ack)
        struct.pack_into(">H", head, 34, window)
        if stamps:
            struct.pack_into(">II", head, stamps, clock, echo)
        head[36:38] = kept_checksum or struct.pack(">H", checksum(head[12:] + struct.pack(">HH", 6, packet.size - 20)))
    kept = bytes(head[:length])
    packet.data = kept + columns["tails"].take((packet.size if payloads else length) - len(kept))


def read_times(columns, history, flow, packet, window):
    outcome = columns["outcomes"].byte()
    if outcome in DROPS:
        columns["mishaps"].number()
        packet.fate, packet.sent = DROPS[outcome], history["arrival"] + columns["mishaps"].signed()
        return
    gap = columns["gap_low"].byte() + (columns["gap_middle"].byte() << 8) + (columns["gap_high"].number() << 16)
    packet.delivered = packet.arrival = history["arrival"] = (history["arrival"] + gap) % WORD
    latency = flow.latencies[packet.size > 60] + columns["latencies"].signed()
    flow.latencies[packet.size > 60] = latency % 2**32
    packet.sent = packet.arrival - latency
    if outcome == 64:
        inside = packet.arrival % INTERVAL
        packet.delivered += min(-(-inside // window) * window, INTERVAL) - inside
    elif outcome == 65:
        packet.delivered += columns["mishaps"].signed()


def read_run(columns, state, guests, window, payloads):
    destination = guests[columns["runs"].number()]
    history = state.setdefault(destination, {"arrival": 0, "flows": []})
    for _ in range(columns["runs"].number()):
        position = columns["flow_low"].byte() + 256 * columns["flow_high"].number()
        if position == 0:
            new = columns["new_flows"]
            history["flows"].append(Flow(new.number(), new.byte(), new.take(8), new.take(4)))
        flow = history["flows"][position - 1]
        packet = Packet(flow.source, destination, columns["sizes"].number())
        read_times(columns, history, flow, packet, window)
        read_headers(columns, state.setdefault("skeletons", {}), flow, packet, payloads)
        yield packet


def segments(tape):
    while tape:
        magic, stored_checksum, version, fresh, size = struct.unpack_from("<8sQIIQ", tape)
        assert (magic, version, stored_checksum) == (b"SIMCLOCK", 1, xxhash.xxh3_64_intdigest(tape[16:size]))
        body, columns = Column(tape[80:size]), {}
        for name, plain, stored in [(name, body.number(), body.number()) for name in COLUMNS]:
            data = body.take(stored)
            columns[name] = Column(data if plain == stored else zstandard.decompress(data))
        yield fresh, columns
        tape = tape[size:]


def read_blocks(directory, hashes, interval, guests, words):
    local = 0
    for _ in range(directory.number()):
        step, stream = divmod(directory.number(), 4)
        local += step
        count, block_hash, bytes_hash = directory.number(), hashes.word(), 0
        if stream == 0:
            bytes_hash = hashes.word()
            if directory.number() < count:
                directory.signed(), directory.signed(), directory.list(directory.signed)
        words[guests[local]] += xxhash.xxh3_64_intdigest(
            struct.pack("<5Q", interval, stream, count, block_hash, bytes_hash)
        )


def read_records(results):
    """The packets and digest of a completed run that had one epoch."""
    manifest = json.loads((results / "records/manifest.json").read_text())
    words = [0] * len(json.loads((results / "records/run.json").read_text())["guests"])
    packets = []
    for tape in manifest["tapes"]:
        state = {}
        for fresh, columns in segments((results / f"records/e{tape['epoch']}-w{tape['shard']}.tape").read_bytes()):
            state = {} if fresh else state
            directory = columns["directory"]
            directory.list(directory.signed)
            _, window, payloads = (directory.number() for _ in range(3))
            directory.list(lambda: (directory.number(), directory.signed()))
            for _ in range(directory.number()):
                interval, runs, *_ = [directory.number() for _ in range(6)]
                for _ in range(runs):
                    packets += read_run(columns, state, tape["guests"], window, payloads)
                read_blocks(directory, columns["hashes"], interval, tape["guests"], words)
    for packet in packets:
        if packet.fate == "delivered" and packet.delivered >= manifest["end_ns"]:
            packet.fate = "in_flight"
    return packets, xxhash.xxh3_128_hexdigest(b"".join(struct.pack("<Q", word % WORD) for word in words))
