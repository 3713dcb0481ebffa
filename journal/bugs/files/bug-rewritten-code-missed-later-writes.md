# Rewritten code missed later writes to its file

The mechanism that this describes has gone: see [Running `cpu: free` from translations](../../decisions/machine/translating-free.md).

**How it showed.** Without `cpu: modelled`, a privately mapped page of code went on running its old bytes after its file was changed.

**Found by:** a tester of [the fix for mappings of given files](../kernel/bug-mapping-missed-later-writes.md) (model-run).

**Cause.** Rewriting a call site, or putting a stand-in for a telltale, makes the page the process's own copy.

**Fix.** Before a file first changes while it is mapped, or is mapped for writing, every process maps it afresh. From then until its last mapping has gone, its code
is not rewritten. Under `free` it runs from translations, which follow the file. Under `measured` only its pages with telltales do.

**Tests.** `test_mapped_code_that_has_made_calls_shows_later_writes`, and `test_rewritten_code_follows_its_file_in_every_process`, which adds a stand-in, a
child, stores and `/dev/shm`.

**Failed tries and cost.** None failed. Never rewriting a guest's own files was rejected, as every program that a guest builds or copies would trap at each call. Only
code whose file changes under it is slower.

A first version kept all the copies in a mapping that had been given to `mprotect`, and a second those in any that had been writable as code. Now
[our copies are recorded](../kernel/bug-moved-code-jumps-astray.md), and `test_code_that_was_given_to_mprotect_shows_later_writes` passes whole.

A page that is both writable and executable was [mended later](bug-writable-code-missed-its-files-writes.md).

**Tries at breaking:** by a tester of the fix, model-run. In 64 ways of writing to a private page, forking and moving before and after `mprotect`, the program's own page
was kept and the other followed its file, under all three CPU models. The exception was older: [code that `mremap` moved crashed](../kernel/bug-moved-code-jumps-astray.md).
