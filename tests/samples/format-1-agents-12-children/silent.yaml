# The checks are inconclusive: `client` reported and was killed, and `idle` ran until the end in silence.
duration: 1s
end_early: false
guests:
  db: {run: sleep 9, expect: running}
  client: {run: [sh, -c, "echo lost=0; sleep 9"], expect: warn}
  idle: {run: sleep 9, stop: 900ms}
events:
  - {at: 500ms, kill: client}
metrics:
  lost: {from: client, match: "lost=([0-9]+)", reduce: max}
  panics: {from: idle, match: panic, reduce: count}
checks:
  none-lost: {metric: lost, at_most: 0}
  calm: {metric: panics, at_most: 0}
