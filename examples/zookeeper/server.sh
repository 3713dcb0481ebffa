#!/bin/sh
# Usage: server.sh ID
set -eu
mkdir -p data
echo "$1" >data/myid
exec java -cp /usr/share/java/zookeeper.jar:/usr/share/java/slf4j-simple.jar \
  org.apache.zookeeper.server.quorum.QuorumPeerMain zoo.cfg
