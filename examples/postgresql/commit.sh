#!/bin/bash
# Usage: commit.sh SERVER
# Commits rows until the server goes away, waits for it to return, and fails if a confirmed row is missing.
set -eu
PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
export PGHOST=$1 PGDATABASE=postgres

wait_for_server() { until pg_isready --quiet; do sleep 0.2; done; }

wait_for_server
psql --quiet --command "CREATE TABLE numbers (number int)" --command CHECKPOINT
confirmed=$(seq 10000 | sed 's/.*/INSERT INTO numbers VALUES (&); SELECT pg_sleep(0.001);/' |
  psql | grep --count '^INSERT')

wait_for_server
kept=$(psql --no-align --tuples-only --command "SELECT count(*) FROM numbers WHERE number <= $confirmed")
echo "confirmed $confirmed, kept $kept"
[ "$kept" = "$confirmed" ]
