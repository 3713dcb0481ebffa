#pragma once

#include <filesystem>
#include <set>

#include "records/analysis/metrics.h"
#include "records/analysis/saved_run.h"
#include "records/store/file_choice.h"
#include "verdict/finding.h"
#include "verdict/hearing.h"

namespace simclock::verdict {

// For a check of the figure that a command has printed.
Finding compare(const Bounds& bounds, long double figure);

// Makes the checks of a run that has ended. A check passes only if it has heard everybody, and has understood
// everything. It fails only if nothing that went unheard could have saved it, and is otherwise inconclusive.
class Judge {
 public:
  // `finished` is as for records::measure, and `measured` is what that gave, if the caller has it.
  Judge(const scenario::Scenario& scenario, const std::filesystem::path& results, std::set<GuestId> finished,
        std::optional<records::Measurements> measured = std::nullopt);

  // Whether the records tell how any process began and ended.
  [[nodiscard]] bool can_hear() const { return hearing_.has_any_career(); }
  // It runs no command, but leaves it pending.
  Finding make(const scenario::Check& check);

 private:
  std::optional<std::string> find_left_out_file(const scenario::Check& check);
  [[nodiscard]] const scenario::Metric& metric_of(const scenario::Check& check) const;
  Finding check_metric(const scenario::Check& check, const std::optional<std::string>& unheard);
  [[nodiscard]] Finding check_assertions(const scenario::Check& check, const std::optional<std::string>& unheard) const;

  const scenario::Scenario& scenario_;
  records::SavedRun run_;
  std::set<GuestId> finished_;
  Hearing hearing_;
  std::optional<records::Measurements> measured_;
  std::optional<std::map<GuestId, records::LeftOut>> left_out_;
};

}  // namespace simclock::verdict
