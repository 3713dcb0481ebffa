# Two stores sync every write before they answer, and lose power three times. A torn write leaves some sectors of the
# last batch. The store that has no checksums then serves values that nobody wrote, and the other does not.
#
#   simclock run examples/torn-writes/torn-writes.yaml --out results
#   simclock logs results
#
# With `--set vars.crash=ext4` neither goes wrong. `--vary fault_seed=1..20` tears other sectors.
duration: 10s
vars: {crash: torn, kind: process}
guests:
  trusting:
    run: ./store.py
    <<: &store {kind: "{{kind}}", disk: {crash: "{{crash}}", fsync: 20ms}, expect: running}
  checking:
    run: ./store.py --checksums
    <<: *store
  client-of-trusting: {run: ./client.py trusting, expect: 0}
  client-of-checking: {run: ./client.py checking, expect: 0}
events:
  - {at: 1s, every: 1s, count: 3, kill: [trusting, checking], for: 100ms}
