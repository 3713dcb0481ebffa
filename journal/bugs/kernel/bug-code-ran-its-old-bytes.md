# Code that patched its own block ran the old bytes

**How it showed.** A function that stored into its next instruction returned the previous call's value.

**Cause.** A store retired the block's translation, but the thread went on in it to its end.

**Fix.** In code that can be written to, a store ends the block. A page whose protection changes in that respect is
translated again.

**Test.** `tests/conformance/machine/code_patches_itself.c`.

**Cost.** Generated code has shorter blocks, which are a little dearer and slower.

**Tries at breaking it.** Code patched itself by `xchg`, an SSE store, `stos`, `rep stos` and `push`, and past a jump; across a page's edge; in private memory,
shared memory and a file mapped twice; before and after a fork; and in the program's own text. It always ran the new bytes.
