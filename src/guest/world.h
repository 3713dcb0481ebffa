#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "base/packet.h"
#include "events/presence.h"
#include "guest/name_book.h"
#include "scenario/scenario.h"

namespace simclock::guest {

inline std::string scratch_folder_in(const std::filesystem::path& scratch, GuestId guest) {
  return scratch.native() + "/guest" + std::to_string(guest);
}

// What is the same for every guest of a worker. It lives on the worker's heap and never changes, so a guest's kernel
// may read it at any time but may keep no pointer into it: a restored guest meets a new one.
class World {
 public:
  struct Folders {
    std::filesystem::path bundle;   // The scenario's own files.
    std::filesystem::path scratch;  // Each guest keeps its writes in a subfolder. Nothing in it outlives the worker.
  };

  World(scenario::Scenario scenario, Folders folders, std::vector<GuestId> traced_guests);

  [[nodiscard]] const scenario::Scenario& scenario() const { return scenario_; }
  [[nodiscard]] const Folders& folders() const { return folders_; }
  [[nodiscard]] std::string scratch_folder_of(GuestId guest) const;
  [[nodiscard]] const NameBook& names() const { return names_; }
  [[nodiscard]] const events::Presence& presence() const { return presence_; }
  // The guest that has it at any time.
  [[nodiscard]] std::optional<GuestId> find(Ipv4Address address) const {
    const GuestId offset = address.value - first_address_;
    return offset < consecutive_ ? offset : names_.find(address);
  }
  // Whether `--strace` names this guest.
  [[nodiscard]] bool traces_calls_of(GuestId guest) const;
  // Links never damage a packet, but a VM can, as with `tc`.
  [[nodiscard]] bool may_damage_packets() const { return may_damage_packets_; }

 private:
  scenario::Scenario scenario_;
  Folders folders_;
  std::vector<GuestId> traced_guests_;
  NameBook names_;
  events::Presence presence_;
  // Every packet is looked up, and unless the user chose the addresses they just count up.
  uint32_t first_address_ = 0;
  GuestId consecutive_ = 0;
  bool may_damage_packets_ = false;
};

// Set once, before the first guest is made.
void set_world(const World& world);
const World& world();

}  // namespace simclock::guest
