#include "cluster/detached/canvass.h"

#include <mutex>
#include <numeric>

#include "base/parallel.h"
#include "cluster/protocol/lineage.h"
#include "cluster/transport/wire.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

std::vector<HostAddress> new_addresses(const Canvass& found, const AddressBook& hosts) {
  std::vector<HostAddress> addresses;
  for (const ListedHost& host : found.ledger().charter.hosts) {
    const auto position = host.disk && !host.is_barred() ? found.position_of_disk(*host.disk) : std::nullopt;
    if (position && hosts.addresses[*position] != host.address) {
      addresses.push_back(hosts.addresses[*position]);
    }
  }
  return addresses;
}

}  // namespace

Canvass::Canvass(std::map<size_t, CaretakerNews> answers) : answers_(std::move(answers)) {
  std::multimap<Version, size_t, std::greater<>> newest_first;
  for (const auto& [position, news] : answers_) {
    newest_first.emplace(news.seat.vote.version(), position);
  }
  for (const auto& [version, position] : newest_first) {
    if (const Seat& seat = answers_.at(position).seat; seat.host) {
      const HostId number = votes_.contains(*seat.host) ? scenario::kMaxHosts + position : *seat.host;
      votes_[number] = seat.vote;
      positions_[number] = position;
    }
  }
  ledger_ = newest_history(votes_).value_or(History{}).ledger;
}

std::optional<size_t> Canvass::position_of_disk(uint64_t disk) const {
  const auto found = std::ranges::find(answers_, disk, [](const auto& each) { return each.second.seat.vote.disk; });
  return found == answers_.end() ? std::nullopt : std::optional(found->first);
}

bool Canvass::has_quorum(Candidate candidate) const {
  return !ledger_.electorates.empty() && !lacking_quorum(ledger_, votes_, candidate);
}

bool Canvass::rests_on_one_of_two() const { return cluster::rests_on_one_of_two(ledger_, votes_); }

bool Canvass::has_quorum_where(const std::function<bool(const Ledger&)>& holds) const {
  Electorate voters;
  for (const auto& [host, vote] : votes_) {
    if (vote.accepted && vote.version().epoch == ledger_.version.epoch && holds(vote.accepted->ledger)) {
      voters[host] = vote.disk;
    }
  }
  return !ledger_.electorates.empty() && !unmet_electorate(ledger_, voters);
}

bool Canvass::is_custody_settled() const {
  return last_proven_commit(ledger_).value_or(Version{}).epoch.number >= ledger_.custody.since ||
         has_quorum_where([](const Ledger&) { return true; });
}

bool Canvass::has_released(uint64_t disk) const {
  return ledger_.releases(disk) && has_quorum() &&
         has_quorum_where([&](const Ledger& each) { return each.releases(disk); });
}

std::optional<size_t> Canvass::coordinator() const {
  std::optional<size_t> found;
  for (const auto& [position, news] : answers_) {
    if (news.coordinates && (!found || news.can_stand)) {
      found = position;
    }
  }
  return found;
}

bool Canvass::is_at_work() const {
  return std::ranges::any_of(answers_, [](const auto& each) { return each.second.seat.is_at_work; });
}

bool Canvass::is_with_command() const {
  return std::ranges::any_of(answers_, [](const auto& each) { return each.second.seat.serves_command; });
}

Setbacks Canvass::setbacks_of(const CaretakerNews& news) const {
  return news.setbacks.still_count(ledger_) ? news.setbacks : Setbacks{};
}

// Among equals it is the last, since guests go to the first hosts.
std::optional<size_t> Canvass::successor() const {
  const auto is_led = [](const auto& each) { return each.second.coordinates || each.second.hears_coordinator; };
  if (!has_quorum() || is_with_command() || std::ranges::any_of(answers_, is_led)) {
    return std::nullopt;
  }
  const auto demerit = [this](size_t position) {
    const CaretakerNews& news = answers_.at(position);
    const Setbacks setbacks = setbacks_of(news);
    return std::pair(setbacks.failures + setbacks.waits + setbacks.deaths, news.is_draining);
  };
  std::optional<size_t> best;
  for (const auto& [seat, voter] : seat_voters(ledger_.electorates.back(), voters_of(votes_))) {
    if (const size_t position = positions_.at(voter);
        answers_.at(position).can_stand && (!best || demerit(position) <= demerit(*best))) {
      best = position;
    }
  }
  return best;
}

std::optional<std::string> Canvass::hindrance() const {
  for (const auto& [position, news] : answers_) {
    if (!news.setbacks.reason.empty() && news.setbacks.version == ledger_.version) {
      return news.setbacks.reason;
    }
  }
  return std::nullopt;
}

std::optional<Ending> Canvass::lasting_failure() const {
  // One host's tries show nothing of the others, which may only have waited.
  const std::map<HostId, HostId> voters = seat_voters(ledger_.electorates.back(), voters_of(votes_));
  const size_t failed = std::ranges::count_if(
      voters, [this](const auto& seat) { return setbacks_of(answers_.at(positions_.at(seat.second))).failures > 0; });
  const bool have_enough_tried = failed >= std::min<size_t>(voters.size(), kMostFailedTries);
  uint32_t tries = 0;
  uint32_t deaths = 0;
  for (const auto& [position, news] : answers_) {
    tries += setbacks_of(news).failures;
    if (tries >= kMostFailedTries && have_enough_tried) {
      return Ending{"failed", news.setbacks.reason, news.setbacks.cause};
    }
    deaths += setbacks_of(news).deaths;
    if (deaths >= kMostDeaths) {
      return Ending{"failed",
                    "hosts keep failing as soon as they coordinate the run; their agents may lack the memory for that"};
    }
  }
  return std::nullopt;
}

Duration HindranceWatch::note(const Canvass& found) {
  if (!found.hindrance()) {
    return {};
  }
  if (const std::pair point(found.ledger().final_until(), found.ledger().custody.term);
      std::exchange(point_, point) != point) {
    since_ = WallClock::now();
  }
  return WallClock::now() - since_;
}

std::optional<CaretakerNews> call_caretaker(const AddressBook& hosts, size_t position, const CaretakerCall& call,
                                            const std::stop_token& stop) try {
  return hear<CaretakerNews>(*hosts.call(position, call, stop), {hosts.host_timeout, stop});
} catch (const NetworkError&) {
  return std::nullopt;
}

Canvass canvass_run(Site& site, const CaretakerCall& call, const std::stop_token& stop) {
  std::map<size_t, CaretakerNews> answers;
  std::mutex mutex;
  const auto ask = [&](const std::vector<size_t>& positions, const CaretakerCall& what) {
    in_parallel(positions.size(), kCallsAtOnce, [&](size_t item, size_t) {
      if (auto news = call_caretaker(site.address_book(), positions[item], what, stop)) {
        const std::scoped_lock lock(mutex);
        answers[positions[item]] = std::move(*news);
      }
    });
  };
  size_t asked = 0;
  Canvass found;
  site.search(Site::Reach::kAllHosts, [&](const AddressBook& hosts) {
    std::vector<size_t> unasked(hosts.addresses.size() - asked);
    std::iota(unasked.begin(), unasked.end(), std::exchange(asked, hosts.addresses.size()));
    ask(unasked, call);
    found = Canvass(answers);
    return found.votes();
  });
  if (CaretakerCall hinting = call; add_addresses(hinting.hints, new_addresses(found, site.address_book()))) {
    std::vector<size_t> answering;
    std::ranges::transform(answers, std::back_inserter(answering), [](const auto& each) { return each.first; });
    ask(answering, hinting);
    found = Canvass(answers);
  }
  return found;
}

}  // namespace simclock::cluster
