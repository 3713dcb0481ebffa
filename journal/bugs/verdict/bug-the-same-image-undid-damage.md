# The same image undid damage

**Found by** a tester of upgrades.

**How it showed.** A `kill` that named the guest's present image gave it back its undamaged files, if any other event gave it another image.

**Cause.** simclock asked whether the guest ever changes its image.

**Fix.** A renewal with the present image lays no image at all, and is a plain reboot. To lay it and only keep the damage was not enough: a VM then takes the damaged file for its own, and would keep it through a later upgrade.

**Test.** The last two in `events/test_damaged_image.py`.

**Cost.** The digest may change for a guest with an image that gets only a new `run`. A VM saves a boot there. The same image also used to part a moved file from its other hard links, and the model of drawn upgrades had that written in. It now expects no change.
