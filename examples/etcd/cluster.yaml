# Three etcd members, 2 ms from each other, and a client that writes through one and reads through the others.
# All three lose power together, and must come back with every key.
#
#   ./simclock run examples/etcd/cluster.yaml --out out
#   cat out/guests/client/stdout
duration: 60s

guests:
  member:
    count: 3
    access: {latency: 1ms}
    start: 0s..100ms
    run: >
      etcd --name {{name}}
      --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{{name}}:2380
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{{name}}:2379
      --initial-cluster member0=http://member0:2380,member1=http://member1:2380,member2=http://member2:2380
    expect: running
  client:
    run:
      - {command: ./keys.sh put member0, start: 3s}
      - {command: ./keys.sh check member1 member2, start: 5s}
      - {command: ./keys.sh check member0 member1 member2, start: 12s}

events:
  - {at: 7s, kill: member}
  - {at: 8s, start: member}
