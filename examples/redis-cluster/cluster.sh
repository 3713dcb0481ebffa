#!/bin/bash
# Usage: cluster.sh create NODE... | fill NODE | await-failover NODE | check NODE
set -euo pipefail
action=$1
shift
keys=1000

ask() { redis-cli -c -h "$1" "${@:2}" | tr -d '\r' | grep --invert-match '^-> Redirected'; }
has_state() { ask "$1" cluster info | grep --line-regexp "cluster_state:$2" >/dev/null; }

case $action in
create)
  redis-cli --cluster create "${@/%/:6379}" --cluster-replicas 1 --cluster-yes | tail -n 1
  ;;
fill)
  echo "stored $(seq $keys | sed 's/.*/SET key& &/' | ask "$1" | grep --count OK) keys"
  ;;
await-failover)
  until ask "$1" cluster nodes | grep 'master,fail ' >/dev/null; do sleep 0.5; done
  until has_state "$1" ok; do sleep 0.5; done
  echo "failed over in $SECONDS s"
  ;;
check)
  seq $keys | sed 's/.*/GET key&/' | ask "$1" | cmp - <(seq $keys)
  echo "read $keys keys through $1, a $(ask "$1" role | sed -n 1p)"
  ;;
esac
