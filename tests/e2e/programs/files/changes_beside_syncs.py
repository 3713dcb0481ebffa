#!/usr/bin/python3
"""Makes a small change every 10 ms while another thread syncs now and then. Prints the seconds that the changes took."""

import os
import sys
import threading
import time

change, how, synced = sys.argv[1:]
files = {name: os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("log", "other")}
if change == "overwrite":
    os.pwrite(files["log"], bytes(1 << 20), 0)
os.sync()


def sync():
    while True:
        time.sleep(0.1)
        os.write(files["other"], bytes(5000))
        getattr(os, how)(files[synced])


threading.Thread(target=sync, daemon=True).start()
spent, end = 0, time.monotonic() + 3
while (began := time.monotonic()) < end:
    if change == "create":
        os.close(os.open(f"/tmp/{began}", os.O_CREAT))
    else:
        os.write(files["log"], bytes(1000))
    spent += time.monotonic() - began
    time.sleep(0.01)
print(spent)
