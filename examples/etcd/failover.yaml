# How long can a client not write after etcd's leader loses power? This sweeps the election timeout, kills the leader at
# twenty different moments for each, and plots the time to recover in study/report.html:
#
#   ./simclock run examples/etcd/failover.yaml --vary vars.timeout=250,500,1000 --vary fault_seed=1..20 --out study
duration: 30s      # a limit: the run ends when the writers have finished

vars:
  timeout: 500     # etcd's election timeout, in milliseconds

guests:
  member:
    count: 3
    access: {latency: 1ms}
    start: 0s..100ms      # members that start together time out together
    run: >
      etcd --name {{name}} --election-timeout {{timeout}} --heartbeat-interval {{timeout / 10}}
      --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{{name}}:2380
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{{name}}:2379
      --initial-cluster member0=http://member0:2380,member1=http://member1:2380,member2=http://member2:2380
    expect: running
  writer:
    count: 2
    run: ./writer.py 7 member0 member1 member2

events:
  - {at: 5s..6s, kill: {last_printed: became leader, among: member}}

metrics:
  recovery_ms: {from: writer, match: "longest wait: ([0-9.]+) ms", reduce: max}
  elections: {from: member, match: became leader, reduce: count}
