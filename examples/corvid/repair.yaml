# corvid-repair: corvid-ceph as a storage lab would run it. Clients read and write 64 KiB of objects of 1 MiB throughout,
# and every answer is checked. A rack loses power, Ceph heals, and a drawn tenth of the objects is read back.
# Run ceph/make-image first. At this size the OSDs hold 600 GiB, and --set vars.osds=120 gives the small size.
duration: 2h       # a limit: the run ends when the clients have their last answers

vars:
  osds: 600        # a multiple of the racks; try --set vars.osds=10
  racks: 10
  megabytes: "{{64 + osds * 8 / 5}}"   # that each OSD holds: 1,024 with 600 OSDs, and 256 with 120
  clients: "{{osds}}"
  rate: 5          # requests a second from each client, of which a tenth are writes
  skew: 0.99       # the Zipf exponent
  bytes: pooled    # objects share blocks from a pool of 256 MiB; with `random`, they share none
  calm: 10s        # from when all clients are at work until the rack's loss
  image: ceph/image.tar
  objects: "{{osds * megabytes / 3}}"
  loaders: "{{(osds + 14) / 15}}"      # and as many read back
  uuid: 00000000-0000-4000-8000-
  client: "bin/corvid-repair-client --objects {{objects}} --bytes {{bytes}}"

# Leaf N is rack N's switch. All but the OSDs are on one more leaf.
network:
  fabrics:
    dc: {leaf_spine: {leaves: "{{racks + 1}}", spines: 4}, link: {bandwidth: 40Gbps}}

x-ceph: &ceph
  image: "{{image}}"
  at: "dc.leaf{{racks}}"
  mounts: {/etc/ceph/ceph.conf: ceph/ceph.conf, /usr/local/bin/step: ceph/step.py}

guests:
  mon:
    <<: *ceph
    cpu: {cores: 4}
    run: sh -c 'ceph-mon --mkfs -i a && exec ceph-mon -f -i a'
    ready: {listens: 3300}
    expect: running
  mgr: {<<: *ceph, cpu: {cores: 4}, after: [mon], run: ceph-mgr -f -i a, expect: running}
  register: {<<: *ceph, after: [mon], run: "step register {{osds}} {{uuid}}"}
  osd:
    <<: *ceph
    count: "{{osds}}"
    at: "dc.leaf{{index % racks}}"
    cpu: {cores: 2}
    disks:
      data: {device: /dev/sdb, size: 2GiB, like: ssd, cache: "{{megabytes / 4}}MiB"}
    env: {CEPH_ARGS: --bluestore-block-path=/dev/sdb --bluestore-cache-autotune=false --bluestore-cache-size=64M}
    after: [register]
    run: >-
      sh -c 'mkdir /var/lib/ceph/osd/ceph-{{index}} &&
      ceph-osd -i {{index}} --mkfs --no-mon-config --osd-uuid {{uuid}}{{100000000000 + index}} &&
      exec ceph-osd -f -i {{index}} --crush-location "root=default rack=rack{{index % racks}} host={{name}}"'
    expect: running
  pool:
    <<: *ceph
    after: [register]
    run: sh -c 'step make-pool {{osds}} {{osds * 8}} && step even-out {{osds}} {{osds * 8}}'
  loader:
    <<: *ceph
    count: "{{loaders}}"
    after: [pool]
    run: "{{client}} --seed {{seed}} --job load --client {{index}} --clients {{count}}"
  client:
    <<: *ceph
    count: "{{clients}}"
    after: [loader, watcher]
    run: "{{client}} --seed {{seed}} --job requests --client {{index}} --rate {{rate}} --skew {{skew}}"
    ready: {prints: ^ready$}
    done: ^done
  watcher:
    <<: *ceph
    after: [pool]
    run: "step time-repair {{osds - osds / racks}} {{objects}}"
    ready: {prints: ^ready$}
    done: ^healed
  reader:
    <<: *ceph
    count: "{{loaders}}"
    after: {watcher: completed}
    run: "{{client}} --seed {{seed}} --job read-back --client {{index}} --clients {{count}}"

# The signals tell the clients in which phase a request is due.
events:
  - {when: {ready: client}, delay: "{{calm}}", kill: {at: "dc.leaf{{racks - 1}}"}}
  - {when: {ready: client}, delay: "{{calm}}", signal: [client, watcher], with: SIGUSR1}
  - {when: {completed: watcher}, signal: client, with: SIGUSR2}
  - {when: {completed: reader}, signal: client, with: SIGTERM}

# Clients print the latency of every request, so the percentiles are over all of them.
metrics:
  out_s: {from: watcher, match: "^out after ([0-9.]+) s"}
  healed_s: {from: watcher, match: "^healed after ([0-9.]+) s"}
  before_p50_ms: {from: client, match: '^before \w+ ([0-9.]+) ms', reduce: median}
  before_p99_ms: {from: client, match: '^before \w+ ([0-9.]+) ms', reduce: p99}
  during_p50_ms: {from: client, match: '^during \w+ ([0-9.]+) ms', reduce: median}
  during_p99_ms: {from: client, match: '^during \w+ ([0-9.]+) ms', reduce: p99}
  objects_checked: {from: reader, match: "^done: ([0-9]+) objects checked", reduce: sum}

checks:
  healed: {metric: healed_s, at_least: 0}
  read-back: {metric: objects_checked, at_least: "{{objects / 10}}"}
  latest-writes: {command: ceph/check_history.py, from: [client, reader]}
