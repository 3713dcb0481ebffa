# ping across a 20 ms link that is down from the third second to the fifth. The large ping goes in fragments.
#
#   ./simclock run examples/ping/ping.yaml --out out
#   cat out/guests/near/stdout
duration: 20s

network:
  routers: [west, east]
  links:
    - {between: [west, east], latency: 20ms}

guests:
  near:
    at: west
    run:
      - {command: ping -c 8 far, start: 500ms}
      - {command: ping -c 1 -s 20000 far, start: 10s}
  far:
    at: east
    run: sleep infinity
    expect: running

events:
  - {at: 3s, link: [west, east], set: {down: true}}
  - {at: 5s, link: [west, east], set: {down: false}}
