#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "blocks/pack_file.h"

namespace simclock::cluster {

// Which of a host's packs of blocks for one run are likely to have a given pack's blocks. It goes by a sample of their
// sums. Any thread may use it, and packs may come and go meanwhile.
class KnownPacks {
 public:
  explicit KnownPacks(std::filesystem::path run_folder) : folder_(std::move(run_folder)) {}

  // The next call of the others then looks at the folder again.
  void expect_changes();

  [[nodiscard]] bool has_any();
  // Those that have most come first.
  [[nodiscard]] std::vector<std::filesystem::path> like(const blocks::PackFile& pack);

 private:
  struct Pack {
    std::filesystem::path path;
    std::vector<uint64_t> samples;
    bool is_seen = true;
  };
  // The inode and the length. A pack has several names, and may lose any.
  using Identity = std::pair<uint64_t, uint64_t>;

  void look();
  void note(const std::filesystem::path& file);

  std::filesystem::path folder_;
  std::mutex mutex_;
  bool has_looked_ = false;
  std::map<Identity, Pack> packs_;
  std::unordered_multimap<uint64_t, const Pack*> by_sample_;
};

}  // namespace simclock::cluster
