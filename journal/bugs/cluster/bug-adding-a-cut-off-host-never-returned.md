# `hosts add` of a host behind a firewall never returned

**Showed as.** The command printed nothing for as long as it was watched.

**Found by:** a tester of hosts.

**Cause.** A failed probe was tried again, but noted nowhere.

**Fix.** It marks the host as apart, which `add` refuses by name. The host still joins once it reaches the others.

**Test.** `Requests.AHostThatReachesNoOtherIsRefused`.
