# Parity that a power cut took was never made again

**How it showed.** A host lost `parity/`, which is not synced. `resume` read every log and completed with no warning. Later one flipped bit, with the other host away, lost all records.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Only a fetch and the growing log wrote parity.

**Fix.** A rereading of an earlier epoch's log, a piece, `setup` or a large file computes the parity of what it reads, and compares that with what is stored. If the file is right and
they differ, a second reading writes new parity. That replaces the old only if this reading was right too, and all of it was written. The parity of a growing log is left to its writer.

**Failed try.** The first fix looked only for missing or short parity of a log or a piece. A tester of it showed that a large file was still lost after three faults: of its parity, of the file, and of every other copy.

**Not taken.** Writing all parity at each rereading. That would put unsynced parity in the place of sound parity, and end its sharing between runs.

**Tests.** `test_parity_that_a_power_cut_took_is_made_again`, `test_a_large_files_parity_is_made_again_while_the_file_is_sound`,
`test_a_rereading_leaves_a_large_files_sound_parity_alone`, and `ParityTest`. None shows it for `setup`: a test that removed its parity before a `resume` passed without the fix too.

**Cost.** Each rereading computes parity, and reads a fifteenth more. The time was not measured. Parity in 0.5.0's form is replaced at its first rereading.

**Tries at breaking:** by a tester of the first fix, model-run. With a host's parity removed, or another log's in its place, `resume` and then `collect` without each other host gave every record.

**Tries at breaking:** by a tester of the fix, model-run. In seven runs on three hosts, with large and sparse files and some with `cpu: measured`, parity files were drawn to be removed, cut short or
overwritten. Then came a `resume` and a host's restart. A block of every copy of each large file was zeroed afterwards, and `collect` without each host still gave the run's digest.
An eighth run, with a sparse file of 8 GiB, completed, but the tester's time limit cut off its collecting. The new end-to-end tests passed 20 times in a row.
