"""Small scenarios, in both formats."""


HELLO = "{duration: 1s, guests: {g: {run: echo hello}}}"
SHADOW = """
    general: {stop_time: 2s}
    network: {graph: {type: 1_gbit_switch}}
    hosts: {server: {network_node_id: 0, processes: [{path: /bin/echo, args: hello}]}}
"""
