# The worker holds the process that gains most by it

## Problem
The worker holds one process of each guest, and that was the first to ask. Two cases showed that to be wrong.

- Under `sh -c "prepare; server"`, or in a server with a master and one worker, the process in the worker sleeps for ever, and each wake-up of the other
  [passes the turn](passing-the-turn.md) twice.
- Once fixed-address programs [could live in the worker](sharing-low-addresses.md), one that only computes paid for that and saved nothing.

## Options

| Way | Why not |
| --- | --- |
| Put a busy program's low memory in place, in the worker | It must go again before any other guest runs, at 0.1 ms a time. It helps only a guest that is alone. |
| Move out for good, as the shelved work did | Most servers compute as they start, and then serve. |
| Choose at `exec`, by the program's name | A guess, where a count is to be had |
| Keep an account, and move either way | Kept |

The account is in estimated time, from counts that repeat: 10 µs for each grant that a process needs the turn for, an eighth of a nanosecond for each cycle of displaced
code, and 100 µs for putting low memory in place. Among a guest's host processes it is a majority vote, so PostgreSQL's sixteen backends elect nobody and nothing moves.
A move is made once staying has cost 20 ms and 4 ms for each MiB. We guessed that this is a few times what the copy takes; it should be, since every other worker waits for it.

A move in is the move out in reverse, which is a checkpoint's save and restore. One variation of each conformance program now moves processes in at the first eight chances.

## Gain
CPU seconds, with both builds sharing a core, and equal digests.

| One guest | Always displaced | With the account |
| --- | --- | --- |
| Python, counting words | 4.46 | 2.99 |
| Go, the same | 4.47 | 4.03 |

No member of corvid-store, and no Go or Python echo server, ever moves out. For the server under a shell we counted passes and did not time it: 15,000 wake-ups
took over 30,000 and now take under 10,000, all before the move. `tests/e2e/machine/test_passing_the_turn.py` bounds these counts.

## A wrong guess
We expected a computing guest to move out whatever its neighbours do. Beside one that wakes every 100 µs, its grants are so short that a pass for each would cost what
displacement does, and the account leaves it where it is.

We also took it that a grant soon ends, so that a process can move. Under `cpu: free` all its computing is in one, and such a Python took 4.5 s where 0.7.0 took 3.2. Now a process that
is due to leave has its low memory put in place at once, and runs plain translations until it can. It takes 2.7 s.
