#pragma once

#include <filesystem>
#include <set>

#include "records/analysis/metrics.h"
#include "records/analysis/saved_run.h"
#include "records/store/file_choice.h"
#include "verdict/finding.h"
#include "verdict/hearing.h"

namespace simclock::verdict {

// Makes the checks of a run that has ended. A check passes only if it has heard everybody, and has understood
// everything. It fails only if nothing that went unheard could have saved it, and is otherwise inconclusive.
class Judge {
 public:
  // `finished` is as for records::measure, and `undone` has the guests that warned of events::kUndoneAtTheEnd.
  Judge(const scenario::Scenario& scenario, const std::filesystem::path& results, std::set<GuestId> finished,
        std::set<GuestId> undone);

  // It runs no command, but leaves it pending.
  Finding make(const scenario::Check& check);

 private:
  [[nodiscard]] std::optional<std::string> find_undone(const scenario::Cast& cast) const;
  std::optional<std::string> find_left_out_file(const scenario::Check& check);
  Finding check_metric(const scenario::Check& check, const std::optional<std::string>& unheard);
  [[nodiscard]] Finding check_assertions(const scenario::Check& check, const std::optional<std::string>& unheard) const;

  const scenario::Scenario& scenario_;
  records::SavedRun run_;
  std::set<GuestId> finished_;
  std::set<GuestId> undone_;
  Hearing hearing_;
  std::optional<records::Measurements> measured_;
  std::optional<std::map<GuestId, records::LeftOut>> left_out_;
};

}  // namespace simclock::verdict
