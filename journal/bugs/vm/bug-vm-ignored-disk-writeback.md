# A VM accepted `disk.writeback` and ignored it

**Showed as:** with `disk: {writeback: 100ms}`, a write 2 s before a `kill` was lost in a VM, and kept in a process guest.

**Cause:** nothing read the key for a VM, whose Linux writes back by itself after about 30 s.

**Fix:** a value under 30 s is refused for a VM, also in a `set` event, and the error names the sysctls that Linux has for it.

**Test:** `Guests.VirtualMachinesRefuseWhatTheyCannotHonour`.

**Failed tries and cost:** none. A scenario that gave a VM such a value must drop it.

**Tries at breaking:** by a tester, model-run. 0 s and 29.999 s were refused, and so was a short value from `--set` or with `--vary` of the kind. But 30 s was
accepted, and [not kept to](bug-vm-writes-back-later-than-asked.md).
