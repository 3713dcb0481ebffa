# The end-to-end tests failed on Debian 13

**Showed as:** the first run of a part of them in a fresh Debian 13 had failures of seven kinds. One was the product's.

| Cause | Fix |
| --- | --- |
| Java 21 tries places for its heap with `MAP_FIXED_NOREPLACE`, and goes on when it is refused. Every Java guest drew the warning about fixed mappings. | Only `MAP_FIXED` draws the warning. |
| GCC 14 refuses a call of a function that was not declared, as short test programs make. | The tests' compiler gets `-Wno-error=implicit-function-declaration`. |
| glibc 2.41's `getrandom` writes the bytes itself, so a test of a read-only page faulted. | The test makes the system call. |
| Selenium no longer searches `PATH` for its driver. | The test gives the whole path. |
| `mount` passes options one by one, and hostfs then takes no bare path. | The tests ask for the old call. |
| tshark prints flags as `True` and `False`. | The test reads both forms. |
| etcd 3.5 words its restart differently. | The test reads both forms. |

To find GCC's refusals cheaply, the 1,507 tests in files that compile C were each run only up to their first use of simclock.

**Test:** `test_a_refused_address_is_warned_of_only_if_the_program_insists_on_it`. CI has only Debian 12, so nothing there guards the rest.
