general: {stop_time: 10, seed: 2, log_level: info}
experimental: {runahead: 1 ms}
host_option_defaults: {pcap_enabled: true}
network:
  use_shortest_path: false
  graph:
    type: gml
    inline: |
      graph [ directed 1
        node [ id 0 host_bandwidth_down "140 Mbit" host_bandwidth_up "18 Mbit" ]
        node [ id 1 ]
        edge [ source 0 target 0 latency "5 ms" packet_loss 0.01 ]
        edge [ source 1 target 1 latency "1 ms" jitter "1 ms" ]
        edge [ source 0 target 1 latency "50 ms" ]
        edge [ source 1 target 0 latency "40 ms" ]
      ]
hosts:
  a: &host
    network_node_id: 0
    quantity: 2
    processes:
      - {path: sleep, args: "1", start_time: 1, shutdown_time: 2, expected_final_state: {signaled: SIGTERM}}
      - {path: echo, args: [a], environment: A=1;B=2, quantity: 2, stop_time: 3}
  b: {<<: *host, network_node_id: 1, bandwidth_up: 1000, bandwidth_down: 1 Gbit}
  c: {network_node_id: 0, ip_addr: 1.2.3.4, processes: []}
