#include "horizons/draws.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/serialize.h"
#include "engine/plan/plan_layout.h"

namespace simclock::horizons {
namespace {

using Json = nlohmann::json;

template <class T>
T any_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

std::string text_of(Duration time) { return fmt::format("{}ns", time.count()); }
std::string router(uint64_t number) { return fmt::format("r{}", number); }
std::string guest(uint64_t number) { return fmt::format("g{}x", number); }

// Each scenario has only some kinds of event, so that those come often enough to meet each other.
enum class Action : uint8_t { kSignal, kPick, kOutage, kPartition, kLink };

class ScenarioDraw {
 public:
  explicit ScenarioDraw(Random& random)
      : random_(random),
        is_mostly_idle_(random.chance(0.4)),
        duration_(is_mostly_idle_ ? 20s : any_of<Duration>(random, {700ms, 1500ms, 1500ms, 6s})),
        routers_(1 + random.below(6)),
        guests_(2 + random.below(any_of(random, {3, 8, 15}))),
        most_sends_(any_of(random, {1, 4, is_mostly_idle_ ? 16 : 64})),
        is_a_data_centre_(random.chance(0.3)),
        are_guests_at_the_ends_(random.chance(0.3)) {
    for (uint64_t kinds = 1 + random.below(3); kinds > 0; --kinds) {
      actions_.push_back(any_of(random, {Action::kSignal, Action::kSignal, Action::kPick, Action::kOutage,
                                         Action::kPartition, Action::kLink, Action::kLink}));
    }
  }

  Json draw() {
    Json scenario{{"duration", text_of(duration_)},
                  {"seed", random_.below(1'000'000)},
                  {"window", is_mostly_idle_ ? "0" : any_of(random_, {"0", "0", "1ms", "10ms"})},
                  {"end_early", random_.chance(0.5)},
                  {"network", draw_network()},
                  {"events", Json::array()}};
    for (uint64_t each = 0; each < guests_; ++each) {
      scenario["guests"][guest(each)] = draw_guest(!is_mostly_idle_ || each == guests_ - 1);
    }
    for (uint64_t events = any_of(random_, {0, 3, 12, 40}); events > 0; --events) {
      scenario["events"].push_back(draw_event());
    }
    return scenario;
  }

 private:
  Duration part_of_the_run() { return Duration{random_.below(duration_.count())}; }

  Json draw_network() {
    Json network{{"routers", {router(0)}}, {"links", Json::array()}};
    const bool is_a_line = are_guests_at_the_ends_ || random_.chance(0.2);
    for (uint64_t each = 1; each < routers_; ++each) {
      network["routers"].push_back(router(each));
      add_link(network, is_a_line ? each - 1 : random_.below(each), each);
    }
    if (routers_ > 2 && random_.chance(0.2)) {
      add_link(network, 0, routers_ - 1);
    }
    if (!is_mostly_idle_ && routers_ > 1 && random_.chance(is_a_line ? 0.7 : 0.2)) {
      network["background"] = {{{"between", {router(0), router(routers_ - 1)}}, {"rate", "2Mbps"}}};
      has_background_ = true;
      // Only many packets show when the background met a change.
      actions_.push_back(Action::kLink);
      most_sends_ = random_.chance(0.5) ? 64 : most_sends_;
    }
    return network;
  }

  void add_link(Json& network, uint64_t a, uint64_t b) {
    links_.push_back(Json::array({router(a), router(b)}));
    network["links"].push_back(
        {{"between", links_.back()},
         {"bandwidth", any_of(random_, {"5Mbps", "5Mbps", "10Gbps"})},
         {"latency", is_a_data_centre_ ? "1us" : any_of(random_, {"1us", "1ms", "5ms", "20ms", "60ms", "300ms"})},
         {"jitter", any_of(random_, {"0", "0", "0", "300us"})}});
  }

  Json draw_guest(bool prints) {
    const auto number = [](Duration time) { return std::to_string(time.count()); };
    return {{"at", router(random_.chance(0.4)       ? 0
                          : are_guests_at_the_ends_ ? routers_ - 1
                                                    : random_.below(routers_))},
            {"access", {{"latency", any_of(random_, {"200us", "200us", "1ms"})}}},
            {"run",
             {"true", number(duration_ / std::min(most_sends_, any_of(random_, {1, 4, 16, 64}))),
              number(prints ? duration_ / 16 : 1000h),
              number(is_mostly_idle_ || random_.chance(0.5) ? duration_ : part_of_the_run()),
              random_.chance(0.03) ? "1" : "0"}}};
  }

  Json draw_event() {
    const std::string someone = guest(random_.below(guests_));
    Json event{{"at", text_of(part_of_the_run())}};
    if (random_.chance(0.8)) {
      Json by = {guest(random_.below(guests_ - 1))};
      if (is_mostly_idle_ || random_.chance(0.3)) {
        by.push_back(guest(guests_ - 1));
      }
      event = {{"when", {{"printed", fmt::format("line {}[.]", random_.below(12))}, {"by", by}}},
               {"delay", any_of(random_, {"0", "0", "3ms", "150ms"})}};
    }
    const Action action = actions_[random_.below(actions_.size())];
    if (action == Action::kLink && !links_.empty() && link_events_++ < 3) {
      const Json slower{{"bandwidth", "3Mbps"}};
      event["link"] = links_[random_.chance(0.5) ? 0 : random_.below(links_.size())];
      event["set"] = has_background_ ? slower : any_of<Json>(random_, {slower, {{"down", true}}, {{"latency", "2ms"}}});
    } else if (action == Action::kPartition) {
      event["partition"] = {guest(0), guest(1 + random_.below(guests_ - 1))};
    } else if (action == Action::kOutage) {
      event[any_of(random_, {"pause", "kill"})] = someone;
    } else if (action == Action::kPick) {
      event["signal"] = {{"last_printed", "line"}, {"among", {guest(0), guest(guests_ - 1)}}};
      event[event.contains("at") ? "at" : "delay"] = text_of(101ms + part_of_the_run() / 4);
    } else {
      event["signal"] = someone;
    }
    event.contains("signal") ? event["with"] = "SIGUSR1" : event["for"] = text_of(1ms + part_of_the_run() / 4);
    return event;
  }

  Random& random_;
  bool is_mostly_idle_;  // So that whole intervals are skipped.
  Duration duration_;
  uint64_t routers_;
  uint64_t guests_;
  int most_sends_;
  bool is_a_data_centre_;
  bool are_guests_at_the_ends_;
  std::vector<Action> actions_;
  std::vector<Json> links_;
  bool has_background_ = false;
  uint64_t link_events_ = 0;
};

}  // namespace

std::string draw_scenario(Random& random) { return ScenarioDraw(random).draw().dump(); }

engine::Plan draw_plan(const scenario::Scenario& scenario, Random& random) {
  // A heavy load makes the planner use every core that it is offered, and a long round trip gives it copiers.
  engine::PlanRequest request{.host_round_trip = any_of<Duration>(random, {40us, 1s}),
                              .guest_load = std::vector<double>(scenario.guests.size(), 10)};
  const auto hosts = any_of<uint32_t>(random, {1, 2, 2, 2, 3, 3, 4, 5, 6, 8});
  for (uint32_t host = 0; host < hosts; ++host) {
    request.hosts.push_back({.cores = any_of<uint32_t>(random, {1, 1, 2, 3}), .machine = host});
  }
  engine::Plan plan = engine::Planner(scenario).plan(request);
  if (plan.neighbours.size() > 2 && random.chance(0.4)) {
    const bool has_copiers = !decode<engine::PlanLayout>(plan.details).copies.copiers.empty();
    plan.tree = {plan.lookahead_between_hosts * (has_copiers ? 1 : any_of(random, {1, 4})),
                 any_of<uint32_t>(random, {2, 4})};
  }
  return plan;
}

}  // namespace simclock::horizons
