#include "scenario/guests/copies.h"

#include <fmt/format.h>

#include <algorithm>

namespace simclock::scenario {
namespace {

std::vector<std::string>& arguments_of_carrier(Guest& guest, Process::Role role) {
  auto found = std::ranges::find(guest.processes, role, &Process::role);
  if (found == guest.processes.end()) {
    found =
        guest.processes.insert(found, {.program = fmt::format("{}/{}", kBundleMount, kBundledCarrier),
                                       .arguments = {kBundledCarrier, role == Process::Role::kTake ? "take" : "give"},
                                       .expect = {Expectation::Kind::kAny},
                                       .role = role});
  }
  return found->arguments;
}

}  // namespace

std::vector<Copy> read_copies(const Field& guest, GuestId id) {
  std::vector<Copy> copies;
  for (const Field& mount : guest.entries_of("mounts")) {
    if (const auto copy = mount.is_map() ? mount.find("copy") : std::nullopt) {
      const std::string text = copy->text();
      const size_t colon = text.find(":/");
      if (colon == std::string::npos) {
        copy->fail("write a guest and its folder, such as setup:/data");
      }
      const bool replaces = mount.find("from") || mount.find("from_image");
      copies.push_back({text.substr(0, colon), text.substr(colon + 1), id, mount.expanded_key(), replaces, *copy});
    }
  }
  return copies;
}

void add_carriers(const std::vector<Copy>& copies, const GuestList& guest_list, std::vector<Guest>& guests) {
  for (const Copy& copy : copies) {
    const std::vector<GuestId> named = copy.written.blame([&] { return guest_list.named(copy.giver); });
    if (named.size() != 1) {
      copy.written.fail(fmt::format("a copy comes from one guest, and '{}' has {}", copy.giver, named.size()));
    }
    Guest& giver = guests[named.front()];
    if (auto& offered = arguments_of_carrier(giver, Process::Role::kGive);
        std::ranges::count(offered, copy.from) == 0) {
      offered.push_back(copy.from);
    }
    auto& wanted = arguments_of_carrier(guests[copy.taker], Process::Role::kTake);
    wanted.insert(wanted.end(), {giver.name, giver.address.text(), copy.from, copy.replaces ? "for" : "over", copy.to});
  }
}

std::vector<std::string> givers_to(const Guest& taker) {
  constexpr size_t kFirstCopy = 2, kWordsOfACopy = 5;
  std::vector<std::string> givers;
  const auto carrier = std::ranges::find(taker.processes, Process::Role::kTake, &Process::role);
  for (size_t word = kFirstCopy; carrier != taker.processes.end() && word < carrier->arguments.size();
       word += kWordsOfACopy) {
    givers.push_back(carrier->arguments[word]);
  }
  return givers;
}

}  // namespace simclock::scenario
