# PostgreSQL under Patroni, behind HAProxy. The leader loses power while a client writes, a replica takes over, and the
# client then checks that no row that was confirmed is missing. It is an ordinary Compose file, but for x-simclock.
#   ./make-image && simclock run compose.yaml --images images
services:
  etcd:
    image: patroni
    command: etcd --data-dir /var/lib/etcd --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://etcd:2379
    healthcheck: {test: etcdctl endpoint health, interval: 1s}
  db:
    image: patroni
    user: postgres
    restart: always
    deploy: {replicas: 3}
    command: sh -c 'export PATRONI_NAME=$$HOSTNAME PATRONI_RESTAPI_CONNECT_ADDRESS=$$HOSTNAME:8008
      PATRONI_POSTGRESQL_CONNECT_ADDRESS=$$HOSTNAME:5432; exec patroni /etc/patroni.yml'
    configs: [{source: patroni, target: /etc/patroni.yml}]
    depends_on: {etcd: {condition: service_healthy}}
    healthcheck: {test: curl -sf localhost:8008/health, interval: 1s, retries: 60}
  proxy:
    image: patroni
    command: haproxy -db -f /haproxy
    configs: [haproxy]
    depends_on: {db: {condition: service_healthy}}
    healthcheck: {test: curl -sf db:8008/cluster | grep -q sync_standby, interval: 1s, retries: 60}
  client:
    image: patroni
    command: sh /client
    configs: [client]
    environment: [PGHOST=proxy, PGUSER=postgres, PGCONNECT_TIMEOUT=2]
    depends_on: {proxy: {condition: service_healthy}}
    x-simclock: {expect: 0}

configs:
  patroni: {file: patroni.yml}
  haproxy: {file: haproxy.cfg}
  client: {file: client.sh}

x-simclock:
  duration: 5min
  events:
    - {when: {printed: wrote 20$$, by: client}, kill: {last_printed: the leader with the lock, among: db}}
  metrics:
    outage_s: {from: client, match: "longest wait: ([0-9]+) s"}
