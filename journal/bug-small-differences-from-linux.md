# Two small things differ from Linux in a process guest, and a VM's random walk is called stuck

**How it showed.** In tries at breaking other fixes, with a VM guest beside each:

- The `SOCK_SEQPACKET` peer of a socket that only its own queue held gets `ECONNRESET` before its data.
- With TCP's memory used up, 512 KiB over loopback take 4 ms, but 3.8 s with `SO_RCVLOWAT`. A VM takes about 2 s either way.

And [a VM's walk over scattered pages](bug-vm-met-the-hosts-mapping-limit.md) outlasts `--stuck-timeout`.

**Fix.** None was tried.

**Test.** `test_known_differences.py` has an expected failure for each, beside a control that passes.
