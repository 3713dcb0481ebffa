# Redis Cluster acknowledges a write before any replica has it. Among random crashes and partitions, the first command
# finds schedules that lose such writes, and the second reduces one of them to the fault that matters:
#
#   ./simclock run examples/lost-writes/lost-writes.yaml --vary fault_seed=1..40 --out search
#   ./simclock shrink search/fault_seed-N --out smallest.yaml
duration: 60s

guests:
  node:
    count: 6
    start: 0s..100ms
    run: >
      redis-server --protected-mode no --cluster-enabled yes --cluster-node-timeout 1000
      --appendonly yes --appendfsync always --repl-diskless-sync-delay 0 --save ''
    expect: running
  admin:
    start: 200ms
    run: >
      redis-cli --cluster create node0:6379 node1:6379 node2:6379 node3:6379 node4:6379 node5:6379
      --cluster-replicas 1 --cluster-yes
  client:
    count: 3
    start: 5s
    run: ./client.py {{name}} 13 node0 node1 node2 node3 node4 node5

events:
  - {at: 6s..9s, every: 4s..5s, count: 2, crash: {any: node}, for: 200ms..1s}
  - {at: 6s..9s, every: 4s..5s, count: 2, partition: [{any: node}, node], for: 500ms..3s}

metrics:
  acknowledged: {from: client, match: "acknowledged=([0-9]+)", reduce: sum}
  lost: {from: client, match: "lost=([0-9]+)", reduce: sum}

checks:
  nothing-lost: {metric: lost, at_most: 0}
  some-progress: {metric: acknowledged, at_least: 100}
