# A program can tell that it was translated

This is open. [The flags and `ret N`](bug-translated-code-changed-flags.md) are mended.

**How it shows.** In a process guest:

- Under `cpu: free` and `measured`, a program that reads its own code sees a rewritten call site.
- Under `cpu: free`, `fnstenv` gives zero as the last x87 instruction's address.
- Under `cpu: measured`, `rdrand` gives the host's answers in 40 pages of generated code, though not in four. [A try](../cluster/bug-doubtful-code-saw-the-host.md) made the times wrong.

In a VM, `fnstenv`, [far returns](../vm/bug-vm-stopped-its-clock-after-iret.md), [long searches](../vm/bug-vm-long-string-held-off-signals.md)
and [watchpoints](../vm/bug-vm-watchpoints-never-fired.md) are mended.

**Found by:** a reading of the manual for limits that excuse a wrong answer or a wrong time (model-run).

**Cause.** Each is a short cut in translating or rewriting code, which the manual describes.

**Mended.** In a process guest, `fnstenv` gave zero as the address of the last x87 instruction. A translation of each now notes its address, at the cost of two stores, and
`fnstenv`, `fnsave`, `fldenv`, `frstor` and `fninit` use that note. The CPU's own record would not do, as it names a translation that a restore drops. `fldenv` and `frstor` now end a block.
A VM's translations now do the same. Between runs its kernel keeps the note in the thread's saved x87 state, so that it follows forks and signals. Each indirect branch
there also notes its place, so that one to an impossible address faults at the branch, and not at that address.

**A try for call sites.** An x86 page that can be run can be read, unless it has a protection key, which hosts need not have and ours lack. So the choice is to rewrite or not. With no rewriting,
Redis and its benchmark gave the same digest and took 3.6 s of CPU time and not 1.5, as medians of three on a busy machine.
A tester of this fix (model-run) found that it [hid a spin](bug-loop-of-fnstenv-was-not-seen-to-spin.md). The stand-ins for `xgetbv` and its like would still show.
So rewriting stays the default, and `rewrite_calls: false` is there for a program that checks its own code.

**Found on the way.** In code that ran in place, `fnstenv` gave the host's record. An AMD host's `xsave` loses that: natively 6 of 200,000 reads gave zero. Under `cpu: free` about 1,000 did, and the
number depended on where grants ended. Keeping it across our own stops would not make it repeat, since the host's switches lose it too.
Now a page in which decoding finds `fnstenv` or `fnsave` runs from translations under `free`, and the address is always zero, as in `fxsave`. So it repeats:
`test_the_last_x87_instructions_address_repeats_in_code_that_runs_in_place`. That it is zero stays open. The right address would need every x87 instruction to be translated, and their bytes are in nearly every page.
Starting Python, node and Java took about the same CPU time. A loop of `getppid` and six of libm's functions, `fegetround` among them, took 1.2 s and not 0.24, as medians of three on a busy machine.

**Tests.** `test_translation_shows.py`, as expected failures. Those of process guests' own code check their answers natively, and the VM's programs were run natively by hand.
