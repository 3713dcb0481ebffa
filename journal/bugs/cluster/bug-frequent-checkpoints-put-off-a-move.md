# Frequent checkpoints put off a move for ever

**Showed as:** with `--checkpoint-every 150ms` on six or eight busy hosts, `hosts drain` had not returned after 40 s, while the run and its checkpoints went on. With 50ms it took 16 s, against 3 s on 0.15.0, which copied nothing ahead. Moves for speed or room take the same steps.

**Found by:** a tester of timekeeping, before 0.16.0 was released.

**Cause:** `Move::advance` began a new copy whenever the last checkpoint was not the one that it had copied, and judged a copy only if no checkpoint had come since. If a periodic checkpoint began during every copy, the move never came to its limit of four, nor to its last checkpoint.

**Fix:** each copy is judged before the next begins. Holding the periodic checkpoints back would have done too, but a copy can take minutes, and a fault would then repeat all that time.

**Test:** `Moves.AreMadeEvenIfEachCopyOutlastsTheGapBetweenCheckpoints`, which made 11 copies before, and now makes at most five.

**Cost:** where checkpoints come that often, the last step may have the changes of several to copy.
