#include "guest/kernel/files/storage/host_path.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <map>

#include "base/file_descriptor.h"
#include "base/hash.h"
#include "guest/bundle_time.h"
#include "guest/host_view.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/packed_image.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using guest::Sighting;

// A folder is searched once for all its files.
std::string twins_of_file(const std::string& file) {
  constexpr auto kFound = guest::Sighting::Kind::kFoundTwins;
  if (!guest::may_have_twins(file)) {
    return {};
  }
  if (const std::string folder = file.substr(0, file.rfind('/') + 1); !guest::sightings::recall(kFound, folder)) {
    for (const auto& [name, answer] : guest::twins_by_name(guest::twins_in(folder))) {
      guest::sightings::remember(kFound, folder + name, answer, false);
    }
    guest::sightings::remember(kFound, folder, {}, false);
  }
  return std::string(guest::sightings::recall(kFound, file).value_or(""));
}

// Above those that HostPath::inode_of gives.
uint64_t inode_of_twins(std::string_view folder, std::string_view first_name) {
  constexpr int kBits = 50;
  return uint64_t{3} << kBits | hash64(as_view(first_name), hash64(as_view(folder))) >> (64 - kBits);
}

}  // namespace

HostPath HostPath::root_of(GuestId guest, uint32_t version) {
  HostPath top = root();
  if (!guest::world().scenario().guests[guest].image.empty()) {
    top.source_ = Source::kImage;
    top.guest_ = guest;
    top.mount_ = version == 0 ? 0 : guest::world().scenario().guests[guest].mounts.size() + version;
    top.version_ = version;
    top.entry_ = rootfs::Index::kRoot;
  }
  return top;
}

HostPath HostPath::mounted_from_image(GuestId guest, size_t mount, uint32_t version) {
  HostPath place(Source::kImage, "");
  place.mount_ = mount + 1;
  place.version_ = version;
  place.guest_ = guest;
  place.entry_ = rootfs::Index::kRoot;
  for (const auto& step :
       std::filesystem::path(guest::world().scenario().guests[guest].mounts[mount].source).relative_path()) {
    place = place / step.native();
  }
  return place;
}

bool HostPath::is_installed() const {
  constexpr std::array kFolders{"/usr/", "/bin/", "/sbin/", "/lib/", "/lib64/", "/etc/"};
  return !bundled() && std::ranges::any_of(kFolders, [&](const char* folder) { return path_.starts_with(folder); });
}

const std::string& HostPath::image() const {
  const scenario::Guest& guest = guest::world().scenario().guests[guest_];
  const bool is_named = mount_ > 0 && mount_ <= guest.mounts.size() && !guest.mounts[mount_ - 1].image.empty();
  return is_named ? guest.mounts[mount_ - 1].image : guest.image_in(version_);
}

uint64_t HostPath::inode_of(const rootfs::Entry& entry) const {
  // Between the numbers that a guest counts out and those that follow from names. Each mount has its own copy.
  return entry.links > 1 ? uint64_t{1} << 51 | uint64_t{mount_} << 32 | entry.first_name : 0;
}

const rootfs::Entry* HostPath::entry() const { return entry_ == kNoEntry ? nullptr : &image_index_of(image())[entry_]; }

HostPath HostPath::operator/(std::string_view name) const {
  std::string path;
  path.reserve(path_.size() + 1 + name.size());
  path.append(path_).append("/").append(name);
  HostPath below(source_, std::move(path));
  below.mount_ = mount_;
  below.version_ = version_;
  below.guest_ = guest_;
  if (entry_ != kNoEntry) {
    const rootfs::Index index = image_index_of(image());
    const rootfs::Entry* found = index.find(index[entry_], name);
    below.entry_ = found != nullptr ? index.number_of(*found) : kNoEntry;
  }
  return below;
}

HostPath HostPath::only_if_folder() const {
  HostPath same = *this;
  same.entry_ = entry() != nullptr && S_ISDIR(entry()->mode) ? entry_ : kNoEntry;
  return same;
}

std::string HostPath::on_this_host() const {
  if (bundled()) {
    return guest::world().folders().bundle.native() + path_;
  }
  return path_.empty() ? "/" : path_;
}

// Guests on healthy hosts would soon record the effects of a wrong answer, so the worker ends before it is given.
// A change moves the time before it shows, so a check that follows a listing vouches for it.
void HostPath::check_as_unpacked(int descriptor) const {
  if (on_host()) {
    return;
  }
  struct stat status {};
  const bool sound = descriptor < 0 ? guest::has_bundle_time(on_this_host())
                                    : fstat(descriptor, &status) == 0 && status.st_mtime == guest::kBundleTime;
  if (!sound) {
    end_worker(on_this_host() + " was removed or changed");
  }
}

Errno HostPath::refusal(std::string_view doing) const {
  const int code = errno;
  if (code != ENOENT && code != EACCES && code != EPERM && code != ENOTDIR && code != ENAMETOOLONG) {
    host_failed(doing, on_this_host());
  }
  if (bundled()) {
    if (path_.empty() || code == EACCES || code == EPERM) {
      host_failed(doing, on_this_host());
    }
    // If the folder is missing too, the look at that has checked the one above.
    if (const HostPath folder(Source::kBundle, path_.substr(0, path_.rfind('/'))); folder.facts()) {
      folder.check_as_unpacked();
    }
  }
  return Errno{code};
}

bool HostPath::shows(uint32_t mode) const try {
  return on_host() ? guest::is_shown(on_this_host(), mode) : S_ISDIR(mode) || S_ISLNK(mode) || S_ISREG(mode);
} catch (const std::system_error& error) {
  errno = error.code().value();
  host_failed("look at", on_this_host());
}

template <class Look>
std::string_view HostPath::sight(Sighting::Kind kind, Look look) const {
  const std::string path = on_this_host();
  if (const auto known = guest::sightings::recall(kind, path)) {
    return *known;
  }
  const std::string answer = look();
  if (guest::sightings::differs_from_earlier(kind, path, answer)) {
    end_worker_for_changed(path);
  }
  return guest::sightings::remember(kind, path, answer, on_host());
}

guest::HostFileStatus HostPath::look_up() const {
  struct stat status {};
  if (lstat(on_this_host().c_str(), &status) != 0) {
    return {.error = errno == EACCES && on_host() ? ENOENT : refusal("look at").code};
  }
  check_as_unpacked();
  if (!shows(status.st_mode)) {
    return {.error = ENOENT};
  }
  return guest::HostFileStatus::of(status);
}

std::string_view HostPath::twins(uint32_t type) const try {
  if (!on_host() || (*this / "").is_installed()) {
    return {};
  }
  return sight(Sighting::Kind::kTwins,
               [&] { return type == S_IFDIR ? guest::twins_in(on_this_host()) : twins_of_file(on_this_host()); });
} catch (const std::system_error& error) {
  errno = error.code().value();
  host_failed("look at", on_this_host());
}

Result<HostPath::Facts> HostPath::facts() const {
  if (in_image()) {
    constexpr int64_t kMostSeconds = Duration::max() / 1s;
    const rootfs::Entry* found = entry();
    if (found == nullptr) {
      return Errno{ENOENT};
    }
    return Facts{found->mode,
                 S_ISDIR(found->mode) ? 0 : found->size,
                 found->uid,
                 found->gid,
                 found->links,
                 inode_of(*found),
                 std::chrono::seconds(std::clamp<int64_t>(found->modified, 0, kMostSeconds))};
  }
  const auto status = load<guest::HostFileStatus>(
      as_view(sight(Sighting::Kind::kStatus, [this] { return std::string(as_text(bytes_of(look_up()))); })).data());
  if (status.error != 0) {
    return Errno{status.error};
  }
  Facts facts{status.mode, status.size};
  if (S_ISREG(status.mode) && (status.mode & S_IXUSR) == 0) {
    if (const std::string_view own = twins(S_IFREG); !own.empty()) {
      facts.links = load<uint64_t>(as_view(own).data());
      facts.inode = inode_of_twins(std::string_view(path_).substr(0, path_.rfind('/')), own.substr(sizeof(uint64_t)));
    }
  }
  return facts;
}

Result<std::string> HostPath::link_target() const {
  if (in_image()) {
    return std::string(image_index_of(image()).target_of(*entry()));
  }
  return std::string(sight(Sighting::Kind::kLink, [this] {
    std::array<char, PATH_MAX> target;
    const ssize_t size = readlink(on_this_host().c_str(), target.data(), target.size());
    if (size < 0) {
      host_failed("read the link", on_this_host());
    }
    return std::string(target.data(), size);
  }));
}

std::string HostPath::read_listing() const {
  const FileDescriptor folder(open(on_this_host().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A folder that can be read but not entered is closed too.
  if (on_host() && (folder ? faccessat(folder.get(), ".", X_OK, 0) != 0 : errno == EACCES)) {
    return std::string(Sighting::kClosed);
  }
  if (!folder) {
    host_failed("list", on_this_host());
  }
  std::vector<NameAndType> names;
  alignas(dirent64) std::array<char, kChunkBytes> batch;
  while (const ssize_t size = getdents64(folder.get(), batch.data(), batch.size())) {
    if (size < 0) {
      host_failed("list", on_this_host());
    }
    for (ssize_t at = 0; at < size;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(batch.data() + at);
      at += entry.d_reclen;
      const std::string_view name = entry.d_name;
      if (name == "." || name == ".." || (bundled() && path_.empty() && name == scenario::kBundledImages)) {
        continue;
      }
      // The bundle's links lie on the host as plain files.
      const bool is_link = bundled() && guest::sightings::recall(Sighting::Kind::kLink, (*this / name).on_this_host());
      const uint32_t type = is_link                      ? S_IFLNK
                            : entry.d_type == DT_UNKNOWN ? (*this / name).look_up().mode & S_IFMT
                                                         : DTTOIF(entry.d_type);
      if ((*this / name).shows(type)) {
        names.push_back({std::string(name), type});
      }
    }
  }
  check_as_unpacked(folder.get());
  std::ranges::sort(names, {}, &NameAndType::name);
  std::string listing;
  for (const NameAndType& entry : names) {
    listing.append(1, static_cast<char>(IFTODT(entry.type))).append(entry.name).push_back('\0');
  }
  return listing;
}

Result<std::vector<NameAndType>> HostPath::list() const {
  std::vector<NameAndType> names;
  if (in_image()) {
    const rootfs::Index index = image_index_of(image());
    for (const rootfs::Entry& each :
         entry_ == kNoEntry ? std::span<const rootfs::Entry>{} : index.entries_in(*entry())) {
      names.push_back({std::string(index.name_of(each)), each.mode & S_IFMT, inode_of(each)});
    }
    return names;
  }
  const std::string_view listing = sight(Sighting::Kind::kListing, [this] { return read_listing(); });
  std::map<std::string_view, uint64_t> inodes;
  for (const std::vector<std::string_view>& group : guest::groups_in(twins(S_IFDIR))) {
    std::ranges::for_each(group, [&](std::string_view name) { inodes[name] = inode_of_twins(path_, group.front()); });
  }
  for (const auto entry : guest::listed_entries(listing)) {
    const auto twin = inodes.find(entry.substr(1));
    names.push_back({std::string(entry.substr(1)), static_cast<uint32_t>(DTTOIF(entry.front())),
                     twin == inodes.end() ? 0 : twin->second});
  }
  return names;
}

std::optional<ContentId> HostPath::sent_as() const {
  return bundled() ? HostFile::sent_as(on_this_host()) : std::nullopt;
}

Result<HostFile> HostPath::contents() const {
  if (in_image()) {
    return file_in_image_of(image(), *entry());
  }
  return HostFile::open(on_this_host(), bundled(), [this]() -> Result<uint64_t> {
    const uint64_t size = TRY(facts()).size;
    check_as_unpacked();
    return size;
  });
}

HostFile HostPath::readable_contents() const {
  Result<HostFile> file = contents();
  if (!file) {
    errno = file.error().code;
    host_failed("reopen", on_this_host());
  }
  return std::move(*file);
}

Status HostPath::check_readable() const {
  if (!in_image()) {
    TRY(contents());
  }
  return {};
}

void HostPath::read(uint64_t offset, MutableByteView bytes) const { readable_contents().read(offset, bytes); }

int HostPath::descriptor_for_mapping() const { return readable_contents().descriptor_for_mapping(); }

}  // namespace simclock::kernel
