#!/bin/sh -e
# Usage: osd.sh NUMBER DEVICE RACK UUID-PREFIX. Makes an OSD that step.py has registered, and runs it.
mkdir "/var/lib/ceph/osd/ceph-$1"
ceph-osd -i "$1" --mkfs --no-mon-config --bluestore-block-path "$2" --osd-uuid "$4$((100000000000 + $1))"
exec ceph-osd -f -i "$1" --crush-location "root=default rack=$3 host=$(hostname)"
