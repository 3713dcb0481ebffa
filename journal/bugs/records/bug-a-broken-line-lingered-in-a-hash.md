# A broken line lingered in a hash

## Symptom
A drawn program under `faults: auto` had one digest on one host, and another after its guests had moved. Its packets, output and usage were the same, and the moved run failed its audit.

## Cause
A kill in the middle of a line is recorded as an output of no bytes. That changed the open block's hash but not its count, so the block passed for empty, and was neither written nor cleared.
The hash went into the stream's next block, in a later interval. A recorder that began in between, after a move, a lost host or a saved state, did not have it. 0.15.0 has the bug too.

## Mend
Such a block is written in its own interval, and adds nothing to the digest. The audit needs no change, and so still passes earlier records.

## Why no test saw it
It needs a kill in mid-line, no more output in that interval, and a new recorder before the next. Our programs print whole lines, and redis-benchmark's progress does not.
