# `collect` waited for a silent host once for each large file

Each file was sought from the first host on, at 5 s a try. A host that has kept a reader waiting is passed over for twenty
times as long, so one that refuses at once is always tried. Test:
`test_collect_waits_for_a_silent_host_once_and_not_for_each_file`.
