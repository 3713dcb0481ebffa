#!/bin/sh
# Usage: fetch.sh SERVER
# Fetches one file again and again, and fails unless every copy is right.
set -eu
seq 300000 >expected.txt
curl --silent --show-error --fail --remote-name "http://$1/certificate.pem"
fetch() {
  curl --silent --show-error --fail --cacert certificate.pem --output got.txt "$1://$2/numbers.txt" \
    --write-out "$1 HTTP/%{http_version} %header{edition} connect=%{time_connect} total=%{time_total}\n" >said.txt
}
for _ in 1 2 3 4; do
  for scheme in http https; do
    # A worker that a reload ends in the middle of a handshake turns that HTTP/2 connection away, which is status 16.
    fetch $scheme "$1" || { test $? = 16 && fetch $scheme "$1"; } || exit 1
    cat said.txt
    cmp expected.txt got.txt
  done
done
