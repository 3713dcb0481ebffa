# checksum e9af73d4123479fb
folder: /tmp/judged-sample
duration: 1s
seed: 1
fault_seed: 1
end_early: false
guests:
  db:
    run: sleep 9
    expect: warn
  c:
    run: true
metrics:
  panics: {match: panic, reduce: count}
checks:
  calm: {metric: panics, at_most: 0}
events:
- {at: 500ms, kill: db}
