# Lazy binding zeroed AVX-512 registers, and crashed on RHEL 10's C library

**Showed as:** started through `ld.so`, a process guest's vectorised `exp` gave 1.0 for four values of eight. On glibc built for x86-64-v3, a lazily bound "hello" died of `SIGSEGV`.

**Found by:** a tester of the host's settings (model-run). Mending it showed two more: a resolver that runs `vzeroupper` lost the upper halves of a vector argument in both kinds of guest,
and `xsave` cleared the header's bits for components that it was not asked for.

**Cause:** the CPU was described in several places. `cpuid` told a loader, and nobody else, that an xsave area has no bytes, so that it would use `fxsave`, which a v3 loader lacks.
`xsave` was narrowed to x87, SSE and AVX in both kinds, but `xrstor` only in VMs.

**Fix:** `src/cpu` has one table of features and one rule for xsave areas, and `cpuid` no longer asks who calls. `xsave` stores AVX-512's registers, in Intel's layout, if the program asks
for them and they hold anything. `xrstor` loads them. A process guest's pair is emulated, and a VM's is translated to the same bytes.

**Test:** `machine/test_vector_state.py` compares every pair of masks, both forms and five faults with the host's own CPU. Nine of its ten tests fail on 0.9.0. It replaces the VM's test of
lazy binding, which needed AVX-512 and had a resolver that touched no register.

**Failed tries and cost:** narrowing `xrstor`, as VMs had it, was the first plan. It leaves the registers alone, which is right only until the resolver runs any VEX instruction, and a v3 loader
always does. Each lazy binding in a process guest now leaves translated code twice. Digests change.
