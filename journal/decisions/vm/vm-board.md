# VMs: our own devices instead of vhost-user

## The problem

A VM has to stop at its horizon, take each packet on its nanosecond, block on a full uplink, pause, lose power and repeat
exactly. An earlier trial did the first two with unpatched User-mode Linux: `time-travel=ext` for the clock, and a
vhost-user network device. It had already ruled out QEMU, for 20 times the memory and 60 times the boot.

That route needs two sockets, shared memory and virtqueues in the worker. It has a receive ring of 256 slots that
overflows, send completions that can suppress TCP's retries, ARP to answer, and no way to pause. And it still needs a
kernel patch, for `rdtsc` and the cost of system calls.

## The choice

Since the kernel is patched anyway, we gave it a small board of its own, and did not build the other route. The kernel
keeps its internal event queue (`time-travel=inf-cpu`). One hook asks the worker before the clock moves, and the answer is
"go", or a packet. The guest cannot tell whether it had to ask, so grants leave no trace: redis with redis-benchmark gave
one hash under random cuts, and across a save and restore, on the first try. A pause is an answer later than the
question. The price is about 500 lines of kernel C to keep in step with Debian's source. TCP itself is untouched, which
matters because the VM is our referee.

Booting happens before the VM's 100 s of uptime, so it costs no simulated time, and a restart at any instant is the same
code: boot from zero and idle up to the present.

For files we chose ext4 on a sparse host file, under an overlay of the host's tree. A writable hostfs folder would have
been less code, but it writes through, so power loss would lose nothing, and it shows the host's inode numbers and times.
The VM runs the host's `mke2fs` in its first boot, so no disk image has to be built or shipped. A boot with that takes
0.12 s. Since [images](../scenario/packing-images.md), init does the same with libext2fs, as hosts need have nothing installed.

## What went wrong

- **A static kernel crashed in its first program.** The C library registers an rseq area on the heap. Programs run in
  clones that unmap the heap, and the host kills a process whose area it cannot write. We turn rseq off.
- **Panics were silent**, because the stderr console unregisters itself half way through the boot.
- **SIGSTOP and SIGCONT killed guest programs.** User-mode Linux treats an unknown stop of a traced process as fatal, so
  pausing a host changed the result. The check of repeated output caught it in a test that stops the VMs at random.
- **A real-time init hung the kernel.** We made init `SCHED_FIFO` so that programs start on time. Reaping memcached, it
  spun in `shrink_dcache_parent`, waiting for a dying thread that could never get the CPU. Init now only has a high nice
  priority, and that loop costs time, because without a tick the same could happen to any program.

Only the last two would have reached users, and both came from running something new: every example scenario with
`kind: vm`, and random pauses.

## Recovery

A VM is not saved but repeated: its image is its input, with a hash of its output. With 200 VMs, recovery from a crash
4.1 simulated seconds in took 26 s. Copying a VM's memory would bound that, but its state is spread over traced host
processes, and we did not attempt it.
