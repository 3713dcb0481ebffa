#include "cluster/protocol/keepers.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// Of a disk. Live files and the next checkpoint need the rest.
constexpr double kFillToLookElsewhere = 0.35;
constexpr double kMuchEmptier = 0.75;
// With less than this of a host's packs, a former partner is no better than the usual one.
constexpr uint64_t kBytesThatBindAPartner = 100'000'000;

Hosts common_to(const Hosts& some, const Hosts& others) {
  Hosts common;
  std::ranges::set_intersection(some, others, std::inserter(common, common.end()));
  return common;
}

}  // namespace

double Keepers::fill_of(HostId host) const {
  return static_cast<double>(holdings_.bytes_on(host)) / std::max<uint64_t>(team_.io.disk_bytes(host), 1);
}

HostId Keepers::emptiest_of(const Hosts& hosts) const {
  return std::ranges::min(hosts, {}, [this](HostId host) { return fill_of(host); });
}

// The members on other machines; failing those, any other; failing those, the host itself.
Hosts Keepers::may_partner(HostId first) const {
  Hosts hosts = team_.members;
  std::erase_if(hosts, [&](HostId host) { return team_.roster.share_a_machine(host, first); });
  if (hosts.empty()) {
    hosts = team_.members;
    std::erase_if(hosts, [&](HostId host) { return host == first && team_.keeps_two_copies(); });
  }
  return hosts;
}

HostId Keepers::partner_for(HostId first) {
  if (!partners_.contains(first) || !team_.members.contains(partners_[first])) {
    partners_[first] = team_.partner_of(first);
  }
  HostId& partner = partners_[first];
  if (fill_of(partner) > kFillToLookElsewhere) {
    const HostId emptiest = emptiest_of(may_partner(first));
    partner = fill_of(emptiest) < kMuchEmptier * fill_of(partner) ? emptiest : partner;
  }
  return partner;
}

Keepers::Repair Keepers::repair(const History& history, const engine::Plan& plan, WallTime now) {
  std::map<engine::PackId, Hosts> readers = readers_of_packs(history.manifest, plan);
  const std::vector<StoredFile> files = history.files();
  Repair repair;
  std::vector<std::pair<const StoredFile*, HostId>> single;
  std::map<HostId, Hosts> possible_partners;
  std::map<HostId, std::map<HostId, uint64_t>> bytes_in_common;
  for (const StoredFile& file : files) {
    const auto pack = engine::pack_at(file.name);
    const std::vector<HostId> claimants = holdings_.holders(file);
    const Hosts holders = common_to({claimants.begin(), claimants.end()}, team_.members);
    const Hosts its_readers = pack ? common_to(readers[*pack], holders) : Hosts{};
    const HostId first = !its_readers.empty() ? *its_readers.begin()
                         : !holders.empty()   ? *holders.begin()
                                              : emptiest_of(team_.members);
    holdings_.add_to(repair.kept, team_, first, file, now);
    if (!possible_partners.contains(first)) {
      possible_partners[first] = may_partner(first);
    }
    const Hosts seconds = common_to(holders, possible_partners[first]);
    if (seconds.empty()) {
      single.emplace_back(&file, first);
      continue;
    }
    std::map<HostId, uint64_t>& in_common = bytes_in_common[first];
    const HostId second = std::ranges::max(seconds, {}, [&](HostId host) {
      return std::tuple(its_readers.contains(host), in_common[host], -fill_of(host));
    });
    if ((in_common[second] += pack ? file.length : 0) >= kBytesThatBindAPartner) {
      partners_[first] = std::ranges::max_element(in_common, {}, [](auto each) { return each.second; })->first;
    }
    if (second != first) {
      holdings_.add_to(repair.kept, team_, second, file, now);
    }
    for (const HostId host : pack ? holders : Hosts{}) {
      if (host != first && host != second && !its_readers.contains(host)) {
        repair.surplus[host].push_back({file});
      }
    }
  }
  holdings_.forget_all_but(files);
  holdings_.forget(repair.surplus);
  for (const auto& [file, first] : single) {
    if (const HostId second = partner_for(first); second != first) {
      holdings_.add_to(repair.kept, team_, second, *file, now);
      holdings_.claim(second, *file);
    }
    holdings_.claim(first, *file);
  }
  return repair;
}

Shipment Keepers::copy(HostId owner, const std::vector<StoredFile>& pieces) {
  Shipment shipment;
  for (const StoredFile& piece : pieces) {
    holdings_.claim(owner, piece);
    if (team_.keeps_two_copies()) {
      const HostId second = partner_for(owner);
      shipment[second].push_back({piece, {owner}});
      holdings_.claim(second, piece);
    }
  }
  return shipment;
}

}  // namespace simclock::cluster
