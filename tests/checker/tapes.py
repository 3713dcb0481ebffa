"""Finds segments in any file, and reads them as docs/records.md describes."""

import struct
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from itertools import accumulate, groupby

import xxhash
import zstandard

INTERVAL = 100_000_000
NEVER = 2**61
NO_INTERVAL = 23_058_430_092
HEAD = struct.Struct("<8sQIIQQQQQQQ")
COLUMNS = """directory hashes runs flow_low flow_high new_flows outcomes sizes gap_low gap_middle gap_high latencies mishaps
slots new_skeletons surprises ids sequences acks windows clocks echoes checksums tails
outputs output_text grants port_numbers port_packets port_bytes port_queues port_drops files""".split()
USAGE_COLUMNS = 14
ABRIDGED_VERSION = 13
FATES = "queue_full loss link_down no_route partition guest_off guest_paused ttl_expired sender_off"
DROPS = dict(enumerate(FATES.split(), 2))

# A dropped packet has no arrival and no delivery, and any other has no drop. `ends` are its addresses and ports.
Packet = namedtuple("Packet", "sent source destination protocol ends size arrival delivered drop")
Directory = namedtuple("Directory", "guests window payloads sections")
# `counts` are of packet runs, outputs and grants. Each block is its guest, what it adds to the digest from version 5,
# and the times of deliveries and drops that may lie past the end.
Section = namedtuple("Section", "interval counts blocks kept")
# What a paused guest's NIC keeps after an interval, less what it kept before; and how many a kill destroyed in it.
Kept = namedtuple("Kept", "more lost")
Output = namedtuple("Output", "time stream text")
Grant = namedtuple("Grant", "horizon latest_read")


@dataclass
class Chapter:
    """All records of one guest over one interval."""

    packets: list = field(default_factory=list)
    outputs: list = field(default_factory=list)
    grants: list = field(default_factory=list)
    kept: list = field(default_factory=list)


class Cursor:
    def __init__(self, data, at=0):
        self.data, self.at = data, at

    def take(self, size):
        self.at += size
        return self.data[self.at - size : self.at]

    def byte(self):
        self.at += 1
        return self.data[self.at - 1]

    def word(self):
        return int.from_bytes(self.take(8), "little")

    def number(self):
        value = shift = 0
        while (byte := self.byte()) >= 128:
            value, shift = value | (byte - 128) << shift, shift + 7
        return value | byte << shift

    def signed(self):
        half, negative = divmod(self.number(), 2)
        return ~half if negative else half


class Segment:
    def __init__(self, data):
        head = HEAD.unpack_from(data)
        _, self.checksum, self.version, self.fresh, _, _, self.previous, self.start, self.until, _, _ = head
        body = Cursor(data, HEAD.size)
        sizes = [(body.number(), body.number()) for _ in range(len(COLUMNS) + USAGE_COLUMNS * (self.version >= 6))]
        self._columns = {name: (plain, body.take(stored)) for name, (plain, stored) in zip(COLUMNS, sizes)}
        self.guests = read_guests(self.column("directory"))
        self.is_abridged = self.version == ABRIDGED_VERSION

    def column(self, name):
        plain, data = self._columns[name]
        return Cursor(data if plain == len(data) else zstandard.decompress(data, plain))

    def directory(self):
        cursor, hashes, sections = self.column("directory"), self.column("hashes"), []
        guests = read_guests(cursor)
        _, window, payloads = cursor.number(), cursor.number(), cursor.number()
        for _ in range(2 * cursor.number()):
            cursor.number()
        for _ in range(cursor.number()):
            interval, *counts = [cursor.number() for _ in range(6 + (self.version >= 6))]
            sections.append(Section(interval, counts[:3], *read_blocks(cursor, hashes, interval, guests, self.version)))
        return Directory(guests, window, payloads, sections)


def mix(word):
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        word = (word ^ word >> shift) * factor % 2**64
    return word ^ word >> 31


def digest_of(segments, guests, end):
    """Of a completed run that had one epoch."""
    words = [0] * guests
    for section in (section for segment in segments for section in segment.directory().sections):
        for guest, word, dues in section.blocks:
            words[guest] += word + sum(mix((mix(due) + 2) % 2**64) for due in dues if due >= end)
    return xxhash.xxh3_128_hexdigest(b"".join((word % 2**64).to_bytes(8, "little") for word in words))


def read_guests(cursor):
    return list(accumulate(cursor.signed() for _ in range(cursor.number())))


def read_times(cursor, interval):
    steps = [cursor.signed() for _ in range(cursor.number())]
    return [(interval + 1) * INTERVAL + later for later in accumulate(steps)]


def read_blocks(cursor, hashes, interval, guests, version):
    position, blocks, kept = 0, [], {}
    for _ in range(cursor.number()):
        step, stream = divmod(cursor.number(), 4)
        position += step
        count, block_hash, bytes_hash = cursor.number(), hashes.word(), hashes.word() if stream == 0 else 0
        packet_sum = hashes.word() if stream == 0 and version >= 7 else None
        if stream == 0 and version >= 3:
            kept[guests[position]] = Kept(cursor.signed(), cursor.number())
        withheld, dues = cursor.number() if stream == 0 and version >= 5 else 0, []
        dropped = cursor.number() if stream == 0 else 0
        if dropped and version >= 9:
            dues += read_times(cursor, interval)
        if stream == 0 and dropped < count:
            cursor.signed(), cursor.signed()
            dues += read_times(cursor, interval)
        words = struct.pack("<5Q", interval, stream, count, block_hash, bytes_hash)
        word = packet_sum if packet_sum is not None else xxhash.xxh3_64_intdigest(words) if count else 0
        blocks.append((guests[position], word + withheld, dues))
    return blocks, kept


def whole_segments(data):
    """The offset, checksum and bytes of each segment whose checksum is right, whatever lies between them."""
    at = data.find(b"SIMCLOCK")
    while 0 <= at <= len(data) - HEAD.size:
        _, checksum, _, _, size, *_ = HEAD.unpack_from(data, at)
        candidate = data[at : at + size]
        whole = len(candidate) == size >= HEAD.size and xxhash.xxh3_64_intdigest(candidate[16:]) == checksum
        if whole:
            yield at, checksum, candidate
        at = data.find(b"SIMCLOCK", at + (size if whole else 1))


def read_packets(segment, window, histories):
    """Yields the destination and packets of each run."""
    runs, low, high, new, outcomes, sizes, gap0, gap1, gap2, latencies, mishaps = map(segment.column, COLUMNS[2:13])
    while True:
        destination, packets = segment.guests[runs.number()], []
        arrival, flows = histories.get(destination, (0, ()))
        flows = list(flows)
        for _ in range(runs.number()):
            position = low.byte() + 256 * high.number() - 1
            if position < 0:
                flows.append(((new.number(), destination, new.byte(), new.take(12)), 0, 0))
            flow, small, large = flows[position]
            size, (has_turn, outcome) = sizes.number(), divmod(outcomes.byte(), 128)
            if has_turn:
                mishaps.number()
            if outcome in DROPS:
                mishaps.number()
                packets.append(Packet(arrival + mishaps.signed(), *flow, size, None, None, DROPS[outcome]))
                if segment.version >= 9:
                    mishaps.signed()
                continue
            arrival = (arrival + gap0.byte() + (gap1.byte() << 8) + (gap2.number() << 16)) % 2**64
            latency = latencies.signed() + (large if size > 60 else small)
            kept = (small, latency % 2**32) if size > 60 else (latency % 2**32, large)
            flows[position] = (flow, *kept)
            late = on_grid(arrival, window) - arrival if outcome == 64 else mishaps.signed() if outcome == 65 else 0
            packets.append(Packet(arrival - latency, *flow, size, arrival, arrival + late, None))
        histories[destination] = arrival, flows
        yield destination, packets


def on_grid(time, window):
    inside = time % INTERVAL
    return time - inside + min(inside + -inside % window, INTERVAL)


def read_outputs(segment):
    fields, text, time = segment.column("outputs"), segment.column("output_text"), 0
    while True:
        guest, stream = segment.guests[fields.number()], fields.number()
        time += fields.signed()
        yield guest, [Output(time, stream, text.take(fields.number()))]


def read_grants(segment):
    fields, horizon = segment.column("grants"), 0
    while True:
        guest = segment.guests[fields.number()]
        horizon += fields.signed()
        yield guest, [Grant(horizon, horizon + fields.signed())]


class Library:
    """Every segment that was ever seen, by checksum. A place that holds segments is then just a set of checksums."""

    def __init__(self):
        self.segments = {}

    def add(self, data):
        found = set()
        for _, checksum, whole in whole_segments(data):
            if checksum not in self.segments:
                self.segments[checksum] = Segment(whole)
            found.add(checksum)
        return found

    def readable(self, held):
        """The segments whose tapes are unbroken up to them, each after the one before it."""
        followers = defaultdict(list)
        for checksum in sorted(held):
            followers[self.segments[checksum].previous].append(self.segments[checksum])
        found = list(followers[0])
        for segment in found:
            found += followers[segment.checksum]
        return found

    def reach(self, held):
        """For each guest, the time up to which these segments have all its records."""
        reach = defaultdict(int)
        for segment in sorted(self.readable(held), key=lambda segment: segment.start):
            for guest in segment.guests:
                if not segment.is_abridged and segment.start <= reach[guest] < segment.until:
                    reach[guest] = segment.until
        return reach

    def hashes(self, are_abridged):
        """For each (guest, interval), what its blocks add to the digest, in each such segment that has them."""
        versions = defaultdict(list)
        for segment in self.readable(self.segments):
            for section in segment.directory().sections if segment.is_abridged == are_abridged else ():
                for guest, blocks in groupby(section.blocks, key=lambda block: block[0]):
                    versions[guest, section.interval].append([word for _, word, _ in blocks])
        return versions

    def chapters(self, with_packets):
        """Every version of each (guest, interval): after a recovery there are several, unless they are abridged."""
        versions, after = defaultdict(list), {0: ({}, [])}
        for segment in self.readable(self.segments):
            histories, open_records = after[segment.previous]
            histories, open_records = {} if segment.fresh else dict(histories), list(open_records)
            _, window, _, sections = segment.directory()
            readers = {
                "packets": read_packets(segment, window, histories),
                "outputs": read_outputs(segment),
                "grants": read_grants(segment),
            }
            for interval, counts, _, kept in () if segment.is_abridged else sections:
                open_records += [("kept", guest, [change]) for guest, change in kept.items() if any(change)]
                for (kind, reader), count in zip(readers.items(), counts):
                    if with_packets or kind == "outputs":
                        open_records += [(kind, *next(reader)) for _ in range(count)]
                if interval != NO_INTERVAL:
                    for guest, chapter in by_guest(open_records).items():
                        versions[guest, interval].append(chapter)
                    open_records = []
            after[segment.checksum] = histories, open_records
        return versions


def by_guest(records):
    chapters = defaultdict(Chapter)
    for kind, guest, items in records:
        getattr(chapters[guest], kind).extend(items)
    return chapters
