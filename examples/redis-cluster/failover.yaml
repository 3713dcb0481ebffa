# A Redis Cluster of three primaries and three replicas. A primary loses power, and its replica takes over after
# Redis's own 15 s timeout. The primary then returns as a replica. The client checks every key at each stage.
#
#   ./simclock run examples/redis-cluster/failover.yaml --out out
#   cat out/guests/client/stdout
duration: 120s

guests:
  node:
    count: 6
    access: {latency: 250us}
    start: 0s..100ms
    run: redis-server --cluster-enabled yes --protected-mode no
    expect: running
  client:
    run:
      - {command: ./cluster.sh create node0 node1 node2 node3 node4 node5, start: 1s}
      - {command: ./cluster.sh fill node1, start: 15s}
      - {command: ./cluster.sh await-failover node1, start: 20s}
      - {command: ./cluster.sh check node1, start: 45s}
      - {command: ./cluster.sh check node0, start: 65s}

events:
  - {at: 20s, kill: node0}
  - {at: 50s, start: node0}
