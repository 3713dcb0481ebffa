# corvid-vms: corvid-wan, in which each of the 600 Redis servers runs in a VM. Run `simclock build-vm-kernel` first.
# The clients load the keys and connect, and the loaded phase is from 2 s to 12 s.
duration: 25s      # a limit: the run ends when the last client has its replies

vars:
  cpu: default     # every guest's CPU model
  keys: 1000000
  rate: 1000       # requests a second from each client
  skew: 0.99       # the Zipf exponent
  value_size: 256
  start: 2         # the loaded phase begins at this virtual second
  seconds: 10      # and lasts this long
  redis: redis-server --save '' --repl-diskless-sync-delay 0 --protected-mode no

network:
  link: {bandwidth: 100Gbps}
  routers:
    hub: {count: 8}
  fabrics:
    site: {count: 40, fat_tree: 12}
  links:
    # From each site's border router to its metro's hub.
    - {count: 40, between: ["site{{index}}", "hub{{index / 5}}"], paths: 4, via: 2, latency: 500us}
    # The ring of hubs.
    - {count: 8, between: ["hub{{index}}", "hub{{(index + 1) % count}}"], paths: 9, via: 6, latency: 5ms}

# A metro has 25 groups. Each group's members are at three neighbouring sites, so every site has 15 servers.
guests:
  primary:
    count: 200
    kind: vm
    cpu: "{{cpu}}"
    at: "site{{index / 5}}"
    run: "{{redis}}"
    expect: running
  second: &replica
    count: 200
    kind: vm
    cpu: "{{cpu}}"
    at: "site{{index / 25 * 5 + (index / 5 + 1) % 5}}"
    run: "{{redis}} --replicaof primary{{index}} 6379"
    expect: running
  third:
    <<: *replica
    at: "site{{index / 25 * 5 + (index / 5 + 2) % 5}}"
  client:
    count: 600
    cpu: "{{cpu}}"
    at: "site{{index / 15}}"
    run: >-
      bin/corvid-client --client {{index}} --clients {{count}} --groups {{primary.count}} --seed {{seed}}
      --keys {{keys}} --rate {{rate}} --skew {{skew}} --value-size {{value_size}} --start {{start}} --seconds {{seconds}}
