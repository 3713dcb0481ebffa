# When guests move for room

**The problem.** On 40 real hosts, two moves "for room" stood the clock still while the disks were 14 to 27% full, and left each host its 30 guests.
A tester of full disks showed the same on four hosts whose guests each write a temporary file in turn. The opposite fault was suspected too: CI once failed a
test in which large guests must be parted. One look at the hosts' sizes decided both ways.

**Options.**

| Option | Outcome |
| --- | --- |
| Count moves in vain, and stop after three | Not built. It pays for three, and then bars a move that is needed. |
| Move at a fill of 0.7 in place of 0.5 | Not built. The tester's case is at about 0.7, and so is a test that needs a move. A size cannot tell them apart. |
| Check only that the real plan differs | Needed, but not enough: a plan that is made while the file is there does differ. |
| Wait until the crowding has lasted | Brief files then move nobody. Alone, it let a disk reach 125% in one of 100 drawn clusters of growing guests. |
| Also move at once on steady growth | That disk grew by 18% a look, and no other plan was a quarter emptier until it was at 88%. So growth is followed at every look. All 100 pass. |
| Learn from crowdings that pass | With a margin of a tenth over the peak, or of a third of the room left, 24 long-lived files in turn cost two moves. The first move crowds the other hosts. The wider margin was kept. |

**The choice** is the last four together, in `CrowdingWatch` and `RoomWatch`. The wait is about what the move would cost, as when renting skis.
Two checkpoints end it too, since their pace already follows their cost.

**What it costs.** A crowding that stays is relieved up to 30 s later. After one has passed by itself, guests may fill more of a disk before they move, up to 90%.
A temporary file that outlasts the wait still costs a move, until one has been seen to go.
