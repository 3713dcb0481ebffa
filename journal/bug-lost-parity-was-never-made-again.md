# Parity that a power cut took was never made again

**How it showed.** A host lost `parity/`, which is not synced. `resume` read every log and completed with no warning. Later one flipped bit, with the other host away, lost all records.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Only a fetch and the growing log wrote parity.

**Fix.** A rereading of an earlier epoch's log, or of a piece, writes it again if it is missing or short, and keeps it if the file had its checksum. Parity that is there but damaged is not noticed,
and neither is the loss of a large file's or of `setup`'s, which every host has.

**Test.** `test_parity_that_a_power_cut_took_is_made_again`.

**Cost.** Two reads of 70 KiB for each file and rereading.

**Still open.** `test_a_large_files_parity_is_made_again_while_the_file_is_sound` is expected to fail for damaged and for lost parity. No fix was tried. It would compute all parity again at each rereading.
A loss takes three faults: of the parity, of its file, and of every other copy.

**Tries at breaking:** by a tester of the fix, model-run. With a host's parity removed, or another log's in its place, `resume` and then `collect` without each other host gave every record.
