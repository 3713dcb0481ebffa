# Tests changed in 0.16.0

**The new features were later [taken out](../decisions/study/features-taken-out.md), with their tests.** The tests that got `--no-events`, the segments' test, the profile's test and the plot's test are again those of 0.15.0.

A model that had written none of these changes judged each by reading, and all the judgements are model-labelled. [Its own changes](#changed-by-the-model-that-judged) have had no second reader.

## The storm's cluster file

Seed 800835 failed, and commit 9dfd1b2f [changed the storm](../bugs/cluster/the-storms-cluster-file-went-stale.md).

**The test was wrong.** The storm made a command's cluster file untrue while that command was under way. The manual says that `resume --cluster` believes a line if its host has moved to an address that is new to the run, and no program could tell that case from a machine that was carried.
The storm's other changes of racks avoid it for that reason. This rests on the page's account of the seed, which was not run again on the old code.

**The change was less strict than its page said.** It was to leave moves across racks alone at quiet times. But it asked `disturbances_ > 0` just after `trouble(host)`, which adds 2. So whenever files named racks, no host moved to the address of a drained host of another rack.
The question now comes before that call. What is still left out is a little more than "while a command is under way", since any fault since the run was last whole counts too. That is the rule of `may_change_racks`.

After the mend, the storm ran for about two minutes on four cores from the seeds 800800, 801100, 801400 and 801700, with no failure. A counter showed that it made no such move in that time. So the case is rare, and nothing asserts that the storm reaches it.

## `logs --no-events`

`logs` now prints events among the lines, and tests that parse it got `--no-events`.

**They are as strict.** Each keeps its assertions, and the flag gives just what `logs` gave before. `test_released_results.py` shows that, since it compares that output byte for byte with what each earlier release printed.
The new default has a test of its own in `test_output.py`, with `--follow`, chosen guests and spans. `test_records.py` still compares followed and whole logs with events.
One test lost a little: a stump of a line is now followed only without events, which are the default.

These tests failed because the product changed under scripts that follow the manual. So the changelog needs its upgrade step.

## Tests whose premise went

| Test | Change | As strict? |
| --- | --- | --- |
| test_replay: two that are lost together | Their agents are killed, where their workers were. It expects one recovery of just their guests, where it expected all guests. | Yes. The count is exact, and the result is compared as before. It no longer loses two hosts' workers while their agents live. |
| test_room: a rehearsal that is called off | Its guests have `cpu: measured`. | Yes for its subject. It still waits for a third copy to come and to go. It no longer covers a run that repeats. |
| balancer_test: slow spells; more to move; a run's end | 1 s for 2 s, 15 s for 20 s, and 50 ms left for 500 ms | Looser, as the design intends, since a move costs less. Each keeps both its sides. The first now tests the count of readings and not the cost, and is renamed. |
| balancer_test: VMs would run again | Removed. | Rightly, since they no longer do. |
| host_tree_test: holding back | It mutes the relay for one round. | Yes. No assertion changed. |
| test_vm_hosts: a VM that is killed again | It waits for a restore, and also compares the digest and the checkpoint's time. | Stricter in its result. But nothing shows any more that the second kill comes before the restore is over. |
| test_host_files: a VM's spoilt disk | It spoils a pack, and also compares the files. | Yes, and stricter. A recovery for damage is still required. |
| Refusals of `--save`, `cpu.speed` and a short `writeback` for VMs | Removed with the refusals. | Rightly. |
| test_vm_vector_state: a host with AMX | Removed, since it imitated such a host through `ptrace`. | **No.** The kernel still converts between the host's layout of vector registers and the VM's, and no test now gives it another layout than the test machine's. The new test of a host that refuses `ptrace` checks something else. |
| test_vm_computing: scattered pages | It counts page faults, under 3 a page, for context switches, under 5 a page. | Yes. A fault for each read would give 30 million. |
| test_vm_hosts: limits on processes and mappings | The job ends with nine processes at once, and the limit counts the kernel's mappings. | Yes. The assertions are the same. |
| test_vm_wild_pointers | An expected failure became a passing test of more addresses. | Stricter. |
| test_report: a study's plot | Means for medians, and the least and most are read from the table. | Yes for the figures, which are worked out by hand. The band that the plot draws is no longer checked there. |
| core_scheduler_test: fixed cores | Removed with that way of sharing cores. | Rightly. |
| test_packets_hop_by_hop | Networks with cards come on top of the old ones. | Stricter. |
| test_scenarios: the schema | `upon` gets the keys that must stand beside it. | Yes. |
| The storm | It draws files and one more climate, and rolls disks back after `free` unless that may fork the run. | Stricter, but old seeds now draw other storms. So no seed that once failed is a regression test any more. |

## The fix to `collect`

Commit f3c6596f cuts a lone host's ledger back to its saved part if that host does not answer. No wrong answer was found, by reading.

- It never hides a loss. The cut stops at the ledger's `saved_until`, the result is still held against that, and a folder that has called more saved, or has ended, gets no cut.
- The cut ledger has no commit and no outcome, so no run is founded on it and it gives no verdict. Conflicts between histories are looked for before the cut.
- A folder that has followed the lone host keeps its later epochs, since a takeover is never moved earlier.

Two small things are left. The warning says that only the lone host has the rest, even if this folder has it too. And `usage.json` takes guests' figures from the uncut ledger, which matters only if the lone host had ended the run.
The test returns early on a seed that does not reach the state, but requires three to reach it.

## Changed after the full run of the tests

| Test | Change | As strict? |
| --- | --- | --- |
| AgentCounts: threads and connections in a recovery | Replays are made to fail, since two losses no longer cause a full restore. | Yes. The bounds and the assertion of a full restore are the same, and the peaks now also cover any replay that is tried first. Nothing counts the threads of a replay of several hosts that succeeds. |
| Saving.CollectDoesNotCallLostWhatALoneHostNeverSaved | 32 seeds for 8 | Yes. The old seeds are among them, each seed's assertions are the same, and three must still reach the state. A smaller share of them now suffices, which says nothing of the product. |
| test_host_files: a change that moves none of the file's times | The VM reads another file between two reads. | Yes. Its kernel kept the bytes that it had already checked, so the guest saw only the first version, which the promise allows. The fault now strikes again, and the run must still fail and name the file. |

## Changed by the model that judged

| Test | Change | As strict? |
| --- | --- | --- |
| The tutorial's test | The tutorial's study of a failover tries 8 moments for 20. The test itself is unchanged. | Yes. Every command is still run as written, and every line is matched. |
| The storm's `move_host` | See above. | Stricter. |
| test_output_of_one_round_is_cut_into_segments | It failed in the full run, with 76 bytes too many. Since 2fb3a034 every run notes its processes' starts and ends, so that `judge` can bring checks later, and notes share the column of output. It now counts the output's bytes and the notes apart. | Yes. Every byte of the column is still accounted for exactly, and the bound on a segment is the same. |

The tutorial took about 240 CPU seconds, of which `shrink` took 103, that study 76, and the new section on `explain` only 11. The study now takes 36. Each is one run at a load of over 100.

Another model read the change to the segments' test, and found it as strict: it still holds both counts exactly. It also changed the name of the temporary folder in which `test_a_hosts_crash_during_the_replay_loses_no_stacks` looks, since `profile` now shares that folder with `replay`.

## What the last full run found in the product

| Failure | Cause |
| --- | --- |
| A program that single-steps over `popf` crashed its worker. | Stopping at a drawn instruction shared a function with the trap flag's steps, and that function read a null counter once the flag was cleared. |
| A returned host never got its guests back while the clock stood at a checkpoint. | The move waited for a new checkpoint, and every round was called off. |
| 70 hosts sent 1,107 heartbeats, where the test allows 1,099. | A new thread had shifted the seed. We kept the limit, and a host now sends none while roll calls come often enough. |
| A replay of several hosts crept through hours of idle time, in 9 of 120 tries under load. | A stand-in heeded no skip until it had reached the latest clock that any fellow had heard, which lay beyond that very skip. It now heeds skips from the earliest such clock, and 180 of 180 tries passed. One failure of the same test said that a packet was left out, and we have not proved that it had this cause. |

The "left out" failure had [another cause](../bugs/engine/bug-a-lost-host-ran-on-past-its-feed.md), which was found and mended later.

## Changed in the last mends

A further model, which had written none of these changes, judged them by reading. It ran nothing.

**Rot in the storm's audit** (acb8194a). The test was wrong, and is as strict as it was meant to be. The audit excused a rotten file by the name that the fault drew, although the same bytes had a second name.
It now excuses every name that the file has at that instant, which is just what it would have done if the fault had drawn them all. A name that the file gets later is not excused, and no random draw changed.
Its writer made hosts count a new piece unread, and the new scripted test then failed in 12 of 16 seeds. That test requires its fault to strike in 12 seeds.

**The recovery that a test caused** (dd6a8647). Three checks went from the first recovery to the last, since a busy machine may [starve a host](../bugs/tests/bug-a-starved-host-was-lost-before-the-killed-one.md) before the test kills one.
**That was weaker.** It would pass if the killed host's recovery went back to the start and a sound recovery followed.
Since ced90c3d, the checks find the last recovery that names the killed host, and hold that one and all later ones to the bound. They also fail if no recovery names that host, which the original never asked.
They would still miss a bad recovery if a later one named the same host again. The model that judged wrote this mend.

| Test | Change | As strict? |
| --- | --- | --- |
| test_moves: drawn moves and losses | It ignores a worker that has already gone when it is to be killed. | Yes. The same workers end, and no assertion changed. |
| test_features_together | It kills a worker's descendants too, and ignores those that have gone. | Yes. Like the test above, it does not assert that a kill caused a recovery. |
| test_crafted_inputs: a twin in the original's place | It no longer resumes the run with a host's copy removed. A unit test of the store took the place of that half. | Not quite, but both versions came with the feature. The store's refusal of a twin is tested. That an agent hands it the run's SHA-256 sums when it receives a file was only read. |
| test_explaining: the draw that decides | It has a further guest and pause, and checks the list of earlier faults. | Stricter. |
| test_test_commands: a VM's assertions | Its assertion now has `must_hit`. | Yes. What it expects is the same. |
| store_errors_test, any_plan_test, test_files_on_hosts | They pass new arguments, or share a helper. | Yes. No assertion changed. |
| fork_after_fork | It makes the system call `getrandom` itself. | Yes. That is what the older C library did. |
| test_socket_options; test_storage_programs | They accept the words of a newer tshark and a newer etcd. | Yes. The bits and the restart that they require are the same. |
| test_vm and test_vm_hosts: mounts of the host's tree | They make `mount` use the old system call. | Yes. They must still succeed in mounting, and see the same. |
| Tests that compile a line or two of C | A call without its header is no error. | Yes. It was none under GCC 12. |

The new tests were also read for anything that depends on wall time or load. They wait for conditions, with limits of minutes. The one fixed sleep, in `AHostThatHasAStandIn`, comes before an upper bound, so a slow machine cannot fail it.
About 20 older checks still look at a run's first recovery, and others expect none. Any of these can fail if the machine starves a host for longer than its timeout.

**A summary that outlasts a power loss** (7b5fb5fc). The storm's audit no longer holds the guests' output against the one summary that a power loss left in the results folder. **That is weaker for that summary,** and for no other.
The product really does show it beside shorter output until the next command has gathered the records. No saved record is lost, and the audit already excused such a summary once it had been shown, so we list the behaviour as a known issue.

## Changed while the features went and the first bugs were mended

Each was judged by a tester who had not changed it, and the judgements are model-labelled.

| Test | Change | As strict? |
| --- | --- | --- |
| `test_features_together` | Plain events replace drawn and aimed faults, cards and test commands. | Yes, for what remains. |
| `test_vm_checkpoints`, a drained host | The clock is stepped, where it drifted. | Yes. |
| `test_vm_write_back` | The cases of write-backs under 30 s went with that feature. | Narrower: none shows that a write-back saves a rename. We tried one at 30 s, but ext4's own commit has saved the name by 7 s. |
| The storm's archives | A copy of an archive leaves out its id. | Yes. |
| The storm's cuts during `hosts add` | [The cluster file names all hosts](../bugs/tests/bug-the-storm-expected-a-hint-from-an-unfinished-add.md). It changed after seed 173 failed. | The old test was wrong, by two readers. The new one is slightly weaker than need be, since it names all hosts and not just the new one. |
| `test_racks`, `document_test` | Names that look alike must be one rack, and others are still refused. | Yes. |
| `StockBook`, `AShortage`, `GrowingGuests`, `Canvass`, `racks_test` | They use the new judge of room, with the same seeds and bounds. | Yes. |
| `stragglers_test`, `balancer_test` | The model reports each worker of a host, and helpers take more arguments. | Yes. |
| `pacer_test`, `promise_schedules_test`, `test_detached` | Only helpers changed. | Yes. |
| `test_equal_hosts_that_are_all_too_small_all_stay`, which is new | Its first form bounded the recoveries by eight. It now asks that no host is called lost. | Looser than its first form on recoveries. |
| `test_discarding`, which is new | A set-up moved into a helper. | It had no second reader. No assertion changed. |
