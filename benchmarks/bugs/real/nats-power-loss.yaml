# NATS issues 7564 and 7567: JetStream syncs only every two minutes by default, so power losses take acknowledged messages,
# even with three replicas. This is 2.10.27.
duration: 200s
vars: {nats: bin/nats-2.10, config: default.conf}

guests:
  server:
    count: 3
    access: {latency: 250us}
    start: 0s..100ms
    files: {nats.conf: "{{config}}"}
    disk: {writeback: 30s}
    run: >
      {{nats}} --name {{name}} --config nats.conf --cluster_name c --cluster nats://0.0.0.0:6222
      --routes nats://server0:6222,nats://server1:6222,nats://server2:6222
    expect: running
  client: {start: 1s, cpu: free, run: ./nats_client.py 45 server0 server1 server2}

# `search` sets either these or `faults: auto`.
events:
  - {at: 10s..16s, every: 4s..12s, count: 3, kill: {any: server}, for: 100ms..5s}
  - {at: 10s..16s, every: 4s..12s, count: 3, crash: {any: server}, for: 100ms..5s}
  - {at: 10s..16s, every: 4s..12s, count: 2, pause: {any: server}, for: 100ms..10s}
  - {at: 10s..16s, every: 4s..12s, count: 3, partition: [{any: server}, server], for: 100ms..10s}

metrics:
  acknowledged: {from: client, match: "acknowledged=([0-9]+)"}
  lost: {from: client, match: "lost=([0-9]+)"}
  down: {from: client, match: "down=([0-9]+)"}

checks:
  some-progress: {metric: acknowledged, at_least: 50}
  nothing-wrong: {metric: lost, at_most: 0}
