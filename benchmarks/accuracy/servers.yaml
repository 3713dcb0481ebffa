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

nginx:
  start: |
    for kind in client_body proxy fastcgi uwsgi scgi; do folders="$folders ${kind}_temp_path $PWD/$kind;"; done
    echo "daemon off; master_process off; pid $PWD/pid; events {}
      http { $folders access_log $PWD/log; keepalive_requests 100000000; server { listen $ADDRESS:$PORT; return 200 '{}'; } }" >nginx.conf
    exec /usr/sbin/nginx -e stderr -c $PWD/nginx.conf
  connections: 32
  requests:
    a logged reply: [http, /, "{}"]
