#include "scenario/guests/card_reader.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <set>

#include "base/ascii.h"
#include "scenario/cards.h"
#include "scenario/document/budget.h"
#include "scenario/guests/name_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr size_t kMaxSubnets = 64;

std::string text_of_subnet(const Subnet& subnet) {
  return fmt::format("{}/{}", subnet.first.text(), subnet.prefix_bits);
}

bool have_common_addresses(const Subnet& one, const Subnet& other) {
  return one.has(other.first) || other.has(one.first);
}

}  // namespace

// The router's port towards a guest is a port like any other, but the wire has its own speed and is clean.
std::pair<LinkSpec, std::optional<LinkSpec>> read_access(const Field& owner, const LinkPatch& link_defaults) {
  LinkSpec link = LinkPatch{.queue = link_defaults.queue, .ecn = link_defaults.ecn}.applied_to(Guest{}.access);
  std::optional<LinkSpec> uplink;
  if (const auto access = owner.find("access")) {
    link = read_access_patch(*access).applied_to(link);
    if (const auto upload = access->find("upload")) {
      uplink.emplace(link).bandwidth = upload->as(parse_bandwidth);
    }
  }
  return {link, uplink};
}

uint32_t CardReader::subnet_named(const Field& entry) {
  const auto known = std::ranges::find(scenario_.subnets, entry.key(), &Subnet::name);
  if (known != scenario_.subnets.end()) {
    return known - scenario_.subnets.begin();
  }
  if (!RE2::FullMatch(entry.key(), "[a-z][a-z0-9_-]{0,62}")) {
    entry.fail("a card's name is part of a host name: a small letter, and then such letters, digits, '-' and '_'");
  }
  if (scenario_.subnets.size() == kMaxSubnets) {
    entry.fail(fmt::format("cards may have at most {} different names", kMaxSubnets));
  }
  scenario_.subnets.push_back({entry.key()});
  subnets_.push_back({entry, RouterPicker(topology_)});
  return subnets_.size() - 1;
}

void CardReader::read_address(const Field& written, Card& card) {
  const std::string text = written.text();
  const size_t slash = text.find('/');
  Subnet own{scenario_.subnets[card.subnet].name};
  written.blame([&] {
    card.address = parse_address(text.substr(0, slash));
    own.prefix_bits = slash == std::string::npos ? own.prefix_bits : parse_integer(text.substr(slash + 1), 8, 30);
  });
  own.first = {card.address.value & own.mask()};
  if (card.address == own.first || (card.address.value | own.mask()) == UINT32_MAX) {
    written.fail(fmt::format("no host can have the first or the last address of {}", text_of_subnet(own)));
  }
  Subnet& subnet = scenario_.subnets[card.subnet];
  if (!std::exchange(subnets_[card.subnet].has_addresses, true)) {
    subnet = own;
    subnets_[card.subnet].written = written;
  } else if (subnet.first != own.first || subnet.prefix_bits != own.prefix_bits) {
    written.fail(fmt::format("all cards called '{}' are on one subnet, but this is on {} and an earlier one on {}",
                             subnet.name, text_of_subnet(own), text_of_subnet(subnet)));
  }
  if (const auto [other, is_new] = owners_.emplace(card.address.value, card.name); !is_new) {
    written.fail(fmt::format("duplicate address: '{}' already has {}", other->second, card.address.text()));
  }
}

void CardReader::read(const Field& settings, const Guest& guest, int64_t index, int64_t count, bool are_its_own) {
  const std::vector<Field> entries = settings.given_entries_of("cards");
  if (entries.size() >= kMaxCardsOfGuest) {
    settings.require("cards").fail(fmt::format("a guest may have at most {} further cards", kMaxCardsOfGuest - 1));
  }
  for (const Field& entry : entries) {
    entry.allow_keys({"at", "access", "address"});
    entry.blame([] { Budget::spend(2 * sizeof(Card)); });
    Card card{.guest = static_cast<GuestId>(scenario_.guests.size()),
              .subnet = subnet_named(entry),
              .name = guest.name + "." + entry.key(),
              .router = guest.router};
    if (RouterPicker& picker = subnets_[card.subnet].picker; entry.find("at") && are_its_own) {
      card.router = picker.place(entry, count)[index];
    } else if (entry.find("at")) {
      std::vector<RouterId>& routers = routers_[{settings.key(), card.subnet}];
      if (routers.empty()) {
        routers = picker.place(entry, count);
      }
      card.router = routers[index];
    }
    std::tie(card.access, card.unequal_uplink) = read_access(entry, link_defaults_);
    if (const auto address = entry.find("address")) {
      read_address(*address, card);
    }
    scenario_.cards.push_back(std::move(card));
    written_.push_back(entry);
  }
}

void CardReader::give_out_addresses() {
  std::vector<Subnet>& subnets = scenario_.subnets;
  constexpr uint32_t kStep = 1 << 16;
  Subnet unused{.first = {0x0a000000}};
  for (size_t subnet = 0; subnet < subnets.size(); ++subnet) {
    while (!subnets_[subnet].has_addresses) {
      unused.first.value += kStep;
      subnets_[subnet].has_addresses = std::ranges::none_of(subnets, std::bind_front(have_common_addresses, unused));
      subnets[subnet].first = subnets_[subnet].has_addresses ? unused.first : Ipv4Address{};
    }
  }
  std::vector<uint32_t> given(subnets.size());
  for (size_t place = 0; place < scenario_.cards.size(); ++place) {
    for (Card& card = scenario_.cards[place]; card.address == Ipv4Address{};) {
      const Subnet& subnet = subnets[card.subnet];
      if (++given[card.subnet] == ~subnet.mask()) {
        written_[place].fail(fmt::format("{} has no address left for {}", text_of_subnet(subnet), card.name));
      }
      const uint32_t next = subnet.first.value + given[card.subnet];
      card.address = {owners_.contains(next) ? 0 : next};
    }
  }
}

void CardReader::check_subnets() const {
  const std::vector<Subnet>& subnets = scenario_.subnets;
  for (size_t subnet = 0; subnet < subnets.size(); ++subnet) {
    for (const Subnet& earlier : std::span(subnets).first(subnet)) {
      if (have_common_addresses(subnets[subnet], earlier)) {
        subnets_[subnet].written.fail(
            fmt::format("the subnet {} overlaps {}, that of the cards called '{}'. A subnet is a /16 unless the "
                        "address ends in another length, such as /24",
                        text_of_subnet(subnets[subnet]), text_of_subnet(earlier), earlier.name));
      }
    }
  }
}

void CardReader::finish() {
  if (scenario_.cards.empty()) {
    return;
  }
  give_out_addresses();
  check_subnets();
  std::set<std::string> names;
  for (const Guest& guest : scenario_.guests) {
    names.insert(lower_case(guest.name));
    std::ranges::transform(guest.aliases, std::inserter(names, names.end()),
                           [](const std::string& alias) { return lower_case(alias); });
  }
  const std::vector<RouterId> components = topology_.components();
  const std::vector<std::string>& routers = topology_.network().routers;
  std::map<uint32_t, const Card*> firsts;
  for (size_t place = 0; place < scenario_.cards.size(); ++place) {
    const Card& card = scenario_.cards[place];
    if (!names.insert(lower_case(card.name)).second) {
      written_[place].fail(fmt::format("this card would be called {}, which is a guest's name or alias", card.name));
    }
    if (const Card& first = *firsts.try_emplace(card.subnet, &card).first->second;
        components[first.router] != components[card.router]) {
      written_[place].fail(fmt::format("no route between {} (at {}) and {} (at {}): no links join those routers",
                                       first.name, routers[first.router], card.name, routers[card.router]));
    }
  }
}

void CardReader::check_first_addresses() const {
  for (size_t subnet = 0; subnet < subnets_.size(); ++subnet) {
    for (const Guest& guest : scenario_.guests) {
      const auto is_within = [&](Ipv4Address address) { return scenario_.subnets[subnet].has(address); };
      if (is_within(guest.address) || std::ranges::any_of(guest.later_addresses, is_within)) {
        subnets_[subnet].written.fail(
            fmt::format("the first card of {} has an address within {}, which is for the cards called '{}' alone. A "
                        "subnet is a /16 unless the address ends in another length, such as /24",
                        guest.name, text_of_subnet(scenario_.subnets[subnet]), scenario_.subnets[subnet].name));
      }
    }
  }
}

}  // namespace simclock::scenario
