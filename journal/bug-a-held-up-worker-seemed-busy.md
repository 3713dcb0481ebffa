# A worker that was held up seemed busy

`test_busy_guests_are_moved_to_an_idle_host_and_do_not_notice` usually takes 8 s. It took 110 s in one loaded CI run, which we wrongly put
down to the load. In a later one no guest had moved after 300 s.

The first guess was that the idle worker's `sched_yield` made its host look slow. Readings beside 10 and 28 busy loops on eight cores showed
nothing of the kind: the guests moved after seven. Beside the cluster tests and eight builds, the same trace showed two causes.

- The four idle guests were charged up to 0.7 of a core, against 1.0 for the busy four. A worker's load was all the time in which it did not
  wait for another, and on a crowded machine that includes being held up. The gain from a move then fell to 4%. We did not trace what held it up.
- One reading with a gain under a quarter set the evidence back to nothing, and a move needs seven in a row.

A worker's load is now at most what its CPU time or the sightings of its guests support, and a calm reading takes away a quarter of the
evidence. `IdleHostTest` has a case for each. The end-to-end test is unchanged. We did not repeat the full 300 s; the worst trace needed 14 readings.
