# Clients write and read one key of etcd while members are cut off, and keep histories. After the run, a checker looks
# for one order of all their operations that explains every read. etcd passes, unless reads are only `serializable`,
# which lets a member answer by itself:
#
#   ./simclock run examples/stale-reads/stale-reads.yaml --vary vars.reads=linearizable,serializable --out study
duration: 30s

vars:
  reads: linearizable

guests:
  member:
    count: 3
    access: {latency: 1ms}
    start: 0s..100ms
    run: >
      etcd --name {{name}} --election-timeout 500 --heartbeat-interval 50
      --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{{name}}:2380
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{{name}}:2379
      --initial-cluster member0=http://member0:2380,member1=http://member1:2380,member2=http://member2:2380
    expect: running
  client:
    count: 3
    start: 2s
    run: ./client.py member{{index}} {{reads}} 5

events:
  - {at: 3s..4s, partition: [{any: member}, member], for: 1500ms..2s}

checks:
  linearizable: {command: ./check-history.py}
