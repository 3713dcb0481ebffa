#!/bin/sh
set -eu

if [ -e synced.txt ]; then
  echo "after the power loss:"
else
  echo "written but not synced" >unsynced.txt
  echo "written and synced" >synced.txt
  sync synced.txt
  echo "before the power loss:"
  first_boot=true
fi

for file in synced.txt unsynced.txt; do
  echo "  $file holds '$(cat "$file")'"
done

if [ "${first_boot:-}" ]; then
  sleep infinity
fi
