# Servers and their requests, for servers.py.
#
# `start` is a bash script that serves on $ADDRESS and $PORT, and may use the next port too. Nothing is synced, so that the
# processor is the limit. A request is the last arguments of `load`.

Redis:
  start: |
    redis-server --bind $ADDRESS --port $PORT --save '' --protected-mode no &
    until redis-cli -p $PORT set key value; do sleep 0.1; done
    redis-cli -p $PORT rpush list $(seq 1000 1999)
    wait
  connections: 50
  requests:
    GET: [redis, 11, GET, key]
    LRANGE of 1,000: [redis, 10007, LRANGE, list, 0, -1]
    Lua loop: [redis, 4, EVAL, "local sum = 0; for i = 1, 50000 do sum = sum + i end; return 1", 0]

Redis with TLS:
  start: |
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=server -keyout key.pem -out certificate.pem
    exec redis-server --bind $ADDRESS --port 0 --tls-port $PORT --save '' --protected-mode no \
      --tls-cert-file certificate.pem --tls-key-file key.pem --tls-auth-clients no
  connections: 16
  requests:
    new connections: [tls]

etcd:
  start: |
    exec etcd --unsafe-no-fsync --listen-client-urls http://$ADDRESS:$PORT --advertise-client-urls http://127.0.0.1:$PORT \
      --listen-peer-urls http://127.0.0.1:$((PORT + 1))
  connections: 32
  requests:
    puts: [http, /v3/kv/put, '{"key": "a2V5", "value": "YSB2YWx1ZSBvZiB0d2VudHktZm91ciBi"}']

PostgreSQL:
  start: |
    PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
    initdb --pgdata data --auth trust --username postgres --no-sync
    echo "host all all samenet trust" >>data/pg_hba.conf
    postgres -D data -h $ADDRESS -p $PORT -k '' --fsync=off &
    until pgbench --initialize --scale 4 -h 127.0.0.1 -p $PORT -U postgres postgres; do sleep 0.2; done
    psql -h 127.0.0.1 -p $PORT -U postgres -c 'CREATE TABLE numbers AS SELECT generate_series(1, 100000) AS n' -c 'VACUUM ANALYZE'
    wait
  connections: 8
  requests:
    TPC-B:
      - postgresql
      - BEGIN
      - "UPDATE pgbench_accounts SET abalance = abalance + 7 WHERE aid = 4 * # + 1"
      - "SELECT abalance FROM pgbench_accounts WHERE aid = 4 * # + 1"
      - "UPDATE pgbench_tellers SET tbalance = tbalance + 7 WHERE tid = # % 40 + 1"
      - "UPDATE pgbench_branches SET bbalance = bbalance + 7 WHERE bid = # % 4 + 1"
      - "INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (1, 1, #, 7, CURRENT_TIMESTAMP)"
      - END
    sum of 100,000 rows: [postgresql, SELECT sum(n) FROM numbers]

ZooKeeper:
  start: |
    printf 'dataDir=data\nclientPort=%s\nclientPortAddress=%s\n' $PORT $ADDRESS >zoo.cfg
    printf 'forceSync=no\nmaxClientCnxns=0\nadmin.enableServer=false\n' >>zoo.cfg
    exec java -Xmx1g -XX:+UseSerialGC -cp /usr/share/java/zookeeper.jar org.apache.zookeeper.server.ZooKeeperServerMain zoo.cfg
  connections: 32
  warm_up: 20
  requests:
    reads: [zookeeper, get]
    writes: [zookeeper, set]

# No constant of the model was chosen with the rest in view, but for nginx's gzip.

memcached:
  start: |
    memcached --listen $ADDRESS --port $PORT --threads 1 &
    until exec 3<>/dev/tcp/127.0.0.1/$PORT; do sleep 0.1; done
    for key in {a..j}; do printf 'set %s 0 0 100\r\n%0100d\r\n' $key 7; done >&3
    wait
  connections: 50
  requests:
    get of 10 keys: [text, "get a b c d e f g h i j\r\n", "END\r\n"]

nginx:
  start: |
    head -c 30000 /usr/share/common-licenses/GPL-3 >page.html
    echo "daemon off; master_process off; pid pid; events {} http { access_log access.log; keepalive_requests 100000000;
      client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
      gzip on; server { listen $ADDRESS:$PORT; root .; } }" >nginx.conf
    head -c 4000 page.html >small.html; printf THE-END >>small.html
    exec /usr/sbin/nginx -p $PWD -c nginx.conf -e stderr
  connections: 32
  requests:
    a file of 4 KB: [text, "GET /small.html HTTP/1.1\r\nHost: localhost\r\n\r\n", THE-END]
    gzip of 30 KB: [text, "GET /page.html HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: gzip\r\n\r\n", "\r\n0\r\n\r\n"]

MariaDB:
  start: |
    mkdir data
    /usr/sbin/mariadbd --no-defaults --datadir $PWD/data --socket $PWD/socket --bind-address $ADDRESS --port $PORT \
      --skip-grant-tables --skip-name-resolve --innodb-flush-log-at-trx-commit=0 &
    until mariadb --no-defaults --socket socket -e 'CREATE DATABASE d; USE d; CREATE TABLE t (id INT PRIMARY KEY, k INT, c CHAR(32))
      SELECT seq AS id, seq % 100 AS k, MD5(seq) AS c FROM seq_0_to_101000'; do sleep 0.2; done
    wait
  connections: 8
  requests:
    one row: [mariadb, "SELECT c FROM d.t WHERE id = #"]
    1,000 rows in groups: [mariadb, "SELECT k % 5, MAX(c) FROM d.t WHERE id BETWEEN # AND # + 999 GROUP BY 1"]

node:
  start: |
    exec node -e "require('http').createServer((request, reply) => {
      let body = '';
      request.on('data', piece => body += piece).on('end', () => {
        const {name} = JSON.parse(body);
        reply.end(JSON.stringify({items: Array.from({length: 50}, (_, id) => ({id, name: name + id}))}));
      });
    }).listen($PORT, '$ADDRESS')"
  connections: 32
  warm_up: 3
  requests:
    JSON over HTTP: [http, /items, '{"name": "item"}']

Caddy:
  start: |
    head -c 20000 /usr/share/common-licenses/GFDL-1.3 >page.html
    printf '{\nadmin off\n}\nhttp://:%s {\nbind %s\nencode zstd\nfile_server\n}\n' $PORT $ADDRESS >Caddyfile
    exec caddy run
  connections: 16
  requests:
    zstd of 20 KB: [text, "GET /page.html HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: zstd\r\n\r\n", "\r\n0\r\n\r\n"]

Python:
  start: |
    exec /usr/bin/python3 -c "import asyncio, random
    async def serve(reader, writer):
        while await reader.readline():
            writer.write(b'%r\n' % sorted(random.random() for _ in range(500))[:20])
    async def main():
        await (await asyncio.start_server(serve, '$ADDRESS', $PORT)).serve_forever()
    asyncio.run(main())"
  connections: 16
  requests:
    sorting 500 numbers: [text, "sort\n", "]\n"]
