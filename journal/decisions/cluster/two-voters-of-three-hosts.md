# When two sound hosts of three go on without the third

**Problem.** A run of three hosts gives up `host2`, and its voters are then `host0` and `host1`. If `host0` dies and `host2` returns, the two sound hosts are a majority of the run's hosts, but no quorum of its voters. A shutdown host by host ends in the same way. Nothing saved is lost.

**What cannot be had.** Of two voters, `host0` may go on alone. The sets {`host0`} and {`host1`, `host2`} share no host, so they cannot both be quorums of one ledger. After a shutdown host by host, the run really has two hosts, and going on with `host0` alone is a promise. So that case cannot be mended without breaking the promise.

**Options for a detached run,** whose takeover needs a majority of all undrained hosts anyway. These were worked through on paper.

| Option | Why it fails |
| --- | --- |
| Let the other voter break the tie. | The run then waits whenever that one dies. |
| Keep the lost host as a voter. | A commit needs every voter, which is what lets seven clerks and one proof suffice. |
| Keep the old three as an earlier electorate. | A quorum is needed in each electorate, so that only asks for more. |
| Count any two of the three undrained hosts while the hosts have the custody, with no change of format. | The quorum then depends on the charter and the custody, which change without a joint ledger. If only `host0` accepts a ledger that drains `host2`, or one by which `resume` takes the custody, it may go on alone while the other two go on from the ledger before. A drain from four hosts to three has the same gap. |

**Choice.** A deputy's ledger lists *absentees* beside an electorate of two. Both voters are a quorum, and so is either one among a quorum of the voters and absentees together. Any two such sets meet, and every majority of the run's hosts with a voter in it is one. A change of absentees goes through a joint ledger, which closes the gap of the last option above. It took format 13 of the hosts' data. A deputy that happens to run on the lower-numbered voter can no longer go on alone.

A first rule asked for a voter and a quorum of the absentees. On four hosts it refused `host0` with `host3`, which could take over before. Larger electorates keep their casting vote, since only one of two can be a quorum alone.

**Why a command lists none.** A command outlives its hosts, and is promised to survive one loss after another, down to `host0`. A `resume` with the other two cannot rule out that it is doing so. Two more ways were tried on paper:

| Option | Why not |
| --- | --- |
| Let the living command alone use both quorums, since each meets every newcomer's. | A rival that has only collected promises becomes an incumbent, and can go on with `host0`. It needs a second rule about foreign promises, and helps only if `host2` returns before the command gives up. |
| Keep a host that SIGTERM has drained as an absentee. | The two hosts that are left could then lose neither. Rented hosts leave that way for good, and a run of two is promised to outlast `host1`. |

Those two cases stay open, each with a test that is expected to fail.
