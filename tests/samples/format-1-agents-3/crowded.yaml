# Background traffic through an event on its link, and a server that closes its connections at one instant.
duration: 1s
network:
  routers: [a, b]
  links: [{between: [a, b], bandwidth: 10Mbps, latency: 2ms, queue: 20 packets}]
  background:
    - {between: [a, b], rate: 7Mbps}
    - {between: [a, b], rate: 5Mbps, start: 300ms, stop: 500ms}
guests:
  pinger: {at: a, run: ping -q -c 8 -i 0.1 -W 0.1 client0, expect: any}
  client:
    count: 2
    at: b
    start: 100ms
    run: [bash, -c, "exec cat < /dev/tcp/server/80 > /dev/null"]
    expect: any
  server:
    at: b
    cpu: free
    expect: any
    run:
      - /usr/bin/python3
      - -c
      - |
        import os, socket, time
        listener = socket.create_server(("", 80))
        first, second = (listener.accept()[0] for _ in range(2))
        time.sleep(0.05)
        for connection in (first, first, second):
            connection.send(bytes(3000))
        time.sleep(0.05)
        os._exit(0)
events: [{at: 600ms, link: [a, b], set: {bandwidth: 8Mbps}}]
