# A program can tell that it was translated

This is open. [The flags and `ret N`](bug-translated-code-changed-flags.md) are mended.

**How it shows.** In a process guest:

- `fnstenv` gives zero as the address of the last x87 instruction.
- Under `cpu: free`, a program that reads its own code sees a rewritten call site.
- Under `cpu: measured`, `rdrand` gives the host's answers in 40 pages of generated code, though not in four.

In a VM, `fnstenv` gives a translation's address. [Far returns](bug-vm-stopped-its-clock-after-iret.md), [long searches](bug-vm-long-string-held-off-signals.md)
and [watchpoints](bug-vm-watchpoints-never-fired.md) are mended.

**Found by:** a reading of the manual for limits that excuse a wrong answer or a wrong time (model-run).

**Cause.** Each is a short cut in translating or rewriting code, which the manual describes.

**Tests.** `test_translation_shows.py`, as expected failures. The first two check their answers natively, and the VM's programs were run natively by hand.
