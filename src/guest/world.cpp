#include "guest/world.h"

#include <algorithm>

namespace simclock::guest {
namespace {

const World* the_world = nullptr;

std::vector<NameBook::Entry> names_in(const scenario::Scenario& scenario) {
  std::vector<NameBook::Entry> entries;
  for (const scenario::Guest& guest : scenario.guests) {
    NameBook::Entry& entry = entries.emplace_back(
        NameBook::Entry{{guest.name}, {guest.address}, guest.scoped_names(), guest.container.has_value()});
    std::ranges::copy(guest.aliases, std::back_inserter(entry.names));
    std::ranges::copy(guest.later_addresses, std::back_inserter(entry.addresses));
  }
  return entries;
}

}  // namespace

World::World(scenario::Scenario scenario, Folders folders, std::vector<GuestId> traced_guests)
    : scenario_(std::move(scenario)),
      folders_(std::move(folders)),
      traced_guests_(std::move(traced_guests)),
      names_(names_in(scenario_)),
      presence_(scenario_) {
  first_address_ = scenario_.guests.empty() ? 0 : scenario_.guests[0].address.value;
  for (GuestId id = 0; id < scenario_.guests.size(); ++id) {
    if (id == consecutive_ && scenario_.guests[id].address.value == first_address_ + id) {
      ++consecutive_;
    }
    may_damage_packets_ |= scenario_.guests[id].kind == scenario::GuestKind::kVm;
  }
}

std::string World::scratch_folder_of(GuestId guest) const { return scratch_folder_in(folders_.scratch, guest); }

bool World::traces_calls_of(GuestId guest) const { return std::ranges::count(traced_guests_, guest) > 0; }

void set_world(const World& world) { the_world = &world; }

const World& world() { return *the_world; }

}  // namespace simclock::guest
