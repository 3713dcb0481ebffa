# checksum a1223d7a28d8d98d
folder: /tmp/sample/test_judged0
duration: 1s
seed: 1
fault_seed: 1
end_early: false
guests:
  db:
    run: sleep 9
    expect: running
  client:
    run: [sh, -c, echo lost=0; sleep 9]
    expect: warn
  idle:
    run: sleep 9
    stop: 900ms
metrics:
  lost: {from: client, match: 'lost=([0-9]+)', reduce: max}
  panics: {from: idle, match: panic, reduce: count}
checks:
  none-lost: {metric: lost, at_most: 0}
  calm: {metric: panics, at_most: 0}
events:
- {at: 500ms, kill: client}
