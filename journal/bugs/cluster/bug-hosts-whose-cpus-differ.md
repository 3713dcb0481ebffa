# Hosts whose CPUs or decoders differed shared a run unseen

**How it showed.** Found by reading. `rcpps`, x87 functions, undefined flags, the MXCSR mask and AVX-512 reach guests from the
real CPU, and libZydis decides prices. A digest could thus depend on placement.

**Fix.** Each agent probes those, and the C library's mathematics, which the network's distributions use. The setup keeps what
most hosts found. A host that differs is refused by `check` and `run`, and left out by `resume` or when it returns. Each epoch
probes again, and no warm-up is shared across a difference.

**Tests.** `Traits.*` fakes each CPU trait, and `test_a_host_that_could_give_other_results_never_joins_a_run` gives an agent
another libZydis. No two real CPU models were compared.

**Cost.** One run cannot use both Intel and AMD hosts, or hosts with and without AVX-512. Behaviour is compared, not model
numbers, so that models which agree can mix. It is sampled, on the first core that the agent may use.

**Tries at breaking it.** The probe gave one answer in 30 rounds on each of 32 cores under load; they are all of one kind. It
ran on the first core that its agent was given, so agents of one machine with two kinds of core could have disagreed. Nor was it
checked whether such a machine's own cores agree. [Both are mended](../engine/bug-workers-ran-on-two-kinds-of-core.md). A study's runs were not compared
at all, which is a bug of its own.
