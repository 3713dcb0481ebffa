#!/bin/sh
set -eu
mkdir site
seq 300000 >site/numbers.txt
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "/CN=$(hostname)" \
  -keyout key.pem -out site/certificate.pem
exec nginx -e stderr -p . -c nginx.conf
