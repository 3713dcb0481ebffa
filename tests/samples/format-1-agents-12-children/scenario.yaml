# TCP, UDP and ICMP, with drops, late deliveries, output, a file and cues. The worker gives a crash time to happen.
duration: 1s
seed: 3
window: 100us
network:
  routers: [west, east]
  links:
    - {between: [west, east], latency: 5ms, bandwidth: 100Mbps, loss: 5%}
guests:
  db:
    at: west
    run: redis-server --save '' --protected-mode no --loglevel warning --logfile /dev/null
    ready: {listens: 6379}
    expect: running
  client:
    at: east
    after: [db]
    run: [bash, -c, "redis-cli -h db -r 3 incr visits | tee visits; echo hello >/dev/udp/db/9; echo done >&2"]
  pinger: {at: east, run: ping -c 6 -i 0.1 -W 0.1 db, expect: any}
  worker:
    cpu: free
    at: west
    run: [sh, -c, "for i in 1 2 3 4 5 6 7; do sleep 0.1; awk 'BEGIN { for (i = 0; i < 1e7; i++); }'; done"]
events:
  - {at: 350ms, partition: [[db], [pinger]], for: 100ms}
  - {when: {ready: db}, pause: pinger, for: 20ms}
metrics:
  visits: {from: client, match: "^([0-9]+)$", reduce: sum}
