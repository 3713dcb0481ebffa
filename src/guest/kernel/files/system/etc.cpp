#include "guest/kernel/files/system/etc.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

std::string hostname(Kernel& kernel) { return kernel.spec().host_name() + "\n"; }

std::string hosts(Kernel& kernel) { return hosts_text(kernel.spec()); }

std::string machine_id(Kernel& kernel) {
  Random random = identity_stream(kernel, "machine-id");
  const uint64_t first = random.next();
  return format("%016lx%016lx\n", first, random.next());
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
    {"passwd", [](Kernel&) { return passwd_text(); }},
    {"shadow", [](Kernel&) { return shadow_text(); }},
    {"group", [](Kernel&) { return group_text(); }},
    {"localtime", [](Kernel&) { return localtime_text(); }},
    {.name = "timezone", .text = "Etc/UTC\n"},
    {.name = "resolv.conf", .text = "nameserver 127.0.0.53\n"},
    {.name = "host.conf", .text = "multi on\n"},
    {.name = "nsswitch.conf",
     .text = "passwd: files\ngroup: files\nshadow: files\nhosts: files dns\nnetworks: files\nprotocols: files\n"
             "services: files\nethers: files\nrpc: files\n"},
    {.name = "mtab", .link = "/proc/self/mounts"},
    {"gshadow"},
    {".pwd.lock"},
    {"passwd-"},
    {"group-"},
    {"shadow-"},
    {"gshadow-"},
    {"fstab"},
    {"gai.conf"},
    {"ld.so.preload"},
};

const OwnFile* find_own_file(std::string_view name, const HostPath& etc) {
  if (etc.in_image() && std::ranges::count(kOwnFilesOverImage, name) == 0) {
    return nullptr;
  }
  const OwnFile* file = std::ranges::find(kOwnFiles, name, &OwnFile::name);
  return file != std::end(kOwnFiles) ? file : nullptr;
}

}  // namespace

Result<std::shared_ptr<Node>> EtcDirectory::load(std::string_view name) {
  if (name == "ld.so.cache" && lower_layer().on_host()) {
    if (auto sent = load_host_node(*this, name, HostPath::bundle() / scenario::kBundledLoaderCache)) {
      return sent;
    }
  }
  const OwnFile* file = find_own_file(name, lower_layer());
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
  info.open_to_all = lower_layer().on_host();
  const std::string text = file->text != nullptr ? file->text : file->generate(volume().kernel());
  return std::make_shared<RegularFile>(info, as_view(text));
}

void EtcDirectory::renew(std::string_view name) {
  if (loaded_entries().contains(name)) {
    set_entry(name, *load(name));
  }
}

Result<std::vector<NameAndType>> EtcDirectory::lower_names() {
  std::vector<NameAndType> names = TRY(HostDirectory::lower_names());
  std::erase_if(names,
                [this](const NameAndType& entry) { return find_own_file(entry.name, lower_layer()) != nullptr; });
  for (const OwnFile& file : kOwnFiles) {
    if (!file.hidden() && find_own_file(file.name, lower_layer()) != nullptr) {
      names.push_back({std::string(file.name), file.link != nullptr ? uint32_t{S_IFLNK} : S_IFREG});
    }
  }
  return names;
}

}  // namespace simclock::kernel
