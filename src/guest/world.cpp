#include "guest/world.h"

#include <algorithm>

#include "base/ascii.h"

namespace simclock::guest {
namespace {

const World* the_world = nullptr;

template <class Map, class Key>
std::optional<GuestId> look_up(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? std::nullopt : std::optional{found->second};
}

}  // namespace

World::World(scenario::Scenario scenario, Folders folders, std::vector<GuestId> traced_guests)
    : scenario_(std::move(scenario)), folders_(std::move(folders)), traced_guests_(std::move(traced_guests)) {
  first_address_ = scenario_.guests.empty() ? 0 : scenario_.guests[0].address.value;
  for (GuestId id = 0; id < scenario_.guests.size(); ++id) {
    by_name_.emplace(lower_case(scenario_.guests[id].name), id);
    by_address_.emplace(scenario_.guests[id].address.value, id);
    if (id == consecutive_ && scenario_.guests[id].address.value == first_address_ + id) {
      ++consecutive_;
    }
    may_damage_packets_ |= scenario_.guests[id].kind == scenario::GuestKind::kVm;
  }
}

std::string World::scratch_folder_of(GuestId guest) const { return scratch_folder_in(folders_.scratch, guest); }

std::optional<GuestId> World::find(std::string_view name) const { return look_up(by_name_, lower_case(name)); }

std::optional<GuestId> World::find(Ipv4Address address) const {
  const GuestId offset = address.value - first_address_;
  return offset < consecutive_ ? offset : look_up(by_address_, address.value);
}

bool World::traces_calls_of(GuestId guest) const { return std::ranges::count(traced_guests_, guest) > 0; }

void set_world(const World& world) { the_world = &world; }

const World& world() { return *the_world; }

}  // namespace simclock::guest
