# Verdicts and their inputs

## Problem
A run from a saved state passed with a server's old source, and a study kept the passes of a checker that had since been corrected.

## States
The logs already have every answer that guests got about the hosts' files. The manifest's list has only 4,096 files, and no listing or missing file, so it would not do. A run from a state reads the answers from the logs,
and asks its own hosts the same questions. Plain checksums would not do either, since guests see Python's bytecode with another time in it. `guest/host_view.h` has those rules, for workers and agents.

If no host has the old answer, the state is refused. If some have, the run begins at time 0, which is always right: a data set may lie only on the host of the guest that reads it.

A study asks the same after its runs, before it gives status 0. We first asked before them, which turned eleven tested failures that name the run into refusals.

## Checkers
| Option | Outcome |
| --- | --- |
| Hash each file that the command names | Kept for the program or script. It misses modules and data. |
| Follow its system calls with seccomp or ptrace | Not built. A seccomp listener makes `stat` fail with EINTR and bars `sudo`, and ptrace bars debuggers and sanitizers. Either could change a verdict. |
| Preload a library | Not built. It misses Go, and so Porcupine. |
| Hash the scenario's folder | Not built. It misses what is installed elsewhere, and a new log there would refuse the study. |
| Run the commands again whenever the study goes on | Built. It needs to know nothing, and costs only time. |

All old verdicts are taken back before the first new one is made, so a crash cannot leave a mixture.

A change during one command is seen by the times of the files below the scenario's folder, and all runs are then judged once more. A change elsewhere during that command is seen only by the next `resume`.

## Two answers from one checker
A second judging once turned a right failure into a pass, with no change to the checker.

| Option | Outcome |
| --- | --- |
| A failure always stays | Not built. A mended checker could never pass its study. |
| Judge failed runs again one at a time | Built only for checkers that are seen to write in a watched folder. A checker with a bug fails all of a thousand runs, and those would take hours. |
| A failure may become a pass only if a watched file is newer than the verdict | Built. The summary keeps the earlier answer as `earlier_way`, so neither a crash nor a third judging forgets it. |

A timeout is no answer, and may be followed by a pass. A checker's own scratch file in a watched folder looks like a change, which is why failures are then judged alone. The first judging still runs side by side, as the manual says.
