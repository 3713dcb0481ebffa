#!/bin/bash
# Usage: keys.sh put|check MEMBER...
set -eu
action=$1
shift

numbers=$(seq -w 10)
for member in "$@"; do
  export ETCDCTL_ENDPOINTS=$member:2379
  if [ "$action" = put ]; then
    for number in $numbers; do etcdctl put "key$number" "$number" >/dev/null; done
    echo "$member took 10 keys"
  else
    [ "$(etcdctl get --prefix key --print-value-only)" = "$numbers" ]
    echo "$member has 10 keys"
  fi
done
