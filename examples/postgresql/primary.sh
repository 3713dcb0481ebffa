#!/bin/sh
# Makes a database at the first boot, and serves it to every guest.
set -eu
PATH=$PATH:$(echo /usr/lib/postgresql/*/bin)

if [ ! -d data ]; then
  initdb --pgdata data --auth trust
  echo "host all,replication all samenet trust" >>data/pg_hba.conf
  sync data/pg_hba.conf
fi
exec postgres -D data --listen_addresses='*' ${OPTIONS:+"$OPTIONS"}
