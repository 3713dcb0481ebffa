# memcached passes its protocol tests. Then it keeps one value for ever, and another for a minute of virtual time.
#
#   ./simclock run examples/memcached/memcached.yaml --out out
#   cat out/guests/client/stdout
duration: 120s

network:
  routers: [west, east]
  links:
    - {between: [west, east], latency: 1ms}

guests:
  cache:
    at: west
    run: memcached
    expect: running
  client:
    at: east
    run:
      - {command: memccapable -h cache, start: 1s}
      - {command: ./expiry.sh cache, start: 20s}
