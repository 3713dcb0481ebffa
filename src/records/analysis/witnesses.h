#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/packet.h"
#include "events/decisions.h"
#include "events/process_notes.h"

namespace simclock::scenario {
struct Scenario;
}

namespace simclock::records {

struct SavedRun;

// The scenario's processes that have given a check something to judge, by guest, and when each last did.
using Heard = std::map<GuestId, std::map<uint32_t, Instant>>;

// A check must have heard from its clients, or have seen them run to their end. This knows who they are, and how each
// ended. See journal/decisions/verdict/who-is-a-witness.md.
class Witnesses {
 public:
  Witnesses(const SavedRun& run, const scenario::Scenario& scenario);

  // Whether a sound process may have nothing to say, as for a count of complaints.
  enum class Silence : bool { kSaysNothing, kIsAnAnswer };

  // For people: one of those guests' processes that may still have had something to say. No guests means all.
  [[nodiscard]] std::optional<std::string> find_missing(const std::vector<GuestId>& guests, const Heard& heard,
                                                        Silence silence) const;
  // The same for a client that never exited, and whose output breaks off where its buffer was full.
  [[nodiscard]] std::optional<std::string> find_unflushed(const std::vector<GuestId>& guests, const Heard& heard,
                                                          Silence silence) const;
  // As those of 0.11.0 and 0.12.0 do, so that some of their servers would be taken for clients.
  [[nodiscard]] bool lack_notes_of_deeds() const { return notes_beginnings_ && !notes_deeds_; }
  // The first files that each of the guest's processes wrote, by their paths at the time. Nothing if that was not
  // noted.
  using Writings = std::map<uint32_t, std::vector<std::string>>;
  [[nodiscard]] std::optional<Writings> writings_of(GuestId guest) const;
  // A command may judge what any boot has printed, so this gives no times.
  [[nodiscard]] const Heard& all_that_printed() const { return printed_; }

 private:
  using Stage = events::StageNote::Stage;
  class Reader;
  class Hearing;
  // A process's last.
  struct Life {
    Stage stage;
    std::optional<Instant> begun_at{};
    bool is_halted = false;
    bool is_detached = false;  // Its stage is then that of what it left running.
    bool failed_before_a_kill = false;
    uint32_t failures_in_a_row = 0;
    Duration shortest_until_failure = kForever;
  };

  [[nodiscard]] bool has_reported(const Heard& heard, GuestId guest, uint32_t process) const;
  [[nodiscard]] bool has_served(GuestId guest, uint32_t process) const;
  [[nodiscard]] bool is_due(GuestId guest, uint32_t process) const;

  const SavedRun& run_;
  const scenario::Scenario& scenario_;
  std::map<std::pair<GuestId, uint32_t>, Life> lives_;  // Of those that have begun, or were kept from that.
  bool notes_beginnings_ = false;
  bool notes_deeds_ = false;
  std::map<GuestId, std::set<std::string>> served_ports_;
  std::map<GuestId, std::map<std::string, std::set<uint32_t>>> listeners_;  // By port.
  std::map<GuestId, Writings> writings_;
  std::set<GuestId> paused_;                                   // At the end.
  std::set<std::tuple<GuestId, uint32_t, bool>> amid_buffer_;  // With whether that is on the error stream.
  std::set<std::pair<GuestId, uint32_t>> lost_a_buffer_;       // In an earlier life.
  Heard printed_;
  mutable std::optional<events::Decisions> decisions_;  // They take another pass over the output.
};

}  // namespace simclock::records
