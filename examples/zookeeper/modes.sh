#!/bin/bash
# Usage: modes.sh SERVER...
set -euo pipefail
for server in "$@"; do
  exec 3<>"/dev/tcp/$server/2181"
  echo srvr >&3
  echo "$server: $(sed -n 's/^Mode: //p' <&3)"
done
