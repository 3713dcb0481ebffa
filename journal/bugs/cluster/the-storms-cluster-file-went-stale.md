# The storm's cluster file went stale

Seed 800835 failed with "host2 is taken for a host of another rack". It was the storm's mistake.

A `resume --cluster` was given a file that put `host4:7400` in rack r1, which was true. Before the command made its first call, 80 ms later, the storm moved `host2`, of rack r0, to that address.
The command found a known disk at an address that was new to the run, with a line that named r1. The manual says that such a line is believed, and the command warned of the change. No program can tell that case from a machine that was really carried to r1.

The storm's other steps that change racks already waited until no command was under way. A move to a drained host's address now does so too, if the two hosts are in different racks, and otherwise takes a new address.
The check of racks is unchanged, and a move across racks at a quiet time still meets it.

The first form of that change asked whether the run was disturbed only after the move itself had counted as a disturbance. So no move across racks was left. [A review](../../releases/tests-changed-in-0.16.0.md) found that, and the question now comes first.
