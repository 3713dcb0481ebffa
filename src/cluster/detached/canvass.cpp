#include "cluster/detached/canvass.h"

#include <mutex>

#include "base/parallel.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

// Each silent host holds a thread for the whole patience.
constexpr size_t kCallsAtOnce = 64;

// There must be an answer.
const CaretakerNews& with_newest_ledger(const Canvass& canvass) {
  return std::ranges::max_element(canvass.answers, {}, [](const auto& each) { return each.second.version; })->second;
}

uint32_t tries_in_vain(const CaretakerNews& news, Instant final_until) {
  return news.failed_at >= final_until ? news.failed_tries : 0;
}

}  // namespace

Charter Canvass::newest_charter() const {
  Charter newest;
  for (const auto& [position, news] : answers) {
    if (news.charter.is_newer_than(newest)) {
      newest = news.charter;
    }
  }
  return newest;
}

bool Canvass::has_quorum() const {
  Electorate voters;
  for (const auto& [position, news] : answers) {
    voters.insert(news.seat.begin(), news.seat.end());
  }
  return !answers.empty() && !with_newest_ledger(*this).electorates.empty() &&
         cluster::has_quorum(with_newest_ledger(*this).electorates, voters);
}

Instant Canvass::final_until() const { return answers.empty() ? kStart : with_newest_ledger(*this).final_until; }

uint32_t Canvass::epoch() const { return answers.empty() ? 0 : with_newest_ledger(*this).version.epoch.number; }

std::optional<size_t> Canvass::coordinator() const {
  std::optional<size_t> found;
  for (const auto& [position, news] : answers) {
    if (news.coordinates && (!found || news.can_stand)) {
      found = position;
    }
  }
  return found;
}

// Among equals it is the last, since guests go to the first hosts.
std::optional<size_t> Canvass::successor() const {
  const auto is_led = [](const auto& each) { return each.second.coordinates || each.second.hears_coordinator; };
  if (!has_quorum() || std::ranges::any_of(answers, is_led)) {
    return std::nullopt;
  }
  const Instant final_until = this->final_until();
  std::optional<size_t> best;
  for (const auto& [position, news] : answers) {
    // One that has no vote may have been drained.
    const bool has_vote = !seat_voters(with_newest_ledger(*this).electorates.back(), news.seat).empty();
    if (news.can_stand && has_vote &&
        (!best || tries_in_vain(news, final_until) <= tries_in_vain(answers.at(*best), final_until))) {
      best = position;
    }
  }
  return best;
}

std::optional<std::string> Canvass::lasting_failure() const {
  const Instant final_until = this->final_until();
  uint32_t tries = 0;
  for (const auto& [position, news] : answers) {
    tries += tries_in_vain(news, final_until);
    if (tries >= kMostFailedTries) {
      return news.failure;
    }
  }
  return std::nullopt;
}

std::optional<CaretakerNews> call_caretaker(const AddressBook& hosts, size_t position, CaretakerCall call,
                                            const std::stop_token& stop) try {
  call.called = hosts.addresses[position];
  return hear<CaretakerNews>(*hosts.call(position, std::move(call), stop), {hosts.host_timeout, stop});
} catch (const NetworkError&) {
  return std::nullopt;
}

Canvass canvass(const AddressBook& hosts, const CaretakerCall& call, const std::stop_token& stop) {
  Canvass result;
  std::mutex mutex;
  in_parallel(hosts.addresses.size(), kCallsAtOnce, [&](size_t position, size_t) {
    if (auto news = call_caretaker(hosts, position, call, stop)) {
      const std::scoped_lock lock(mutex);
      result.answers[position] = std::move(*news);
    }
  });
  return result;
}

}  // namespace simclock::cluster
