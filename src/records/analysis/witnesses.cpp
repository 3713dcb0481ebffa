#include "records/analysis/witnesses.h"

#include <fmt/format.h>

#include <numeric>

#include "records/analysis/saved_run.h"

namespace simclock::records {

class Witnesses::Reader final : public RecordVisitor {
 public:
  explicit Reader(Witnesses& witnesses) : witnesses_(witnesses) {}

 private:
  void note(GuestId guest, Instant /*at*/, std::string_view text) override {
    if (const auto end = events::EndNote::parse(text)) {
      witnesses_.ends_.emplace(guest, end->process, end->way);
    } else if (const auto writer = events::WriterNote::parse(text)) {
      writers_[{guest, writer->is_error_stream}] = writer->process;
    }
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream != guest::OutputStream::kStrace) {
      witnesses_.printed_[guest].insert(writers_[{guest, output.stream == guest::OutputStream::kStderr}]);
    }
  }

  Witnesses& witnesses_;
  std::map<std::pair<GuestId, bool>, uint32_t> writers_;
};

Witnesses::Witnesses(const SavedRun& run, const scenario::Scenario& scenario) : scenario_(scenario) {
  Reader reader(*this);
  read_outputs(run, reader);
}

bool Witnesses::has_ended(GuestId guest, uint32_t process, Way way) const {
  return ends_.contains({guest, process, way});
}

// Servers never finish, and need not all have something to say.
std::set<std::string> Witnesses::groups_of_clients(const Heard& heard) const {
  std::set<std::string> groups;
  for (const auto& [guest, processes] : heard) {
    for (const uint32_t process : processes) {
      if (has_ended(guest, process, Way::kFinished) &&
          scenario_.guests[guest].processes.at(process).role == scenario::Process::Role::kRun) {
        groups.insert(scenario_.guests[guest].group);
      }
    }
  }
  return groups;
}

std::optional<std::string> Witnesses::find_missing(const std::vector<GuestId>& guests, const Heard& heard) const {
  using Role = scenario::Process::Role;
  // Releases up to 0.9.0 noted no ends.
  if (ends_.empty()) {
    return std::nullopt;
  }
  std::vector<GuestId> all(guests.empty() ? scenario_.guests.size() : 0);
  std::iota(all.begin(), all.end(), 0);
  const std::set<std::string> clients = groups_of_clients(heard);
  for (const GuestId id : guests.empty() ? all : guests) {
    const scenario::Guest& guest = scenario_.guests[id];
    const std::set<uint32_t> spoke = heard.contains(id) ? heard.at(id) : std::set<uint32_t>{};
    const bool serves = std::ranges::any_of(guest.processes, [](const scenario::Process& process) {
      return process.role == Role::kRun && process.expect.kind == scenario::Expectation::Kind::kRunning;
    });
    const bool is_silent_client =
        spoke.empty() && (guests.empty() || serves ? clients.contains(guest.group) : !clients.empty());
    for (uint32_t index = 0; index < guest.processes.size() && !spoke.contains(events::kUnknownProcess); ++index) {
      const scenario::Process& process = guest.processes[index];
      const bool was_due =
          process.role == Role::kRun || (process.role == Role::kExec && has_ended(id, index, Way::kCut));
      const bool had_to_finish = (process.expect.awaited() && !has_ended(id, index, Way::kStopped)) ||
                                 (is_silent_client && process.expect.kind != scenario::Expectation::Kind::kRunning);
      if (was_due && had_to_finish && !spoke.contains(index) && !has_ended(id, index, Way::kFinished)) {
        return fmt::format("{} on {}", events::name_of(process), guest.name);
      }
    }
  }
  return std::nullopt;
}

}  // namespace simclock::records
