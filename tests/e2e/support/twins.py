"""Files that are crafted to share their XXH3 sums."""

from random import Random


def twins(size):
    """Two files that differ and have one content id. Where half a word equals XXH3's key, stripes can trade the rest."""
    both = [bytearray(Random(size).randbytes(size)) for _ in range(2)]
    start = size // 2 // 4096 * 4096
    for number, twin in enumerate(both):
        twin[start : start + 128] = bytes.fromhex("b8fe6c39").ljust(64, b"\0") + bytes.fromhex("7c01812c").ljust(
            64, b"\0"
        )
        twin[start + number * 64 + 4] = 1
    return [bytes(twin) for twin in both]
