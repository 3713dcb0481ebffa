# Tidying emptied the saved files where link counts are always 1

**How it showed.** With a host's data on sshfs, a run ended `completed` with two copies, but each host had cut its final packs to 0 bytes.

**Found by:** a tester of the store of blocks.

**Cause.** A file of `scratch/` was emptied before its removal if its link count was 1, [so that its room came back at once](bug-removed-file-still-took-its-room.md).
sshfs makes hard links and counts none. Since 0.15.0 the other name is the saved copy.

**Fix.** There are two guards.

- `share_file` keeps a link only if the counts of both names show it, and otherwise copies. So the counts are true of all that simclock shares.
- `empty_if_last_name` first makes a trial link, and empties the file only if both names then count 2. That also covers links that others made, and a process that dies between a link and its check.

| Place | Why it is safe now |
| --- | --- |
| Removing `scratch/`, and a dead pack | The trial link |
| Cutting back, extending or ending a log, and writing parity in place | A run that adopts them gets copies. Before, the new run could cut the old one's logs. |
| `bytes_taken_by`, and the choice of packs to compact | They only count room, and the counts are true. |
| Links from a checkpoint to `files/`, and between runs' `sent/` | Neither name is ever changed in place, except that a worker cuts the sums off a file that it has found damaged. |

**Weighed and dropped.** Removing the file and then asking the open descriptor for a count of 0 needs no trial link, but libfuse lowers the count of any removed file that is open.
Remembering which packs were published would serve the keeper, but not the agent that tidies after its workers. A trial before each write to a log would change the log's stamp.

**Tests.** The two `..._where_links_are_not_counted` in `test_last_copies_of_files.py`.

**Cost.** Two `lstat` for each link, and a link for each emptied file. On such a file system, packs are copied, as where there are no hard links.
Without hard links, a removed file that is still open now keeps its room until it is closed.

**What is left.** On such a file system, a log that the user has linked, or that 0.15.0 shared between two runs, is still taken for the run's own. Its bytes beyond the run's ledger may be cut.
