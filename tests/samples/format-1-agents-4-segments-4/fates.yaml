# Fates that later releases hash or name otherwise: losses in pauses, a TTL that runs out, and a packet in flight at the end.
duration: 1s
network:
  routers: [west, east]
  links: [{between: [west, east], latency: 30ms}]
guests:
  pinger: {at: west, count: 3, run: "ping -q -i 0.02 target{{index}}", expect: running}
  tracer: {at: west, run: ping -c 1 -t 2 -W 0.1 target0, expect: any}
  target: {at: east, count: 3, run: [sh, -c, "echo up; sleep 9"], expect: running}
events:
  - {at: 300ms, pause: target1}
  - {at: 300ms, pause: target2}
  - {at: 600ms, kill: {last_printed: up, among: target2}}
