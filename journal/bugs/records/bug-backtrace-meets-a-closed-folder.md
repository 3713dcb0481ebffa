# A guest's crash left the run `running` for ever

The backtrace looked up each mapped file's path on the host, and threw if a folder there was closed to the user. That came
before the last summary, in `resume` too. Such a file is passed over, and its frames have no names. Test:
`test_a_crash_is_reported_though_a_mapped_path_cannot_be_looked_up_on_the_host`, which uses a loop of links so that it also
fails for root.

**Tries at breaking:** by a tester of the fix, model-run. Crashes with a mapped path that is a FIFO on the host, with names that
are not UTF-8, have a newline or 255 bytes, and with damaged ELF files mapped. Every run ended and verified. The frames of a
program that is itself called `core` have no names.
