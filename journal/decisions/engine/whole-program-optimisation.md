# Optimising the worker as a whole

## Problem
A packet passes through dozens of source files, and the compiler could inline nothing between them. The
[shelved work](cost-of-a-packet.md) had measured 4% for link-time optimisation, together with code that is not position-independent.
The worker now lies above 4 GiB, so only the first half is still open to us.

## Measured
Both builds ran at the same time on one core, once each. The figures are CPU seconds of the whole command, and the digests were equal.

| workload | plain | optimised as a whole | change |
| --- | --- | --- | --- |
| Corvid's `small.yaml`, loaded for 15 s | 10.59 | 10.20 | −3.7% |
| One iperf3 stream at 10 Gbit/s | 4.85 | 4.43 | −8.7% |
| corvid-store with two groups of 1 MB | 12.14 | 11.96 | −1.5% |

## Choice
It is on by default. The libraries hold both kinds of code, and only the worker and `run-guests` are linked the slow way. So the
conformance programs test what users run, and the unit tests link as quickly as before. The price is a longer first build.
