# A VM killed programs while most of its memory was cache

**Showed as:** `cp -r` of 60,000 small files was killed for memory at 64 to 256 MiB, and the third such copy at the default 512 MiB. So was a program that wrote many
small files and then started 300 threads. The kernel's log showed over half of the memory as reclaimable.

**Found by:** a tester of images and layouts (model-run).

**Cause:** a kernel stack needs four adjacent pages, and the listing of an image's folder eight. The kernel is built without compaction. Linux has a fallback for that,
which goes on reclaiming until free pages join, but 6.12 asks for compaction before it reaches the fallback. So it went straight to the killer.

**Fix:** the patch drops that condition. The allocator tries again for as long as reclaim makes progress, and free memory is above its mark.

**Test:** `vms/test_vm_many_files.py::test_a_cache_of_small_files_gives_way_to_threads`. The same program passed by hand at five sizes from 64 to 512 MiB, at all of which
it had been killed.

**Failed tries and cost:** we first suspected the floor that a VM keeps under its page cache, and frees that wait for a tick. Compaction itself was not tried: it moves
pages, and the translator and the shared files know pages by their place. A VM may drop more cache than a kernel with compaction would. The recipe has changed.
