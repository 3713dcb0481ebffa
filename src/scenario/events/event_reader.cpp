#include "scenario/events/event_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "scenario/events/guest_timeline.h"
#include "scenario/events/link_timeline.h"
#include "scenario/limits.h"
#include "scenario/network/network_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

using Kind = GuestEvent::Kind;

struct Span {
  Instant from;
  Instant until = kNever;
};

void refuse_key(const Field& event, std::string_view key, const Field& action) {
  if (const auto misplaced = event.find(key)) {
    misplaced->fail(fmt::format("'{}' cannot be combined with '{}'", key, action.key()));
  }
}

class EventReader {
 public:
  EventReader(Roster& roster, Topology& topology) : roster_(roster), topology_(topology) {}

  void read(const Field& event, Random random) {
    event.allow_keys(
        {"at", "for", "count", "every", "kill", "start", "pause", "resume", "partition", "one_way", "link", "set"});
    random_ = random;
    if (const auto every = event.find("every"); every && !event.find("count")) {
      every->fail("'every' needs a 'count' of occurrences");
    }
    Instant from;
    for_each_copy(event, event.integer_or("count", 1, 0, kMaxEvents), [&](const Field& copy, int64_t index) {
      const auto every = copy.find("every");
      from = every && index > 0 ? from + draw_duration(*every) : kStart + draw_duration(copy.require("at"));
      if (from > kStart + kMaxDuration) {
        copy.fail("this goes on past the limit of " + format_duration(kMaxDuration));
      }
      read_occurrence(copy, from);
    });
  }

  void finish() {
    apply_guest_actions(std::move(guest_actions_), roster_.guests());
    apply_link_faults(link_faults_, topology_);
  }

 private:
  void read_occurrence(const Field& event, Instant from) {
    const Field action = event.require_one_of({"kill", "start", "pause", "resume", "partition", "link"});
    const auto length = event.find("for");
    const Span span{from, length ? from + draw_duration(*length) : kNever};
    if (length && span.until == from) {
      length->fail("it must be longer than 0");
    }
    const std::string& verb = action.key();
    if (verb != "partition") {
      refuse_key(event, "one_way", action);
    }
    if (verb != "link") {
      refuse_key(event, "set", action);
    }
    if (verb == "link") {
      read_link_fault(action, event.require("set"), span);
    } else if (verb == "partition") {
      read_partition(action, event.boolean_or("one_way", false), span);
    } else if (verb == "kill" || verb == "pause") {
      read_guest_fault(action, span);
    } else {
      refuse_key(event, "for", action);
      guest_actions_.push_back({from, verb == "start" ? Kind::kStart : Kind::kResume, read_targets(action), action});
    }
  }

  void read_guest_fault(const Field& action, Span span) {
    const bool kill = action.key() == "kill";
    const std::vector<GuestId> guests = read_targets(action);
    guest_actions_.push_back({span.from, kill ? Kind::kKill : Kind::kPause, guests, action});
    if (span.until != kNever) {
      guest_actions_.push_back({span.until, kill ? Kind::kStart : Kind::kResume, guests, action, true});
    }
  }

  // A guest that is named twice is refused, unless it was drawn by chance: then it leaves the later side.
  void read_partition(const Field& action, bool one_way, Span span) {
    Partition partition{.from = span.from, .until = span.until, .one_way = one_way};
    const std::vector<Field> sides = action.items();
    if (sides.size() < 2) {
      action.fail("a partition has at least two sides, such as [[db0], [db1, db2]]");
    }
    std::vector<bool> placed(roster_.guests().size());
    bool drawn = false;
    for (const Field& side : sides) {
      const uint64_t draws_before = draws_;
      std::vector<GuestId>& members = partition.sides.emplace_back();
      for (const GuestId guest : read_targets(side)) {
        drawn = drawn || draws_ != draws_before;
        if (placed[guest] && !drawn) {
          side.fail(roster_.guests()[guest].name + " is on two sides of the partition");
        }
        if (!placed[guest]) {
          members.push_back(guest);
        }
        placed[guest] = true;
      }
    }
    topology_.network().partitions.push_back(std::move(partition));
  }

  void read_link_fault(const Field& action, const Field& set, Span span) {
    const LinkPatch settings = read_link_patch(set, {"down"});
    for (const Path& path : read_paths(action)) {
      count_touched(action, path.hops);
      for (uint32_t hop = 0; hop < path.hops; ++hop) {
        link_faults_.push_back({span.from, span.until, path.first + hop, settings.for_hop(hop, path.hops)});
      }
    }
  }

  std::vector<Path> read_paths(const Field& action) {
    const size_t links = topology_.network().links.size();
    if (!action.is_list() && links > 0 && action.text() == "any") {
      return {Path{static_cast<LinkId>(random_.below(links))}};
    }
    const auto ends = read_link_ends(action);
    return action.blame([&] { return topology_.paths_between(ends.first, ends.second); });
  }

  // Guests, groups and draws such as {any: db}; in order, and none twice.
  std::vector<GuestId> read_targets(const Field& field) {
    std::vector<GuestId> guests;
    for (const Field& item : field.items()) {
      const auto more =
          item.is_map() ? draw_guests(item) : item.as([&](const std::string& name) { return roster_.named(name); });
      count_touched(item, std::ssize(more));
      guests.insert(guests.end(), more.begin(), more.end());
    }
    std::ranges::sort(guests);
    guests.erase(std::unique(guests.begin(), guests.end()), guests.end());
    return guests;
  }

  std::vector<GuestId> draw_guests(const Field& draw) {
    draw.allow_keys({"any", "count"});
    std::vector<GuestId> pool = read_targets(draw.require("any"));
    const auto count = static_cast<size_t>(draw.integer_or("count", 1, 0, kMaxGuests));
    if (count > pool.size()) {
      draw.fail(fmt::format("cannot draw {} from {} guests", count, pool.size()));
    }
    for (size_t i = 0; i < count; ++i) {
      std::swap(pool[i], pool[i + random_.below(pool.size() - i)]);
    }
    ++draws_;
    return {pool.begin(), pool.begin() + count};
  }

  // A time, or a range such as 1s..3s to draw one from.
  Duration draw_duration(const Field& field) {
    return field.as([&](std::string_view text) {
      const size_t dots = text.find("..");
      const Duration least = parse_duration(text.substr(0, dots));
      const Duration most = dots == std::string_view::npos ? least : parse_duration(text.substr(dots + 2));
      if (most < least) {
        throw InputError(fmt::format("the range {} ends before it starts", text));
      }
      return least + Duration{random_.below((most - least).count() + 1)};
    });
  }

  void count_touched(const Field& field, int64_t more) {
    touched_ += std::max<int64_t>(more, 1);
    if (touched_ > kMaxEventTargets) {
      field.fail(fmt::format("the events name more guests and links than the limit of {}", kMaxEventTargets));
    }
  }

  Roster& roster_;
  Topology& topology_;
  Random random_;
  uint64_t draws_ = 0;
  int64_t touched_ = 0;
  std::vector<GuestAction> guest_actions_;
  std::vector<LinkFault> link_faults_;
};

}  // namespace

void read_events(const std::vector<Field>& events, uint64_t seed, Roster& roster, Topology& topology) {
  EventReader reader(roster, topology);
  for (size_t i = 0; i < events.size(); ++i) {
    reader.read(events[i], Random(seed, fmt::format("event {}", i)));
  }
  reader.finish();
}

}  // namespace simclock::scenario
