#include "cluster/detached/onlooker.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/coordinator/site.h"
#include "cluster/protocol/leader.h"

namespace simclock::cluster {
namespace {

AddressBook hosts_in(const std::filesystem::path& cluster_file, const std::string& run) {
  if (cluster_file.empty()) {
    throw InputError(fmt::format("run {} is on local agents, which end with its command, so it is not detached", run));
  }
  return Site(cluster_file, {}, 0, run).address_book();
}

}  // namespace

Onlooker::Onlooker(const std::filesystem::path& cluster_file, const std::string& run)
    : hosts_(hosts_in(cluster_file, run)) {
  ask_all();
}

void Onlooker::ask_all() {
  size_t asked = 0;
  while (std::exchange(asked, hosts_.addresses.size()) < hosts_.addresses.size()) {
    canvass_ = canvass(hosts_, {charter_});
    if (Charter newest = canvass_.newest_charter(); newest.is_newer_than(charter_)) {
      charter_ = std::move(newest);
    }
    for (const HostAddress& address : charter_.addresses) {
      if (std::ranges::count(hosts_.addresses, address) == 0) {
        hosts_.addresses.push_back(address);
      }
    }
  }
  if (canvass_.has_quorum() || canvass_.coordinator()) {
    hopeful_at_ = WallClock::now();
  }
}

// A coordinator that has been cut off from the other hosts goes on answering until it has given them up.
void Onlooker::look() {
  const std::optional<size_t> coordinator = canvass_.coordinator();
  auto news = coordinator ? call_caretaker(hosts_, *coordinator, {charter_}) : std::nullopt;
  if (!news || !news->coordinates || !news->can_stand) {
    return ask_all();
  }
  canvass_.answers[*coordinator] = std::move(*news);
  hopeful_at_ = WallClock::now();
}

void Onlooker::proclaim(const Charter& charter) {
  charter_ = charter;
  ask_all();
  if (!canvass_.has_quorum()) {
    throw NoQuorum(describe_lack_of_quorum() + ". Those that were reached will tell the others");
  }
}

void Onlooker::require_charter() const {
  if (charter_.term > 0) {
    return;
  }
  const auto knows_run = [](const auto& answer) { return !answer.second.seat.empty(); };
  throw InputError(
      canvass_.answers.empty() ? describe_lack_of_quorum()
      : std::ranges::any_of(canvass_.answers, knows_run)
          ? fmt::format(
                "run {} was not started with --detach; `collect` gathers its results, and `resume` takes it over",
                hosts_.run)
          : "no host that answers has the data of run " + hosts_.run);
}

Bulletin Onlooker::bulletin() const {
  const std::optional<size_t> coordinator = canvass_.coordinator();
  return coordinator ? canvass_.answers.at(*coordinator).bulletin : Bulletin{};
}

std::string Onlooker::coordinator() const {
  const std::optional<size_t> position = canvass_.coordinator();
  return position ? hosts_.addresses[*position].text() : "";
}

bool Onlooker::has_given_up() const {
  return WallClock::now() > hopeful_at_ + kTimeoutsToAwaitSilent * charter_.host_timeout;
}

std::string Onlooker::describe_lack_of_quorum() const {
  std::vector<std::string> silent;
  for (size_t position = 0; position < hosts_.addresses.size(); ++position) {
    if (const auto found = canvass_.answers.find(position);
        found == canvass_.answers.end() || found->second.seat.empty()) {
      silent.push_back(hosts_.addresses[position].text());
    }
  }
  return fmt::format("no majority: these hosts do not answer with the data of run {}: {}", hosts_.run,
                     fmt::join(silent, ", "));
}

}  // namespace simclock::cluster
