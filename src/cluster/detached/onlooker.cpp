#include "cluster/detached/onlooker.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/protocol/leader.h"

namespace simclock::cluster {
namespace {

Site site_in(const std::filesystem::path& cluster_file, const std::filesystem::path& results, const std::string& run) {
  if (cluster_file.empty()) {
    throw InputError(fmt::format("run {} is on local agents, which end with its command, so it is not detached", run));
  }
  return {cluster_file, results, 0, run};
}

}  // namespace

Onlooker::Onlooker(const std::filesystem::path& cluster_file, const std::filesystem::path& results,
                   const std::string& run)
    : site_(site_in(cluster_file, results, run)) {
  look_at_all();
}

void Onlooker::look_at_all() {
  const Version before = found_.ledger().version;
  found_ = canvass_run(site_, {});
  const auto hears_coordinator = [](const auto& each) { return each.second.hears_coordinator; };
  if (found_.coordinator() || found_.hindrance()) {
    moved_unseen_at_.reset();
  } else if (found_.ledger().version > before && found_.has_quorum() &&
             std::ranges::any_of(found_.answers(), hears_coordinator)) {
    moved_unseen_at_ = WallClock::now();
  }
  hindered_for_ = hindrances_.note(found_);
  if (const Duration timeout = found_.ledger().charter.settings.host_timeout; timeout > 0s) {
    host_timeout_ = timeout;
  }
  if (found_.coordinator() && !found_.hindrance()) {
    stands_still_since_.reset();
  } else if (!stands_still_since_) {
    stands_still_since_ = WallClock::now();
  }
}

// A coordinator that has been cut off from the other hosts goes on answering until it has given them up.
void Onlooker::look() {
  const std::optional<size_t> coordinator = stands_still_since_ ? std::nullopt : found_.coordinator();
  auto news = coordinator ? call_caretaker(hosts(), *coordinator, {}) : std::nullopt;
  const auto names_other_hosts = [&known = found_.ledger()](const Ledger& ledger) {
    return ledger.version > known.version && !ledger.charter.says_the_same_as(known.charter);
  };
  if (!coordinator || !news || !news->coordinates || !news->can_stand || names_other_hosts(news->seat.vote.ledger())) {
    return look_at_all();
  }
  found_.note_bulletin(*coordinator, std::move(news->bulletin));
}

void Onlooker::require_detached() const {
  if (custody().term > 0) {
    return;
  }
  if (found_.votes().empty() && !found_.answers().empty()) {
    throw InputError("no host that answers has the data of run " + hosts().run);
  }
  throw InputError(
      has_quorum() || found_.ledger().outcome
          ? fmt::format(
                "run {} was not started with --detach; `collect` gathers its results, and `resume` takes it over",
                hosts().run)
          : describe_standstill());
}

bool Onlooker::ask_to_stop(uint64_t term) {
  // One that cannot go on has no checkpoint to take.
  const std::optional<size_t> coordinator = found_.hindrance() ? std::nullopt : found_.coordinator();
  const auto news = coordinator ? call_caretaker(hosts(), *coordinator, {.stops_term = term}) : std::nullopt;
  return news && news->coordinates && news->can_stand;
}

Bulletin Onlooker::bulletin() const {
  const std::optional<size_t> coordinator = found_.coordinator();
  return coordinator ? found_.answers().at(*coordinator).bulletin : Bulletin{};
}

std::string Onlooker::coordinator() const {
  const std::optional<size_t> position = found_.coordinator();
  return position ? hosts().addresses[*position].text() : "";
}

bool Onlooker::has_quorum() const {
  return found_.has_quorum(found_.coordinator() ? Candidate::kIncumbent : Candidate::kNewcomer);
}

bool Onlooker::is_over() const {
  return custody().term > 0 && !custody().is_with_hosts() &&
         (found_.is_custody_settled() || found_.ledger().outcome || has_given_up());
}

bool Onlooker::has_given_up() const {
  const Duration patience = time_to_await_coordinator(host_timeout_);
  return hindered_for_ > patience || (stands_still_since_ && WallClock::now() > *stands_still_since_ + patience);
}

bool Onlooker::goes_on_unseen() const {
  return moved_unseen_at_ && WallClock::now() < *moved_unseen_at_ + time_to_await_coordinator(host_timeout_);
}

std::string Onlooker::describe_wait() const {
  if (found_.is_with_command()) {
    return "a command is taking the run over";
  }
  if (!has_quorum() || found_.hindrance()) {
    const std::string why = describe_standstill();
    return "waiting for hosts: " + why.substr(0, why.find('\n'));
  }
  if (goes_on_unseen()) {
    return "the coordinator does not answer this machine, but the other hosts were last seen going on with it";
  }
  if (found_.coordinator()) {
    return coordinator() + " is taking the run over";
  }
  const bool can_any_stand =
      std::ranges::any_of(found_.answers(), [](const auto& each) { return each.second.can_stand; });
  return can_any_stand ? "no coordinator answers; the hosts choose another if they have lost theirs"
                       : describe_standstill();
}

std::string Onlooker::describe_standstill() const {
  if (found_.rests_on_one_of_two() && !found_.hindrance()) {
    return fmt::format(
        "only one of the two hosts of run {} answers with its data, and that has restarted, so its disk may be an old "
        "one. If it is not, `simclock resume --as-new-run` goes on from it",
        hosts().run);
  }
  if (has_quorum()) {
    return found_.hindrance().value_or(
        fmt::format("the hosts of run {} answer, but none takes over; they may not reach each other", hosts().run));
  }
  std::vector<std::string> silent;
  for (size_t position = 0; position < hosts().addresses.size(); ++position) {
    if (const auto answer = found_.answers().find(position);
        answer == found_.answers().end() || !answer->second.seat.vote.accepted) {
      silent.push_back(hosts().addresses[position].text());
    }
  }
  return fmt::format("no majority: these hosts do not answer with the data of run {}: {}", hosts().run,
                     fmt::join(silent, ", "));
}

}  // namespace simclock::cluster
