# corvid-dc: 200 groups of three Redis servers and 600 clients, in one fat tree of 8,000 routers.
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
  link: {bandwidth: 100Gbps, latency: 1us}
  fabrics:
    dc: {fat_tree: 80}

# Servers and clients are spread evenly over the 3,200 edge routers. A group's members are in three different pods.
guests:
  primary:
    count: 200
    cpu: "{{cpu}}"
    at: "dc.edge{{index * 16}}"
    run: "{{redis}}"
    expect: running
  second: &replica
    count: 200
    cpu: "{{cpu}}"
    at: "dc.edge{{(index * 16 + 1067) % 3200}}"
    run: "{{redis}} --replicaof primary{{index}} 6379"
    expect: running
  third:
    <<: *replica
    at: "dc.edge{{(index * 16 + 2133) % 3200}}"
  client:
    count: 600
    cpu: "{{cpu}}"
    at: "dc"
    run: >-
      bin/corvid-client --client {{index}} --clients {{count}} --groups {{primary.count}} --seed {{seed}}
      --keys {{keys}} --rate {{rate}} --skew {{skew}} --value-size {{value_size}} --start {{start}} --seconds {{seconds}}
