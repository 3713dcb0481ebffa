# corvid-store: 600 etcd members in 200 Raft groups, on the network of corvid-wan. 600 clients load each group with
# random bytes, and the loaded phase is from 8 s to 18 s: 80% linearizable reads and 20% synced writes, on all groups.
duration: 600s     # a limit: the run ends when the last client has its answers

vars:
  groups: 200      # at most 200; try --set vars.groups=5
  megabytes: 32    # loaded into each group, in values of 16 KB
  rate: 100        # requests a second from each client
  skew: 0.99       # the Zipf exponent
  start: 8         # the loaded phase begins at this virtual second
  seconds: 10      # and lasts this long
  cpu: default     # every guest's CPU model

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

# Members 0 to 2 are the first group. A metro has 25 groups, and each group's members are at three of its sites.
guests:
  member:
    count: "{{groups * 3}}"
    cpu: "{{cpu}}"
    at: "site{{index / 75 * 5 + index % 5}}"
    start: 0s..100ms   # members that start together time out together, and split their votes
    run: >-
      etcd --name m{{index % 3}} --data-dir /tmp/etcd
      --listen-peer-urls http://{{ip}}:2380 --initial-advertise-peer-urls http://{{name}}:2380
      --listen-client-urls http://{{ip}}:2379 --advertise-client-urls http://{{name}}:2379
      --initial-cluster m0=http://member{{index / 3 * 3}}:2380,m1=http://member{{index / 3 * 3 + 1}}:2380,m2=http://member{{index / 3 * 3 + 2}}:2380
    expect: running
  client:
    count: "{{groups * 3}}"
    at: "site{{index / 75 * 5 + (index + 1) % 5}}"
    cpu: "{{cpu}}"
    run: >-
      bin/corvid-store-client --client {{index}} --groups {{groups}} --seed {{seed}} --megabytes {{megabytes}}
      --rate {{rate}} --skew {{skew}} --start {{start}} --seconds {{seconds}}
