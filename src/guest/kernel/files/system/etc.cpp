#include "guest/kernel/files/system/etc.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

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

std::string passwd(Kernel& /*kernel*/) {
  std::string text;
  for (const Account& user : kAccounts) {
    text += format("%s:x:%u:%u:%s:%s:%s\n", user.name, user.id, user.id, user.name, user.home, user.shell);
  }
  return text;
}

std::string group(Kernel& /*kernel*/) {
  std::string text;
  for (const Account& user : kAccounts) {
    text += format("%s:x:%u:\n", user.id == 65534 ? "nogroup" : user.name, user.id);
  }
  return text + "adm:x:4:\ntty:x:5:\nusers:x:100:\n";
}

std::string hostname(Kernel& kernel) { return kernel.spec().name + "\n"; }

std::string hosts(Kernel& kernel) {
  return "127.0.0.1\tlocalhost\n" + kernel.spec().address.text() + "\t" + hostname(kernel);
}

std::string machine_id(Kernel& kernel) {
  Random random = identity_stream(kernel, "machine-id");
  const uint64_t first = random.next();
  return format("%016lx%016lx\n", first, random.next());
}

// A zone file (RFC 8536) with no transitions, so that it does not depend on the host having tzdata.
std::string localtime(Kernel& /*kernel*/) {
  using namespace std::string_literals;
  const std::string block = "TZif2"s + std::string(31, '\0') + "\0\0\0\1\0\0\0\4"s + std::string(6, '\0') + "UTC\0"s;
  return block + block + "\nUTC0\n";
}

struct OwnFile {
  std::string_view name;
  std::string (*generate)(Kernel&) = nullptr;
  const char* text = nullptr;
  const char* link = nullptr;

  [[nodiscard]] bool hidden() const { return generate == nullptr && text == nullptr && link == nullptr; }
};

constexpr OwnFile kOwnFiles[] = {
    {"hostname", hostname},
    {"hosts", hosts},
    {"machine-id", machine_id},
    {"passwd", passwd},
    {"group", group},
    {"localtime", localtime},
    {.name = "timezone", .text = "Etc/UTC\n"},
    {.name = "resolv.conf", .text = "nameserver 127.0.0.53\n"},
    {.name = "host.conf", .text = "multi on\n"},
    {.name = "nsswitch.conf",
     .text = "passwd: files\ngroup: files\nshadow: files\nhosts: files dns\nnetworks: files\nprotocols: files\n"
             "services: files\nethers: files\nrpc: files\n"},
    {.name = "mtab", .link = "/proc/self/mounts"},
    {"shadow"},
    {"gshadow"},
    {"fstab"},
    {"gai.conf"},
    {"ld.so.preload"},
};

const OwnFile* find_own_file(std::string_view name) {
  const OwnFile* file = std::ranges::find(kOwnFiles, name, &OwnFile::name);
  return file != std::end(kOwnFiles) ? file : nullptr;
}

}  // namespace

Result<std::shared_ptr<Node>> EtcDirectory::load(std::string_view name) {
  if (name == "ld.so.cache") {
    if (auto sent = load_host_node(*this, name, HostPath::bundle() / scenario::kBundledLoaderCache)) {
      return sent;
    }
  }
  const OwnFile* file = find_own_file(name);
  if (file == nullptr) {
    return HostDirectory::load(name);
  }
  if (file->hidden()) {
    return Errno{ENOENT};
  }
  if (file->link != nullptr) {
    return std::make_shared<Symlink>(info_for(name, S_IFLNK | 0777), file->link);
  }
  NodeInfo info = info_for(name, S_IFREG | 0644);
  info.open_to_all = true;
  const std::string text = file->text != nullptr ? file->text : file->generate(volume().kernel());
  return std::make_shared<RegularFile>(info, as_view(text));
}

Result<std::vector<NameAndType>> EtcDirectory::lower_names() {
  std::vector<NameAndType> names = TRY(HostDirectory::lower_names());
  std::erase_if(names, [](const NameAndType& entry) { return find_own_file(entry.name) != nullptr; });
  for (const OwnFile& file : kOwnFiles) {
    if (!file.hidden()) {
      names.push_back({std::string(file.name), file.link != nullptr ? uint32_t{S_IFLNK} : S_IFREG});
    }
  }
  return names;
}

}  // namespace simclock::kernel
