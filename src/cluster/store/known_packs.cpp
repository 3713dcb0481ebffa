#include "cluster/store/known_packs.h"

#include "base/disk_wait.h"
#include "cluster/store/disk.h"
#include "cluster/store/file_store.h"

namespace simclock::cluster {
namespace {

// The sample then takes a 4,000th of the packs' bytes.
constexpr uint64_t kBlocksForASample = 64;

std::vector<uint64_t> samples_of(const blocks::PackFile& pack) {
  std::vector<uint64_t> samples;
  for (const blocks::Listed& listed : pack.table()) {
    if (listed.sum != 0 && listed.sum % kBlocksForASample == 0) {
      samples.push_back(listed.sum);
    }
  }
  return samples;
}

}  // namespace

void KnownPacks::expect_changes() {
  const std::scoped_lock lock(mutex_);
  has_looked_ = false;
}

void KnownPacks::note(const std::filesystem::path& file) try {
  const auto stamp = stamp_of(file);
  if (!stamp || file.has_extension()) {
    return;
  }
  const auto [entry, is_new] = packs_.try_emplace({stamp->inode, stamp->size});
  Pack& pack = entry->second;
  pack.path = pack.is_seen && !is_new ? pack.path : file;
  pack.is_seen = true;
  if (is_new) {
    const DiskWait waiting(file);
    pack.samples = samples_of(blocks::PackFile(file));
    std::ranges::for_each(pack.samples, [&](uint64_t sum) { by_sample_.emplace(sum, &pack); });
  }
} catch (const std::runtime_error&) {
  // It holds memory, is being written, or has gone.
}

void KnownPacks::look() {
  if (std::exchange(has_looked_, true)) {
    return;
  }
  std::ranges::for_each(packs_, [](auto& each) { each.second.is_seen = false; });
  // A name in scratch/ is the likeliest to go.
  for (const char* top : {kFilesFolder, kCheckpointsFolder, kScratchFolder}) {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator file(folder_ / top, error); !error && file != end(file);
         file.increment(error)) {
      note(file->path());
    }
  }
  std::erase_if(packs_, [this](const auto& each) {
    const Pack& pack = each.second;
    for (const uint64_t sum : std::span(pack.samples).first(pack.is_seen ? 0 : pack.samples.size())) {
      const auto [first, last] = by_sample_.equal_range(sum);
      by_sample_.erase(std::find_if(first, last, [&](const auto& sample) { return sample.second == &pack; }));
    }
    return !pack.is_seen;
  });
}

bool KnownPacks::has_any() {
  const std::scoped_lock lock(mutex_);
  look();
  return !by_sample_.empty();
}

std::vector<std::filesystem::path> KnownPacks::like(const blocks::PackFile& pack) {
  const std::scoped_lock lock(mutex_);
  look();
  std::map<std::filesystem::path, size_t> shared;
  for (const uint64_t sum : samples_of(pack)) {
    const auto [first, last] = by_sample_.equal_range(sum);
    std::for_each(first, last, [&](const auto& sample) { ++shared[sample.second->path]; });
  }
  std::vector<std::filesystem::path> paths;
  std::ranges::for_each(shared, [&](const auto& each) { paths.push_back(each.first); });
  std::ranges::stable_sort(paths, std::greater{}, [&](const std::filesystem::path& path) { return shared.at(path); });
  return paths;
}

}  // namespace simclock::cluster
