# corvid-ceph: Debian's Ceph on a leaf-spine network, with three copies of each object in different racks. Clients store
# random bytes, a rack with a tenth of the OSDs loses power, and once Ceph has healed, every object is read back and
# checked. Each step waits for the one before. Run ceph/make-image first.
duration: 1h       # a limit: the run ends when the last object has been checked

vars:
  osds: 64         # at least as many as racks; try --set vars.osds=10
  racks: 10
  megabytes: 24    # that each OSD holds, in objects of 1 MiB
  clients: 4
  image: ceph/image.tar
  objects: "{{osds * megabytes / 3 / clients}}"   # of each client
  lost: "{{osds / racks}}"                        # the OSDs of the last rack
  uuid: 00000000-0000-4000-8000-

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
    after: [register]
    run: >-
      sh -c 'mkdir /var/lib/ceph/osd/ceph-{{index}} &&
      ceph-osd -i {{index}} --mkfs --no-mon-config --osd-uuid {{uuid}}{{100000000000 + index}} &&
      exec ceph-osd -f -i {{index}} --crush-location "root=default rack=rack{{index % racks}} host={{name}}"'
    expect: running
  pool: {<<: *ceph, after: [register], run: "step make-pool {{osds}} {{osds * 8}}"}
  writer: {<<: *ceph, count: "{{clients}}", after: [pool], run: "step write {{seed}}-{{index}} {{objects}}"}
  watcher: {<<: *ceph, after: [writer], run: "step await-repair {{osds - lost}} {{objects * clients}}"}
  reader: {<<: *ceph, count: "{{clients}}", after: [watcher], run: "step check {{seed}}-{{index}} {{objects}}"}

events:
  - {when: {completed: writer}, count: "{{lost}}", kill: "osd{{(index + 1) * racks - 1}}"}

metrics:
  healed_s: {from: watcher, match: "healed after ([0-9.]+) s"}
  objects_checked: {from: reader, match: "checked ([0-9]+) objects", reduce: sum}
