#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/random.h"
#include "guest/fault_dice.h"
#include "guest/kernel/net/inet/inet_address.h"
#include "guest/name_book.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

inline constexpr InetAddress kNameServer{{0x7f000035}, 53};

// Every guest has a name server of its own, which knows all guests. A hosts file would be read line by line at each
// lookup, and some resolvers ignore it. No I/O, so a VM's init runs one too. Each call is handed the book, which an
// arena may not keep.
class NameServer {
 public:
  // What events change.
  struct State {
    scenario::NameService settings;
    std::map<GuestId, Ipv4Address> moved;  // Those that no longer have their first address.
    SIMCLOCK_FIELDS(settings, moved)

    void note_move(const guest::NameBook& book, Ipv4Address address) { moved[book.find(address).value()] = address; }
    [[nodiscard]] Ipv4Address address_of(const guest::NameBook& book, GuestId guest) const {
      const auto found = moved.find(guest);
      return found == moved.end() ? book.entries()[guest].addresses.front() : found->second;
    }
  };

  NameServer(State first, Random random, guest::FaultDice dice = {})
      : state(std::move(first)), random_(random), dice_(dice) {}

  struct Query {
    GuestId asker = 0;
    ByteView message;
    bool is_by_tcp = false;
  };

  // To be sent after the settings' latency. Gives nothing for a query that is lost, or a message that is none.
  std::optional<Bytes> answer(const guest::NameBook& book, const guest::NameBook::IsListed& is_listed,
                              const Query& query, uint64_t fault_seed);

  // Over TCP, each message comes after its size. This takes the first one off, once all of it is there.
  static std::optional<Bytes> take_message(Bytes& stream);
  static Bytes with_size(ByteView message);

  State state;

 private:
  Random random_;
  guest::FaultDice dice_;
};

}  // namespace simclock::kernel
