# checksum dead32ec47b51606
folder: /tmp/sample/test_left0
duration: 1s
seed: 3
fault_seed: 3
window: 0.1ms
network:
  routers:
  - west
  - east
  links:
  - {between: [west, east], latency: 5ms, bandwidth: 100Mbps, loss: 5%}
guests:
  db:
    at: west
    run: "redis-server --save '' --protected-mode no --loglevel warning --logfile /dev/null"
    ready: {listens: 6379}
    expect: running
  client:
    at: east
    after: [db]
    run: [bash, -c, redis-cli -h db -r 3 incr visits | tee visits; echo hello >/dev/udp/db/9; echo done >&2]
    keep: none
  pinger:
    at: east
    run: ping -c 6 -i 0.1 -W 0.1 db
    expect: any
  worker:
    cpu: free
    at: west
    run: [sh, -c, "for i in 1 2 3 4 5 6 7; do sleep 0.1; awk 'BEGIN { for (i = 0; i < 1e7; i++); }'; done"]
metrics:
  visits: {from: client, match: '^([0-9]+)$', reduce: sum}
events:
- {at: 350ms, partition: [[db], [pinger]], for: 100ms}
- {when: {ready: db}, delay: 0ms, pause: pinger, for: 20ms}
