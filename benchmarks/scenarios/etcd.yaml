# Three etcd members of either kind elect a leader, and then only exchange heartbeats.
duration: 60s

vars: {kind: process}

guests:
  member:
    count: 3
    kind: "{{kind}}"
    access: {latency: 250us}
    start: 0s..100ms
    run: >-
      etcd --name m{{index}} --data-dir etcd
      --listen-peer-urls http://{{ip}}:2380 --initial-advertise-peer-urls http://{{name}}:2380
      --listen-client-urls http://{{ip}}:2379 --advertise-client-urls http://{{name}}:2379
      --initial-cluster m0=http://member0:2380,m1=http://member1:2380,m2=http://member2:2380
    expect: running
