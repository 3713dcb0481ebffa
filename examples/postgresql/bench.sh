#!/bin/sh
# Usage: bench.sh PRIMARY REPLICA
set -eu
PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
export PGDATABASE=postgres
primary=$1 replica=$2

ask() { psql --host "$1" --no-align --tuples-only --command "$2"; }

until pg_isready --quiet --host "$replica"; do sleep 0.2; done
pgbench --host "$primary" --initialize --quiet
pgbench --host "$primary" --client 4 --transactions 500

written=$(ask "$primary" "SELECT pg_current_wal_lsn()")
until [ "$(ask "$replica" "SELECT pg_last_wal_replay_lsn() >= '$written'")" = t ]; do sleep 0.1; done

# Every transaction adds one amount to an account, a teller, a branch and the history.
books="SELECT count(*), sum(delta), (SELECT sum(abalance) FROM pgbench_accounts),
  (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history"
total=$(ask "$primary" "SELECT sum(delta) FROM pgbench_history")
for host in "$primary" "$replica"; do
  found=$(ask "$host" "$books")
  echo "$host: $found"
  [ "$found" = "2000|$total|$total|$total|$total" ]
done
