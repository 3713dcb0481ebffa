#include "cluster/store/bundle.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/disk_wait.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "base/secrets.h"
#include "base/stream_hash.h"
#include "cluster/store/disk.h"
#include "guest/bundle_time.h"
#include "rootfs/import/cache.h"
#include "scenario/guest_paths.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// The size of the loader's cache shifts the addresses of every library, and so a program's hashes of pointers. Padded,
// it stays the same when unrelated packages are installed.
constexpr size_t kLoaderCacheStep = 1 << 20;

// Smaller files travel in the setup, for as long as it stays small.
constexpr uint64_t kLargestInSetup = 256 << 10;
constexpr uint64_t kMostBytesInSetup = 4 << 20;
constexpr size_t kReadersAtOnce = 8;

BundleEntry pack(const scenario::BundledFile& file, bool in_setup) {
  const fs::file_status status = fs::symlink_status(file.source);
  const auto mode = static_cast<uint32_t>(status.permissions() & fs::perms::all);
  if (fs::is_directory(status)) {
    return {.name = file.name, .kind = BundleEntry::Kind::kFolder, .mode = mode};
  }
  if (!fs::is_symlink(status) && scenario::is_bundled_image(file.name)) {
    return {.name = file.name,
            .sent_as = rootfs::id_of_packed(file.source),
            .strong_id = rootfs::strong_id_of_packed(file.source)};
  }
  KeyFinder finder;
  const bool runnable = (status.permissions() & fs::perms::owner_exec) != fs::perms::none;
  BundleEntry entry{
      .name = file.name, .kind = runnable ? BundleEntry::Kind::kProgram : BundleEntry::Kind::kFile, .mode = mode};
  if (fs::is_symlink(status)) {
    entry.kind = BundleEntry::Kind::kLink;
    entry.contents = fs::read_symlink(file.source);
    finder.add(entry.contents);
  } else if (in_setup) {
    entry.contents = read_file(file.source);
    finder.add(entry.contents);
  } else {
    const uint64_t size = fs::file_size(file.source);
    ContentSummer summer;
    StrongSummer strong_summer;
    for_each_data(FileDescriptor::open(file.source, O_RDONLY), size, [&](uint64_t offset, ByteView bytes) {
      summer.add(offset, bytes);
      strong_summer.add(offset, bytes);
      finder.add(as_text(bytes));
    });
    entry.sent_as = summer.finish(size);
    entry.strong_id = strong_summer.finish(size);
  }
  if (fs::is_symlink(status) ? finder.has_found()
                             : finder.has_found_in_whole(FileDescriptor::open(file.source, O_RDONLY).get())) {
    throw InputError(fmt::format(
        "{} holds the cluster's key, which would reach the guests and the results; move it out of the scenario's files",
        file.source));
  }
  return entry;
}

template <class Read>
auto reading(const scenario::BundledFile& file, Read read) try {
  return read();
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot read {}: {}", file.source, error.code().message()));
}

// Hosts keep one file for each id.
void demand_distinct_ids(const std::vector<scenario::BundledFile>& files, const std::vector<BundleEntry>& bundle) {
  std::map<ContentId, size_t> firsts;
  for (size_t item = 0; item < files.size(); ++item) {
    if (const std::optional<ContentId>& id = bundle[item].sent_as) {
      const size_t first = firsts.try_emplace(*id, item).first->second;
      if (bundle[first].strong_id != bundle[item].strong_id) {
        throw InputError(
            fmt::format("{} and {} differ but have the same XXH3 sums, by which hosts tell large files apart; put both "
                        "in one image",
                        files[first].source, files[item].source));
      }
    }
  }
}

// Its unpacked copy has this, which an agent can always read and remove.
uint32_t usual_mode_of(const BundleEntry& entry) { return entry.kind == BundleEntry::Kind::kFile ? 0644 : 0755; }

uint32_t mode_of(const BundleEntry& entry) { return entry.mode.value_or(usual_mode_of(entry)); }

uint64_t size_of(const BundleEntry& entry) {
  const uint64_t size = entry.sent_as ? entry.sent_as->size : entry.contents.size();
  return entry.name == scenario::kBundledLoaderCache ? (size / kLoaderCacheStep + 1) * kLoaderCacheStep : size;
}

// The host's umask must not show in a guest. Nothing above `top` is made, since the run may have been moved.
void make_folder(const fs::path& folder, const fs::path& top) {
  if (!fs::exists(folder)) {
    if (folder != top) {
      make_folder(folder.parent_path(), top);
    }
    fs::create_directory(folder);
    fs::permissions(folder, fs::perms{0755});
  }
}

}  // namespace

std::string read_loader_cache() { return read_if_offered("/etc/ld.so.cache"); }

std::vector<BundleEntry> pack_bundle(const scenario::Scenario& scenario) {
  std::vector<bool> in_setup;
  uint64_t room = kMostBytesInSetup;
  for (const scenario::BundledFile& file : scenario.bundle) {
    const uint64_t size = reading(
        file, [&] { return fs::is_symlink(file.source) ? 0 : stamp_of(file.source).value_or(FileStamp{}).size; });
    in_setup.push_back(size <= std::clamp<uint64_t>(room, kSummedBytes, kLargestInSetup));
    room -= in_setup.back() ? std::min(room, size) : 0;
  }
  std::vector<BundleEntry> bundle(scenario.bundle.size());
  in_parallel(bundle.size(), kReadersAtOnce, [&](size_t item, size_t) {
    bundle[item] = reading(scenario.bundle[item], [&] { return pack(scenario.bundle[item], in_setup[item]); });
  });
  demand_distinct_ids(scenario.bundle, bundle);
  const bool uses_hosts = std::ranges::any_of(scenario.guests, &std::string::empty, &scenario::Guest::image);
  if (std::string cache = read_loader_cache(); !cache.empty() && uses_hosts) {
    bundle.push_back({scenario::kBundledLoaderCache, BundleEntry::Kind::kFile, std::move(cache)});
  }
  return bundle;
}

std::vector<ContentId> sent_apart(const std::vector<BundleEntry>& bundle) {
  std::set<ContentId> ids;
  for (const BundleEntry& entry : bundle) {
    if (entry.sent_as) {
      ids.insert(*entry.sent_as);
    }
  }
  return {ids.begin(), ids.end()};
}

StrongIds strong_ids_in(const std::vector<BundleEntry>& bundle) {
  StrongIds ids;
  for (const BundleEntry& entry : bundle) {
    if (entry.sent_as && !entry.strong_id.empty()) {
      ids.emplace(*entry.sent_as, entry.strong_id);
    }
  }
  return ids;
}

std::set<ContentId> images_in(const std::vector<BundleEntry>& bundle) {
  std::set<ContentId> ids;
  for (const BundleEntry& entry : bundle) {
    if (entry.sent_as && scenario::is_bundled_image(entry.name)) {
      ids.insert(*entry.sent_as);
    }
  }
  return ids;
}

std::vector<fs::path> unpack_bundle(const std::vector<BundleEntry>& bundle, const fs::path& folder,
                                    const SentStore& store) {
  make_folder(folder, folder);
  std::vector<fs::path> made{folder};
  for (const BundleEntry& entry : bundle) {
    const fs::path path = path_inside(folder, entry.name);
    const DiskWait waiting(path);
    if (entry.sent_as) {
      make_folder(path.parent_path(), folder);
      // A worker that meets damage cuts the file short, which through a copy would not reach the store's.
      if (!store.seems_to_hold(*entry.sent_as) ||
          (!share_file(store.path_of(*entry.sent_as), path) && !store.holds(*entry.sent_as))) {
        throw SpoiltCopy(fmt::format("its copy of the scenario's {} is gone or damaged", entry.name));
      }
      continue;
    }
    made.push_back(path);
    if (entry.kind == BundleEntry::Kind::kFolder) {
      make_folder(path, folder);
      continue;
    }
    make_folder(path.parent_path(), folder);
    const auto file = FileDescriptor::open(path, O_WRONLY | O_CREAT | O_TRUNC);
    file.write_all(as_view(entry.contents));
    fs::resize_file(path, size_of(entry));
    fchmod(file.get(), usual_mode_of(entry));
  }
  // Each folder comes before what it holds, so a removal either fails this or moves the folder's time again.
  std::ranges::for_each(made, guest::give_bundle_time);
  return made;
}

std::vector<guest::Sighting> describe_bundle(const std::vector<BundleEntry>& bundle, const fs::path& folder) {
  std::vector<guest::Sighting> facts;
  std::set<ContentId> sent;
  for (const BundleEntry& entry : bundle) {
    const auto add = [&](guest::Sighting::Kind kind, const auto& answer) {
      facts.push_back({kind, path_inside(folder, entry.name), std::string(as_text(bytes_of(answer)))});
    };
    if (entry.kind == BundleEntry::Kind::kFolder) {
      add(guest::Sighting::Kind::kStatus, guest::HostFileStatus{.mode = S_IFDIR | mode_of(entry)});
      continue;
    }
    if (entry.kind == BundleEntry::Kind::kLink) {
      add(guest::Sighting::Kind::kStatus,
          guest::HostFileStatus{.mode = S_IFLNK | mode_of(entry), .size = size_of(entry)});
      facts.push_back({guest::Sighting::Kind::kLink, path_inside(folder, entry.name), entry.contents});
      continue;
    }
    add(guest::Sighting::Kind::kStatus,
        guest::HostFileStatus{.mode = S_IFREG | mode_of(entry), .size = size_of(entry)});
    if (entry.sent_as) {
      add(guest::Sighting::Kind::kSentAs, *entry.sent_as);
      if (sent.insert(*entry.sent_as).second) {
        facts.push_back({guest::Sighting::Kind::kSentAs, entry.sent_as->name(), path_inside(folder, entry.name)});
      }
      continue;
    }
    StreamHash checksum;
    checksum.add(as_view(entry.contents));
    checksum.add(Bytes(size_of(entry) - entry.contents.size()));
    add(guest::Sighting::Kind::kContents, checksum.value());
  }
  return facts;
}

}  // namespace simclock::cluster
