# Starting guests and faults by what has happened

## The problem
Starts and faults went by the clock alone. A Ceph scenario guessed 50 s for its kill and was loaded by 16 s. A run of 100
SeaweedFS nodes began its repair before the master had noticed the death, and "completed" having repaired nothing. Compose
files need `depends_on`.

## Options
- **A wait loop inside the dependent guest**, as users wrote by hand. It sends packets that the experiment does not have, and
  events cannot use it.
- **Stop at each cue, write its instant into the scenario, and plan again.** Every reader of events would stay as it is. But
  it costs a checkpoint and a restore on all hosts for each cue, and a chain of `after` has one for each guest.
- **Send it as news**, as [picks](picking-by-output.md) are. A pick is a maximum over lines. A sign is a minimum, which is the
  same board with the time negated.

Only the third was built. Guests' inits put "started", "ready" and "completed" into the records as a fourth stream of output, so
that workers and readers run one matcher over one input. A cue's instant is not recorded, and `verify` thereby checks the workers.

## What it forced
**Idle skipping.** A pick's instant is an event of every candidate from the start, so nobody could skip it. A cue's is not: a
worker may show that it is idle for an hour, and only then hear of the sign. So whoever posts a sign counts the cue as an event
of its own, as it does a distant packet. Counting it as a packet that is due soon would also be right, but the hosts would then
step through each 100 ms one lookahead at a time.

**A pick under a cue.** A line counts until 100 ms before the pick, and the board keeps only the last line. With no delay, a guest
that prints cannot know whether that time is past, since the cue's own news is still on its way. Keeping all lines of the last
100 ms has no bound. Refusing short delays would refuse `delay: 0s..2s` on some seeds only. So such an event waits 100 ms at least.

**Links.** We first meant to shift a link's list of changes by its cue. That fails twice:

- A shared port is worked out ahead of the guests by its offset, and a packet's whole way may be settled when it is sent. There,
  whether a cue has fallen depends on the plan. But any worker that holds a packet knows the cues up to its sending, and packets
  reach a port in one order under any plan. So the port goes by the latest sending that it has seen. The price is that packets
  under way when the cue falls may pass unchanged.
- With two cues on one link, the overlap of their changes depends on their order, and routes are computed before the run.
  Refusing that would refuse "down when A, up when B". So the reader takes the cues' steps in every order, and lists the states.
  Ten flaps under one cue make 21 states and two sets of routes; nine links under nine cues need 512, and are refused.

**VMs.** A VM's init used to start and stop programs by its own timers, with an order to catch up when a real-time program
starved it. Restarts and checks would have had to be written there a second time. Now `Services` decides for both kinds of guest
and init only obeys. A VM runs on for up to 1 ms after it has reported an exit, so nothing that follows from one may come sooner,
or it would depend on where the grant was cut. That is why a check's periods are at least 1 ms.

A process guest's kernel tells its init of a `listen`. Linux has no such notice, and the VM's init reads `/proc/net/tcp`. A probe
with `bind` would be cheaper, but takes a socket that is only bound for one that listens.

## The oracle
A run with `when` is run again with the instants written out as `at`, for each kind of event. The digests, the events and every
hop must agree. That found a link that was listed as changed by another link's event: equal settings had got two numbers.

We took the digests to be equal by construction, and they were for process guests, by luck. For VMs the traces and the output
agreed and the digests did not. A guest that a cue may hit gets its packets at their arrival, and any other as they join its
downlink, so a lost packet may be recorded before or after one that is on the wire. [The digest no longer sees that](../../bugs/records/bug-when-and-at-gave-two-digests.md).

## Left to do
Runs of a study share no warm-up if their cued events differ, since nobody knows ahead when they part. The first run could tell
the others.
