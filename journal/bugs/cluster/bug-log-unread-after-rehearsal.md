# After a rehearsed recovery no host read its own log again

**How it showed.** A bit rotted in such a log. The run ended with two copies, and `collect` failed without one host.

**Cause.** The promise of an epoch cleared the set of files that count as copies, after the rehearsal had entered its log
there. The coordinator took any answer to its order to read as proof of two copies.

**Fix.** A promise keeps the files of its own epoch. Hosts answer with the names of what they have read, and the coordinator
needs two readers for each log, each piece of the checkpoint, and the scenario's files. If it finds fewer, it begins a new
epoch, which makes the copies. The end is not saved before that count.

**Tests.** `test_a_log_that_a_rehearsal_began_is_read_again`, and `CopySchedules` in tests/cluster.

**Cost.** Each answer lists its files.

**Tries at breaking it.** In twelve runs on five hosts, with a patrol every 0.8 s, hosts without guests were restarted, cut off
or given rotten logs at random. None had a false lack of readers, and `collect` found two sound copies of everything. But
`collect` itself [counted rotten ones](bug-collect-counted-rotten-copies.md).
