#include "scenario/network/link_patch.h"

#include <fmt/format.h>

#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

QueueSize parse_queue(std::string_view text) {
  const QueueSize size = parse_queue_size(text);
  // A bare 100 could mean either, and taken as bytes it would quietly drop nearly everything.
  if (size.amount != 0 && size.amount < kEthernetMtu &&
      text.find_first_not_of("0123456789") == std::string_view::npos) {
    throw InputError(fmt::format("write '{0} packets' or '{0}B'", text));
  }
  return size;
}

}  // namespace

LinkSpec LinkPatch::applied_to(LinkSpec spec) const {
  return {bandwidth.value_or(spec.bandwidth), latency.value_or(spec.latency),
          jitter.value_or(spec.jitter),       loss.value_or(spec.loss),
          queue.value_or(spec.queue),         ecn.value_or(spec.ecn),
          down.value_or(spec.down),           spec.route_penalty,
          reorder.value_or(spec.reorder),     reorder_delay.value_or(spec.reorder_delay),
          duplicate.value_or(spec.duplicate)};
}

LinkPatch LinkPatch::overridden_by(const LinkPatch& later) const {
  const auto pick = [&](auto setting) { return later.*setting ? later.*setting : this->*setting; };
  return {pick(&LinkPatch::bandwidth), pick(&LinkPatch::latency), pick(&LinkPatch::jitter),
          pick(&LinkPatch::loss),      pick(&LinkPatch::queue),   pick(&LinkPatch::ecn),
          pick(&LinkPatch::down),      pick(&LinkPatch::reorder), pick(&LinkPatch::reorder_delay),
          pick(&LinkPatch::duplicate)};
}

LinkPatch LinkPatch::for_hop(uint32_t hop, uint32_t hops) const {
  LinkPatch share = *this;
  if (latency) {
    share.latency = *latency / hops + (hop == 0 ? *latency % hops : Duration{});
  }
  if (hop > 0) {
    share.jitter = jitter ? std::optional(Duration{}) : std::nullopt;
    share.loss = loss ? std::optional(0.0) : std::nullopt;
  }
  return share;
}

Duration parse_latency(std::string_view text) {
  const Duration latency = parse_duration(text);
  if (latency > kMaxLatency) {
    throw InputError(fmt::format("{} is longer than a link's limit of {}", text, format_duration(kMaxLatency)));
  }
  return latency;
}

LinkPatch read_link_patch(const Field& field, std::vector<std::string_view> other_keys) {
  other_keys.insert(other_keys.end(), {"bandwidth", "latency", "jitter", "loss", "queue", "ecn"});
  field.allow_keys(other_keys);
  LinkPatch patch;
  field.read("bandwidth", patch.bandwidth, parse_bandwidth);
  field.read("latency", patch.latency, parse_latency);
  field.read("jitter", patch.jitter, parse_latency);
  field.read("loss", patch.loss, parse_probability);
  field.read("queue", patch.queue, parse_queue);
  if (const auto ecn = field.find("ecn")) {
    const bool off = ecn->text() == "off" || ecn->text() == "false";
    patch.ecn.emplace(off ? std::nullopt : std::optional(ecn->as(parse_queue)));
  }
  if (const auto down = field.find("down")) {
    patch.down = down->boolean();
  }
  return patch;
}

LinkPatch read_access_patch(const Field& field, std::vector<std::string_view> other_keys) {
  other_keys.insert(other_keys.end(), {"upload", "reorder", "reorder_delay", "duplicate"});
  LinkPatch patch = read_link_patch(field, other_keys);
  field.read("reorder", patch.reorder, parse_probability);
  field.read("reorder_delay", patch.reorder_delay, parse_latency);
  field.read("duplicate", patch.duplicate, parse_probability);
  return patch;
}

LinkPatch read_link_patch_of(const Field& parent, std::string_view key) {
  const auto field = parent.find(key);
  return field ? read_link_patch(*field) : LinkPatch{};
}

}  // namespace simclock::scenario
