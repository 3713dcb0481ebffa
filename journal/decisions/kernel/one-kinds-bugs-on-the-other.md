# One kind's bugs on the other

## Problem
A fix of `XRSTOR` had reached only VMs. The journal has about 570 bugs, and any that is about a guest might have a twin.

## Options
| Option | Outcome |
| --- | --- |
| Read each entry, and write a case for the other kind | Not done. It repeats the reader's guess of what is shared. |
| Run each bug's own test with every guest's `kind` swapped | Done, with a throwaway change to the harness, on 0.10.0. |

A process guest's bugs of calls and files were left out, since a VM is the Linux that they were judged by.

## What it showed
| Tests | As | Passed | Failed |
| --- | --- | --- | --- |
| tests/e2e/vms | Process guests | 115 | 75 |
| tests/e2e/machine, cpu and events, but for a few at the end | VMs | 188 | 146 |

Most failures use what the other kind refuses by name, such as `sysctl`, `ptrace`, more cores or `cpu: measured`, or they look at one kind's insides. The rest:

- **Process guests** had five of the VMs' old bugs: changed code, faulting branches, far branches, long strings with 32-bit addresses, and a fixed mapping at 4 GiB that failed in silence.
- **VMs** had [the loop of `iretq`](../../bugs/vm/bug-loop-of-iretq-held-a-vm.md).
- **VMs underprice more.** Short spells of cache misses between calls got from a hundredth to a third of their time. Faults on mapped files and freeing shared memory are cheap too. These are open. Telling the sampler of each of a VM's calls, as a process guest does, still failed five tests of misses, and was taken out.
- Under `cpu: free`, a VM's loop that makes no call still fails the run by name, as its manual says.
