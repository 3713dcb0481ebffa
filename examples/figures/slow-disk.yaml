# What does one slow disk of nine do to Ceph's clients? Three servers have three SSDs each, and for ten seconds one of
# those takes `slow_ms` for each request. Run examples/corvid/ceph/make-image first. This plots the percentiles in
# study/report.html:
#
#   ./simclock run examples/figures/slow-disk.yaml --vary vars.slow_ms=2,10,50 --seeds 1..4 --out study
duration: 10min    # a limit: the run ends when the clients have their last answers

vars:
  slow_ms: 10
  objects: 200     # of 1 MiB, in three copies
  rate: 100        # requests a second from each of two clients, for 64 KiB; a tenth are writes
  uuid: 00000000-0000-4000-8000-
  # stdbuf gives each line the time at which it was printed.
  client: "stdbuf -oL /usr/local/bin/client --objects {{objects}}"

x-ceph: &ceph
  image: ../corvid/ceph/image.tar
  mounts:
    /etc/ceph/ceph.conf: ceph.conf
    /usr/local/bin/osd: osd.sh
    /usr/local/bin/step: ../corvid/ceph/step.py
    /usr/local/bin/client: ../corvid/bin/corvid-repair-client

guests:
  mon:
    <<: *ceph
    run: sh -c 'ceph-mon --mkfs -i a && exec ceph-mon -f -i a'
    ready: {listens: 3300}
    expect: running
  mgr: {<<: *ceph, after: [mon], run: ceph-mgr -f -i a, expect: running}
  register: {<<: *ceph, after: [mon], run: "step register 9 {{uuid}}"}
  server:
    <<: *ceph
    count: 3
    cpu: {cores: 4}
    disks:
      b: {device: /dev/sdb, size: 10GiB, like: ssd}
      c: {device: /dev/sdc, size: 10GiB, like: ssd}
      d: {device: /dev/sdd, size: 10GiB, like: ssd}
    after: [register]
    run:
      - command: "osd {{index * 3}} /dev/sdb rack{{index}} {{uuid}}"
      - command: "osd {{index * 3 + 1}} /dev/sdc rack{{index}} {{uuid}}"
      - command: "osd {{index * 3 + 2}} /dev/sdd rack{{index}} {{uuid}}"
    expect: running
  pool: {<<: *ceph, after: [register], run: "step make-pool 9 128"}
  loader: {<<: *ceph, after: [pool], run: "{{client}} --seed {{seed}} --job load"}
  client:
    <<: *ceph
    count: 2
    after: [loader]
    run: "{{client}} --seed {{seed}} --client {{index}} --rate {{rate}} --skew 0"
    ready: {prints: ^ready$}
    done: ^done

# The signals make the clients begin the lines of those ten seconds with "during".
events:
  - {when: {ready: client}, delay: 5s, guest: server0, set: {disks: {c: {latency: "{{slow_ms}}ms"}}}, for: 10s}
  - {when: {ready: client}, delay: 5s, signal: client, with: SIGUSR1}
  - {when: {ready: client}, delay: 15s, signal: client, with: SIGUSR2}
  - {when: {ready: client}, delay: 20s, signal: client, with: SIGTERM}

# A read goes to one copy, and so about one in nine is slow. A write waits for three, and so one in three is.
metrics:
  read_p99_ms: {from: client, match: 'read ([0-9.]+) ms', reduce: p99, since: &slow {printed: ^during, by: client}, until: &well {printed: ^after, by: client}}
  read_median_ms: {from: client, match: 'read ([0-9.]+) ms', reduce: median, since: *slow, until: *well}
  write_p90_ms: {from: client, match: 'write ([0-9.]+) ms', reduce: p90, since: *slow, until: *well}

checks:
  latest-writes: {command: ../corvid/ceph/check_history.py, from: client}
