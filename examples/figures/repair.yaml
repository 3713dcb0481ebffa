# How hard should Ceph repair a lost rack? Eight OSDs on hard disks lose one of four racks while clients read and write.
# `sleep_ms` is the throttle: the pause that an OSD makes after each object that it repairs. Run
# examples/corvid/ceph/make-image first. This plots the clients' p99 and the repair's length in study/report.html:
#
#   ./simclock run examples/figures/repair.yaml --vary vars.sleep_ms=0,200,400 --seeds 1..4 --out study
duration: 10min    # a limit: the run ends when the clients have their last answers

vars:
  sleep_ms: 200
  osds: 8
  racks: 4
  objects: 360     # of 1 MiB, in three copies
  rate: 25         # requests a second from each of four clients, for 64 KiB; a tenth are writes
  uuid: 00000000-0000-4000-8000-
  # stdbuf gives each line the time at which it was printed.
  client: "stdbuf -oL /usr/local/bin/client --objects {{objects}}"

network:
  fabrics:
    dc: {leaf_spine: {leaves: "{{racks + 1}}", spines: 2}}

x-ceph: &ceph
  image: ../corvid/ceph/image.tar
  at: "dc.leaf{{racks}}"
  mounts:
    /etc/ceph/ceph.conf: ceph.conf
    /usr/local/bin/osd: osd.sh
    /usr/local/bin/step.py: ../corvid/ceph/step.py
    /usr/local/bin/watch-repair: watch_repair.py
    /usr/local/bin/client: ../corvid/bin/corvid-repair-client

guests:
  mon:
    <<: *ceph
    run: sh -c 'ceph-mon --mkfs -i a && exec ceph-mon -f -i a'
    ready: {listens: 3300}
    expect: running
  mgr: {<<: *ceph, after: [mon], run: ceph-mgr -f -i a, expect: running}
  register: {<<: *ceph, after: [mon], run: "step.py register {{osds}} {{uuid}}"}
  osd:
    <<: *ceph
    count: "{{osds}}"
    at: "dc.leaf{{index % racks}}"
    disks:
      data: {device: /dev/sdb, size: 10GiB, like: hdd}
    after: [register]
    env: {CEPH_ARGS: "--osd-recovery-sleep={{sleep_ms}}e-3"}
    run: "osd {{index}} /dev/sdb rack{{index % racks}} {{uuid}}"
    expect: running
  pool: {<<: *ceph, after: [register], run: "step.py make-pool {{osds}} {{osds * 8}}"}
  loader: {<<: *ceph, count: 4, after: [pool], run: "{{client}} --seed {{seed}} --job load --client {{index}} --clients {{count}}"}
  watcher: {<<: *ceph, after: [pool], run: "watch-repair {{osds - osds / racks}} {{objects}}"}
  client:
    <<: *ceph
    count: 4
    after: [loader]
    run: "{{client}} --seed {{seed}} --client {{index}} --rate {{rate}} --skew 0"
    ready: {prints: ^ready$}
    done: ^done

events:
  - {when: {ready: client}, delay: 10s, kill: {at: "dc.leaf{{racks - 1}}"}}
  - {when: {ready: client}, delay: 10s, signal: client, with: SIGUSR1}
  - {when: {completed: watcher}, delay: 5s, signal: client, with: SIGTERM}

# Requests stall for seconds while Ceph notices the loss and chooses new OSDs, whatever the throttle is. The span leaves
# that out, and the chart over time shows it. The signal ends the lines that begin with "before".
metrics:
  during_p99_ms:
    from: client
    match: 'read ([0-9.]+) ms'
    reduce: p99
    since: {printed: ^repairing, by: watcher}
    until: {printed: ^healed after, by: watcher}
  before_p99_ms: {from: client, match: '^before read ([0-9.]+) ms', reduce: p99}
  repair_s: {from: watcher, match: "^healed after ([0-9.]+) s"}

checks:
  latest-writes: {command: ../corvid/ceph/check_history.py, from: client}
