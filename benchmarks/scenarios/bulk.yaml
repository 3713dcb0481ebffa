# iperf3 through one bottleneck, from one or many senders.
duration: 10min

vars:
  bandwidth: 10Gbps
  latency: 50us
  loss: 0%
  queue: 4MB
  pairs: 1
  streams: 1      # from each sender
  seconds: 2

network:
  routers: [west, east]
  links:
    - {between: [west, east], bandwidth: "{{bandwidth}}", latency: "{{latency}}", loss: "{{loss}}", queue: "{{queue}}"}

guests:
  server:
    count: "{{pairs}}"
    at: east
    access: {bandwidth: 100Gbps}
    run: iperf3 --server --one-off --interval 0
  client:
    count: "{{pairs}}"
    at: west
    access: {bandwidth: 100Gbps}
    run:
      - {command: "iperf3 --client server{{index}} --time {{seconds}} --parallel {{streams}} --interval 0", start: 100ms}
