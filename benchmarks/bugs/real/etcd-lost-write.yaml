# etcd issue 14370: a single member of 3.4.16 acknowledges a write before its log is synced, and then gives that revision to
# another write. Debian 12's 3.4.23 is mended.
duration: 60s
vars: {etcd: bin/etcd-3.4.16}

guests:
  member:
    access: {latency: 250us}
    run: >
      {{etcd}} --election-timeout 250 --heartbeat-interval 50 --snapshot-count 100
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://member:2379
    expect: running
  client: {start: 1s, cpu: free, run: ./etcd_client.py 12 member}

# `search` sets either these or `faults: auto`.
events:
  - {at: 2s..4s, every: 2s..3s, count: 3, kill: member, for: 100ms..1s}
  - {at: 2s..4s, every: 2s..3s, count: 3, crash: member, for: 100ms..1s}
  - {at: 2s..5s, every: 3s..4s, count: 2, pause: member, for: 100ms..1s}
  - {at: 2s..5s, every: 3s..4s, count: 2, partition: [member, client], for: 100ms..2s}

metrics:
  operations: {from: client, match: "operations=([0-9]+)"}
  wrong: {from: client, match: "reused=([0-9]+)"}

checks:
  nothing-wrong: {metric: wrong, at_most: 0}
  some-progress: {metric: operations, at_least: 100}
