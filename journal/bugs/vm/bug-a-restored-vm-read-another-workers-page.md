# A restored VM read another worker's page

**Showed as:** a program read a library into a buffer that had to come from a slow disk. Saved during that wait, and restored, the run had another digest. No release had it.

**Found by:** a review of the sharing of programs' pages among VMs, model-run.

**Cause:** `page_address` gave a shared page's place in the worker's own file of programs. Linux keeps that address while `copy_to_user` sleeps, and the next worker has other bytes there, or none.

**Fix:** `page_address` copies the bytes into the page's own frame, and the page is shared no more. Only the host's mappings and the translator use the shared address, and no time passes while they hold it.

**Test:** `test_a_read_of_a_library_is_saved_while_it_waits_for_its_buffer`.

**Failed tries and cost:** none. A VM now has its own copy of each page of a program that its kernel reads, such as the headers and the first values of variables.
