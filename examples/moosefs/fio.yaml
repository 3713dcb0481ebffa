# A VM mounts MooseFS through FUSE, and fio writes there while a chunk server is without power for 10 s. fio then
# reads every block back and checks it. It needs moosefs-master, moosefs-chunkserver, moosefs-client and fio.
#
#   ./simclock build-vm-kernel
#   ./simclock run examples/moosefs/fio.yaml --out out
#   ./simclock logs out client
duration: 3min

vars:
  megabytes: 16

guests:
  mfsmaster:
    files: [server.sh]
    run: sh server.sh master
    ready: {listens: 9421}
    expect: running
  chunks:
    count: 3
    after: [mfsmaster]
    files: [server.sh]
    run: sh server.sh chunkserver
    ready: {listens: 9422}
    expect: running
  client:
    kind: vm
    user: root
    after: [chunks]
    run:
      - command:
          - sh
          - -ec
          - |
            mkdir /tmp/store
            mfsmount /tmp/store
            until df /tmp/store | grep -qv ' 0  *0  *0 \|Filesystem'; do sleep 0.2; done
            echo mounted
            fio --name=store --directory=/tmp/store --nrfiles=8 --size={{megabytes}}M --bs=64k --rw=randwrite \
              --rate=,4m --fsync=1 --direct=1 --verify=crc32c --verify_state_save=0 --output-format=json >fio.json
            umount /tmp/store

events:
  - {when: {printed: mounted, by: client}, delay: 2s, kill: chunks0, for: 10s}
