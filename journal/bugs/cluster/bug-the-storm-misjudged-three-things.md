# The seeded schedules misjudged three things

Each failed a sound product, at a seed of 0.12.0.

| Seed | Mistake | What is checked now |
| --- | --- | --- |
| 150277 of the storm | Rolled-back disks had made two histories. A `resume` completed the one that had ended, while the other still ran, and the storm took that for a failure. | Such a `resume` needs a possible fork and an end on the disks, and its results are checked as before. |
| 265022 of the storm | A machine moved, was wiped and was added, so the run had four hosts, of which the storm knew three. Two are no majority of four. | The seat that a moved machine has left counts as a lost host. Any other extra seat still fails the storm. |
| 9, 10, 12 and 17 of the test of a host that is taken back | A pause froze the machine half of the time, and a second pause, which takes the place of the first, did not always thaw it. The agent then reached no host. | Each pause sets or ends the freeze. The test runs 18 seeds instead of 6. |

**Wrong guess:** counting a machine's seats by their disks missed the second case, since an empty disk that has joined but not voted is known only by its address.
