# A Redis primary on a real Linux kernel replicates to two process guests, 5 ms away.
#
#   ./simclock build-vm-kernel
#   ./simclock run examples/vm/redis.yaml --out out
#   ./simclock logs out client
duration: 10s

vars:
  redis: redis-server --save '' --repl-diskless-sync-delay 0 --protected-mode no

network:
  routers: [here, there]
  links:
    - {between: [here, there], latency: 5ms}

guests:
  primary:
    kind: vm
    memory: 256MiB
    sysctl: {vm.overcommit_memory: 1}
    at: here
    run: "{{redis}}"
    expect: running
  replica:
    count: 2
    at: there
    run: "{{redis}} --replicaof primary 6379"
    expect: running
  client:
    at: here
    run:
      - command: [sh, -c, "printf 'set greeting hello\\nwait 2 0\\n' | redis-cli -h primary; redis-cli -h replica1 get greeting"]
        start: 3s
