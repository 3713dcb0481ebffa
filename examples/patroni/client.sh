#!/bin/sh
# Writes fifty rows, each until it is confirmed, and then counts them.
insist() { until psql -qtc "$1"; do sleep 0.5; done; }

insist 'create table if not exists rows (number int primary key)'
longest=0
for number in $(seq 50); do
  began=$(date +%s)
  insist "insert into rows values ($number) on conflict do nothing"
  waited=$(($(date +%s) - began))
  longest=$((waited > longest ? waited : longest))
  echo "wrote $number"
done
echo "longest wait: $longest s"
[ "$(insist 'select count(*) from rows')" -eq 50 ]
