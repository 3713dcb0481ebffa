# Hosts with different instruction sets counted as one kind

**Showed as:** by reading only. A guest that had found SHA or VAES on one host could be restored on a host without them, and die of `SIGILL`.

**Found by:** a tester of the host's settings (model-run).

**Cause:** of all features, hosts' traits compared only AVX-512F.

**Fix:** the traits have a sum of every further feature in the table of `src/cpu/features.cpp`.

**Test:** `CpuFeatures.*` check the table against made-up CPUs, and against Linux's names on the host. No two real hosts of different makes were tried.

**Failed tries and cost:** none failed. A cluster that mixes generations of one make may now run guests on fewer hosts.
