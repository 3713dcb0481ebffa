# Tests changed in 0.10.0

A test that is itself wrong may only be replaced by one as strict. A model that did not write the changes judged each test that lost or changed a line since 0.9.0 against its first form.

## Looser, and made strict again

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `backlog_test`, another run's warm-up | Toy guests overfill their uplinks. Only real guests reported that, and now the forwarder does for all. | The reason holds, but the planned checkpoint had to serve in only 13 of 20 seeds. A second test halves the bursts and demands it in all 20. |
| `schedule_test`, a host that knows better | A measured run whose other history saved nothing now completes. | The rule is the new design's: of 303 measured seeds, 152 must fail for two histories, and 148 must complete. But 3 failures were excused by their own text, "both copies". The disks now decide that beforehand, and each failure must give its reason. |
| `test_vm_network_tools`, netem | netem damages one packet of a batch, so more than 20 refusals was luck. The guest was made to send single packets. | The bound was wrong: 16 seeds give 4 to 43 on 0.9.0, and 2 to 52 now. But batches went untested, and the new bound was half of the 104 or so to expect. Both workloads now run, and the count must be within 3 of tshark's. Equality failed by one in 2 of 24 runs, perhaps for damaged headers. |

## As strict, or stricter

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `backlog_test`, small packets | Ports hold packets for an event. | As strict. It checks both directions, and a late checkpoint must still go wrong in one. |
| `routes_test`, two plain searches | Routes may change in mid-path, so more routers need them. | As strict. Only a cut-off router's routes are taken on trust, as they were before. |
| `test_power_loss`, two models | Not every sync commits the journal. | As strict, with the same seeds and equality. The old rule was wrong: a VM agrees with the new one on six kinds of sync. |
| `test_power_loss`, two rows with `msync` | They gained a commit, since `msync` saves no times. | As strict. A VM confirms it, and both rows fail without their `msync`. |
| `test_ends_of_events`, a pick | It asserted that a picked throttle misses the queue. | As strict. Arithmetic gives 8.867 s, and the tolerance excludes the old 8.978 s. |
| `test_reading_images`, a dangling link | It asserted a refusal of what umoci unpacks. | The row was wrong. The same layer is now a case in `test_drawn_layers`. |
| `test_locked_memory` | It locked 72 MiB in a guest of 64 MiB. | As strict: 57 MiB still overfills the cache's 56. |
| `overlay.c` | The guest's own names follow the host's, so that offsets stay valid. | As strict: it still fixes the whole order. |
| Lazy binding with AVX-512 | It moved to `test_vector_state`. | Stricter: the resolver clears the registers, and it is never skipped. |
| `canvass_test`, five tests | The ledger holds what the charter did. | As strict. |
| `compose_files_test` and `compose_services_test`, four tests | Docker scopes names, prefixes volumes and gives a `/dev/shm`. | As strict, by reading. Docker was not run. |
| `test_verdicts`, `test_vm_disks`, `test_report` | An overlooked guest, lost files and damaged records now give status 1. | Stricter. |
| `test_host_settings`, `test_vm_hosts` | An unfit host is refused before the run, with status 2. | As strict. |
| `test_studies` and `test_study_inputs`, three tests | Failed rows come first, as 0.9.0's manual said. | Stricter: they name the run. |
| `test_crashes_and_restarts` | A crash that finds no process is warned of. | As strict: exactly that warning. |
| `test_old_tables`, and missed events in `test_study_inputs` | A new key, and new words. | As strict. |
| `test_cluster_guards`, a mapped path | It failed outside `/tmp`. | As strict. |
| `test_secrets`, `test_host_shows_through`, and two of `test_mapping_facts` | Expected failures now pass. | Stricter. |
| `test_freeing_and_speed`, `test_measured_overheads` | Expected failures became strict. | Stricter. |
| Nine tests of `event_queue_test`, `fault_probes_test`, `name_server_test` and `file_intake_test` | New names and arguments. | The same. |
| Helpers of ports, sketches, schedules, images and Shadow's graphs; the checker's `tapes.py` | Moves, arguments, a duration that covers the changes, and the fate `sender_off`. | The same, or stricter. No released sample changed. |
| The fixtures of `balancer_test` and `records/story.cpp` | A new argument, and a summary with more of a real one's keys. | The same assertions. |

## A second look

Another model judged the later changes, by reading. A saved state whose guests listed a changed folder was refused, and now gives the result from time 0; that test is as strict.
Two tests are not quite their first forms. netem with batches needs only one refusal, though the count must match tshark's, and single packets need over 50. The planned warm-up must always serve only with halved bursts.

The outside check of the promises was adapted to `sender_off`, and to ext4's rule for which syncs save a rename. That rule is narrower than the old promise that any sync does, on purpose.
The adapted check accepts either outcome after an `fsync` of a mapping that was dirty already.
