#include "study/run_sizes.h"

#include <algorithm>

#include "cluster/results/results_folder.h"
#include "engine/plan/cost_model.h"

namespace simclock::study {
namespace {

// Runs differ, and hosts look at their room only now and then.
constexpr double kMarginOfEnded = 1.25;
// It would have grown further.
constexpr double kMarginOfCramped = 2;
constexpr uint64_t kLeastEnlargedBytes = 64 << 20;

Room peak_of(const std::filesystem::path& results, double margin) try {
  const cluster::Usage usage = cluster::ResultsFolder(results).usage();
  return {static_cast<uint64_t>(margin * usage.peak_memory_bytes),
          static_cast<uint64_t>(margin * usage.peak_disk_bytes)};
} catch (const std::runtime_error&) {
  return {};  // The table says what is wrong with its folder.
}

}  // namespace

Room& Room::operator+=(const Room& other) {
  memory_bytes += other.memory_bytes;
  disk_bytes += other.disk_bytes;
  return *this;
}

Room& Room::operator-=(const Room& other) {
  memory_bytes -= std::min(memory_bytes, other.memory_bytes);
  disk_bytes -= std::min(disk_bytes, other.disk_bytes);
  return *this;
}

Room most_of(const Room& one, const Room& other) {
  return {std::max(one.memory_bytes, other.memory_bytes), std::max(one.disk_bytes, other.disk_bytes)};
}

Room least_of(const Room& one, const Room& other) {
  return {std::min(one.memory_bytes, other.memory_bytes), std::min(one.disk_bytes, other.disk_bytes)};
}

Room RunSizes::guess_for(uint64_t guests) { return {guests * engine::cost::kAssumedGuestBytes}; }

Room RunSizes::of(const std::filesystem::path& results) const {
  return most_of(most_of(guess_, measured_), enlarged_.contains(results) ? enlarged_.at(results) : Room{});
}

void RunSizes::note_ended(const std::filesystem::path& results) {
  const Room peak = peak_of(results, kMarginOfEnded);
  // A run may be over before its hosts have looked.
  guess_ = peak.memory_bytes > 0 ? Room{} : guess_;
  measured_ = most_of(measured_, peak);
  enlarged_.erase(results);
}

void RunSizes::note_shortage(const std::filesystem::path& results, bool is_of_memory) {
  Room room = of(results);
  uint64_t& lacked = is_of_memory ? room.memory_bytes : room.disk_bytes;
  // No sum of a cluster's hosts can overflow.
  lacked = std::clamp(2 * lacked, kLeastEnlargedBytes, uint64_t{1} << 60);
  enlarged_[results] = room;
  const Room peak = peak_of(results, kMarginOfCramped);
  measured_ =
      most_of(measured_, is_of_memory ? Room{.memory_bytes = peak.memory_bytes} : Room{.disk_bytes = peak.disk_bytes});
}

}  // namespace simclock::study
