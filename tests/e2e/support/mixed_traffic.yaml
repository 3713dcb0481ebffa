# TCP, UDP with fragments, and ICMP, over a slow and lossy link, with faults.
duration: 4s
network:
  routers: [west, east]
  links:
    - {between: [west, east], latency: 5ms, bandwidth: 20Mbps, queue: 20 packets, loss: 0.5%}
guests:
  db:
    at: east
    run: redis-server --protected-mode no --save ''
    expect: running
  load:
    at: west
    run: {command: redis-benchmark -h db -t set -d 4000 -c 8 -n 600 --csv, start: 200ms}
    expect: any
  pinger:
    at: west
    run: ping -c 30 -i 0.1 db
    expect: any
  talker:
    at: west
    run:
      command:
        - /usr/bin/python3
        - -c
        - |
          import socket, sys, time
          print("</script><img src=x onerror=alert(1)>", flush=True)
          print("trouble", file=sys.stderr, flush=True)
          udp = socket.socket(type=socket.SOCK_DGRAM)
          for size in [10, 1000, 4000] * 5:
              udp.sendto(b"x" * size, ("db", 9))
              time.sleep(0.1)
    expect: any
events:
  - {at: 2s, partition: [[pinger], [db]], for: 300ms}
  - {at: 2500ms, link: [west, east], set: {latency: 2ms}}
