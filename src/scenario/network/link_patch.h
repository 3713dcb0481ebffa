#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Those of a link's settings that one place in the scenario gives.
struct LinkPatch {
  std::optional<Bandwidth> bandwidth;
  std::optional<Duration> latency;
  std::optional<Duration> jitter;
  std::optional<double> loss;
  std::optional<QueueSize> queue;
  std::optional<std::optional<QueueSize>> ecn;  // The inner one is empty for `ecn: off`.
  std::optional<bool> down;
  std::optional<double> reorder;
  std::optional<Duration> reorder_delay;
  std::optional<double> duplicate;

  bool operator==(const LinkPatch&) const = default;
  [[nodiscard]] LinkSpec applied_to(LinkSpec spec) const;
  [[nodiscard]] LinkPatch overridden_by(const LinkPatch& later) const;
  // One hop's share, where the settings describe a whole path.
  [[nodiscard]] LinkPatch for_hop(uint32_t hop, uint32_t hops) const;
};

// Refuses every key but a link's settings and `other_keys`.
LinkPatch read_link_patch(const Field& field, std::vector<std::string_view> other_keys = {});

// The same for a guest's link, which has more settings. The caller reads `upload`.
LinkPatch read_access_patch(const Field& field, std::vector<std::string_view> other_keys = {});

// The patch under `key`, or an empty one.
LinkPatch read_link_patch_of(const Field& parent, std::string_view key);

// A latency or jitter, within its limit. Throws InputError.
Duration parse_latency(std::string_view text);

}  // namespace simclock::scenario
