#include "scenario/events/link_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/serialize.h"
#include "scenario/limits.h"

namespace simclock::scenario {
namespace {

// What happens to one link at one moment.
struct Step {
  std::vector<const LinkFault*> beginning;
  std::vector<const LinkFault*> ending;
};
using Steps = std::map<Duration, std::map<LinkId, Step>>;

void add_steps(const LinkFault& fault, Steps& steps) {
  steps[fault.from.offset][fault.link].beginning.push_back(&fault);
  if (fault.length != kForever) {
    steps[fault.from.offset + fault.length][fault.link].ending.push_back(&fault);
  }
}

// The faults that hold on one link.
class LinkState {
 public:
  void take(const Step& step) {
    for (size_t index = 0; index < directions_.size(); ++index) {
      for (const LinkFault* fault : step.beginning) {
        if (fault->end == index) {
          routers_[index].begin(*fault);
        } else if (!fault->end && fault->directions[index]) {
          directions_[index].begin(*fault);
        }
      }
      for (Layers* layers : {&directions_[index], &routers_[index]}) {
        std::erase_if(layers->temporary,
                      [&](const auto& fault) { return std::ranges::count(step.ending, fault.first) > 0; });
      }
    }
  }

  [[nodiscard]] std::array<LinkSpec, 2> specs(LinkId link, const Network& network) const {
    const auto towards = [&](uint32_t direction) {
      LinkSpec spec =
          directions_[direction].settings().applied_to(network.spec_towards(network.links[link].spec, direction));
      spec.down |= routers_[0].settings().down == true || routers_[1].settings().down == true;
      return spec;
    };
    return {towards(0), towards(1)};
  }

  bool operator==(const LinkState&) const = default;

 private:
  struct Layers {
    LinkPatch lasting;
    std::vector<std::pair<const LinkFault*, LinkPatch>> temporary;

    void begin(const LinkFault& fault) {
      if (fault.length != kForever) {
        temporary.emplace_back(&fault, fault.settings);
        return;
      }
      lasting = lasting.overridden_by(fault.settings);
      for (auto& [earlier, patch] : temporary) {
        patch = patch.overridden_by(fault.settings);
      }
    }

    [[nodiscard]] LinkPatch settings() const {
      LinkPatch all = lasting;
      for (const auto& [fault, patch] : temporary) {
        all = all.overridden_by(patch);
      }
      return all;
    }

    bool operator==(const Layers&) const = default;
  };

  std::array<Layers, 2> directions_;
  std::array<Layers, 2> routers_;
};

// Takes the tracks' steps in every order, breadth first.
class CuedLinkExplorer {
 public:
  CuedLinkExplorer(const std::set<LinkId>& links, const std::map<CueId, Steps>& tracks, Topology& topology)
      : topology_(topology), out_(topology.network().cued_links) {
    out_.links.assign(links.begin(), links.end());
    for (const auto& [cue, steps] : tracks) {
      out_.tracks.push_back({cue});
      steps_.emplace_back();
      for (const auto& [offset, step] : steps) {
        out_.tracks.back().steps.push_back(offset);
        steps_.back().push_back(&step);
      }
    }
  }

  void explore() {
    number({std::vector<size_t>(steps_.size()), std::vector<LinkState>(out_.links.size())});
    for (uint32_t state = 0; state < nodes_.size(); ++state) {
      for (size_t track = 0; track < steps_.size(); ++track) {
        const bool has_ended = nodes_[state].positions[track] == steps_[track].size();
        const uint32_t next = has_ended ? state : number(after_step(nodes_[state], track));
        out_.states[state].next.push_back(next);
      }
    }
    for (const auto& [link, spec] : possible_) {
      topology_.network().changes.push_back({kNever, link, spec});
    }
  }

 private:
  struct Node {
    std::vector<size_t> positions;  // By track.
    std::vector<LinkState> links;
  };

  [[nodiscard]] Node after_step(Node node, size_t track) const {
    for (const auto& [link, step] : *steps_[track][node.positions[track]++]) {
      node.links[std::ranges::lower_bound(out_.links, link) - out_.links.begin()].take(step);
    }
    return node;
  }

  // Equal settings get one number, or a step would seem to change links that it does not touch.
  uint32_t number(const std::array<LinkSpec, 2>& specs) {
    const auto [known, is_new] = spec_numbers_.try_emplace(encode(specs));
    return is_new ? known->second = topology_.add_spec(specs[0], specs[1]) : known->second;
  }

  uint32_t number(Node node) {
    std::vector<uint32_t>& alike = by_positions_[node.positions];
    const auto same = std::ranges::find_if(alike, [&](uint32_t state) { return nodes_[state].links == node.links; });
    if (same != alike.end()) {
      return *same;
    }
    CuedLinks::State& state = out_.states.emplace_back();
    std::vector<Duration> costs;
    for (size_t place = 0; place < out_.links.size(); ++place) {
      state.specs.push_back(number(node.links[place].specs(out_.links[place], topology_.network())));
      possible_.emplace(out_.links[place], state.specs.back());
      const LinkSpec& spec = topology_.network().specs[state.specs.back()];
      costs.push_back(spec.down ? kForever : spec.route_cost());
    }
    routings_.insert(std::move(costs));
    if (out_.states.size() * (out_.links.size() + steps_.size()) > kMaxCuedLinkWork ||
        routings_.size() > kMaxCuedRoutings || alike.size() > kMaxCuedRoutings) {
      throw InputError(
          "the link events with 'when' could combine in too many ways, since their conditions may come in any order; "
          "let more of them share one 'when', with different delays");
    }
    alike.push_back(nodes_.size());
    nodes_.push_back(std::move(node));
    return alike.back();
  }

  Topology& topology_;
  CuedLinks& out_;
  std::vector<std::vector<const std::map<LinkId, Step>*>> steps_;  // By track.
  std::vector<Node> nodes_;
  std::map<std::vector<size_t>, std::vector<uint32_t>> by_positions_;
  std::map<std::string, uint32_t> spec_numbers_;
  std::set<std::pair<LinkId, uint32_t>> possible_;
  std::set<std::vector<Duration>> routings_;
};

}  // namespace

void apply_link_faults(const std::vector<LinkFault>& faults, Topology& topology) {
  std::set<LinkId> cued_links;
  for (const LinkFault& fault : faults) {
    if (fault.from.cue != kNoCue) {
      cued_links.insert(fault.link);
    }
  }
  Steps fixed;
  std::map<CueId, Steps> tracks;
  for (const LinkFault& fault : faults) {
    add_steps(fault, cued_links.contains(fault.link) ? tracks[fault.from.cue] : fixed);
  }
  std::map<LinkId, LinkState> states;
  for (const auto& [offset, steps] : fixed) {
    for (const auto& [link, step] : steps) {
      states[link].take(step);
      const auto [forward, back] = states[link].specs(link, topology.network());
      const uint32_t spec = topology.add_spec(forward, back);
      topology.network().changes.push_back({kStart + offset, link, spec});
    }
  }
  if (!cued_links.empty()) {
    CuedLinkExplorer(cued_links, tracks, topology).explore();
  }
}

}  // namespace simclock::scenario
