# A warm-up kept the room that its runs' files needed

**How it showed.** On a disk of 170 MiB, a guest has 60 MiB of files at the warm-up's end, and 130 later. By itself the run completed. In a study
every run gave up its checkpoint, repeated from its start, and failed as `does not fit`. Nothing saved was lost.

**Cause.** A run's packs are hard links to the warm-up's, which the study kept until the last of its runs had ended. So giving them up freed nothing.

**Fix.** When a run fails for lack of disk while there are warm-ups, the study lets the other runs end, removes all warm-ups, and resumes that run.
It waits because a run that is starting may be taking its links. Later runs begin at time 0.

**Test.** `test_a_warm_up_gives_way_to_files` in `tests/e2e/test_room.py`.

**Cost and rest.** The rest of the study shares nothing. A run that goes on `--as-new-run` shares the old run's packs in the same way, and those stay, since
the old run may be going on elsewhere.

**Tries at breaking:** studies of four runs: plain, interrupted just as the warm-ups were given up and then resumed, and too large even without them.
The first two had the digests of a study with room. The last gave them up once, and ended with four failed rows.
