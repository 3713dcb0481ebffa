# A name reached the wrong service, or none

**Showed as:** with `links: [one:db]` in one service and `[two:db]` in another, both reached `one`. So did an alias that two networks had.
`SERVICE.NETWORK` did not resolve, nor `PROJECT-SERVICE-1` in a project that was named after its folder.

**Found by:** testers of images and of the network (model-run).

**Cause:** every name became an alias that all guests knew.

**Fix:** a name is resolved for the guest that asks. [The design](../../decisions/scenario/services-as-containers.md#names) has the rest.

**Test:** `test_names_of_services.py`, from a process guest, a VM and a VM with a name server.

**Failed tries and cost:** none tried. A VM's `/etc/hosts` now holds the project's name, so its digest may change with the folder's name unless the
file has a `name`.
