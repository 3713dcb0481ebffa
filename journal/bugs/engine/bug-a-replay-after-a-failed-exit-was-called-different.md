# A replay after a failed exit was called different

**Showed as:** a worker was lost after a checkpoint that followed another host's failed exit. Its replay was refused with "told of an exit or a line that the lost ones had not", and all guests went back.

**Found by:** a tester of news between hosts, on 0.15.0.

**Cause:** a restored worker posted the checkpoint's first failure on the boards of all workers, its own included. The survivors had never heard that of the lost worker.

**Fix:** a restored worker works out the end from the checkpoint for itself. A board shows only what its own worker's guests have done.

**Test:** `AReplay.DoesNotTakeAnotherHostsFailureForNewsOfItsOwn`.

**Cost:** none.
