#include "scenario/events/auto_faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/log_uniform.h"
#include "scenario/cards.h"
#include "scenario/document/yaml_writer.h"
#include "scenario/events/reseeding.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

using Nodes = std::vector<DocumentNode>;
using GuestSet = std::vector<GuestId>;  // In order.

DocumentNode time_node(const std::string& key, Duration time) { return literal_node(key, format_exactly(time)); }

DocumentNode nested(const std::string& outer, DocumentNode inner) { return map_of_nodes(outer, {std::move(inner)}); }

// Each run has a character of its own: a few kinds of fault, a pace, and a share of aimed ones. Some bugs need many
// faults of one kind, and others are hidden by any fault of another, so no one mixture finds them all.
class FaultDrawer {
 public:
  FaultDrawer(const FaultPlan& plan, const Scenario& scenario, const GuestList& guest_list, Random random)
      : plan_(plan), scenario_(scenario), guest_list_(guest_list), random_(random) {}

  DocumentNode draw() && {
    if (plan_.spells.empty()) {
      return list_of_nodes("faults");
    }
    add_reseed();
    choose_kinds();
    aimed_share_ = plan_.is_aimed ? pick<double>({0, 0.4, 0.7, 1}) : 0;
    const bool has_ambushes = plan_.is_aimed && random_.chance(0.45);
    for (const FaultPlan::Spell& spell : plan_.spells) {
      spell_ = spell;
      const Duration whole = spell.until - spell.from;
      pace_ = draw_time(std::clamp<Duration>(200ms, whole / 130, whole / 30), whole / 30);
      add_weather();
      if (has_ambushes) {
        add_ambushes();
      }
      // Other faults would often end what an ambush has set up.
      add_episodes(has_ambushes ? pick<int>({2, 16}) : 1);
    }
    std::ranges::stable_sort(events_, {}, &std::pair<Duration, DocumentNode>::first);
    DocumentNode list = list_of_nodes("faults");
    for (auto& [at, event] : events_) {
      list.children.push_back(std::move(event));
    }
    return list;
  }

 private:
  using Kind = FaultPlan::Kind;
  using Subject = std::pair<std::string_view, std::string_view>;
  using Subjects = std::vector<Subject>;
  struct Upon {
    Subject subject;
    bool only_new = false;
    uint64_t nth = 1;
    Duration delay{};
  };
  struct Outage {
    GuestId guest;
    Duration from;
    Duration until;
  };

  static bool takes_down(Kind kind) { return kind <= Kind::kPartition; }
  static bool can_be_aimed(Kind kind) { return kind <= Kind::kHold; }

  template <class T>
  T pick(const std::vector<T>& choices) {
    return choices[random_.below(choices.size())];
  }
  uint64_t draw_number(uint64_t least, uint64_t most) { return draw_log_uniform(random_, least, most); }
  // With three digits, for those who read it.
  Duration draw_time(Duration least, Duration most) {
    const auto first = static_cast<uint64_t>(std::max(least, 1ns).count());
    uint64_t time = draw_number(first, std::max<uint64_t>(first, most.count()));
    uint64_t unit = 1;
    for (; time >= 1000; time /= 10) {
      unit *= 10;
    }
    return Duration{time * unit};
  }

  [[nodiscard]] bool can_take(Kind kind, GuestId id, bool is_aimed) const {
    const Guest& guest = scenario_.guests[id];
    if (guest.kind == GuestKind::kVm) {
      return !is_aimed && kind != Kind::kStall;
    }
    return kind != Kind::kStall || guest.cpu.model == Cpu::Model::kModelled;
  }

  [[nodiscard]] DocumentNode names(const std::string& key, const GuestSet& guests) const {
    DocumentNode list = list_of_nodes(key);
    for (std::string& name : guest_list_.names_for(guests)) {
      list.children.push_back(literal_node("", std::move(name)));
    }
    return list;
  }

  void add(Duration at, Nodes entries, bool follows_workload = true) {
    if (plan_.released && follows_workload) {
      entries.push_back(nested("when", literal_node("released", scenario_.guests[*plan_.released].name)));
    }
    entries.push_back(time_node(plan_.released && follows_workload ? "delay" : "at", at));
    entries.push_back(literal_node("optional", "true"));
    events_.emplace_back(at, map_of_nodes("", std::move(entries)));
  }

  void add_reseed() {
    add(plan_.spells.front().from, {literal_node("reseed", std::to_string(random_.below(1'000'000'000)))},
        !links_draw_from_start(scenario_));
  }

  void choose_kinds() {
    std::vector<Kind> allowed(plan_.kinds.begin(), plan_.kinds.end());
    std::erase_if(allowed, [&](Kind kind) { return kind == Kind::kHold && !plan_.is_aimed; });
    std::vector<Kind> outages;
    const auto chance_of_outage = pick<double>({0.15, 0.5, 1});
    for (const Kind kind : allowed) {
      outages.insert(outages.end(), takes_down(kind) ? weight_of(kind) : 0, kind);
      kinds_.insert(kinds_.end(), random_.chance(takes_down(kind) ? chance_of_outage : 0.2) ? weight_of(kind) : 0,
                    kind);
    }
    if (!outages.empty() && random_.chance(0.9)) {
      const Kind kind = pick(outages);
      kinds_.insert(kinds_.end(), weight_of(kind), kind);
    }
    if (kinds_.empty()) {
      kinds_.push_back(pick(allowed));
    }
  }

  // Outages find most bugs, and above all those that a program must recover from.
  static size_t weight_of(Kind kind) {
    return kind == Kind::kCrash || kind == Kind::kKill ? 6
           : kind == Kind::kPartition                  ? 4
           : kind == Kind::kPause                      ? 2
                                                       : 1;
  }

  // Mostly one guest, and otherwise some or all.
  GuestSet draw_guests() {
    GuestSet guests = plan_.among;
    const size_t count =
        pick<size_t>({1, 1, 1, 1, 1, 1 + random_.below(guests.size()), (guests.size() + 1) / 2, guests.size()});
    for (size_t index = 0; index < count; ++index) {
      std::swap(guests[index], guests[index + random_.below(guests.size() - index)]);
    }
    guests.resize(count);
    return guests;
  }

  // Leaves those of them that may be down for all that time, and counts them as down.
  void take_down(GuestSet& guests, Duration from, Duration until) {
    std::set<GuestId> down;
    for (const Outage& outage : outages_) {
      if (outage.from <= until && from <= outage.until) {
        down.insert(outage.guest);
      }
    }
    std::erase_if(guests, [&](GuestId guest) {
      if (down.size() + (down.contains(guest) ? 0 : 1) > plan_.most_down) {
        return true;
      }
      down.insert(guest);
      outages_.push_back({guest, from, until});
      return false;
    });
  }

  // Slowness for the whole spell widens every window, but must leave a sound system room to work.
  void add_weather() {
    for (const Kind kind : {Kind::kSlowCpu, Kind::kSlowDisk, Kind::kStall, Kind::kLatency}) {
      if (plan_.kinds.contains(kind) && random_.chance(kind == Kind::kSlowDisk ? 0.5
                                                       : kind == Kind::kStall  ? 0.35
                                                                               : 0.15)) {
        add_settings(kind, random_.chance(0.6) ? plan_.among : draw_guests(), spell_.from, spell_.until - spell_.from,
                     true);
      }
    }
  }

  // They wait long, and strike at each of the next few things that seldom happen.
  void add_ambushes() {
    const Duration whole = spell_.until - spell_.from;
    std::vector<Kind> kinds;
    std::ranges::copy_if(kinds_, std::back_inserter(kinds), can_be_aimed);
    kinds.insert(kinds.end(), plan_.kinds.contains(Kind::kHold) ? std::max<size_t>(kinds.size(), 1) : 0, Kind::kHold);
    if (kinds.empty()) {
      return;
    }
    const Kind kind = pick(kinds);
    const GuestId guest = pick(plan_.among);
    const Duration at = spell_.from + draw_time(whole / 1000, whole / 10);
    const Duration length =
        kind == Kind::kHold ? draw_time(whole / 40, whole / 10) : draw_time(whole / 1000, whole / 15);
    Upon upon = draw_upon(kind, true);
    for (auto left = std::min<int64_t>(whole / (kind == Kind::kHold ? 3 : 10) / length, 5); left > 0; --left) {
      add_aimed(kind, guest, upon, at, whole, length);
      upon.nth += upon.subject.first == kDisk.first ? 2 + random_.below(6) : 1;
    }
  }

  // An episode is a few faults close together, since recovery is the least tested code. Nothing tells when the workload
  // ends, so at every instant there has been more calm than that. A sound system then gets work done.
  void add_episodes(int rarity) {
    const auto closeness = pick<double>({0, 0.5, 0.7, 0.8});
    const Duration longest = pace_ * pick<int>({1, 2, 2, 12}) / 2;
    const Duration shortest = longest / pick<int>({3, 10, 100});
    Duration credit = draw_time((spell_.until - spell_.from) / 30, (spell_.until - spell_.from) / 12);
    for (Duration began = spell_.from + credit; began < spell_.until;) {
      const Duration latest = began + credit;
      Duration ended = began;
      GuestSet guests = draw_guests();
      for (Duration at = began; at < latest;) {
        const Duration end = std::min(at + draw_time(shortest, longest), latest);
        add_fault(pick(kinds_), guests, at, end - at);
        ended = std::max(ended, end);
        if (!random_.chance(closeness)) {
          break;
        }
        at = pick<Duration>({at, end, end}) + draw_time(pace_ / 100, 2 * pace_);
        guests = random_.chance(0.3) ? guests : draw_guests();
      }
      const Duration calm = rarity * draw_time(pace_ / 2, 2 * pace_);
      credit += calm - (ended - began);
      began = ended + calm;
    }
  }

  void add_fault(Kind kind, GuestSet guests, Duration at, Duration length) {
    if (kind == Kind::kHold || (can_be_aimed(kind) && guests.size() == 1 && random_.chance(aimed_share_) &&
                                can_take(kind, guests.front(), true))) {
      const Upon upon = draw_upon(kind, false);
      // Its guest counts as down for as long as it watches.
      const bool may_wait = upon.only_new && plan_.most_down >= plan_.among.size();
      return add_aimed(kind, guests.front(), upon, at, (may_wait ? 12 : 1) * pace_, length);
    }
    if (at + length > spell_.until) {
      return;
    }
    if (!takes_down(kind)) {
      return add_settings(kind, std::move(guests), at, length, false);
    }
    take_down(guests, at, at + length);
    std::ranges::sort(guests);
    if (kind == Kind::kPartition && !guests.empty()) {
      add_partition(guests, at, length);
    } else if (!guests.empty()) {
      add(at, {names(verb_of(kind), guests), time_node("for", length)});
    }
  }

  static std::string verb_of(Kind kind) {
    return std::array{"crash", "kill", "pause", "partition", "hold"}.at(static_cast<size_t>(kind));
  }

  void add_partition(const GuestSet& side, Duration at, Duration length) {
    GuestSet rest;
    std::ranges::set_difference(plan_.among, side, std::back_inserter(rest));
    if (rest.empty() || random_.chance(0.35)) {
      rest.insert(rest.end(), plan_.others.begin(), plan_.others.end());
      std::ranges::sort(rest);
    } else if (random_.chance(0.25)) {
      rest = {pick(rest)};  // The others reach both.
    }
    if (rest.empty()) {
      return;
    }
    Nodes event{list_of_nodes("partition", {names("", side), names("", rest)}), time_node("for", length)};
    if (random_.chance(0.3)) {
      event.push_back(literal_node("one_way", "true"));
      std::swap(event.front().children.front(), event.front().children[random_.below(2)]);
    }
    add(at, std::move(event));
  }

  Upon draw_upon(Kind kind, bool only_new) {
    const bool ends_programs = kind == Kind::kCrash || kind == Kind::kKill;
    Upon upon{pick(ends_programs         ? Subjects{kDisk, kDisk, kDisk, kDisk, kSent, kSent, kReceived, kAnyCall}
                   : kind == Kind::kHold ? Subjects{kReceived, kReceived, kReceived, kReceived, kReceived, kAnyCall}
                                         : Subjects{kSent, kSent, kReceived, kDisk, kAnyCall})};
    const bool is_call = upon.subject.first == kDisk.first;
    upon.only_new = only_new || (is_call && random_.chance(0.7));
    // The first packet is always new, and tells nothing.
    upon.nth = !upon.only_new ? draw_number(1, 16)
               : is_call      ? 1 + random_.below(pick<int>({6, 12, 20}))
                              : 1 + draw_number(1, 4);
    // A request's work may have no call in it, and an answer may go out between a write and its sync.
    if (kind != Kind::kHold && random_.chance(upon.subject == kReceived        ? 0.85
                                              : kind == Kind::kKill && is_call ? 0.4
                                                                               : 0.1)) {
      upon.delay = draw_time(3us, 2ms);
    }
    return upon;
  }

  void add_aimed(Kind kind, GuestId guest, const Upon& upon, Duration at, Duration within, Duration length) {
    within = std::min(within, spell_.until - at - upon.delay - length) / 1ms * 1ms;
    if (within <= 0ns || !can_take(kind, guest, true)) {
      return;
    }
    DocumentNode watch = map_of_nodes(
        "upon", {literal_node(std::string(upon.subject.first), std::string(upon.subject.second)),
                 literal_node("new", upon.only_new ? "true" : "false"), literal_node("nth", std::to_string(upon.nth)),
                 time_node("within", within), literal_node("by", scenario_.guests[guest].name)});
    if (upon.delay > 0ns) {
      watch.children.push_back(time_node("delay", upon.delay));
    }
    if (kind == Kind::kHold) {
      return add(at, {std::move(watch), time_node("hold", length)});
    }
    GuestSet guests{guest};
    take_down(guests, at, at + within + upon.delay + length);
    if (!guests.empty()) {
      add(at, {std::move(watch), literal_node(verb_of(kind), "self"), time_node("for", length)});
    }
  }

  // Guests whose own settings differ get events of their own.
  void add_settings(Kind kind, GuestSet guests, Duration at, Duration length, bool is_mild) {
    std::erase_if(guests, [&](GuestId guest) { return !can_take(kind, guest, false); });
    std::ranges::sort(guests);
    const Random shared(random_.next(), "settings");
    const Random own = random_;
    std::map<std::string, std::pair<DocumentNode, GuestSet>> alike;
    for (const GuestId guest : guests) {
      random_ = shared;
      DocumentNode set = map_of_nodes("set", draw_settings(kind, guest, at, is_mild));
      auto& [settings, members] = alike[write_yaml(set, 0)];
      settings = std::move(set);
      members.push_back(guest);
    }
    random_ = own;
    for (auto& [text, each] : alike) {
      // A step that is marked as drawn may come too late, where any other would be refused.
      Nodes event{kind == Kind::kClock
                      ? map_of_nodes("guest", {names("drawn", each.second), names("from", each.second)})
                      : names("guest", each.second),
                  std::move(each.first)};
      if (kind != Kind::kClock) {
        event.push_back(time_node("for", length));
      }
      add(at, std::move(event));
    }
  }

  Nodes draw_settings(Kind kind, GuestId id, Duration at, bool is_mild) {
    const Guest& guest = scenario_.guests[id];
    const auto on_all_links = [&](const Nodes& settings) {
      return for_all_links(id, [&](const LinkSpec&) { return settings; });
    };
    const auto share = [&](const char* key, uint64_t least, uint64_t most) {
      return literal_node(key, fmt::format("{}%", draw_number(least, most)));
    };
    switch (kind) {
      case Kind::kLoss:
        return on_all_links({share("loss", 2, 60)});
      case Kind::kLatency: {
        const Duration more = is_mild ? draw_time(100us, 3ms) : draw_time(2ms, 300ms);
        return for_all_links(id, [&](const LinkSpec& link) {
          return Nodes{time_node("latency", link.latency + more / 2), time_node("jitter", link.jitter + more)};
        });
      }
      case Kind::kSlowCpu: {
        const uint64_t speed =
            std::max<uint64_t>(guest.cpu.speed_thousandths / (is_mild ? draw_number(2, 6) : draw_number(10, 1000)), 1);
        return {nested("cpu", literal_node("speed", fmt::format("{}.{:03}", speed / 1000, speed % 1000)))};
      }
      case Kind::kStall: {
        const Duration length = is_mild ? draw_time(300us, 5ms) : draw_time(1ms, 100ms);
        const Duration period =
            std::max<Duration>(length * static_cast<int64_t>(is_mild ? draw_number(4, 40) : 2), 1ms);
        return {nested("cpu", map_of_nodes("stalls", {literal_node("every", format_exactly(period) + ".." +
                                                                                format_exactly(2 * period)),
                                                      literal_node("for", "0s.." + format_exactly(length))}))};
      }
      case Kind::kReorder:
        return on_all_links({share("reorder", 5, 50), time_node("reorder_delay", draw_time(1ms, 300ms))});
      case Kind::kDuplicate:
        return on_all_links({share("duplicate", 5, 50)});
      case Kind::kClock: {
        // A clock never goes back, so this grows with the time.
        const Duration offset = guest.clock.offset + (at - plan_.spells.front().from) + draw_time(10ms, 30s);
        return {nested("clock",
                       literal_node("offset", (offset < 0ns ? "-" : "") + format_exactly(std::chrono::abs(offset))))};
      }
      case Kind::kDiskErrors: {
        const DocumentNode errors = share("errors", 1, 100);
        return for_all_disks(guest, [&](const Disk&) { return Nodes{errors}; });
      }
      default: {
        const Duration more = is_mild ? draw_time(1ms, 15ms) : draw_time(10ms, 500ms);
        return for_all_disks(guest, [&](const Disk& disk) {
          return Nodes{time_node("fsync", disk.fsync + more), time_node("latency", disk.latency + more / 20)};
        });
      }
    }
  }

  [[nodiscard]] Nodes for_all_links(GuestId guest, const std::function<Nodes(const LinkSpec&)>& settings_of) const {
    Nodes all{map_of_nodes("access", settings_of(scenario_.guests[guest].access))};
    Nodes further;
    for (const Card& card : Cards(scenario_).further_of(guest)) {
      further.push_back(nested(scenario_.subnets[card.subnet].name, map_of_nodes("access", settings_of(card.access))));
    }
    if (!further.empty()) {
      all.push_back(map_of_nodes("cards", std::move(further)));
    }
    return all;
  }

  static Nodes for_all_disks(const Guest& guest, const std::function<Nodes(const Disk&)>& settings_of) {
    Nodes all{map_of_nodes("disk", settings_of(guest.disk))};
    if (!guest.disks.empty()) {
      all.push_back(map_of_nodes("disks"));
    }
    for (const NamedDisk& disk : guest.disks) {
      all.back().children.push_back(map_of_nodes(disk.name, settings_of(disk.settings)));
    }
    return all;
  }

  static constexpr Subject kDisk{"call", "disk"}, kAnyCall{"call", "any"}, kSent{"packet", "sent"},
      kReceived{"packet", "received"};

  const FaultPlan& plan_;
  const Scenario& scenario_;
  const GuestList& guest_list_;
  Random random_;
  std::vector<Kind> kinds_;  // The likelier ones are there several times.
  double aimed_share_ = 0;
  FaultPlan::Spell spell_;
  Duration pace_{};  // About the time between two episodes.
  std::vector<Outage> outages_;
  std::vector<std::pair<Duration, DocumentNode>> events_;
};

}  // namespace

DocumentNode draw_faults(const FaultPlan& plan, const Scenario& scenario, const GuestList& guest_list, Random random) {
  return FaultDrawer(plan, scenario, guest_list, random).draw();
}

}  // namespace simclock::scenario
