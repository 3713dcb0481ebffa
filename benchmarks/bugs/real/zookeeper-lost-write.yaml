# ZooKeeper 3.8.0, as in Debian 12, loses acknowledged writes: a follower takes a new epoch before its log has the leader's
# history, and later leads and truncates the others. That fits ZOOKEEPER-4643, 4646 and 4785.
duration: 100s
vars: {jars: /usr/share/java/zookeeper.jar}

guests:
  server:
    count: 3
    access: {latency: 250us}
    start: 0s..100ms
    files: [zoo.cfg]
    disk: {writeback: 2s}
    run: >
      sh -c 'mkdir -p data; [ -s data/myid ] || { echo {{index}} >data/myid; sync; };
      exec java -Xmx64m -XX:TieredStopAtLevel=1 -cp {{jars}}:/usr/share/java/slf4j-simple.jar org.apache.zookeeper.server.quorum.QuorumPeerMain zoo.cfg'
    expect: running
  client: {start: 3s, cpu: free, run: ./zookeeper_client.py 18 server0 server1 server2}

# `search` sets either these or `faults: auto`.
events:
  - {at: 5s..8s, every: 1s..5s, count: 3, kill: {any: server}, for: 100ms..1s}
  - {at: 5s..8s, every: 1s..5s, count: 3, crash: {any: server}, for: 100ms..1s}
  - {at: 5s..8s, every: 1s..5s, count: 2, pause: {any: server}, for: 100ms..2s}
  - {at: 5s..8s, every: 1s..5s, count: 3, partition: [{any: server}, server], for: 100ms..2s}

metrics:
  acknowledged: {from: client, match: "acknowledged=([0-9]+)"}
  lost: {from: client, match: "lost=([0-9]+)"}
  diverged: {from: client, match: "diverged=([0-9]+)"}
  down: {from: client, match: "down=([0-9]+)"}

checks:
  some-progress: {metric: acknowledged, at_least: 50}
  nothing-wrong: {metric: lost, at_most: 0}
