# corvid-wan in small, for quick tests: nine groups and 18 clients, at nine sites in three metros.
# The clients load the keys and connect, and the loaded phase is from 2 s to 3 s.
duration: 15s      # a limit: the run ends when the last client has its replies

vars:
  cpu: default     # every guest's CPU model
  keys: 10000
  rate: 1000       # requests a second from each client
  skew: 0.99       # the Zipf exponent
  value_size: 256
  start: 2         # the loaded phase begins at this virtual second
  seconds: 1      # and lasts this long
  redis: redis-server --save '' --repl-diskless-sync-delay 0 --protected-mode no

network:
  link: {bandwidth: 100Gbps}
  routers:
    hub: {count: 3}
  fabrics:
    site: {count: 9, fat_tree: 4}
  links:
    # From each site's border router to its metro's hub.
    - {count: 9, between: ["site{{index}}", "hub{{index / 3}}"], paths: 2, via: 2, latency: 500us}
    # The ring of hubs.
    - {count: 3, between: ["hub{{index}}", "hub{{(index + 1) % count}}"], paths: 3, via: 6, latency: 5ms}

# Each group's members are at the three sites of one metro.
guests:
  primary:
    count: 9
    cpu: "{{cpu}}"
    at: "site{{index}}"
    run: "{{redis}}"
    expect: running
  second: &replica
    count: 9
    cpu: "{{cpu}}"
    at: "site{{index / 3 * 3 + (index + 1) % 3}}"
    run: "{{redis}} --replicaof primary{{index}} 6379"
    expect: running
  third:
    <<: *replica
    at: "site{{index / 3 * 3 + (index + 2) % 3}}"
  client:
    count: 18
    cpu: "{{cpu}}"
    at: "site{{index / 2}}"
    run: >-
      bin/corvid-client --client {{index}} --clients {{count}} --groups {{primary.count}} --seed {{seed}}
      --keys {{keys}} --rate {{rate}} --skew {{skew}} --value-size {{value_size}} --start {{start}} --seconds {{seconds}}
