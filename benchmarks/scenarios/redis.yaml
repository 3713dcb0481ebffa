# Redis servers of either kind, each with a client that is a process guest.
duration: 1h

vars: {kind: process, servers: 1, requests: 50000}

guests:
  server:
    count: "{{servers}}"
    kind: "{{kind}}"
    access: {latency: 100us}
    run: redis-server --save '' --protected-mode no
    expect: running
  client:
    count: "{{servers}}"
    access: {latency: 100us}
    start: 1s
    run: redis-benchmark -h server{{index}} -t set -c 10 -n {{requests}} -q
