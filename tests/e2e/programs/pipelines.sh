#!/bin/bash
# Pipelines, jobs, traps and timeouts.
set -eu
seq 1 20000 | awk '$1 % 7 == 0' | sort -rn | head -n 3 | tr '\n' ' '
echo
yes | head -n 1
echo "sigpipe ${PIPESTATUS[0]}"
diff <(seq 3) <(seq 3) && echo same
mkfifo fifo
gzip -c <<<"through a fifo" >fifo &
gunzip <fifo
trap 'echo trapped' USR1
kill -USR1 $$
timeout 2 sleep 60 || echo "timeout $?"
set -m
sleep 100 &
kill -STOP %%
kill -CONT %%
kill %%
wait $! || echo "job $?"
seq 8 | xargs -P 4 -I{} sh -c 'sleep 0.{}; echo {}' | paste -s
echo "seconds $SECONDS"
date -u +%FT%T
echo "chance $RANDOM $$ $(mktemp)"
