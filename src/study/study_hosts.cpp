#include "study/study_hosts.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/agent/machine.h"
#include "cluster/agent/traits.h"
#include "scenario/rack_name.h"

namespace simclock::study {
namespace {

using cluster::HostId;

constexpr Duration kTimeBetweenInquiries = 500ms;
constexpr Duration kLongestRest = 5min;

}  // namespace

void StudyHost::lose(std::string why) {
  is_up = false;
  problem = std::move(why);
}

void StudyHost::rest(std::string why) {
  if (is_up) {
    last_rest = std::clamp(2 * last_rest, kTimeBetweenInquiries, kLongestRest);
    next_inquiry = WallClock::now() + last_rest;
    lose(std::move(why));
  }
}

StudyHosts::StudyHosts(cluster::AddressBook address_book, const scenario::ClusterFile& file, uint32_t cores,
                       size_t runs, uint64_t bytes_of_a_run)
    : address_book_(std::move(address_book)),
      cores_(cores),
      runs_(runs),
      bytes_of_a_run_(bytes_of_a_run),
      hosts_(address_book_.addresses.size()) {
  const std::vector<cluster::Contact> contacts = cluster::survey(address_book_, {});
  traits_ = cluster::usual_traits(contacts, file.spares);
  for (HostId host = 0; host < hosts_.size(); ++host) {
    hosts_[host].named_rack = file.racks[host];
    hear(hosts_[host], contacts[host]);
  }
  for (StudyHost& host : hosts_) {
    share_out(host);
  }
}

void StudyHosts::hear(StudyHost& host, const cluster::Contact& contact) {
  host.next_inquiry = WallClock::now() + kTimeBetweenInquiries;
  if (!contact.channel) {
    return host.lose(contact.problem);
  }
  // It may throw, which within the braces below ended in a double free.
  const uint64_t build = cluster::build_id();
  if (const auto why = objection(contact.facts, {.build = build, .traits = traits_})) {
    return host.lose(*why);
  }
  if (std::ranges::any_of(hosts_,
                          [&](const auto& other) { return other.is_up && other.instance == contact.facts.instance; })) {
    return host.lose("it is listed twice");
  }
  // A study's hosts have no disk in any one run, so an agent's process stands for it.
  const bool is_new = host.instance != 0 && host.instance != contact.facts.instance;
  const cluster::Greeted greeted = cluster::greet(
      {.hosts = {{}}}, {0, contact.facts.vote.disk, contact.facts.rack, {is_new ? "" : host.named_rack}}, {});
  if (greeted.refusal) {
    return host.lose(*greeted.refusal);
  }
  const cluster::ListedHost& listed = greeted.table.hosts.front();
  if (!host.rack.empty() && listed.rack().empty()) {
    fmt::print(stderr,
               "simclock: the agent at {} is new, and has no sure rack, so it counts as no second rack. Start it with "
               "`--rack NAME`\n",
               address_book_.addresses[&host - hosts_.data()].text());
  }
  host.named_rack = listed.named_rack;
  host.rack = scenario::looks_of_rack(listed.rack());
  host.is_up = true;
  host.difference = cluster::compare_traits(contact.facts.traits, traits_);
  host.instance = contact.facts.instance;
  host.capacity = host.lane_cores == 0 ? contact.facts.capacity : host.capacity;
}

void StudyHosts::share_out(StudyHost& host) const {
  if (!host.is_up || host.lane_cores > 0) {
    return;
  }
  cluster::Capacity& capacity = host.capacity;
  const auto agents = static_cast<uint32_t>(std::ranges::count_if(
      hosts_, [&](const StudyHost& other) { return other.is_up && other.capacity.machine == capacity.machine; }));
  capacity.cores = std::max(capacity.cores / agents, 1U);
  capacity.memory_bytes /= agents;
  capacity.disk_bytes /= agents;
  const uint64_t wanted = std::min(capacity.memory_bytes / bytes_of_a_run_, (runs_ - 1) / count_up() + 1);
  const uint32_t cores = cores_ > 0 ? cores_ : capacity.cores / std::max<uint64_t>(wanted, 1);
  host.lane_cores = std::clamp(cores, 1U, capacity.cores);
}

void StudyHosts::refresh() {
  for (HostId number = 0; number < hosts_.size(); ++number) {
    StudyHost& host = hosts_[number];
    if (host.inquiry.valid() && host.inquiry.wait_for(0s) == std::future_status::ready) {
      hear(host, host.inquiry.get());
      share_out(host);
    } else if (!host.inquiry.valid() && !host.is_up && WallClock::now() >= host.next_inquiry) {
      host.inquiry = std::async(std::launch::async, [this, number, stop = stop_.get_token()] {
        return cluster::inquire(address_book_, number, {}, stop);
      });
    }
  }
}

size_t StudyHosts::count_up() const { return std::ranges::count_if(hosts_, &StudyHost::is_up); }

std::string StudyHosts::problems() const {
  std::string text;
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (!hosts_[host].is_up) {
      text += fmt::format("{}{} ({}): {}", text.empty() ? "" : "\n", cluster::host_name(host),
                          address_book_.addresses[host].text(), hosts_[host].problem);
    }
  }
  return text;
}

}  // namespace simclock::study
