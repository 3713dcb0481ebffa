# A load for the fault tests, with some of everything that a checkpoint must hold: open connections, losses being
# repaired, forked children, pipes, and files both open and deleted.
duration: 8s
network:
  routers: [a, b, c, d, e]  # One for each host of the largest rig, or hosts would wait for each other every 20 us.
  links:
    - {between: [a, b], latency: 2ms, loss: 0.2%}
    - {between: [b, c], latency: 3ms, jitter: 100us}
    - {between: [c, d], latency: 2ms}
    - {between: [d, e], latency: 2ms}
    - {between: [e, a], latency: 3ms}
guests:
  db:
    count: 4
    at: [a, b, c, d]
    run: redis-server --save '1 1' --appendonly yes --appendfsync no --protected-mode no
    expect: running
  load:
    count: 4
    at: [b, a, d, e]
    run:
      - {command: "redis-benchmark -h db{{index}} -t set -r 300 -d 100 -c 10 -n 100000000 -q", start: 100ms}
    expect: running
  shell:
    count: 2
    at: [c, e]
    run:
      - command:
          - bash
          - -c
          - |
            exec 3>deleted 4<deleted; rm deleted
            while sleep 0.5; do
              redis-cli -h db{{index}} incr turns | tee -a turns >&3
              read -r turn <&4; echo "$turn at $EPOCHREALTIME"
            done
    expect: running
