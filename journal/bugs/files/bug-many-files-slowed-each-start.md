# Many `files` slowed each start of a container

**How it showed.** A container with 3,000 `files`, 50 mounts and 50 restarts took 5.4 s as a process guest and 12.5 s as a VM. 0.16.0 took 0.8 s and 2.2 s.

**Found by:** a tester of files and upgrades.

**Cause.** The layout is worked out at each start. It compared each file with each mount, and took both paths apart to do so.

**Fix.** It compares the paths' text. Beside 0.16.0's 1.5 s and 2.0 s on a busier machine, the two now take 2.1 s and 3.4 s.

**Tests.** The drawn layouts check that the answers are the same. No test asserts the speed.

**Cost.** None.
