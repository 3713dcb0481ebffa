# The cluster's key reached guests through variables, and in encoded forms

**Showed as.** A key in an `env_file`, `env` or `text` mount reached the guest and `records/scenario.yaml`. A guest could read one in gzip or base64. `files` could send an agent's `runs`.

**Found by:** a tester of the operator's tools.

**Cause.** Only files and images were searched, and only for plain text.

**Fix.** The whole scenario is searched as it is stored, and so are the command's arguments. One pass finds a key as text, UTF-16, hexadecimal or base64. The start of a compressed file or an archive is unpacked. A `runs` folder is left out, and a path into one is refused.

**Test.** `cluster/test_routes_of_secrets.py`, and `test_a_key_is_known_once_it_is_encoded`.

**Failed tries and cost.** Each host unpacks up to 16 MiB of every archive that its guests open. No search can find every form, so a key that lies deeper or is encrypted still passes. The search runs in a guest's arena, so its table and buffers must not come from `new`.
