# Many streams at once across the core of a fat tree, as in a store's repair.
duration: 10min

vars:
  pairs: 128
  megabytes: 50    # from each sender

network:
  link: {bandwidth: 400Gbps, latency: 1us, queue: 2MB}
  fabrics:
    dc: {fat_tree: 8}

guests:
  receiver:
    count: "{{pairs}}"
    at: "dc.edge{{index % 32}}"
    run: ./copy receive {{ip}} {{megabytes}} stream
  sender:
    count: "{{pairs}}"
    at: "dc.edge{{(index + 16) % 32}}"
    start: 10ms
    run: ./copy send receiver{{index}} {{megabytes}} stream
