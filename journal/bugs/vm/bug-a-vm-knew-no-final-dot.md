# A VM did not resolve a name with a final dot

**Showed as:** `getent ahostsv4 a.` found nothing in a VM, and the guest's address in a process guest.

**Found by:** our own list of what 0.10.0 left undone.

**Cause:** a VM with no DNS faults has its names in `/etc/hosts`, which C libraries compare as they are.

**Fix:** each name is there in both forms.

**Test:** `test_a_guests_name_resolves_with_a_final_dot`.

**Failed tries and cost:** a name server in every VM would have taken port 53 from its programs. A resolver that joins the two forms may list the
address twice.
