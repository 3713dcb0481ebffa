# Backtraces and core files

## The problem

A crash gave only "was killed by SIGSEGV". The host's own core would show the worker, with many guests in it, on
whichever host ran it.

## Options

None but the chosen ones was built.

| Question | Options | Choice |
| --- | --- | --- |
| Where the core goes | The guest's working folder, as on Linux; a new kind of record; beside the guest's files but outside its tree | The last. In the tree it would change listings, inode numbers and disk time, and so the digest. As a file at the end it is checkpointed, copied and verified by what exists already. |
| Who unwinds | The worker at the crash; the coordinator from the core | The coordinator. The worker's `new` belongs to a guest's arena, and each of its pages slows forks. The backtrace then also tests the core. |
| Stopping at an instant | A live gdb server; a fatal signal; a core of the running process | The core. A signal can be handled and ends the run, and a live stop would hold every host past its timeouts. |

Private memory is read only where the host says that there are pages, since runtimes reserve gigabytes. Pages of zeros
are left as holes, so the contents do not depend on the host's answer.
