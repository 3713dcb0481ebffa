# Ten cells of corvid-wan on one ring: 12,000 guests and 80,000 routers. A cell's 600 clients use its own 200 groups,
# which hold its own million keys. The loaded phase is from 2 s to 12 s. Try --set vars.cells=2 first.
duration: 25s      # a limit: the run ends when the last client has its replies

vars:
  cpu: default     # every guest's CPU model
  cells: 10
  groups: 200      # how many of a cell's groups hold keys; fewer make fewer connections
  keys: 1000000
  rate: 1000       # requests a second from each client
  skew: 0.99       # the Zipf exponent
  value_size: 256
  start: 2         # the loaded phase begins at this virtual second
  seconds: 10      # and lasts this long
  redis: redis-server --save '' --repl-diskless-sync-delay 0 --protected-mode no

network:
  long_paths: true  # Half of the ring is 280 routers.
  link: {bandwidth: 100Gbps}
  routers:
    hub: {count: "{{cells * 8}}"}
  fabrics:
    site: {count: "{{cells * 40}}", fat_tree: 12}
  links:
    # From each site's border router to its metro's hub.
    - {count: "{{cells * 40}}", between: ["site{{index}}", "hub{{index / 5}}"], paths: 4, via: 2, latency: 500us}
    # The ring of hubs.
    - {count: "{{cells * 8}}", between: ["hub{{index}}", "hub{{(index + 1) % count}}"], paths: 9, via: 6, latency: 5ms}

# A metro has 25 groups. Each group's members are at three neighbouring sites, so every site has 15 servers.
guests:
  primary:
    count: "{{cells * 200}}"
    cpu: "{{cpu}}"
    at: "site{{index / 5}}"
    run: "{{redis}}"
    expect: running
  second: &replica
    count: "{{cells * 200}}"
    cpu: "{{cpu}}"
    at: "site{{index / 25 * 5 + (index / 5 + 1) % 5}}"
    run: "{{redis}} --replicaof primary{{index}} 6379"
    expect: running
  third:
    <<: *replica
    at: "site{{index / 25 * 5 + (index / 5 + 2) % 5}}"
  client:
    count: "{{cells * 600}}"
    cpu: "{{cpu}}"
    at: "site{{index / 15}}"
    run: >-
      bin/corvid-client --client {{index % 600}} --clients 600 --groups {{groups}} --first-group {{index / 600 * 200}}
      --seed {{seed}}
      --keys {{keys}} --rate {{rate}} --skew {{skew}} --value-size {{value_size}} --start {{start}} --seconds {{seconds}}
