#include "guest/kernel/files/system/standard_files.h"

#include "guest/kernel/files/system/text.h"
#include "scenario/scenario.h"

namespace simclock::kernel {
namespace {

struct Account {
  const char* name;
  uint32_t id;  // Of the user, and of a group of the same name.
  const char* home;
  const char* shell = "/usr/sbin/nologin";
};

// The host numbers its service accounts in the order in which packages came, so guests get a fixed set.
constexpr Account kAccounts[] = {
    {"root", 0, "/root", "/bin/bash"},
    {"daemon", 1, "/usr/sbin"},
    {"bin", 2, "/bin"},
    {"sys", 3, "/dev"},
    {"www-data", 33, "/var/www"},
    {"postgres", 101, "/var/lib/postgresql", "/bin/bash"},
    {"redis", 102, "/var/lib/redis"},
    {"memcache", 103, "/nonexistent"},
    {"etcd", 104, "/var/lib/etcd"},
    {"zookeeper", 105, "/var/lib/zookeeper"},
    {"mysql", 106, "/nonexistent"},
    {"haproxy", 107, "/var/lib/haproxy"},
    {"sshd", 108, "/run/sshd"},
    {"guest", 1000, scenario::kWorkingFolder, "/bin/bash"},
    {"nobody", 65534, "/nonexistent"},
};

}  // namespace

std::string passwd_text() {
  std::string text;
  for (const Account& user : kAccounts) {
    text += format("%s:x:%u:%u:%s:%s:%s\n", user.name, user.id, user.id, user.name, user.home, user.shell);
  }
  return text;
}

std::string group_text() {
  std::string text;
  for (const Account& user : kAccounts) {
    text += format("%s:x:%u:\n", user.id == 65534 ? "nogroup" : user.name, user.id);
  }
  return text + "adm:x:4:\ntty:x:5:\nusers:x:100:\n";
}

// A zone file (RFC 8536) with no transitions, so that it does not depend on the host having tzdata.
std::string localtime_text() {
  using namespace std::string_literals;
  const std::string block = "TZif2"s + std::string(31, '\0') + "\0\0\0\1\0\0\0\4"s + std::string(6, '\0') + "UTC\0"s;
  return block + block + "\nUTC0\n";
}

}  // namespace simclock::kernel
