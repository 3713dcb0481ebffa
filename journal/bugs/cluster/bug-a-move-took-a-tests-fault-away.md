# A move could take a test's fault away

**How it showed.** `test_a_vms_disk_that_the_host_spoils_is_made_again` failed twice, each time at a load of over 100 on 32 cores. The digest was right, but there had been no recovery.

**Found by:** a run of all the tests.

**Cause.** The test was wrong. The machine was so uneven that the run moved its guests, after the test had spoilt a VM's disk and before the VM read it. A VM that
is moved boots again with a new disk, so nothing met the damage. A process guest's files are read for the move, which finds it.

**Fix.** The test pins its guests to the host whose disk it spoils, and gives that host one core, so a move has nothing to gain. Its workload, fault and
assertions are the same.

**Failed try.** Pinning alone. The second failure came with it: the run moved the two VMs from one worker of that host to two.

**Cost.** None.

**Tries at breaking:** a tester of the pinning (model-run) judged it sound, and as strict as before. The failed run's folder bears out the cause: it said that guests were being moved, began a second epoch
from 600 ms, and ended with no recovery and the right digest. Both cases then passed four times on three busy cores. That a pinned run is never moved among its host's own workers was not shown.

A tester of the single core (model-run) judged that sound too. The second failed run has one worker in its first epoch, two in its second, and no recovery. With both guests on one
worker every plan has the same bottleneck, so `Balancer::gain_from` finds no gain. Both cases passed five times at a load of 50 to 90.
