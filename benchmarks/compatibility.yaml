# Programs and their workloads, for benchmarks/compatibility.py.
#
# `example` names a scenario in examples/. Otherwise `server` and `client` are bash scripts, run in the guests srv and
# cli; the client starts at `start` (default 1s), and its output must match `prints`. `needs` lists Debian packages.
# node and Java may come from anywhere on the PATH.

nothing (`true`): {client: "true"}

etcd: {needs: [etcd-server, etcd-client], example: etcd/cluster.yaml}
ZooKeeper: {needs: [zookeeper], example: zookeeper/ensemble.yaml}
PostgreSQL, a replica, pgbench: {needs: [postgresql], example: postgresql/replica.yaml}
Redis Cluster: {needs: [redis-server], example: redis-cluster/failover.yaml}
memcached: {needs: [memcached], example: memcached/memcached.yaml}
nginx, curl over TLS: {needs: [nginx-light, curl], example: nginx/nginx.yaml}
iperf3: {needs: [iperf3], example: iperf3/bottleneck.yaml}
ping: {needs: [iputils-ping], example: ping/ping.yaml}

Redis with AOF, Sentinel:
  needs: [redis-sentinel]
  server: |
    redis-server --protected-mode no --appendonly yes --appendfsync always & primary=$!
    mkdir replica; redis-server --dir replica --port 6380 --protected-mode no --replicaof 10.0.0.1 6379 &
    for n in 1 2 3; do
      printf 'port 2637%s\nprotected-mode no\nsentinel monitor m 10.0.0.1 6379 2\n' $n > $n.conf
      echo 'sentinel down-after-milliseconds m 1000' >> $n.conf
      redis-sentinel $n.conf &
    done
    sleep 20; kill -9 $primary; wait
  client: |
    redis-benchmark -h srv -n 5000 -t incr -q > /dev/null; redis-cli -h srv bgrewriteaof; sleep 30
    redis-cli -h srv -p 26371 sentinel get-master-addr-by-name m
    redis-cli -h srv -p 6380 get counter:__rand_int__
  prints: '6380\n5000\n'

MariaDB, sysbench:
  needs: [mariadb-server, sysbench]
  server: |
    mariadb-install-db --no-defaults --datadir=/tmp/db --skip-test-db
    printf '%s;\n' 'create database sbtest' 'create user sbtest' 'grant all on *.* to sbtest' > init.sql
    exec /usr/sbin/mariadbd --no-defaults --datadir=/tmp/db --init-file=$PWD/init.sql
  start: 5s
  client: |
    load='sysbench oltp_read_write --mysql-host=srv --table-size=10000'
    $load prepare; $load --threads=4 --rate=200 --time=5 run
    mariadb -h srv -u sbtest -e 'select count(*) from sbtest.sbtest1'
  prints: '\n10000\n'

Galera:
  needs: [mariadb-server, galera-4, rsync]
  server: |
    mariadb-install-db --no-defaults --datadir=/tmp/db --auth-root-authentication-method=normal > /dev/null
    echo 'create database shared;' > init.sql
    exec /usr/sbin/mariadbd --no-defaults --datadir=/tmp/db --init-file=$PWD/init.sql --binlog-format=row \
      --wsrep-on --wsrep-provider=/usr/lib/galera/libgalera_smm.so --wsrep-cluster-address=gcomm://
  start: 10s
  client: |
    mkdir /tmp/db
    /usr/sbin/mariadbd --no-defaults --datadir=/tmp/db --binlog-format=row \
      --wsrep-on --wsrep-provider=/usr/lib/galera/libgalera_smm.so --wsrep-cluster-address=gcomm://srv &
    sleep 30; mariadb -u root -e "show databases; show status like 'wsrep_cluster_size'"
  prints: '(?s)shared.*wsrep_cluster_size\t2'

Ceph (BlueStore), rados:
  needs: [ceph-mon, ceph-osd, ceph-common]
  user: root
  server: |
    printf '%s\n' '[global]' 'fsid = a7f64266-0894-4f1e-a635-d0aeaca0e993' 'mon host = 10.0.0.1' \
      'auth '{cluster,service,client}' required = none' 'osd crush chooseleaf type = 0' > /etc/ceph/ceph.conf
    ceph-mon --mkfs -i a; ceph-mon -i a
    for n in 0 1 2; do mkdir -p /var/lib/ceph/osd/ceph-$n; ceph osd create; ceph-osd -i $n --mkfs; ceph-osd -i $n; done
    sleep infinity
  start: 40s
  client: |
    printf '%s\n' '[global]' 'mon host = 10.0.0.1' 'auth client required = none' > /etc/ceph/ceph.conf
    ceph osd pool create p 8; rados -p p put o /usr/bin/bash; rados -p p get o - | cmp - /usr/bin/bash; ceph osd stat
  prints: '3 osds: 3 up'

GlusterFS, qemu-img:
  needs: [glusterfs-server, qemu-utils, qemu-block-extra]
  user: root
  server: |
    glusterd; mkdir /bricks; gluster --mode=script volume create v replica 3 srv:/bricks/{1,2,3} force
    gluster volume start v; sleep infinity
  start: 10s
  client: qemu-img convert -O raw /usr/bin/bash gluster://srv/v/b; qemu-img compare /usr/bin/bash gluster://srv/v/b
  prints: 'Images are identical'

NFS-Ganesha, Samba:
  needs: [nfs-ganesha-vfs, libnfs-utils, rpcbind, samba, smbclient]
  user: root
  server: |
    mkdir /export /run/ganesha; printf '[s]\npath = /export\nguest ok = yes\n' >> /etc/samba/smb.conf
    echo 'EXPORT { Export_Id=1; Path=/export; Pseudo=/export; Access_Type=RW; Squash=None; FSAL { Name=VFS; } }' > g.conf
    echo 'NFSv4 { Graceless=true; }' >> g.conf
    service smbd start; service rpcbind start; exec ganesha.nfsd -F -f g.conf -L STDERR
  start: 5s
  client: |
    nfs-cp /usr/bin/bash nfs://srv/export/b; nfs-cat nfs://srv/export/b | cmp - /usr/bin/bash
    smbclient -N //srv/s -c ls
  prints: '\n +b +N? '

LMDB (a 1 TiB map):
  needs: [python3-lmdb]
  client: |
    /usr/bin/python3 -c "import lmdb
    store = lmdb.open('/tmp/store', map_size=1 << 40)
    for batch in range(100):
        with store.begin(write=True) as change:
            for n in range(1000): change.put(b'%d.%d' % (batch, n), bytes(100))
    print(store.stat()['entries'])"
  prints: '100000'

InfluxDB:
  needs: [influxdb, influxdb-client, curl]
  server: exec influxd
  client: |
    influx -host srv -execute 'create database d'
    seq 5000 | sed 's/.*/m v=& &/' | curl -s --data-binary @- 'srv:8086/write?db=d'
    influx -host srv -database d -execute 'select sum(v) from m'
  prints: '12502500'

Prometheus, node exporter:
  needs: [prometheus, prometheus-node-exporter, curl]
  server: prometheus-node-exporter & exec prometheus --storage.tsdb.path=/tmp/data
  start: 40s
  client: curl -s 'srv:9090/api/v1/query?query=sum(up)'
  prints: '"2"'

RocksDB, SQLite:
  needs: [rocksdb-tools, sqlite3]
  client: |
    seq 20000 | sed 's/.*/k& ==> v&/' | ldb --db=/tmp/r --create_if_missing load
    ldb --db=/tmp/r compact; ldb --db=/tmp/r scan | wc -l
    sqlite3 /tmp/s 'pragma journal_mode=wal; create table t as select * from generate_series(1, 1000);
                    select sum(value) from t'
  prints: '20000\nwal\n500500'

fio (libaio, O_DIRECT):
  needs: [fio]
  client: fio --name=a --directory=/tmp --size=16m --rw=randrw --ioengine=libaio --direct=1 --iodepth=8 --verify=crc32c
  prints: 'err= 0'

RabbitMQ (Erlang), pika:
  needs: [rabbitmq-server, python3-pika]
  server: |
    echo 'loopback_users = none' > r.conf
    export RABBITMQ_CONFIG_FILE=$PWD/r.conf RABBITMQ_MNESIA_BASE=/tmp/data RABBITMQ_LOG_BASE=/tmp/log
    exec /usr/lib/rabbitmq/bin/rabbitmq-server
  start: 20s
  client: |
    /usr/bin/python3 -c "import pika
    channel = pika.BlockingConnection(pika.ConnectionParameters('srv')).channel()
    channel.queue_declare('q', durable=True); channel.confirm_delivery()
    for n in range(500): channel.basic_publish('', 'q', str(n), pika.BasicProperties(delivery_mode=2))
    print(sum(int(channel.basic_get('q', True)[2]) for n in range(500)))"
  prints: '124750'

Mosquitto:
  needs: [mosquitto, mosquitto-clients]
  server: printf 'listener 1883\nallow_anonymous true\n' > m.conf; exec /usr/sbin/mosquitto -c m.conf
  client: |
    (sleep 1; seq 1000 | mosquitto_pub -h srv -t a -q 2 -l) &
    mosquitto_sub -h srv -t a -q 2 -C 1000 | cmp - <(seq 1000)

NATS, nc:
  needs: [nats-server, netcat-openbsd]
  server: exec /usr/sbin/nats-server -js -sd /tmp/data
  client: |
    (printf 'CONNECT {}\r\nSUB a 1\r\n'; printf 'PUB a 2\r\nhi\r\n%.0s' {1..1000}; sleep 1) | nc -q1 srv 4222 | grep -c MSG
  prints: '1000'

ZeroMQ:
  needs: [python3-zmq]
  server: |
    exec /usr/bin/python3 -c "import zmq
    s = zmq.Context().socket(zmq.REP); s.bind('tcp://*:5555')
    while True: s.send(s.recv().upper())"
  client: |
    /usr/bin/python3 -c "import zmq
    s = zmq.Context().socket(zmq.REQ); s.connect('tcp://srv:5555')
    for n in range(5000): s.send(b'x'); assert s.recv() == b'X'"

gRPC:
  needs: [python3-grpcio]
  server: |
    exec /usr/bin/python3 -c "import grpc, concurrent.futures as futures
    s = grpc.server(futures.ThreadPoolExecutor(4))
    upper = grpc.unary_unary_rpc_method_handler(lambda text, context: text.upper())
    s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler('e', {'Upper': upper})])
    s.add_insecure_port('[::]:5000'); s.start(); s.wait_for_termination()"
  client: |
    /usr/bin/python3 -c "import grpc
    upper = grpc.insecure_channel('srv:5000').unary_unary('/e/Upper')
    assert all(upper(b'a') == b'A' for n in range(1000))"

Open MPI, NumPy (in one guest):
  needs: [openmpi-bin, python3-mpi4py, python3-numpy]
  client: |
    mpirun --oversubscribe -n 3 /usr/bin/python3 -c "import numpy; from mpi4py import MPI
    ones = numpy.ones((300, 300)); assert MPI.COMM_WORLD.allreduce(ones @ ones).sum() == 3 * 300**3"

Apache, ab:
  needs: [apache2, apache2-utils]
  user: root
  server: exec /usr/sbin/apache2ctl -D FOREGROUND
  client: ab -q -n 3000 -c 20 http://srv/
  prints: 'Complete requests: +3000\nFailed requests: +0\n'

HAProxy, lighttpd, wrk, wget:
  needs: [haproxy, lighttpd, wrk, wget]
  server: |
    printf 'server.document-root="/etc"\nserver.port=8000\n' > l.conf; /usr/sbin/lighttpd -f l.conf
    printf 'listen l\nmode http\nbind :8080\nserver s 127.0.0.1:8000 check\n' > h.cfg; exec /usr/sbin/haproxy -W -f h.cfg
  client: wget -q -O- srv:8080/hostname; wrk -t2 -c20 -d1s http://srv:8080/hostname
  prints: '(?s)^srv\n(?!.*(errors|Non-2xx)).*requests in'

Caddy, PHP:
  needs: [caddy, php-cli, apache2-utils]
  server: |
    echo '<?php echo 6 * 7;' > i.php; php -S 127.0.0.1:9000 &
    exec caddy reverse-proxy --from :8080 --to 127.0.0.1:9000
  client: ab -q -n 500 -c 10 http://srv:8080/i.php
  prints: 'Length: +2 bytes[^$]*Failed requests: +0\n'

Varnish, Squid, aria2:
  needs: [varnish, squid, aria2]
  server: |
    /usr/bin/python3 -m http.server -d /usr/bin 8000 &
    /usr/sbin/varnishd -F -n /tmp/v -a :8080 -b 127.0.0.1:8000 &
    printf 'http_port 3128\nhttp_access allow all\npid_filename none\n' > s.conf
    exec /usr/sbin/squid --foreground -f $PWD/s.conf
  start: 3s
  client: aria2c -q -d /tmp --all-proxy=srv:3128 http://srv:8080/bash; cmp /tmp/bash /usr/bin/bash

QUIC (ngtcp2):
  needs: [ngtcp2-server, ngtcp2-client, openssl]
  server: |
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert -subj /CN=srv
    exec /usr/sbin/gtlsserver -q -d /usr/bin 0.0.0.0 4433 key cert
  client: |
    gtlsclient -q --exit-on-all-streams-close --download /tmp srv 4433 https://srv/bash; cmp /tmp/bash /usr/bin/bash

OpenSSH, scp, rsync:
  needs: [openssh-server, rsync]
  user: root
  server: |
    ssh-keygen -q -t ed25519 -N '' -f key; passwd -d root
    exec /usr/sbin/sshd -D -e -f /dev/null -h $PWD/key -o PermitRootLogin=yes -o PermitEmptyPasswords=yes
  client: |
    options='-F /dev/null -o StrictHostKeyChecking=no'
    scp -O $options /usr/bin/bash srv:/tmp/; rsync -a -e "ssh $options" /usr/include/linux srv:/tmp/
    ssh -tt $options srv 'cmp /tmp/bash /usr/bin/bash && diff -r /tmp/linux /usr/include/linux && tty'
  prints: /dev/pts/0

git daemon:
  needs: [git]
  server: |
    git init -q r; cp -r /usr/include/linux r; git -C r add .; git -C r -c user.name=a -c user.email=a@srv commit -qm one
    exec git daemon --export-all --base-path=$HOME
  client: cd /tmp; git clone -q git://srv/r; git -C r fsck; diff -r r/linux /usr/include/linux

dnsmasq, dig, chrony, socat:
  needs: [dnsmasq-base, bind9-dnsutils, chrony, socat]
  user: root
  server: |
    /usr/sbin/dnsmasq -R --address=/test/192.0.2.1 --interface=eth0 --bind-interfaces
    printf 'local stratum 1\nallow\n' > c.conf; /usr/sbin/chronyd -x -f $PWD/c.conf
    exec socat TCP-LISTEN:7000,fork EXEC:'tr a-z A-Z'
  client: |
    dig @srv +short a.test; echo hello | socat - TCP:srv:7000; /usr/sbin/chronyd -Q -f /dev/null 'server srv iburst' 2>&1
  prints: '(?s)192.0.2.1\nHELLO\n.*wrong by -?0\.0000'

Python (multiprocessing, asyncio):
  needs: [python3]
  client: |
    /usr/bin/python3 -c "import asyncio, multiprocessing
    for way in 'fork', 'spawn', 'forkserver':
        with multiprocessing.get_context(way).Pool(4) as pool: print(sum(pool.map(abs, range(10000), 10)))
    asyncio.run(asyncio.sleep(1))"
  prints: '(49995000\n){3}'

Ruby, Perl:
  needs: [ruby, perl]
  server: |
    exec ruby -rsocket -e 's = TCPServer.new 7000; loop { Thread.new(s.accept) { |c| c.puts c.gets.upcase; c.close } }'
  client: |
    perl -MIO::Socket::INET -Mthreads -e 'print $_->join for map {
      threads->create(sub { my $s = IO::Socket::INET->new("srv:7000"); print $s "perl\n"; scalar <$s> }) } 1..20'
  prints: '(PERL\n){20}'

node, Java's HTTP client:
  server: exec node -e 'require("http").createServer((request, reply) => reply.end("hello")).listen(8000)'
  client: |
    cat > Get.java <<'END'
    import java.net.http.*;
    class Get { public static void main(String[] arguments) throws Exception {
      var client = HttpClient.newHttpClient();
      var request = HttpRequest.newBuilder(java.net.URI.create("http://srv:8000/")).build();
      for (int n = 0; n < 200; n++) System.out.println(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
    } }
    END
    java Get.java
  prints: '(hello\n){200}'

make, gcc, a static program:
  needs: [make, gcc]
  client: |
    for n in {1..12}; do echo "int f$n(void) { return $n; }" > f$n.c; done
    echo 'int f3(void); int main(void) { return f3() != 3; }' > m.c
    echo 'm: $(patsubst %.c,%.o,$(wildcard *.c))' > Makefile; make -s -j4 CFLAGS=-O2 LDFLAGS=-static; ./m

tar, xz and zstd with threads:
  needs: [xz-utils, zstd]
  client: |
    cd /tmp; tar -C /usr/include -c linux | xz -T4 -1 --block-size=1MiB | zstd -T4 | zstd -d | tar -xJ
    diff -r linux /usr/include/linux

bash, 1,000 pipelines:
  client: for n in {1..1000}; do last=$(echo $n | cat); done; echo $last
  prints: '1000'

expect, script, tmux:
  needs: [expect, tmux]
  client: |
    script -qec tty /dev/null
    expect -c 'spawn bash --norc -i; send "sleep 100\r"; sleep 1; send "\032"; expect Stopped'
    tmux new -d 'echo inside; sleep 5'; sleep 1; tmux capture-pane -p
  prints: '(?s)/dev/pts/0.*Stopped.*inside'
