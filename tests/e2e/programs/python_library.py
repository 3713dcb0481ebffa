"""asyncio, subprocess, sqlite3, threads, multiprocessing and signals."""
import asyncio
import concurrent.futures
import multiprocessing
import os
import random
import signal
import sqlite3
import subprocess
import time


async def echo(reader, writer):
    await asyncio.sleep(1)
    writer.write((await reader.readline()).upper())
    writer.close()


async def ask(port, text):
    reader, writer = await asyncio.open_connection("localhost", port)
    writer.write(text.encode() + b"\n")
    return (await reader.read()).decode().strip()


async def talk():
    server = await asyncio.start_server(echo, "127.0.0.1", 0)
    port = server.sockets[0].getsockname()[1]
    start = time.monotonic()
    print("asyncio", *await asyncio.gather(*(ask(port, word) for word in "abc")), round(time.monotonic() - start, 1))
    child = await asyncio.create_subprocess_exec("echo", "child", stdout=subprocess.PIPE)
    print((await child.communicate())[0].decode().strip())


asyncio.run(talk())

slow = subprocess.Popen(["sleep", "5"], stdout=subprocess.PIPE)
try:
    slow.communicate(timeout=0.02)
except subprocess.TimeoutExpired:
    slow.kill()
    print("timeout", slow.wait())

with sqlite3.connect("data.db") as db:
    db.execute("pragma journal_mode=wal")
    db.execute("create table t(n)")
    db.executemany("insert into t values(?)", ((n,) for n in range(1000)))
print("sqlite", sqlite3.connect("data.db").execute("select sum(n) from t").fetchone()[0])

with concurrent.futures.ThreadPoolExecutor(4) as pool:
    print("threads", sum(pool.map(lambda n: time.sleep(0.1) or n, range(20))))
with multiprocessing.Pool(3) as pool:
    print("processes", sum(pool.map(abs, range(-10, 0))))

signal.signal(signal.SIGALRM, lambda *_: print("alarm"))
signal.alarm(1)
time.sleep(2)
print("chance", random.random(), hash("text"), id(object()), os.getpid(), time.time())
