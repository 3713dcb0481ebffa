#!/bin/sh
# Usage: replica.sh PRIMARY
set -eu
PATH=$PATH:$(echo /usr/lib/postgresql/*/bin)

if [ ! -d data ]; then
  until pg_isready --quiet --host "$1" --dbname postgres; do sleep 0.2; done
  pg_basebackup --host "$1" --pgdata data --write-recovery-conf --checkpoint fast
fi
exec postgres -D data --listen_addresses='*'
