# A warm-up keeps the room that its runs' files need

This is open.

**How it shows.** On a disk of 170 MiB, a guest has 60 MiB of files at the warm-up's end, and 130 later. By itself the run completes. In a study
every run gives up its checkpoint, repeats from its start, and fails as `does not fit`. Nothing saved is lost.

**Cause.** A run's packs are hard links to the warm-up's, which the study keeps until the last of its runs has ended. So giving them up frees nothing.
A run that goes on `--as-new-run` shares the old run's packs in the same way.

**Not tried.** The study could remove the warm-up when one of its runs does not fit, and resume that run.

**Test.** `test_a_warm_up_gives_way_to_files` in `tests/e2e/test_room.py` is expected to fail.
