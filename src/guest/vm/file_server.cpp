#include "guest/vm/file_server.h"

#include <dirent.h>
#include <elf.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/hash.h"
#include "base/serialize.h"
#include "guest/vm/shared_files.h"
#include "guest/world.h"

extern "C" const uint8_t simclock_vm_init[], simclock_vm_init_end[], simclock_voidstar_start[], simclock_voidstar_end[];

namespace simclock::vm {
namespace {

using kernel::HostPath;

// The kernel puts a slash before the folder that a mount names. This gives that name, and the plain path within it.
Result<std::pair<std::string, std::string>> split(std::string_view asked) {
  const std::filesystem::path whole(asked.substr(1));
  if (whole.empty()) {
    return Errno{ENOENT};
  }
  std::filesystem::path path = "/";
  for (auto name = std::next(whole.begin()); name != whole.end(); ++name) {
    if (*name == "..") {
      return Errno{ENOENT};
    }
    if (!name->empty() && *name != ".") {
      path /= *name;
    }
  }
  return std::pair(whole.begin()->string(), path.string());
}

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

// One that follows from a name lies above ext4's, and below those of files with several names.
uint64_t inode_of(uint64_t shared, std::string_view mount, const std::string& path) {
  constexpr uint64_t kFirst = uint64_t{1} << 50;
  const std::string top(mount == kFormerLowerTree ? kLowerTree : mount);  // The overlay has noted its numbers.
  return shared != 0 ? shared : kFirst + hash64(as_view(top + path)) % kFirst;
}

Bytes entries_from(uint64_t first, std::string_view mount, const std::filesystem::path& folder,
                   std::vector<kernel::NameAndType> names) {
  constexpr size_t kLongestEntry = sizeof(uint64_t) + NAME_MAX + 2;
  names.insert(names.begin(), {{".", S_IFDIR}, {"..", S_IFDIR}});
  Bytes entries;
  for (uint64_t at = first; at < names.size() && entries.size() + kLongestEntry <= SIMCLOCK_MAX_PAYLOAD; ++at) {
    const auto& [name, type, shared] = names[at];
    const std::string path = name == "." ? folder : name == ".." ? folder.parent_path() : folder / name;
    append(entries, bytes_of(inode_of(shared, mount, path)));
    entries.push_back(IFTODT(type));
    append(entries, as_view(name));
    entries.push_back(0);
  }
  return entries;
}

bool is_program(const Place& place) {
  std::array<uint8_t, SELFMAG> start{};
  if (place.facts.size >= start.size()) {
    place.source->read(0, start);
  }
  return as_text(start) == ELFMAG || as_text(start).starts_with("#!");
}

uint32_t marks_of_code(const Place& place) {
  if (!place.source) {
    return place.text.starts_with(ELFMAG) ? SIMCLOCK_FILE_MAPS_FREELY : 0;
  }
  if (is_program(place)) {
    return SIMCLOCK_FILE_IS_PROGRAM | SIMCLOCK_FILE_MAPS_FREELY;
  }
  const bool is_loaders = place.source->text() == (HostPath::bundle() / scenario::kBundledLoaderCache).text();
  return place.source->is_installed() || is_loaders ? SIMCLOCK_FILE_MAPS_FREELY : 0;
}

uint32_t marks_of_data(const BootPlan& plan) {
  if (plan.purpose != BootPurpose::kRun) {
    return 0;
  }
  return plan.is_disk_blank() ? SIMCLOCK_FILE_IS_ON_DISK : SIMCLOCK_FILE_IS_ON_DISK | SIMCLOCK_FILE_BEGINS_COLD;
}

// Without what only the worker and the checks look at, which another run from the same state may change.
std::string launch_of(const scenario::Process& process) {
  return encode(scenario::Process{.program = process.program,
                                  .arguments = process.arguments,
                                  .environment = process.environment,
                                  .role = process.role});
}

}  // namespace

FileServer::FileServer(const BootPlan& plan, GuestId id, scenario::Version version, LowerTree tree,
                       std::string kept_sectors, std::set<uint64_t>& written_copies)
    : id_(id),
      version_(version),
      plan_(encode(plan)),
      kept_sectors_(std::move(kept_sectors)),
      user_(plan.guest.user),
      marks_of_data_(marks_of_data(plan)),
      tree_(std::move(tree)),
      written_copies_(&written_copies) {}

const LowerTree* FileServer::tree_at(std::string_view mount) const {
  return mount == kLowerTree ? &tree_ : mount == kFormerLowerTree && former_tree_ ? &*former_tree_ : nullptr;
}

Result<Place> FileServer::find(std::string_view mount, const std::string& path) {
  if (const LowerTree* tree = tree_at(mount)) {
    return tree->find(path);
  }
  if (mount == kHostBundleFolder) {
    return Place::of(path == "/" ? HostPath::bundle() : HostPath::bundle() / path.substr(1), user_);
  }
  return mount == kHostBootFolder ? find_in_boot_folder(path.substr(1)) : Errno{ENOENT};
}

Result<Place> FileServer::find_in_boot_folder(std::string_view name) {
  if (name == kInitFile || name == kPlanFile) {
    return Place::holding(
        name == kPlanFile ? std::string_view(plan_) : as_text(ByteView(simclock_vm_init, simclock_vm_init_end)),
        S_IFREG | 0755);
  }
  if (name == kKeptSectorsFile) {
    return Place::holding(kept_sectors_, S_IFREG | 0400);
  }
  if (name == kSdkLibraryFile) {
    return Place::holding(as_text(ByteView(simclock_voidstar_start, simclock_voidstar_end)), S_IFREG | 0755);
  }
  const auto& processes = guest::world().scenario().guests[id_].processes_in(version_);
  if (size_t index = 0;
      std::from_chars(name.begin(), name.end(), index).ec == std::errc{} && index < processes.size()) {
    return Place::holding(launches_.try_emplace(index, launch_of(processes[index])).first->second, S_IFREG | 0400);
  }
  if (name.empty() || name == "dev" || name == kStagingFolder) {
    return Place::folder();
  }
  return Errno{ENOENT};
}

FileServer::Answer FileServer::answer(const simclock_request& request, ByteView payload) {
  if (request.kind == SIMCLOCK_FILE_READ) {
    return read(load<uint32_t>(payload.data()), request.time);
  }
  if (request.kind == SIMCLOCK_FILE_SHARE) {
    return {SharedFiles::of_worker().share(opened_.at(load<uint32_t>(payload.data())), request.time)};
  }
  if (request.kind == SIMCLOCK_FILE_SPEND_WARMTH) {
    return spend_warmth(load<simclock_file_pages>(payload.data()));
  }
  if (request.kind == SIMCLOCK_FILE_WRITTEN) {
    written_copies_->insert(request.time);
    return {};
  }
  Result<Answer> answer = answer_about(request, as_text(payload));
  return answer ? std::move(*answer) : Answer{-answer.error().code};
}

Result<FileServer::Answer> FileServer::answer_about(const simclock_request& request, std::string_view asked) {
  const auto [mount, path] = TRY(split(asked));
  const Place place = TRY(find(mount, path));
  const HostPath::Facts& facts = place.facts;
  if (request.kind == SIMCLOCK_FILE_STATUS) {
    const uint64_t inode = inode_of(facts.inode, mount, path);
    return Answer{0, copy_of(bytes_of(simclock_file_status{.mode = facts.mode,
                                                           .size = facts.size,
                                                           .modified = static_cast<uint64_t>(facts.modified / 1s),
                                                           .uid = facts.uid,
                                                           .gid = facts.gid,
                                                           .links = facts.links,
                                                           .inode = inode}))};
  }
  if (request.kind == SIMCLOCK_FILE_OPEN && S_ISREG(facts.mode)) {
    return open(asked, place);
  }
  if (request.kind == SIMCLOCK_FILE_LINK && S_ISLNK(facts.mode)) {
    return Answer{0, copy_of(as_view(place.source ? TRY(place.source->link_target()) : std::string(place.text)))};
  }
  if (request.kind == SIMCLOCK_FILE_LIST && S_ISDIR(facts.mode)) {
    using Names = std::vector<kernel::NameAndType>;
    Names names = tree_at(mount) != nullptr ? TRY(tree_at(mount)->list(path))
                  : place.source            ? TRY(place.source->list())
                                            : Names{};
    return Answer{0, entries_from(request.time, mount, path, std::move(names))};
  }
  // A folder is opened before it is listed, and never read.
  return request.kind == SIMCLOCK_FILE_OPEN ? open(asked, Place::folder()) : Errno{EINVAL};
}

Result<FileServer::Answer> FileServer::open(std::string_view path, const Place& place) {
  if (place.source) {
    TRY(place.source->check_readable());
  }
  const auto [entry, is_new] = handles_.try_emplace(std::string(path), opened_.size());
  if (is_new) {
    opened_.push_back(place);
  }
  return Answer{entry->second | (place.source ? marks_of_data_ : 0) | marks_of_code(place)};
}

FileServer::Answer FileServer::spend_warmth(const simclock_file_pages& pages) {
  std::vector<bool>& spent = spent_pages_[pages.handle];
  spent.resize(std::max<size_t>(spent.size(), pages.first + pages.count));
  Answer named_before;
  for (uint64_t page = pages.first; page < pages.first + pages.count; ++page) {
    named_before.result += spent[page] ? 1 : 0;
    spent[page] = true;
  }
  return named_before;
}

FileServer::Answer FileServer::read(uint32_t handle, uint64_t offset) const {
  const Place& place = opened_.at(handle & ~SIMCLOCK_FILE_MARKS);
  const uint64_t size = place.facts.size;
  offset = std::min(offset, size);
  Bytes bytes(std::min<uint64_t>(size - offset, SIMCLOCK_MAX_PAYLOAD));
  place.read(offset, bytes);
  return {0, std::move(bytes)};
}

}  // namespace simclock::vm
