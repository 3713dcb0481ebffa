#include "guest/vm/file_server.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/serialize.h"

extern "C" const uint8_t simclock_vm_init[], simclock_vm_init_end[];

namespace simclock::vm {
namespace {

using kernel::HostPath;

// These describe the host, and a VM mounts its own over them. What runs before that finds them empty.
bool is_about_the_host(const HostPath& place) {
  constexpr std::array<std::string_view, 4> kFolders = {"/dev", "/proc", "/run", "/sys"};
  return !place.bundled() && std::ranges::count(kFolders, place.text()) > 0;
}

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

Bytes entries_from(uint64_t first, std::vector<kernel::NameAndType> names) {
  names.insert(names.begin(), {{".", S_IFDIR}, {"..", S_IFDIR}});
  Bytes entries;
  for (uint64_t at = first; at < names.size() && entries.size() + NAME_MAX + 2 <= SIMCLOCK_MAX_PAYLOAD; ++at) {
    entries.push_back(IFTODT(names[at].type));
    append(entries, as_view(names[at].name));
    entries.push_back(0);
  }
  return entries;
}

}  // namespace

FileServer::FileServer(const BootPlan& plan) : plan_(encode(plan)), etc_files_(plan.etc_files) {}

// The kernel puts a slash before the folder that a mount names.
Result<FileServer::Place> FileServer::find(std::string_view path) const {
  const std::filesystem::path whole(path.substr(1));
  HostPath place = whole.is_absolute() ? HostPath::root() : HostPath::bundle();
  auto name = whole.begin();
  if (whole.empty() || (whole.is_relative() && *name != kHostBundleFolder && *name != kHostBootFolder)) {
    return Errno{ENOENT};
  }
  const bool is_boot = *name == kHostBootFolder;
  while (++name != whole.end()) {
    // Init writes these, and must not find that they differ from host to host.
    if (*name == ".." || (!place.bundled() && place.text() == "/etc" && etc_files_.contains(*name))) {
      return Errno{ENOENT};
    }
    if (name->empty() || *name == ".") {
      continue;
    }
    if (is_about_the_host(place)) {
      return Errno{ENOENT};
    }
    place = place / name->native();
  }
  if (is_boot) {
    return find_in_boot_folder(std::string_view(place.text()).substr(place.text().empty() ? 0 : 1));
  }
  if (is_about_the_host(place)) {
    return Place{};
  }
  const HostPath loader_cache = HostPath::bundle() / scenario::kBundledLoaderCache;
  return Place{!place.bundled() && place.text() == "/etc/ld.so.cache" ? loader_cache : place};
}

Result<FileServer::Place> FileServer::find_in_boot_folder(std::string_view name) const {
  if (name == kInitFile) {
    return Place{.boot_file = ByteView(simclock_vm_init, simclock_vm_init_end)};
  }
  if (name == kPlanFile) {
    return Place{.boot_file = as_view(plan_)};
  }
  if (name.empty() || name == "dev" || name == kStagingFolder) {
    return Place{};
  }
  return Errno{ENOENT};
}

FileServer::Answer FileServer::answer(const simclock_request& request, ByteView payload) {
  if (request.kind == SIMCLOCK_FILE_READ) {
    return read(load<uint32_t>(payload.data()), request.time);
  }
  Result<Answer> answer = answer_about(request, as_text(payload));
  return answer ? std::move(*answer) : Answer{-answer.error().code};
}

Result<FileServer::Answer> FileServer::answer_about(const simclock_request& request, std::string_view path) {
  const Place place = TRY(find(path));
  const HostPath::Facts facts = place.host        ? TRY(place.host->facts())
                                : place.boot_file ? HostPath::Facts{S_IFREG | 0755, place.boot_file->size()}
                                                  : HostPath::Facts{S_IFDIR | 0755};
  if (request.kind == SIMCLOCK_FILE_STATUS) {
    const auto modified = static_cast<uint64_t>(kernel::host_file_time() / 1s);
    // The host has the last word on who may read, so what its owner may do is offered to everyone.
    const uint64_t access = ((facts.mode & S_IRUSR) != 0 ? 0444 : 0) | ((facts.mode & S_IXUSR) != 0 ? 0111 : 0);
    const uint64_t mode = (facts.mode & S_IFMT) | access | S_IWUSR;
    return Answer{0, copy_of(bytes_of(simclock_file_status{mode, facts.size, modified}))};
  }
  if (request.kind == SIMCLOCK_FILE_OPEN && S_ISREG(facts.mode)) {
    return open(path, place);
  }
  if (request.kind == SIMCLOCK_FILE_LINK && S_ISLNK(facts.mode) && place.host) {
    return Answer{0, copy_of(as_view(TRY(place.host->link_target())))};
  }
  if (request.kind == SIMCLOCK_FILE_LIST && S_ISDIR(facts.mode)) {
    return Answer{
        0, entries_from(request.time, place.host ? TRY(place.host->list()) : std::vector<kernel::NameAndType>{})};
  }
  // A folder is opened before it is listed, and never read.
  return request.kind == SIMCLOCK_FILE_OPEN ? open(path, {}) : Errno{EINVAL};
}

Result<FileServer::Answer> FileServer::open(std::string_view path, const Place& place) {
  if (place.host) {
    TRY(place.host->check_readable());
  }
  const auto [entry, is_new] = handles_.try_emplace(std::string(path), opened_.size());
  if (is_new) {
    opened_.push_back(place);
  }
  return Answer{entry->second};
}

FileServer::Answer FileServer::read(uint32_t handle, uint64_t offset) const {
  const Place& place = opened_.at(handle);
  const ByteView boot_file = place.boot_file.value_or(ByteView{});
  const uint64_t size = place.host ? place.host->facts()->size : boot_file.size();
  offset = std::min(offset, size);
  Bytes bytes(std::min<uint64_t>(size - offset, SIMCLOCK_MAX_PAYLOAD));
  if (place.host) {
    place.host->read(offset, bytes);
  } else {
    copy_bytes(boot_file.subspan(offset, bytes.size()), bytes.data());
  }
  return {0, std::move(bytes)};
}

}  // namespace simclock::vm
