# What no judge can tell

A verdict is a function of the scenario and the records. If a sound and a faulty run have the same records, a judge must pass both or neither. Two known issues are of that kind.

## A buffer behind a `done` line
Take a server that gives a wrong answer, and two clients under one scenario. Each reads the answer, prints `done`, and is killed. One has put a complaint in a buffer, and the other has found nothing wrong.
`open_bugs/test_verdicts.py` has such twins, a `sed` that holds a complaint and one that holds a harmless line, and asserts that their digests are equal.

More records would not help. The twins make the same system calls, so they differ only in their memory and their instructions. [A search of memory](changes-deaths-and-children.md) failed, since the sound twin holds the same bytes as input.
To know whether bytes in memory would ever have been printed is to know what the program would have done, which no rule decides for all programs.

| Further option | Why not |
| --- | --- |
| Let a reporter run on, unseen, after it is cut short | A client that loops never flushes. What it would print depends on peers that the event has changed. |
| Read the C library's `FILE`s at a kill | It covers neither Go, Python, Java nor Rust, and needs the layout of each library. |
| Doubt a killed process that has read since its last write | It doubts `./client \| grep lost`, and each client that is killed while it works. |
| Doubt every life that is cut short | It is the only sound rule, and it is what simclock does without `done`. |

So `done` is the user's statement that no such buffer is left, and the choice between the two rules is already the user's. The issue stays listed, since a wrong statement gives a false pass.

## A child that outlives a signal
`trap : QUIT` with three rounds of work makes the same calls as `trap stop=1 QUIT` with five rounds, if the signal comes in the third. The script then prints `done` for both.
A limit of time does not part them, since a round may take any time. To pass the first is to pass the second, which had been a false pass, so both are inconclusive.
The expected failure that asked for a pass was therefore wrong. `PARTINGS` in `verdict/test_hearing.py` has the second twin. A child that prints the line itself is heard.
