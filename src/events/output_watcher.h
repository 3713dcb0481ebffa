#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "events/decisions.h"

namespace re2 {
class RE2;
}

namespace simclock::events {

// What the watches have made of one guest's output so far.
struct WatchedOutput {
  std::array<uint64_t, 2> strands{};                          // The present ones of standard output and error.
  std::array<std::map<uint64_t, std::string>, 2> open_lines;  // By strand.
  std::map<Topic, Sighting> news;
  SIMCLOCK_FIELDS(strands, open_lines, news)
};

// Turns what guests print, and what their inits note, into news. A line counts from the write that ends it.
// Workers use it as the run goes, and readers of the records again afterwards.
class OutputWatcher {
 public:
  using Post = std::function<void(Topic, Sighting)>;

  // `decisions` must know each cue that has fallen by the time of the output. If `only` is not empty, no other
  // guests are watched.
  OutputWatcher(const scenario::Scenario& scenario, const Decisions& decisions, Post post,
                std::span<const GuestId> only = {});
  ~OutputWatcher();

  [[nodiscard]] bool watches(GuestId guest) const { return watches_of_.contains(guest); }
  void read(GuestId guest, Instant at, bool is_error_stream, ByteView text, WatchedOutput& so_far) const;
  void read_note(GuestId guest, Instant at, std::string_view note, WatchedOutput& so_far) const;
  void post(Topic topic, Sighting sighting, WatchedOutput& so_far) const;

 private:
  struct Watch {
    const re2::RE2* pattern = nullptr;
    std::vector<PickId> picks;
    std::optional<scenario::SignId> sign;
  };

  void read_line(GuestId guest, Instant at, const std::string& line, WatchedOutput& so_far) const;
  // The first pick that a line of this instant counts for, or the sign if the guest has yet to give it.
  [[nodiscard]] std::optional<Topic> topic_of(const Watch& watch, Instant at, const WatchedOutput& so_far) const;

  const scenario::Scenario& scenario_;
  const Decisions& decisions_;
  Post post_;
  std::map<std::string, std::unique_ptr<re2::RE2>> patterns_;
  std::map<uint32_t, Watch> watches_;
  std::unordered_map<GuestId, std::vector<const Watch*>> watches_of_;
  std::map<std::pair<GuestId, std::string_view>, scenario::SignId> signs_by_note_;
};

}  // namespace simclock::events
