#include "scenario/network/background_loads.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "base/error.h"
#include "scenario/limits.h"
#include "scenario/network/background_spacing.h"

namespace simclock::scenario {
namespace {

using Step = BackgroundFlow::Step;

// Bits a second, or shares of them, by port.
using ByPort = std::map<uint32_t, double>;
// With the time that a change of the rate takes to get there.
using ByApproach = std::map<std::pair<const Approach*, Duration>, int64_t>;
using RateChanges = std::map<Instant, int64_t>;

constexpr uint32_t kNone = BackgroundLoad::kStartsHere;

class Spreader {
 public:
  explicit Spreader(Network& network) : network_(network), speeds_(network), at_router_(network.routers.size()) {}

  // The ports that may ever pass on less than they are offered, to a further link.
  std::set<uint32_t> find_narrow_ports(std::span<const BackgroundFlow> flows) {
    ByPort most;
    std::set<uint32_t> feeders;
    for (const BackgroundFlow& flow : flows) {
      offer(flow, {}, most);
      for (const Step& step : flow.steps) {
        if (step.to != flow.steps.back().to) {
          feeders.insert(step.port);
        }
      }
    }
    std::set<uint32_t> narrow;
    const auto consider = [&](uint32_t port, uint32_t spec) {
      if (feeders.contains(port) && share_through(network_.spec_towards(spec, port), most[port]) < 1) {
        narrow.insert(port);
      }
    };
    for (const uint32_t port : feeders) {
      consider(port, network_.links[port / 2].spec);
    }
    for (const LinkChange& change : network_.changes) {
      consider(2 * change.link, change.spec);
      consider(2 * change.link + 1, change.spec);
    }
    return narrow;
  }

  void find_crowded_ports(std::span<const BackgroundFlow> flows) {
    constexpr size_t kMostApproaches = 64;
    std::map<uint32_t, std::set<Approach>> by_port;
    for (const BackgroundFlow& flow : flows) {
      for_each_approach(flow, {}, [&](Approach approach, Duration /*delay*/, int64_t /*rate*/) {
        if (std::set<Approach>& known = by_port[approach.port]; known.size() <= kMostApproaches) {
          known.insert(std::move(approach));
        }
      });
    }
    for (const auto& [port, approaches] : by_port) {
      if (approaches.size() > kMostApproaches) {
        crowded_ports_.insert(port);
      }
    }
    steps_ = 0;
  }

  // For a flow that nothing holds back.
  void add_whole(const BackgroundFlow& flow) {
    ByApproach rates;
    trace(flow, {}, rates);
    change(flow.from, rates, 1);
    change(flow.until, rates, -1);
  }

  // For flows that share narrow ports: anew whenever one begins or ends, or such a port changes.
  void add_together(const std::vector<const BackgroundFlow*>& flows, const std::set<uint32_t>& narrow) {
    std::map<Instant, Moment> moments;
    for (const BackgroundFlow* flow : flows) {
      moments[flow->from].beginning.push_back(flow);
      moments[flow->until];
    }
    for (const LinkChange& change : network_.changes) {
      if (narrow.contains(2 * change.link) || narrow.contains(2 * change.link + 1)) {
        moments[change.at].changes.push_back(&change);
      }
    }
    moments.erase(kNever);
    std::vector<const BackgroundFlow*> flowing;
    ByApproach rates;
    for (const auto& [now, moment] : moments) {
      std::erase_if(flowing, [until = now](const BackgroundFlow* flow) { return flow->until <= until; });
      flowing.insert(flowing.end(), moment.beginning.begin(), moment.beginning.end());
      for (const LinkChange* change : moment.changes) {
        changed_specs_[change->link] = change->spec;
      }
      change(now, std::exchange(rates, {}), -1);
      const ByPort through = settle(flowing);
      for (const BackgroundFlow* flow : flowing) {
        trace(*flow, through, rates);
      }
      change(now, rates, 1);
    }
  }

  // The loads up to an instant come out the same whatever events follow it, as runs from a saved state need.
  void finish() {
    for (const auto& [approach, changes] : changes_) {
      int64_t rate = 0;
      for (auto each = changes.begin(); each != changes.end(); ++each) {
        rate += each->second;
        const Instant until = std::next(each) == changes.end() ? kNever : std::next(each)->first;
        network_.background.push_back(
            {approach.port, each->first, until, {static_cast<uint64_t>(rate)}, approach.came_from, approach.spacers});
      }
    }
  }

 private:
  struct Moment {
    std::vector<const BackgroundFlow*> beginning;
    std::vector<const LinkChange*> changes;
  };

  static double share_through(const LinkSpec& link, double offered) {
    const auto bandwidth = static_cast<double>(link.bandwidth.bits_per_second);
    return link.down ? 0 : (1 - link.loss) * bandwidth / std::max(bandwidth, offered);
  }

  void count_steps(size_t steps) {
    constexpr size_t kMostSteps = 300'000'000;
    if ((steps_ += steps) > kMostSteps) {
      throw InputError("too many entries overlap at a bottleneck; join some into one with the sum of their rates");
    }
  }

  static double share_in(const ByPort& through, uint32_t port) {
    const auto share = through.find(port);
    return share == through.end() ? 1 : share->second;
  }

  // `through` is the share of what each port is offered that it passes on; all of it, for a port that is left out.
  void offer(const BackgroundFlow& flow, const ByPort& through, ByPort& offered) {
    count_steps(flow.steps.size());
    for (const Step& step : flow.steps) {
      at_router_[step.to] = 0;
    }
    at_router_[flow.steps.front().from] = static_cast<double>(flow.rate.bits_per_second);
    for (const Step& step : flow.steps) {
      const double rate = at_router_[step.from] * step.share;
      offered[step.port] += rate;
      at_router_[step.to] += rate * share_in(through, step.port);
    }
  }

  // The same in whole bits, and by the links that bring them.
  void for_each_approach(const BackgroundFlow& flow, const ByPort& through, auto visit) {
    std::map<RouterId, ByPort> brought;
    brought[flow.steps.front().from][kNone] = static_cast<double>(flow.rate.bits_per_second);
    Ways ways(network_, speeds_);
    int64_t approaches = 0;
    for (const Step& step : flow.steps) {
      count_steps(brought[step.from].size());
      for (const auto& [came_from, rate] : brought[step.from]) {
        visit(ways.approach(step, came_from), ways.time_to(step.from), std::llround(rate * step.share));
        brought[step.to][step.port] += rate * step.share * share_in(through, step.port);
      }
      ways.take(step);
      check_background_size(approaches += std::ssize(brought[step.from]));
    }
  }

  void trace(const BackgroundFlow& flow, const ByPort& through, ByApproach& rates) {
    for_each_approach(flow, through, [&](Approach approach, Duration delay, int64_t rate) {
      if (crowded_ports_.contains(approach.port)) {
        approach.spacers.clear();
      }
      rates[{&changes_.try_emplace(std::move(approach)).first->first, delay}] += rate;
    });
    check_background_size(std::ssize(rates));
  }

  // Gives the shares that get through.
  // Each round gets one more bottleneck in a row right. Flows in a ring hold each other back without end, so later
  // rounds go only half way, lest they swing.
  ByPort settle(const std::vector<const BackgroundFlow*>& flows) {
    constexpr int kWholeRounds = 8;
    constexpr int kMostRounds = 200;
    constexpr double kSettled = 1e-12;
    ByPort through;
    for (int round = 0;; ++round) {
      ByPort offered;
      for (const BackgroundFlow* flow : flows) {
        offer(*flow, through, offered);
      }
      double moved = 0;
      for (const auto& [port, rate] : offered) {
        const auto changed = changed_specs_.find(port / 2);
        const uint32_t spec = changed == changed_specs_.end() ? network_.links[port / 2].spec : changed->second;
        const double due = share_through(network_.spec_towards(spec, port), rate);
        double& share = through.try_emplace(port, 1).first->second;
        moved = std::max(moved, std::abs(due - share));
        share = round < kWholeRounds ? due : (share + due) / 2;
      }
      if (moved < kSettled || round == kMostRounds) {
        return through;
      }
    }
  }

  void change(Instant at, const ByApproach& rates, int sign) {
    for (const auto& [where, rate] : at == kNever ? ByApproach{} : rates) {
      const auto& [approach, delay] = where;
      // What flows from the start has always flowed.
      add_change(changes_.at(*approach), at == kStart ? at : at + delay, sign * rate);
    }
  }

  void add_change(RateChanges& changes, Instant at, int64_t by) {
    loads_ -= std::ssize(changes);
    if ((changes[at] += by) == 0) {
      changes.erase(at);
    }
    check_background_size(loads_ += std::ssize(changes));
  }

  Network& network_;
  PortSpeeds speeds_;
  std::set<uint32_t> crowded_ports_;  // So many streams mingle there that only the last link spaces them.
  std::vector<double> at_router_;     // Of one flow.
  std::map<LinkId, uint32_t> changed_specs_;
  std::map<Approach, RateChanges> changes_;
  int64_t loads_ = 0;
  size_t steps_ = 0;
};

}  // namespace

void add_background_loads(std::span<const BackgroundFlow> flows, Network& network) {
  Spreader spreader(network);
  spreader.find_crowded_ports(flows);
  const std::set<uint32_t> narrow = spreader.find_narrow_ports(flows);
  for (const LinkId link : network.cued_links.links) {
    if (narrow.contains(2 * link) || narrow.contains(2 * link + 1)) {
      throw InputError(fmt::format(
          "an event with 'when' changes the link from {} to {}, which may hold back this traffic on its way to further "
          "links; their loads must be known before the run, so give that event an 'at'",
          network.routers[network.links[link].a], network.routers[network.links[link].b]));
    }
  }
  std::vector<const BackgroundFlow*> held_back;
  for (const BackgroundFlow& flow : flows) {
    if (std::ranges::any_of(flow.steps, [&](const Step& step) { return narrow.contains(step.port); })) {
      held_back.push_back(&flow);
    } else {
      spreader.add_whole(flow);
    }
  }
  spreader.add_together(held_back, narrow);
  spreader.finish();
}

void check_background_size(int64_t loads) {
  if (loads > kMaxEventTargets) {
    throw InputError(fmt::format("background traffic crosses more links than the limit of {}", kMaxEventTargets));
  }
}

}  // namespace simclock::scenario
