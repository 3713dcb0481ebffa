#include "guest/host_view.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/secrets.h"
#include "base/stream_hash.h"
#include "guest/sightings.h"

namespace simclock::guest {
namespace {

namespace fs = std::filesystem;

// The start of a .pyc file (PEP 552). With no flags, it is valid while its source has this modification time.
struct BytecodeHeader {
  uint32_t magic;
  uint32_t flags;
  uint32_t source_time;
};

// Its mode is 0 if this user cannot look at it, as at another's mount.
struct stat status_if_offered(const std::string& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR && errno != EACCES && errno != EPERM &&
      errno != ENAMETOOLONG && errno != ENOTCONN && errno != ESTALE) {
    throw_errno("look at " + path);
  }
  return status;
}

bool is_agents_runs(const std::string& path) {
  return holds_agents_runs(path, status_if_offered(path).st_mode,
                           [](const std::string& mark) { return status_if_offered(mark).st_mode != 0; });
}

std::string listing_of(const std::string& folder) {
  if (access(folder.c_str(), R_OK | X_OK) != 0) {
    return std::string(Sighting::kClosed);
  }
  std::map<std::string, uint32_t> types;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const uint32_t type = entry.is_symlink()        ? S_IFLNK
                          : entry.is_directory()    ? S_IFDIR
                          : entry.is_regular_file() ? S_IFREG
                                                    : 0;
    if (is_shown(entry.path(), type)) {
      types[entry.path().filename()] = type;
    }
  }
  std::string listing;
  for (const auto& [name, type] : types) {
    listing.append(1, static_cast<char>(IFTODT(type))).append(name).push_back('\0');
  }
  return listing;
}

std::string checksum_of(const std::string& path, Duration file_time) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) {
    return std::string(Sighting::kClosed);
  }
  StreamHash checksum;
  KeyFinder finder;
  Bytes buffer(64 << 10);
  while (const size_t size = file.read_fully(buffer)) {
    const auto chunk = MutableByteView(buffer).first(size);
    if (checksum.length() == 0 && is_current_bytecode(path, file.get())) {
      restamp_bytecode(chunk, file_time);
    }
    checksum.add(chunk);
    finder.add(as_text(chunk));
  }
  return std::string(finder.has_found_in_whole(file.get()) ? Sighting::kClosed : as_text(bytes_of(checksum.value())));
}

bool may_have_twins(const std::string& file, const struct stat& status) {
  return S_ISREG(status.st_mode) && status.st_nlink > 1 && (status.st_mode & S_IXUSR) == 0 &&
         is_shown(file, status.st_mode);
}

}  // namespace

// The host's logs differ on every host, and servers want to append to them, so guests get only their folders.
bool is_shown(const std::string& path, uint32_t mode) {
  const bool among_logs = path == "/var/log" || path.starts_with("/var/log/");
  return S_ISDIR(mode) ? !is_agents_runs(path) : S_ISLNK(mode) || (S_ISREG(mode) && !among_logs);
}

bool may_have_twins(const std::string& file) { return may_have_twins(file, status_if_offered(file)); }

std::string twins_in(const fs::path& folder) {
  if (!S_ISDIR(status_if_offered(folder).st_mode) || access(folder.c_str(), R_OK | X_OK) != 0) {
    return {};
  }
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir(folder.c_str()), closedir);
  if (!listing) {
    throw_errno("list " + folder.native());
  }
  std::map<ino_t, std::set<std::string>> by_inode;
  while (const dirent* entry = readdir(listing.get())) {
    by_inode[entry->d_ino].insert(entry->d_name);
  }
  std::set<std::string> groups;
  for (const auto& [inode, names] : by_inode) {
    if (names.size() < 2) {
      continue;
    }
    // Some file systems list one number for many files, and a mount hides the name that it lies on.
    std::map<std::pair<dev_t, ino_t>, std::string> by_file;
    for (const std::string& name : names) {
      if (const struct stat status = status_if_offered(folder / name); may_have_twins(folder / name, status)) {
        by_file[{status.st_dev, status.st_ino}].append(name).push_back('\0');
      }
    }
    for (const auto& [file, group] : by_file) {
      if (listed_entries(group).size() > 1) {
        groups.insert(group + '/');
      }
    }
  }
  return std::accumulate(groups.begin(), groups.end(), std::string());
}

std::vector<std::vector<std::string_view>> groups_in(std::string_view twins) {
  std::vector<std::vector<std::string_view>> groups;
  for (size_t end = 0; (end = twins.find('/')) != std::string_view::npos; twins.remove_prefix(end + 1)) {
    groups.push_back(listed_entries(twins.substr(0, end)));
  }
  return groups;
}

std::map<std::string, std::string> twins_by_name(std::string_view twins) {
  std::map<std::string, std::string> answers;
  for (const std::vector<std::string_view>& group : groups_in(twins)) {
    const uint64_t count = group.size();
    for (const std::string_view name : group) {
      answers.emplace(name, std::string(as_text(bytes_of(count))).append(group.front()));
    }
  }
  return answers;
}

Duration host_file_time(int64_t epoch_seconds) {
  return std::max<Duration>(std::chrono::seconds(epoch_seconds) - 24h, 0s);
}

bool is_current_bytecode(const std::string& path, int descriptor) {
  constexpr std::string_view kCacheFolder = "/__pycache__/";
  const size_t folder = path.rfind(kCacheFolder);
  BytecodeHeader header{};
  if (folder == std::string::npos || !path.ends_with(".pyc") ||
      pread(descriptor, &header, sizeof header, 0) != sizeof header || header.flags != 0) {
    return false;
  }
  const size_t name = folder + kCacheFolder.size();
  const std::string source = path.substr(0, folder + 1) + path.substr(name, path.find('.', name) - name) + ".py";
  struct stat status {};
  return stat(source.c_str(), &status) == 0 && static_cast<uint32_t>(status.st_mtime) == header.source_time;
}

void restamp_bytecode(MutableByteView start, Duration file_time) {
  const uint32_t source_time = file_time / 1s;
  copy_bytes(bytes_of(source_time), start.data() + offsetof(BytecodeHeader, source_time));
}

std::string HostAnswers::twins_of(const fs::path& file) {
  if (!may_have_twins(file)) {
    return {};
  }
  auto known = twins_.find(file.parent_path());
  if (known == twins_.end()) {
    known = twins_.emplace(file.parent_path(), twins_by_name(twins_in(file.parent_path() / ""))).first;
  }
  return known->second[file.filename()];
}

uint64_t HostAnswers::hash_of(std::string_view question) {
  const std::string path(question.substr(1));
  const struct stat status = status_if_offered(path);
  switch (static_cast<Sighting::Kind>(question.front() - '0')) {
    case Sighting::Kind::kStatus:
      return hash64(bytes_of(is_shown(path, status.st_mode)
                                 ? HostFileStatus::of(status)
                                 : HostFileStatus{.error = status.st_mode == 0 && errno != EACCES ? errno : ENOENT}));
    case Sighting::Kind::kLink:
      return S_ISLNK(status.st_mode) ? hash64(as_view(fs::read_symlink(path).native())) : 0;
    case Sighting::Kind::kListing:
      return S_ISDIR(status.st_mode) ? hash64(as_view(listing_of(path))) : 0;
    case Sighting::Kind::kTwins:
      return hash64(as_view(S_ISDIR(status.st_mode) ? twins_in(path) : twins_of(path)));
    default:
      return S_ISREG(status.st_mode) ? hash64(as_view(checksum_of(path, host_file_time(epoch_seconds_)))) : 0;
  }
}

}  // namespace simclock::guest
