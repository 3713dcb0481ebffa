"""forwarder.py ADDRESS PORT TO_PORT CALLER FLAG [FREE]: a tunnel, which stalls CALLER's calls while the file FLAG exists.

With FREE, it stalls only what the caller sends, and only after that many encrypted records of each call.
"""

import contextlib
import os
import socket
import sys
import threading
import time

address, port, to_port, caller, flag, *free = sys.argv[1:]
ENCRYPTED = 23


def tls_records(source):
    with source.makefile("rb") as file:
        while header := file.read(5):
            yield header + file.read(int.from_bytes(header[3:], "big"))


def pump(source, sink, may_stall):
    encrypted = 0
    with contextlib.suppress(OSError):
        for record in tls_records(source):
            while may_stall and encrypted >= int(*free) and os.path.exists(flag):
                time.sleep(0.05)
            encrypted += record[0] == ENCRYPTED
            sink.sendall(record)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


listener = socket.create_server((address, int(port)))
print("ready", flush=True)
while True:
    near, (peer, _) = listener.accept()
    far = socket.create_connection((address, int(to_port)))
    for ends in (near, far), (far, near):
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        may_stall = peer == caller and (ends[0] is near or not free)
        threading.Thread(target=pump, args=(*ends, may_stall), daemon=True).start()
