# What do clients feel of a rolling upgrade? Three members of etcd go from 3.4 to 3.5, one at a time, under a steady load of
# writes. On SIGTERM a leader first hands over, and on SIGKILL the others must wait for their election timeout. Run
# examples/figures/make-images first. This plots the slowest writes in study/report.html:
#
#   ./simclock run examples/figures/upgrade.yaml --vary vars.timeout=250,500,1000 --vary vars.signal=SIGTERM,SIGKILL --seeds 1..4 --out study
duration: 2min     # a limit: the run ends when the clients have read back their writes

vars:
  timeout: 500     # etcd's election timeout, in milliseconds
  signal: SIGTERM
  old: images/etcd-3.4.tar
  new: images/etcd-3.5.tar

guests:
  member:
    count: 3
    image: "{{old}}"
    disk: {like: ssd}
    start: 0s..100ms      # members that start together time out together
    run: >
      etcd --name {{name}} --data-dir /tmp/etcd --election-timeout {{timeout}} --heartbeat-interval {{timeout / 10}}
      --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{{name}}:2380
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{{name}}:2379
      --initial-cluster member0=http://member0:2380,member1=http://member1:2380,member2=http://member2:2380
    expect: running
  client:
    count: 2
    start: 4s
    run: ./steady_writer.py {{name}} 50 30 member0 member1 member2

# Each member is stopped, and two seconds later its machine reboots into the new image.
events:
  - {at: 8s, count: 3, every: 8s, signal: "member{{index}}", with: "{{signal}}"}
  - {at: 10s, count: 3, every: 8s, kill: "member{{index}}", for: 1s, image: "{{new}}"}

metrics:
  during_p99_ms: {from: client, match: "^write ([0-9.]+) ms", reduce: p99, since: 8s}
  before_p99_ms: {from: client, match: "^write ([0-9.]+) ms", reduce: p99, until: 8s}
  longest_ms: {from: client, match: "^write ([0-9.]+) ms", reduce: max}
  writes: {from: client, match: "^write ", reduce: count}
  lost: {from: client, match: "^lost ([0-9]+)", reduce: sum}

checks:
  nothing-lost: {metric: lost, at_most: 0}
