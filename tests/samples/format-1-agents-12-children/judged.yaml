# One check of each kind passes, and `none-lost` passes only while vars.lost is 0. A replica is killed for good.
duration: 2s
vars: {lost: 0}
guests:
  db: {run: sleep 9, expect: running}
  replica: {run: sleep 9, expect: running}
  client:
    count: 2
    run: [sh, -c, "sleep 0.7; echo took={{index + seed}}.5; echo lost={{lost * index}}; echo {{name}} >history"]
events:
  - {at: 500ms, kill: replica}
metrics:
  lost: {from: client, match: "lost=([0-9]+)", reduce: sum}
  took: {from: client, match: "took=([0-9.]+)", reduce: max}
checks:
  none-lost: {metric: lost, at_most: 0}
  quick: {metric: took, at_most: 9}
  history: {command: "test -d"}
