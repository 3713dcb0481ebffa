# `collect` waited for a silent host once for each large file

Each file was sought from the first host on, at 5 s a try. A host that has kept a reader waiting is passed over for twenty
times as long, so one that refuses at once is always tried. Test:
`test_collect_waits_for_a_silent_host_once_and_not_for_each_file`.

**Tries at breaking.** One read hung on the only host that had the files. It was passed over from then on, so `collect` failed
without files that the host could have given. A host now rests only after two failures in a row, and each file's sources are tried twice. That
costs a second wait for a silent host. Test: `test_one_silence_of_the_only_host_with_the_sent_files_loses_none`.

**Tries at breaking:** the second asking, by a review of the fix, model-run. One read on the only host with the files failed with `EIO`, `ENOTCONN`,
`ESTALE` or `EMFILE`. `collect` gave every file each time.
