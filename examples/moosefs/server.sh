#!/bin/sh
# server.sh master | chunkserver: runs that server of MooseFS, with its data under /var/tmp.
mkdir -p /var/tmp/state /var/tmp/chunks
cat >settings <<END
WORKING_USER = guest
NICE_LEVEL = 0
DISABLE_OOM_KILLER = 0
DATA_PATH = /var/tmp/state
END
if [ "$1" = master ]; then
  printf 'MFSM NEW' >/var/tmp/state/metadata.mfs
  echo '* / rw,maproot=0:0' >exports
  printf '%s\n' "EXPORTS_FILENAME = $PWD/exports" 'REPLICATIONS_DELAY_INIT = 1' >>settings
else
  echo /var/tmp/chunks >disks
  printf '%s\n' "HDD_CONF_FILENAME = $PWD/disks" 'HDD_FSYNC_BEFORE_CLOSE = 1' >>settings
fi
exec "/usr/sbin/mfs$1" -f -c settings start
