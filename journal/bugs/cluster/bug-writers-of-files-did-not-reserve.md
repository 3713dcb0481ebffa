# Writers took room that another had counted on

**Found by:** a review of the design, and a reader of the mender.

**Showed as:** by reading. Keepers could pass the reserve together, or blame the guests while another was freeing room. The mender and parity left only 24 MiB, where running guests need an eighth of the disk.

**Cause:** each writer looked at the disk and then wrote, by a rule of its own.

**Fix:** one account, in which keepers reserve, and which knows all the agent's runs.

**Test:** `TheAccountOfRoom` in `tests/unit/base/disk_reserve_test.cpp`. No test forces the race between a removal and a refusal.

**Cost:** on a tight disk, a checkpoint is refused a little sooner while a pack is being written.
