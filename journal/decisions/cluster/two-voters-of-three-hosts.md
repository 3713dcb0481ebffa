# Why two sound hosts of three can still wait for the third

**Problem.** A run of three hosts gives up `host2`, and its voters are then `host0` and `host1`. If `host0` dies and `host2` returns, the two sound hosts are a majority of the run's hosts, but no quorum of its voters. A shutdown host by host ends in the same way. Nothing saved is lost.

**What cannot be had.** Of two voters, `host0` may go on alone. The sets {`host0`} and {`host1`, `host2`} share no host, so they cannot both be quorums of one ledger. After a shutdown host by host, the run really has two hosts, and going on with `host0` alone is a promise. So that case cannot be mended without breaking the promise.

**Options for a detached run,** whose takeover needs a majority of all undrained hosts anyway. These were worked through on paper, and none was built.

| Option | Why it fails |
| --- | --- |
| Let the other voter break the tie. | The run then waits whenever that one dies. |
| Keep the lost host as a voter. | A commit needs every voter, which is what lets seven clerks and one proof suffice. |
| Keep the old three as an earlier electorate. | A quorum is needed in each electorate, so that only asks for more. |
| Count any two of the three undrained hosts while the hosts have the custody, with no change of format. | The quorum then depends on the charter and the custody, which change without a joint ledger. If only `host0` accepts a ledger that drains `host2`, or one by which `resume` takes the custody, it may go on alone while the other two go on from the ledger before. A drain from four hosts to three has the same gap. |

**What would work.** The ledger must list absent seats in each electorate, which count in a quorum but are not awaited in a commit. Each change of them then goes through a joint ledger, as a change of voters does. That needs a new format of the agents' data, and a run of three could no longer go on with one host after two losses.

**Choice.** It stays open. `test_two_sound_hosts_of_three_go_on_without_the_third` shows it.
