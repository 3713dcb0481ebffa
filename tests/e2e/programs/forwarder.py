"""forwarder.py ADDRESS PORT TO_PORT CALLER FLAG: a tunnel, which passes on nothing of CALLER's while the file FLAG exists."""

import contextlib
import os
import socket
import sys
import threading
import time

address, port, to_port, caller, flag = sys.argv[1:]


def pump(source, sink, may_stall):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            while may_stall and os.path.exists(flag):
                time.sleep(0.05)
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


listener = socket.create_server((address, int(port)))
print("ready", flush=True)
while True:
    near, (peer, _) = listener.accept()
    far = socket.create_connection((address, int(to_port)))
    for ends in (near, far), (far, near):
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=pump, args=(*ends, peer == caller), daemon=True).start()
