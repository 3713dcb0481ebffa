#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/packet.h"
#include "events/process_notes.h"

namespace simclock::scenario {
struct Scenario;
}

namespace simclock::records {

struct SavedRun;

// The scenario's processes that have given a check something to judge, by guest.
using Heard = std::map<GuestId, std::set<uint32_t>>;

// A process's silence tells a check something only if it ran to its end. This knows which did.
class Witnesses {
 public:
  Witnesses(const SavedRun& run, const scenario::Scenario& scenario);

  // For people: one of those guests' processes that may still have had something to say. No guests means all.
  [[nodiscard]] std::optional<std::string> find_missing(const std::vector<GuestId>& guests, const Heard& heard) const;
  [[nodiscard]] const Heard& all_that_printed() const { return printed_; }

 private:
  using Way = events::EndNote::Way;
  class Reader;

  [[nodiscard]] bool has_ended(GuestId guest, uint32_t process, Way way) const;
  [[nodiscard]] std::set<std::string> groups_of_clients(const Heard& heard) const;

  const scenario::Scenario& scenario_;
  std::set<std::tuple<GuestId, uint32_t, Way>> ends_;
  Heard printed_;
};

}  // namespace simclock::records
