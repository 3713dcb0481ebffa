# Finding differences from Linux, and calls that crash the worker

## The problem

Some twenty small programs behaved otherwise in a guest, and `O_ASYNC` on a signalfd overflowed the worker's stack: the
signal woke the file, which sent the signal. Each stood for a kind of fault.

## What found more

| Method | Yield |
| --- | --- |
| Reading each subject against its manual page | Most of the mends, but slow to show what is missing. |
| A table of every kind and state of descriptor against about 85 calls, on Linux and in a guest | 815 of 4,862 cells differed, for a few dozen causes. One missing poll bit made most of them. |
| Seeded calls with odd arguments, in a guest | About 7,700 rounds of up to 2,500 calls found one cause of death: `sendfile` from an endless device to standard output filled the arena. Output now blocks for 1 ns after 16 MiB. |
| Asking where the kernel recurses | Folders, sockets sent over sockets, and epoll sets nested from the top could be made any depth. Random calls never build such chains. |

## Reading another process's memory

`/proc/PID/cmdline` must show a title that the process wrote over its arguments, and that memory may be in another host
process. Copying the title at every switch of process would charge all programs for what few use, and
`process_vm_readv` is refused on hosts that limit `ptrace`. Neither was built. The asker instead lends the turn to the
other host process for one copy into the arena, which also gives `/proc/PID/mem`.

## What went wrong

The formatter joined the sweep's `guest-only` line to the comment above it, so the sweep also ran on the host, as root.
It removed device files, changed modes and renamed the machine. It now checks for itself that it is in a guest, and the
build refuses a directive that does not begin its line.
