#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <set>
#include <string>
#include <vector>

namespace simclock::records {

enum class Check : uint8_t { kWhole, kFates, kOrder, kNotEarly, kNotLate, kClocks, kSummary, kGuestFolders };
inline constexpr size_t kCheckCount = 8;

struct Finding {
  std::string_view claim;
  std::string_view not_checked;  // Why not; empty if it was checked.
  uint64_t problems = 0;
  std::set<std::string> examples;
};

// Gathers what is wrong, from any thread.
class Findings {
 public:
  Findings();

  void fail(Check check, std::string problem);
  void skip(Check check, std::string_view why) { findings_[static_cast<size_t>(check)].not_checked = why; }
  [[nodiscard]] std::vector<Finding> list() const { return {findings_.begin(), findings_.end()}; }

 private:
  std::mutex mutex_;
  std::array<Finding, kCheckCount> findings_;
};

}  // namespace simclock::records
