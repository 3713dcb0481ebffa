#include "guest/kernel/files/standard_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/scenario.h"

namespace simclock::kernel {
namespace {

struct Account {
  const char* name;
  uint32_t id;  // Of the user, and of a group of the same name.
  const char* home;
  std::string_view folder;  // What its folders in /run, /var/lib and the like are called.
  const char* shell = "/usr/sbin/nologin";
};

// The host numbers its service accounts in the order in which packages came, so guests get a fixed set.
constexpr Account kAccounts[] = {
    {"root", 0, "/root", "", "/bin/bash"},
    {"daemon", 1, "/usr/sbin"},
    {"bin", 2, "/bin"},
    {"sys", 3, "/dev"},
    {"proxy", 13, "/bin", "squid"},
    {"www-data", 33, "/var/www"},
    {"postgres", 101, "/var/lib/postgresql", "postgresql", "/bin/bash"},
    {"redis", 102, "/var/lib/redis", "redis"},
    {"memcache", 103, "/nonexistent", "memcached"},
    {"etcd", 104, "/var/lib/etcd", "etcd"},
    {"zookeeper", 105, "/var/lib/zookeeper", "zookeeper"},
    {"mysql", 106, "/nonexistent", "mysql"},
    {"haproxy", 107, "/var/lib/haproxy"},
    {"sshd", 108, "/run/sshd"},
    {"rabbitmq", 109, "/var/lib/rabbitmq", "rabbitmq"},
    {"mosquitto", 110, "/var/lib/mosquitto", "mosquitto"},
    {"bind", 111, "/var/cache/bind", "bind"},
    {"dnsmasq", 112, "/var/lib/misc"},
    {"_chrony", 113, "/var/lib/chrony", "chrony"},
    {"prometheus", 114, "/var/lib/prometheus", "prometheus"},
    {"influxdb", 115, "/var/lib/influxdb", "influxdb"},
    {"messagebus", 116, "/nonexistent"},
    {"_rpc", 117, "/run/rpcbind"},
    {"statd", 118, "/var/lib/nfs"},
    {"ftp", 119, "/srv/ftp"},
    {"gluster", 120, "/var/lib/glusterd", "gluster"},
    {"mfs", 121, "/var/lib/mfs", "mfs"},
    {"consul", 122, "/var/lib/consul", "consul"},
    {"xrootd", 123, "/var/spool/xrootd", "xrootd"},
    {"swift", 124, "/var/lib/swift", "swift"},
    {"clickhouse", 125, "/var/lib/clickhouse", "clickhouse"},
    {"tarantool", 126, "/var/spool/tarantool", "tarantool"},
    {"mongodb", 127, "/var/lib/mongodb", "mongodb"},
    {"cassandra", 128, "/var/lib/cassandra", "cassandra"},
    {"elasticsearch", 129, "/nonexistent", "elasticsearch"},
    {"valkey", 130, "/var/lib/valkey", "valkey"},
    {"firebird", 131, "/var/lib/firebird", "firebird"},
    {"openldap", 132, "/var/lib/ldap", "ldap"},
    {"beanstalkd", 133, "/var/lib/beanstalkd", "beanstalkd"},
    {"activemq", 134, "/var/lib/activemq", "activemq"},
    {"nats", 135, "/nonexistent", "nats"},
    {"tomcat", 136, "/var/lib/tomcat", "tomcat10"},
    {"caddy", 137, "/var/lib/caddy", "caddy"},
    {"varnish", 138, "/nonexistent", "varnish"},
    {"vcache", 139, "/nonexistent"},
    {"unbound", 140, "/var/lib/unbound", "unbound"},
    {"iperf3", 141, "/nonexistent"},
    {"debian-tor", 142, "/var/lib/tor", "tor"},
    {"ceph", 64045, "/var/lib/ceph", "ceph"},
    {"guest", 1000, scenario::kWorkingFolder, "", "/bin/bash"},
    {"nobody", 65534, "/nonexistent"},
};

constexpr std::string_view kServiceFolders[] = {"/etc", "/run", "/var/cache", "/var/lib", "/var/log"};

}  // namespace

std::string hosts_text(const scenario::Guest& guest) {
  std::string text = "127.0.0.1\tlocalhost\n::1\tip6-localhost ip6-loopback\n";
  for (const auto& [name, address] : guest.own_names) {
    text += fmt::format("{}\t{}\n", address, name);
  }
  // The file outlives a power loss, and an address may not.
  if (guest.later_addresses.empty()) {
    // `hostname -f` is the first name, and a short one must resolve too.
    const std::string& name = guest.host_name();
    const size_t dot = guest.hostname.find('.');
    text += fmt::format("{}\t{}{}\n", guest.address.text(), name,
                        dot == std::string::npos ? "" : " " + name.substr(0, dot));
  }
  return text;
}

std::string passwd_text() {
  std::string text;
  for (const Account& user : kAccounts) {
    text += fmt::format("{}:x:{}:{}:{}:{}:{}\n", user.name, user.id, user.id, user.name, user.home, user.shell);
  }
  return text;
}

// No account has a password, but su and sshd refuse one that is not listed here.
std::string shadow_text() {
  std::string text;
  for (const Account& user : kAccounts) {
    text += fmt::format("{}:*:::::::\n", user.name);
  }
  return text;
}

uint32_t usual_owner(std::string_view path) {
  for (const std::string_view parent : kServiceFolders) {
    if (path.starts_with(parent) && path.substr(parent.size()).starts_with('/')) {
      const std::string_view below = path.substr(parent.size() + 1);
      const Account* owner = std::ranges::find(kAccounts, below.substr(0, below.find('/')), &Account::folder);
      return owner != std::end(kAccounts) ? owner->id : 0;
    }
  }
  return 0;
}

std::string group_text() {
  std::string text;
  for (const Account& user : kAccounts) {
    text += fmt::format("{}:x:{}:\n", user.id == 65534 ? "nogroup" : user.name, user.id);
  }
  return text + "adm:x:4:\ntty:x:5:\ndisk:x:6:\nshadow:x:42:\nutmp:x:43:\nstaff:x:50:\nusers:x:100:\nssl-cert:x:200:\n";
}

// A zone file (RFC 8536) with no transitions, so that it does not depend on the host having tzdata.
std::string localtime_text() {
  using namespace std::string_literals;
  const std::string block = "TZif2"s + std::string(31, '\0') + "\0\0\0\1\0\0\0\4"s + std::string(6, '\0') + "UTC\0"s;
  return block + block + "\nUTC0\n";
}

}  // namespace simclock::kernel
