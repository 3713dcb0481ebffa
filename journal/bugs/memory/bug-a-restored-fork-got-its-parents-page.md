# A restored fork got its parent's page

**How it showed.** A parent and its child held two crafted pages with one XXH3 sum at the same address. After a restore, the child had the parent's bytes, and the run completed.

**Found by:** a review of the keyed names of pages, which had mended the same fault between any two pages of a worker. A tester of the store of blocks had found that one.

**Cause.** `Family` decides which pages a child inherits by hashes, since no process can read another's memory. Those were XXH3 with its public secret.

**Fix.** They are names as the store of blocks makes them, under a key that the worker draws as it starts.

**Test.** `test_twin_pages.py`, which also has twins within one process.

**Cost.** Each worker draws 4 KiB of random bytes.

**The rest of the review.**

| What is compared | By |
| --- | --- |
| Chunks of a checkpoint, among them VMs' pages | The store's keyed name |
| Borrowed pages | The same. Anchors only suggest where to look. |
| The lines that a patch leaves out | A hash of 64 bits with a random key. It has one pass of 32-bit products, so the worst pair of lines collides under about one key in 2^32. A restore also checks the patched page's sum. |
| Final files | Their blocks' references, or their bytes |
| Large inputs and images | SHA-256 or GMAC |

These still go by XXH3 without a key: a study's inputs between its runs, programs that guests take from their hosts, pages of code that have already been translated, and the stacks that a profile samples.
