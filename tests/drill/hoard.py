#!/usr/bin/python3
"""A guest that keeps in memory what its files once held, so that checkpoints borrow blocks which then die."""

import itertools
import os
import time
import zlib
from pathlib import Path
from random import Random

FILES, KEPT, BYTES = 3, 7, 1 << 20

# Every such guest draws the same bytes, so their hosts have blocks in common.
dice = Random(1)
held: dict[int, tuple[bytes, int]] = {}
for turn in itertools.count():
    path, drawn = Path(f"file{turn % FILES}"), dice.randbytes(BYTES)
    with path.open("wb") as file:
        file.write(drawn)
        os.fsync(file)
    held[turn % KEPT] = path.read_bytes(), zlib.crc32(drawn)
    time.sleep(1)
    for copy, checksum in held.values():
        print("held", checksum, zlib.crc32(copy), flush=True)
