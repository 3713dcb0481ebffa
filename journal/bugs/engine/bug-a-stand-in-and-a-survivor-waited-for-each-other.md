# A stand-in and a survivor waited for each other

**Showed as:** a replay stood still until a timeout, which costs a further recovery.

**Found by:** the schedules of horizons, in one of 100,000 seeds (268367, on 28cddb20).

**Cause:** a survivor ignored a stand-in's states until all of its clocks had passed the lost host's. That relied on the survivor's promises never going back: what had let the lost host come so far would let the stand-in do so too.
But a copier's promise can go back. It leaves ghosts out only while it holds no real packet. The lost host had run on under the longer promise, and the stand-in got the shorter one. The copier could not pass its ghost, since it still saw the lost host's slowest clock.

**A wrong guess:** that hosts had to be lost in quick succession. One loss at the wrong moment is enough.

**Not chosen:** a copier's promise that never goes back. A copier that is itself replayed may get its ghosts in another order than before, and so promise less than it once had.

**Fix:** a survivor takes a stand-in's states at once. Clocks still never go back, so a worker that is behind hides what it has yet to repeat. No promise of that host therefore counts beyond that worker's clock. The stand-in tells its clocks whenever it is held up and has come further.

**Test:** `AStandInThatIsPartlyBehind.*`.

**Cost:** more messages while a stand-in passes the last few milliseconds of its replay.
