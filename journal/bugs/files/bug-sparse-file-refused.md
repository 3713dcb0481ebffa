# A layer with a sparse file or a long zstd window was refused

**Showed as:** "it does not have the size that was given for it" for a file that is one hole, and "damaged" for `zstd --long=28`.

**Found by:** a tester of outside things (model-run).

**Cause:** libarchive's reader leaves out a last hole, and cannot be told to take a window of over 128 MiB.

**Fix:** a member is padded to its size, and libzstd is called directly.

**Test:** `test_sparse_files_keep_their_holes_wherever_those_lie`, in GNU tar's four formats, and
`test_zstd_with_a_long_window_is_read_and_is_refused_when_cut_short`.

**Failed tries and cost:** none tried. A layer may now ask for a window of up to 2 GiB.
