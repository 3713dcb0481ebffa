#!/bin/bash
# Usage: client.sh SERVER COMMAND...
set -euo pipefail
answer=$(java -cp /usr/share/java/zookeeper.jar org.apache.zookeeper.ZooKeeperMain -server "$@" 2>&1 | tail -n 1)
echo "$*: $answer"
