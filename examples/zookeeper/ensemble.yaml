# Three ZooKeeper servers. The leader loses power, the others elect a new one and take more writes, and the old leader
# returns and catches up.
#
#   ./simclock run examples/zookeeper/ensemble.yaml --out out
#   cat out/guests/client/stdout
duration: 120s

guests:
  server:
    count: 3
    access: {latency: 500us}
    start: 0s..100ms
    files: {zoo.cfg: zoo.cfg}
    # ZooKeeper never syncs its first snapshot, and relies on Linux to write it back in the end.
    disk: {writeback: 30s}
    run: ./server.sh {{index}}
    expect: running
  client:
    run:
      - {command: ./client.sh server0 create /before one, start: 5s}
      - {command: ./modes.sh server0 server1 server2, start: 9s}
      - {command: ./client.sh server1 create /after two, start: 60s}
      - {command: ./client.sh server2 get /before, start: 75s}
      - {command: ./client.sh server2 get /after, start: 80s}
      - {command: ./modes.sh server0 server1 server2, start: 85s}

events:
  - {at: 40s, kill: server2}
  - {at: 65s, start: server2}
