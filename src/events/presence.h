#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "events/decisions.h"
#include "scenario/limits.h"

namespace simclock::events {

// Docker resolves a service's names only while it runs. A service notes each time that it comes or goes, and each such
// change is a topic of its own, so that a guest that lags or is replayed still finds the news of its own instant.
class Presence {
 public:
  explicit Presence(const scenario::Scenario& scenario);

  // A service that waits for nothing is known from the start, and need not wait for the news to spread.
  static bool is_listed_at_first(const scenario::Guest& guest);
  // For each service.
  [[nodiscard]] uint32_t most_changes() const { return scenario::kMaxChangesOfServices / services_; }
  // Changes count from 0.
  static std::string note_of(uint32_t change);
  [[nodiscard]] std::optional<Topic> topic_of(GuestId guest, std::string_view note) const;
  [[nodiscard]] std::optional<Topic> topic_of(GuestId guest, uint32_t change) const;
  [[nodiscard]] Topic end_of_topics() const { return first_topic_ + scenario::kMaxChangesOfServices; }

  // The topics that tell when a waiting service starts. `is_listed` needs their news too.
  [[nodiscard]] std::span<const Topic> awaited_by(GuestId guest) const;

  [[nodiscard]] bool has_services() const { return services_ > 0; }
  // Any other kind of guest always is.
  [[nodiscard]] bool is_listed(GuestId guest, Instant at, std::span<const Sighting> news) const;

 private:
  struct Release {
    std::vector<Topic> signs;
    Duration delay;
  };
  struct Service {
    uint32_t number;
    bool is_listed_at_first;
    std::optional<Release> release;  // If that is all that its start waits for.
    std::vector<Instant> returns;    // When events at set times start it again, in order.
  };

  static std::optional<Release> release_of(const scenario::Guest& guest, const scenario::Scenario& scenario);
  // All know of a release or of such an event as it comes, so it stands in for the news of the start until that has
  // spread. Otherwise services that start together could not resolve each other.
  [[nodiscard]] bool has_just_returned(const Service& service, Instant at) const;
  [[nodiscard]] bool is_just_released(const Service& service, Instant at, std::span<const Sighting> news) const;

  Topic first_topic_;
  std::vector<std::optional<Service>> by_guest_;
  uint32_t services_ = 0;
  Duration time_to_spread_;
};

}  // namespace simclock::events
