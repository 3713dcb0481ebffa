duration: 1h30m
seed: 1
window: 100us
trace: full
epoch: "2030-01-01T00:00:00Z"
vars: {n: 2, delay: "{{n * 3}}ms"}
x-base: &base {run: sleep 1, expect: running}
network:
  link: {bandwidth: 10Gbps, latency: 1us, queue: 100 packets, ecn: 30KB, jitter: 0, loss: 0.1%}
  routers: [a, {hub: {count: 2}}]
  fabrics:
    eu: {count: 2, fat_tree: 4}
    us: {leaf_spine: {leaves: 3, spines: 2}, link: {bandwidth: 1GBps}}
    isp: {file: graph.gml, units: {latency: ms}}
  links:
    - {count: 2, between: ["eu{{index}}", "hub{{(index - 1) % count}}"], paths: 2, via: 1, latency: "{{delay}}"}
    - {between: [hub0, hub1]}
    - {between: [us, hub0], down: true}
    - {between: [isp.0, hub0]}
    - {between: [a, hub0]}
guests:
  db: {<<: *base, count: {{n}}, at: [eu0, us, isp], access: {upload: 1Mbps}, clock: {offset: -5ms, drift: 20ppm}}
  client:
    at: a
    env: {WHO: "{{name}} {{ip}} {{db.count / 2}}"}
    after: {db: started}
    ready: {command: "true", every: 1s}
    restart: "on-failure:3"
    aliases: [asker]
    files: {copy: graph.gml}
    run:
      - {command: "echo 'a b' \"c\"", start: 1s, stop: 2s, stop_signal: INT, expect: SIGINT}
      - [sh, -c, "true"]
events:
  - {at: 1s..2s, every: 1s, count: 3, kill: {any: db}, for: 10ms}
  - {at: 9s, pause: db0}
  - {at: 10s, resume: db}
  - {at: 15s, partition: [[db0], [db1, client]], for: 5s, one_way: true}
  - {at: 20s, link: [eu0, hub1], set: {loss: 5%, latency: 1ms}, for: 1s}
  - {at: 21s, link: any, set: {down: true}}
  - {when: {ready: client}, delay: 0s..1s, crash: db0, for: 1s}
  - {when: {printed: "a b", by: client}, link: [a, hub0], set: {latency: 1ms..2ms}, for: 1s}
  - {at: 22s, exec: db0, command: "echo {{name}}", expect: any}
  - {at: 23s, kill: client, for: 1s, address: new}
