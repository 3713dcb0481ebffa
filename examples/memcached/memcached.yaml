# memcached passes its protocol tests. Then it keeps one value for ever, and another for a minute of virtual time.
#
#   ./simclock run examples/memcached/memcached.yaml --out out
#   cat out/guests/client/stdout
duration: 120s

guests:
  cache:
    run: memcached
    expect: running
  client:
    run:
      - {command: memccapable -h cache, start: 1s}
      - {command: ./expiry.sh cache, start: 20s}
