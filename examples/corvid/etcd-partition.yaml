# etcd.yaml, in which member0 is made its group's leader and is cut off from the other two at 20 s.
# They elect a new leader after their election timeout, 1 to 2 s, or again as long if their votes split. It gives every
# lease its full 5 s and one election timeout more, so holder0's lease expires 6 to 6.5 s after the election.
# Anything but one new leader and that one expiry fails the run.
duration: 80s      # a limit: the run ends when the last holder has finished

vars:
  cpu: default     # every guest's CPU model
  groups: 200      # at most 200; try --set vars.groups=5
  start: 10        # by this virtual second every group has a leader and every lease is held
  seconds: 60      # the holders watch for this long from then on
  ttl: 5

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
  holder:
    count: "{{groups * 3}}"
    cpu: "{{cpu}}"
    at: "site{{index / 75 * 5 + (index + 1) % 5}}"
    run: bin/corvid-lease-holder --holder {{index}} --ttl {{ttl}} --start {{start}} --seconds {{seconds}} --cut-off 0

events:
  - {at: 20s, partition: [[member0], [member1, member2]]}
