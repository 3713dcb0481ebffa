# A deep mount killed a VM's worker

**How it showed.** A run failed with "workers keep dying" if a VM had a mount two levels or more below a mounted folder that lacked the folders between.

**Found by:** a tester of guests (model-run).

**Cause.** Before it calls a sent file missing, `HostPath` checks that its folder is as it was unpacked. It took a missing folder for damage.

**Fix.** It checks the nearest folder that is there, whose time shows any removal below it.

**Tests.** `test_drawn_layouts.py`.

**Cost.** None.
