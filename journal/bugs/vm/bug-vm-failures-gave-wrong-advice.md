# Two failures of a VM named the wrong cause or cure

**How it showed.** A VM that was stuck was told to use `cpu: modelled`, which a VM refuses. One whose `files` were larger than
its disk failed with "Input/output error".

**Cause.** The advice was the same for both kinds of guest. The standard library gives that error for any copy that is cut short.

**Fix.** A stuck VM is told of `vm.max_map_count` and `kind: process`. A copy that fails on a full disk names `disk.size`.

**Test.** `test_a_spinning_vm_is_named_and_fails_the_run` and `test_files_that_do_not_fit_the_disk_are_named_as_the_cause`.

**Failed tries and cost.** None.

**Tries at breaking.** 200 files of 1 MiB on a disk of 128 MiB named `disk.size`. The advice for a stuck VM went out of date
when [computing came to take time](bug-vm-computes-for-free.md), and now names `cpu: modelled`, which a VM accepts.
