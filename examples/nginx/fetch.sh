#!/bin/sh
# Usage: fetch.sh SERVER
# Fetches one file again and again, and fails unless every copy is right.
set -eu
seq 300000 >expected.txt
curl --silent --show-error --fail --remote-name "http://$1/certificate.pem"
for _ in 1 2 3 4; do
  for scheme in http https; do
    curl --silent --show-error --fail --cacert certificate.pem --output got.txt "$scheme://$1/numbers.txt" \
      --write-out "$scheme HTTP/%{http_version} %header{edition} connect=%{time_connect} total=%{time_total}\n"
    cmp expected.txt got.txt
  done
done
