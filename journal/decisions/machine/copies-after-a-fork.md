# Counting the pages that are copied after a fork

Shared pages counted once even after a write, so a snapshot by `fork` never ran out of memory. The count must be the same on every host and after every restore.

| Option | Outcome |
| --- | --- |
| The host's page map, which says whether a page is exclusive | Not built. A restore or a move changes what the host shares. |
| Comparing contents at each count | Not built. It reads the whole heap, and misses writes of the same bytes. |
| Protecting every shared page | Not built. Scattered writes would split the host's mappings past its limit of 65,530. |
| The probes that already price those faults | Chosen. |

A probe is one read-only page in each of up to 512 stretches. Its first store now also marks its whole stretch as copied. Probes are the guest's own state, so they go through checkpoints.
A guest with `memory` gets them under every model of the CPU, but only `modelled` pays for them. Guests with no limit do no new work on the host.

By arithmetic, the standard error for scattered writes is at most 2.2% of the process's size. For writes in order it is one stretch.

Shared pages used to be matched by address alone. With repeated snapshots that counted a page and its copy as one, so each run of pages now carries the fork that first shared it.
`mremap` drops probes, so the moved pages get new ones. Pages that have been code, or that were read-only at the fork, have no probes, and their copies are still not counted.
