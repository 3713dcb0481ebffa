#!/bin/sh
set -eu
sed -i 's/Edition first/Edition second/' nginx.conf
nginx -e stderr -p . -c nginx.conf -s reload
