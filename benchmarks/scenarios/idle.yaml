# A large run in which next to nothing happens: each of 1,200 guests pings another, sleeps for an hour, and does it again.
duration: 4h

network:
  link: {bandwidth: 100Gbps, latency: 1us}
  fabrics:
    dc: {fat_tree: 80}

guests:
  node:
    count: 1200
    run:
      - command: [sh, -c, "for hour in 1 2; do ping -c 1 node{{(index + 600) % count}} || exit; sleep 3600; done"]
        start: "{{index * 3}}s"
