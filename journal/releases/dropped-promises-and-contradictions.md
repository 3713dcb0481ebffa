# The dropped promises, and the manual's contradictions

A reading of 0.9.0 found 35 promises that had been weakened or dropped since 0.6.0 (W), and 22 places where the documents contradict each other or the program (C). They still bind.
A model that had changed none of them judged each. The stronger reading wins, unless it needs a new feature, or the change follows Linux or a sound design. Those about speed rest.

*Holds* means that the system kept the promise, and the manual states it again. A test's name lacks its `test_`, and *smaller* is `promises/test_smaller_promises.py`, which is new.

## Weakened or dropped

| | Promise | Decision | Test |
| --- | --- | --- | --- |
| W1 | Every member syncs the ledger | Stands, as a [sound design](../../docs/internals/commits.md#why-seven-clerks-are-enough): any hosts that could go on have a clerk among them. | `schedules/clerks_test.cpp` |
| W2 | An idle round trip, under every CPU model | Holds, with `receive_delay` as part of the topology. | `network/test_idle_round_trips.py` |
| W3 | TCP's means within 7% | Open: over 16 seeds each, the means are within 7% but for one of −16% ± 7%, and single paths with a shallow queue are a known issue. The promise of 10% keeps its words. | `vms/test_vm.py` |
| W4 | CPU prices within 1.5 times, and a fifth for sampling | Open. The known issues name the misses, locks and prices. | Expected failures in `cpu/` |
| W5 | `rdrand` is seeded under `measured` | Stands weakened. Only a hypervisor can trap it, and such a run does not repeat anyway. | None |
| W6 | A VM that is short of mappings is not called stuck | Open, and a known issue. | An expected failure in `vms/` |
| W7 | A repeat that differs fails the run | Holds for all that was saved, as in 0.6.0. A replay that differs in the rest sends all guests back, which leaves nothing of it. To fail there would let one bad host end a run. | `a_guest_that_repeats_differently_fails_the_run_and_is_named`, `Replays.ShowNothingMoreUntilTheyHaveRepeatedAll` |
| W8 | `resume` reads the records before it starts guests | [Mended.](../bugs/scenario/bug-images-and-old-records-were-trusted-unread.md) | `recovery/test_reading_before_trusting.py` |
| W9 | Images are read again before the end is saved | Mended, likewise. | The same |
| W10 | A `kill` takes all that was not synced | Stands. It follows ext4, as a VM confirms. | `files/test_what_a_sync_saves.py` |
| W11, W12, W15, W31 | The pace of commits and checkpoints, targets, and the prediction | They rest. | |
| W13 | Unlike hosts are refused; 500 KB for each guest | Both stand. An unlike host never gets guests, so it changes no result. The refusal is for runs that cannot work: from 1,000 to 3,000 guests, each `sleep` took 185 KB, and a program with no C library 76 to 85 KB. So 500 KB would refuse sound runs. Guests that outgrow a host are moved. | `a_host_that_could_give_other_results_never_gets_guests`, `guests_that_cannot_fit_in_the_hosts_memory_are_refused` |
| W14 | Mapped files take half of `memory` | [Mended.](../bugs/kernel/bug-a-small-guest-took-64-mib-of-cache.md) | `files/test_files_in_host_memory.py` |
| W16 | All promises hold for a VM | Stated again. What a VM cannot do is refused by name, and its open bugs are known issues. | `vms/`, *smaller* |
| W17 | Only `kind` changes; the card loses nothing; the host does not show | Holds. The card took all of a burst of 20,000. | *smaller*, `vms/test_vm_hosts.py` |
| W18 | Bad pointers fault | [Mended](../decisions/machine/fencing-loads.md), but for a measured guest's own kernel, which is a known issue. | `machine/test_wild_stores.py` |
| W19 | Nothing is removed that cannot be replaced | Holds. | `results/test_keeping_files.py`, `recovery/test_host_disk_errors.py`, `a_full_results_disk_loses_nothing` |
| W20 | No guest sees its host's disk fail | Holds. | `cluster/test_room.py`, `a_mapped_file_takes_half_the_guests_memory_and_its_damage_is_found` |
| W21 | `collect` shows only what was committed, and counts copies | Holds. | `collect_shows_nothing_of_a_ledger_that_only_one_host_has`, `collect_counts_no_copy_that_has_rotted` |
| W22 | `verify` sees two epochs, odd losses, lateness and `saved_until_ns` | Holds, and a false claim of copies is [mended](../bugs/records/bug-verify-passed-claims-of-records-and-copies.md). | `audit_test.cpp`, `Results.OfTwoHistoriesFailTheAudit`, `results/test_claims_of_summaries.py` |
| W23 | No thread reads an earlier time; workers check horizons | Holds. The worker's check is an assertion after every grant. | *smaller*, `no_clock_passes_its_horizon` |
| W24 | The key comes first; strangers are bounded | Holds. | `ChannelTest.NeitherEndAcceptsAnotherKey`, `idle_strangers_do_not_shut_out_those_with_the_key` |
| W25 | A study's runs have two copies, on like hosts | Holds. | `studies/test_study_hosts.py`, `no_run_joins_a_study_from_hosts_that_could_give_other_results` |
| W26 | The trace's rows are the same for every placement | Holds. | *smaller* |
| W27 | A page is never torn | Holds. The same test sees tears under `crash: torn`. | *smaller* |
| W28 | Status 1 if the answer cannot be written; more bad input; what an end includes | [Mended](../bugs/records/bug-help-ignored-a-failed-write.md) for `help`. The rest holds. | `a_command_whose_answer_cannot_be_written_fails`, `bad_input_test.cpp`, `shadows_layout_is_synced` |
| W29 | Sums in decimal; long lines; pending checks | [Mended](../bugs/records/bug-a-summary-had-the-noise-of-a-sum.md) for sums and means. The rest holds. | `results/test_decimal_sums.py`, `a_long_line_is_one_line_for_a_metric`, `a_command_judges_only_a_whole_folder` |
| W30 | Parity is made again | Holds. | `parity_that_a_power_cut_took_is_made_again` |
| W32 | The last guest wins a tie; a `window` adds 1 ns to a cue | Holds. | *smaller*, `every_kind_of_event_falls_as_if_its_instant_had_been_written` |
| W33 | Compose's two warnings; one name, one image; no unpacking | Holds. No code in `src/rootfs` makes a folder. | `compose/test_compose.py`, `images/test_choosing_images.py` |
| W34, W35 | Known issues that left the README | Each is mended, or is a known issue again. | `results/test_known_issues.py` |

## Contradictions

| | About | Decision | Test |
| --- | --- | --- | --- |
| C1 | `fault_seed` and failed syncs | Mended in 0.10.0. | `events/test_fault_seed.py` |
| C2 | `report` on damage | Mended in 0.10.0. | `a_report_of_damaged_records_fails` |
| C3 | `--save` with VMs or `measured` | To keep them is a new feature. The manual names the refusal. | *smaller* |
| C4 | The round trip and `receive_delay` | As W2. | |
| C5 | `delivered_ns` for a paused guest | It is the card's time, and the manual says so. The time of the resuming would break a stronger promise, that no packet is later than the `window`, and would call the scenario's own pause a distortion. | *smaller* |
| C6 | `verify` audits "every promise" | Its help says what it audits. To ask the hosts, or record every grant, is a new feature. `collect` counts the copies, and workers check horizons in every run. | As W21 and W23 |
| C7 | A stall costs one timeout | So it does for a host, worker or disk that the run can spare. Subtler stalls look like slowness, and to cut those short would end sound runs. The promise says which. | `cluster/test_liveness.py` |
| C8 | The folder is synced before its last summary | [Mended.](../bugs/study/bug-a-studys-run-completed-before-its-sync.md) | `studies/test_failed_syncs.py` |
| C9 | Three copies on two hosts | 0.8.0's words are back: while three hosts vote. To stop saving would make three copies survive less than two. `copies` then says 2. | `cluster/test_racks.py` |
| C10 | A replay that differs | As W7. | |
| C11 | 100 ms, or 1 ns more | The manual states the nanosecond again. With a `window`, a packet at a worker's very horizon is handed over early, so the cue must be known before. To remove it would also move the events of saved runs, which readers work out again. | As W32 |
| C12 | TCP within 10% | As W3. | |
| C13 | A drain repeats no work | A VM does run again, and the guide says so. A snapshot of its memory is a new feature. It costs only time. | `many_vms_on_a_cluster_survive_the_loss_of_a_host` has the same restore |
| C14 | An added host that a cluster file omits | [Mended.](../bugs/cluster/bug-an-omitted-host-was-still-called.md) | `Additions.ThatAChangedClusterFileLacksAreNotEvenCalled` |
| C15 | A drained host stays out, or comes back | Each holds for its own kind of drain, and the manual parts them. | `cluster/test_coming_and_going.py` |
| C16 | Which faults need nothing | No protocol may go on without a majority. The guide states that, and the coordinator's machine, beside its table. | `cluster/test_splits_and_joins.py` |
| C17 | One writer, and `report` | Both hold: `report` writes only its own two files, under a lock of its own. | `two_reports_take_turns` |
| C18 | Shadow's later processes and the digest | Their output goes to files, which the digest leaves out, and both pages say so. A stream for each process is a new feature. `diff` does compare them. | `diff_sees_the_output_of_a_shadow_hosts_second_process` |
| C19 | Missing calls and warnings; `measured` and the digest | `futex_waitv`, `io_pgetevents` and `openat2`'s flags no longer fail in silence. The other silent calls follow a Linux that is built without them, and the manual lists them; glibc tries `rseq` in every program. The README now says that runs repeat by default. | `an_unknown_call_fails_and_is_named_with_its_guest` |
| C20 | The known issues and the expected failures | Mended in 0.10.0. | `results/test_known_issues.py` |
| C21 | `resume` of a completed run | It audits, and runs a pending command. A failed audit now [gives status 1](../bugs/records/bug-resume-passed-a-folder-that-fails-its-audit.md). | `a_command_judges_only_a_whole_folder` |
| C22 | A VM's defaults | A real kernel needs a size, and writes back by itself. The scenario's page says that VMs differ. | `Guests.VirtualMachinesRefuseWhatTheyCannotHonour` |
