# A guest comes back twice at a new address, while another pings its first one, and then its name.
duration: 1s
network:
  routers: [west, east]
  links:
    - {between: [west, east], latency: 5ms, bandwidth: 100Mbps}
guests:
  db: {at: west, run: sleep 10, expect: running}
  first: {at: east, run: ping -c 8 -i 0.1 -W 0.1 db, expect: any}
  named: {at: east, run: [sh, -c, "for i in 1 2 3; do ping -c 1 db; sleep 0.4; done"], expect: running}
events:
  - {at: 203ms, kill: db, for: 100ms, address: new}
  - {at: 600ms, kill: db}
  - {at: 700ms, start: db, address: 10.0.9.9}
