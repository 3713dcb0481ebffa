#include "scenario/events/link_timeline.h"

#include <algorithm>
#include <map>

namespace simclock::scenario {
namespace {

// One direction's state as time goes on.
class LinkState {
 public:
  void begin(const LinkFault& fault) {
    if (fault.until != kNever) {
      temporary_.push_back(fault);
      return;
    }
    lasting_ = lasting_.overridden_by(fault.settings);
    for (LinkFault& earlier : temporary_) {
      earlier.settings = earlier.settings.overridden_by(fault.settings);
    }
  }

  LinkPatch advance_to(Instant now) {
    std::erase_if(temporary_, [&](const LinkFault& fault) { return fault.until <= now; });
    LinkPatch settings = lasting_;
    for (const LinkFault& fault : temporary_) {
      settings = settings.overridden_by(fault.settings);
    }
    return settings;
  }

 private:
  LinkPatch lasting_;
  std::vector<LinkFault> temporary_;
};

}  // namespace

void apply_link_faults(const std::vector<LinkFault>& faults, Topology& topology) {
  // Every instant at which a link changes, with the faults that begin then.
  std::map<std::pair<Instant, LinkId>, std::vector<const LinkFault*>> moments;
  for (const LinkFault& fault : faults) {
    moments[{fault.from, fault.link}].push_back(&fault);
    if (fault.until != kNever) {
      moments[{fault.until, fault.link}];
    }
  }
  Network& network = topology.network();
  std::map<LinkId, std::array<LinkState, 2>> states;
  for (const auto& [moment, beginning] : moments) {
    const auto [now, link] = moment;
    std::array<LinkSpec, 2> specs;
    for (uint32_t direction = 0; direction < 2; ++direction) {
      LinkState& state = states[link][direction];
      for (const LinkFault* fault : beginning) {
        if (fault->directions[direction]) {
          state.begin(*fault);
        }
      }
      specs[direction] = state.advance_to(now).applied_to(network.spec_towards(network.links[link].spec, direction));
    }
    network.changes.push_back({now, link, topology.add_spec(specs[0], specs[1])});
  }
}

}  // namespace simclock::scenario
