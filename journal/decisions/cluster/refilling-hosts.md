# Hosts are refilled from the results folder

**The problem.** With both copies of a log gone, `resume --as-new-run` began again from time 0 and said "Saved on two hosts until 227 s" while the hosts held 13 s. An outside check of the
promises found it, in a trial that lost three hosts of five. All 227 s were in the folder's tapes, checked, and nothing could put them back.

**Options.** Only the last was built. The others were weighed on paper.

| option | for | against |
| --- | --- | --- |
| Only say `copies` 1 | Small | The data stays on one disk for as long as the repeat takes, and a run with `cpu: measured` is still lost |
| Keep whole logs in the folder | Simplest | Twice the coordinator's writes and room |
| Frame the tapes as new logs, and name those in a new ledger | Needs almost nothing more in the folder | A ledger would replace committed logs, which every argument about histories assumes it never does. Nothing checks the result. |
| Keep each log's outline, and give it back byte for byte | The ledger's checksum proves the result. The folder is just the last of a file's sources, read by the way that hosts already read from those they are cut off from. | The outlines, and one more round of syncs before each showing |

**What it needs beside the outlines.** After a power loss the folder may be behind the hosts' ledger, and after a rollback ahead of it. So it also keeps each ledger that it has shown. A new run takes
the last of those if that reaches further than the hosts' own. The tapes of a run with `cpu: measured` lack abandoned segments, which a log's checksum covers, so its outlines leave nothing out.

**Claims.** `describe_copies` is the one place that sets `copies` and `machines_with_copies`. It takes a count: of the hosts that have checked each log in this epoch, or of those that read it for `collect`.
A ledger that is behind the folder counts as one copy. `--hosts 2` had said "Saved on two hosts" of two folders on one disk, and now adds that they are on one machine.

**One try.** A new run used to find a lost log by failing, and then tried again from time 0. That showed `failed` in between, and left the first try on the hosts. It now asks for each log's last byte with
its checksum before it disturbs anyone.

**Removing a failed try.** [An earlier fix](../../bugs/cluster/bug-a-damaged-last-copy-lost-the-run.md) removed runs that another coordinator had gone on with. Now a new run's first ledger is withheld until its files are checked.
A coordinator that has sent no ledger knows that nobody can have gone on, and each host also refuses if it has accepted one.

**Parity stays.** The hope was to delete it, 417 lines. These would have been lost, since the folder does not have them or is not there:

- `collect` into a new folder, and `resume` from another machine, when the last copy of a log has a few bad blocks. That is the very case in which the coordinator's disk is gone.
- The last copy of a piece of the checkpoint under `cpu: measured`, which cannot be made again.
- The last copy of `setup`, or of a large file whose original has changed.
- Any log after the run's end, when the outlines are gone. The folder then has the results, but the hosts could not give them again.

**Wrong guess.** That the inherited versions in a new run's first manifest could go. A `resume --as-new-run` into a new folder still needs them.

**What a review found.** Two faults, both by trying commands in turn on one damaged run.

- A `collect` that had only damaged copies wrote their ledger frames, which it does not check, over the outline. That spoilt the last sound copy, and a run with `cpu: measured` was lost.
  Now only a copy that has the log's checksum replaces bytes of an outline. Any other may only add to it.
- With no count, `copies` went back to the ledger's 2: after a `collect` that missed a host, and when a command ended before its refill. Now a lost log sets it to 1, and only a count raises it.

Killing the coordinator or an agent, or sending SIGTERM, at 27 moments around a refill lost nothing, with and without `--as-new-run`, and never removed a saved run.

**Two more breaches,** from an outside check with random faults.

- *A failed command kept the claim that it began with.* With three disks of four rolled back, `resume` said "two histories" and "Saved on two hosts until 900 ms" together. So did a run whose hosts had
  just reported their logs gone. Only an epoch under way had a count, and no count meant two. Now the hosts' lists of files are counted as `resume` begins and at each election. A conflict with the folder and
  a report of a spoilt log each count as a lack, and only a later count takes a lack back.
- *A run gave up before it had called its hosts again.* Both holders of a log reported it gone at once, and were left alone for 2 s. The run waited one host timeout, 1.5 s, and failed as `no majority`.
  The wait now counts from the end of those 2 s. Waiting out every rest was rejected on paper: rests double to 64 s, so disks that fail for good would hold a run for an hour.

**Tests.** tests/e2e/recovery/test_refilling.py, test_histories.py, and `CopySchedules`.

**Cost.** With 40 guests that ping on two hosts, outlines and ledgers took 63 KB beside 2.0 MB of tapes. Three runs of 20 s took 7.7 to 9.3 CPU seconds, against
7.4 to 8.9 with 0.6.0, on a machine so busy that this shows no difference. A run with `cpu: measured` has its records twice in the folder until it ends.
