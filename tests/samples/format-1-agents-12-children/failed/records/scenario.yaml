# checksum 36d3d541f2a1449b
folder: /tmp/sample/test_judged0
duration: 2s
seed: 1
fault_seed: 1
vars:
  lost: 3
guests:
  db:
    run: sleep 9
    expect: running
  replica:
    run: sleep 9
    expect: running
  client:
    count: 2
    run: [sh, -c, 'sleep 0.7; echo took={{index + seed}}.5; echo lost={{lost * index}}; echo {{name}} >history']
metrics:
  lost: {from: client, match: 'lost=([0-9]+)', reduce: sum}
  took: {from: client, match: 'took=([0-9.]+)', reduce: max}
checks:
  none-lost: {metric: lost, at_most: 0}
  quick: {metric: took, at_most: 9}
  history: {command: test -d}
events:
- {at: 500ms, kill: replica}
