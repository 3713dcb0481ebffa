#!/bin/sh
# Usage: expiry.sh SERVER
set -eu
export MEMCACHED_SERVERS="$1"

report() {
  for key in lasting fleeting; do
    if memccat "$key" 2>/dev/null | head -c -1 | cmp --quiet "$key"; then state=kept; else state=gone; fi
    echo "$1: $key is $state"
  done
}

seq 100000 >lasting
echo soon over >fleeting
memccp lasting
memccp --expire 60 fleeting
sleep 55
report "after 55 s"
sleep 10
report "after 65 s"
