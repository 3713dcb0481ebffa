#include "cluster/store/setup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/compression.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"
#include "guest/bundle_time.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kKind = "SCSETUP\n";

// The size of the loader's cache shifts the addresses of every library, and so a program's hashes of pointers. Padded,
// it stays the same when unrelated packages are installed.
constexpr size_t kLoaderCacheStep = 1 << 20;

BundleEntry pack(const scenario::BundledFile& file) {
  const fs::file_status status = fs::status(file.source);
  if (fs::is_directory(status)) {
    return {file.name, BundleEntry::Kind::kFolder};
  }
  const bool runnable = (status.permissions() & fs::perms::owner_exec) != fs::perms::none;
  return {file.name, runnable ? BundleEntry::Kind::kProgram : BundleEntry::Kind::kFile, read_file(file.source)};
}

// The host's umask must not show in a guest.
void make_folder(const fs::path& folder) {
  if (!fs::exists(folder)) {
    make_folder(folder.parent_path());
    fs::create_directory(folder);
    fs::permissions(folder, fs::perms{0755});
  }
}

}  // namespace

std::string encode_setup(const Setup& setup) { return seal(kKind, compress(encode(setup))); }

std::optional<Setup> decode_setup(std::string_view file) {
  const auto opened = unseal(kKind, file);
  return opened ? std::optional(decode_stored<Setup>(decompress(opened->payload), opened->format)) : std::nullopt;
}

std::optional<uint64_t> setup_checksum(std::string_view file) {
  const auto opened = unseal(kKind, file);
  return opened ? std::optional(hash64(as_view(opened->payload))) : std::nullopt;
}

std::vector<BundleEntry> pack_bundle(const scenario::Scenario& scenario) {
  std::vector<BundleEntry> bundle;
  for (const scenario::BundledFile& file : scenario.bundle) {
    try {
      bundle.push_back(pack(file));
    } catch (const std::system_error& error) {
      throw InputError(fmt::format("cannot read {}: {}", file.source, error.code().message()));
    }
  }
  if (std::string cache = read_if_there("/etc/ld.so.cache"); !cache.empty()) {
    bundle.push_back({scenario::kBundledLoaderCache, BundleEntry::Kind::kFile, std::move(cache)});
  }
  return bundle;
}

std::vector<fs::path> unpack_bundle(const std::vector<BundleEntry>& bundle, const fs::path& folder) {
  make_folder(folder);
  std::vector<fs::path> made{folder};
  for (const BundleEntry& entry : bundle) {
    const fs::path path = made.emplace_back(path_inside(folder, entry.name));
    if (entry.kind == BundleEntry::Kind::kFolder) {
      make_folder(path);
      continue;
    }
    make_folder(path.parent_path());
    const auto file = FileDescriptor::open(path, O_WRONLY | O_CREAT | O_TRUNC);
    file.write_all(as_view(entry.contents));
    if (entry.name == scenario::kBundledLoaderCache) {
      fs::resize_file(path, (entry.contents.size() / kLoaderCacheStep + 1) * kLoaderCacheStep);
    }
    fchmod(file.get(), entry.kind == BundleEntry::Kind::kProgram ? 0755 : 0644);
  }
  // Each folder comes before what it holds, so a removal either fails this or moves the folder's time again.
  std::ranges::for_each(made, guest::give_bundle_time);
  return made;
}

fs::path path_inside(const fs::path& folder, const std::string& name) {
  const fs::path relative(name);
  if (name.empty() || relative.is_absolute() || name.find('\0') != std::string::npos ||
      std::find(relative.begin(), relative.end(), "..") != relative.end()) {
    throw std::invalid_argument(fmt::format("'{}' is not a name inside {}", name, folder.string()));
  }
  return folder / relative;
}

}  // namespace simclock::cluster
