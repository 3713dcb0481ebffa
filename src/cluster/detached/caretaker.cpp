#include "cluster/detached/caretaker.h"

#include <fmt/format.h>

#include "base/cause.h"
#include "base/on_exit.h"
#include "cluster/agent/hosted_run.h"
#include "cluster/detached/tries_file.h"
#include "cluster/protocol/lineage.h"
#include "cluster/transport/mailbox.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {
namespace {

constexpr const char* kOtherBuild =
    "agents have another build of simclock than the one that began the run, and only that build can go on with it. "
    "`simclock collect` gathers what is saved";
constexpr int kLooksInATimeout = 10;
constexpr int kMostLooksAtBallot = 5;
constexpr Duration kLongestRest = 500ms;
constexpr Duration kOverseeEvery = 20ms;
constexpr Duration kRestAfterWaiting = 2s;
constexpr uint32_t kMostDoublingsOfRest = 7;
// Between a coordinator's calls to all hosts, by which it learns whether it has been cut off or drained.
constexpr int kTimeoutsBetweenCalls = 2;

// The hosts that are next in line look most often, so that a thousand put little more load on the coordinator than ten.
Duration rest_between_looks(const Seat& seat) {
  const Charter& charter = seat.vote.ledger().charter;
  const Electorate hosts = undrained_hosts(charter);
  const auto ahead = std::distance(hosts.upper_bound(seat.host.value_or(0)), hosts.end());
  return std::clamp(charter.settings.host_timeout / kLooksInATimeout, kOverseeEvery, kLongestRest) * (1 + ahead / 4);
}

// The host that is next in line may be the last to hear that the run is left to its hosts.
bool is_being_voted_on(const Canvass& found) {
  const Version& newest = found.ledger().version;
  return newest.epoch.number == found.ledger().custody.since &&
         std::ranges::any_of(found.votes(), [&](const auto& each) {
           return each.second.promised == newest.epoch &&
                  !found.answers().at(found.position_of_voter(each.first)).can_stand;
         });
}

// What a coordinator says of the run counts only while no other has proposed anything.
CustodyChange unless_deposed(uint32_t coordinator, std::function<Custody(const Custody&)> change) {
  return {coordinator, [coordinator, change = std::move(change)](const Ledger& ledger) {
            return ledger.version.epoch.coordinator == coordinator ? std::optional(change(ledger.custody))
                                                                   : std::nullopt;
          }};
}

}  // namespace

Caretaker::Caretaker(Agent& agent, std::string run, Setbacks setbacks)
    : agent_(agent),
      run_(std::move(run)),
      deputys_folder_(run_folder(agent.data_folder(), run_) / kDeputysFolder),
      setbacks_(std::move(setbacks)),
      hosts_{agent.key(), run_} {}

Seat Caretaker::seat() const {
  const std::scoped_lock lock(mutex_);
  return seat_;
}

bool Caretaker::is_on_duty() const {
  return seat_.vote.ledger().custody.is_with_hosts() && !seat_.is_released && seat_.vote.version() != rests_at_;
}

void Caretaker::note(const Seat& seat) {
  const std::scoped_lock lock(mutex_);
  // Callers may overtake each other.
  if (seat.vote.disk != seat_.vote.disk || seat.vote.version() >= seat_.vote.version()) {
    seat_ = seat;
    term_ = std::max(term_, seat.vote.ledger().custody.term);
  }
  if (is_on_duty() && !is_watching_) {
    thread_ = std::jthread(std::bind_front(&Caretaker::watch, this));
    is_watching_ = true;  // Only now, so that the next call tries again if there was no thread to be had.
  }
}

CaretakerNews Caretaker::answer(const CaretakerCall& call) {
  const std::scoped_lock lock(mutex_);
  const Duration timeout = seat_.vote.ledger().charter.settings.host_timeout;
  add_addresses(hints_, call.hints);
  if (call.coordinator && !deputy_) {
    coordinator_ = call.coordinator;
    heard_at_ = WallClock::now();
  }
  if (call.wants_coordinator) {
    stands_from_ = std::min(stands_from_, WallClock::now() + kRestAfterWaiting);
  }
  stops_term_ = deputy_ && call.stops_term == term_ ? call.stops_term : stops_term_;
  CaretakerNews news{.hears_coordinator = coordinator_ && WallClock::now() < heard_at_ + timeout / 2,
                     .can_stand = has_quorum_ && (deputy_ || (is_on_duty() && WallClock::now() >= stands_from_)),
                     .is_draining = agent_.is_draining(),
                     .setbacks = setbacks_};
  if (deputy_ && !deputy_->hangs()) {
    news.coordinates = true;
    news.bulletin = deputy_->bulletin();
  } else if (deputy_) {
    news.can_stand = false;
  }
  return news;
}

// A silent host is thus given up after one timeout: half in the look at it, and half in the canvass that follows.
AddressBook Caretaker::address_book() const {
  const std::scoped_lock lock(mutex_);
  // Its disk may be wiped under a deputy.
  if (!seat_.vote.accepted) {
    return hosts_;
  }
  const Charter& charter = seat_.vote.ledger().charter;
  AddressBook hosts{agent_.key(), run_, {}, charter.settings.host_timeout / 2};
  add_addresses(hosts.addresses, HostList{charter.hosts}.addresses());
  add_addresses(hosts.addresses, hints_);
  return hosts;
}

bool Caretaker::has_work() {
  std::unique_lock lock(mutex_);
  if (!deputy_ && !is_on_duty()) {
    lock.unlock();
    try {
      records::remove_tree(deputys_folder_);
    } catch (const std::runtime_error&) {
      // It only takes room.
    }
    lock.lock();
    setbacks_ = {};
    coordinator_.reset();
  }
  return is_watching_ = deputy_ || is_on_duty();
}

void Caretaker::watch(const std::stop_token& stop) {
  do {
    sleep_for(deputy_ ? kOverseeEvery : rest_between_looks(seat()), stop);
    try {
      deputy_ ? oversee(stop) : look_for_coordinator(stop);
    } catch (const std::exception& error) {
      agent_.log(fmt::format("cannot look after run {}: {}", run_, cause_in(error)));
    }
  } while (!stop.stop_requested() && has_work());
}

Canvass Caretaker::ask_all(const std::stop_token& stop) {
  Site site(address_book());
  Canvass found = canvass_run(site, {.coordinator = deputy_ ? own_address_ : std::nullopt}, stop);
  hosts_ = site.address_book();
  asked_at_ = WallClock::now();
  const std::scoped_lock lock(mutex_);
  const std::optional<size_t> own = found.position_of_disk(seat_.vote.disk);
  if (own) {
    own_address_ = hosts_.addresses[*own];
  }
  const Hosts answering = hosts_of(voters_of(found.votes()));
  const bool has_new_host = !deputy_ && !std::ranges::includes(std::exchange(answering_, answering), answering);
  if (has_new_host || !setbacks_.still_count(found.ledger())) {
    stands_from_ = std::min(stands_from_, asked_at_ + kRestAfterWaiting);
  }
  // The disk may be a snapshot, of a run that has since grown or been stopped.
  const bool may_be_old = seat_.may_be_old && found.rests_on_one_of_two();
  // One that does not find itself would never see that the others have chosen it.
  has_quorum_ = (deputy_ ? found.has_quorum(Candidate::kIncumbent) : own && found.has_quorum()) && !may_be_old;
  const Ledger& newest = found.ledger();
  term_ = std::max(term_, newest.custody.term);
  const bool is_over = newest.custody.term > 0 && !newest.custody.is_with_hosts() && found.is_custody_settled();
  if (prevails(newest, seat_.vote.ledger()) && (is_over || found.has_released(seat_.vote.disk))) {
    rests_at_ = seat_.vote.version();
  }
  return found;
}

bool Caretaker::hears_last_coordinator(const std::stop_token& stop) {
  AddressBook last_known = address_book();
  std::unique_lock lock(mutex_);
  if (!coordinator_) {
    return false;
  }
  last_known.addresses = {*coordinator_};
  lock.unlock();
  const auto news = call_caretaker(last_known, 0, {}, stop);
  lock.lock();
  if (news && news->coordinates) {
    heard_at_ = WallClock::now();
    return true;
  }
  coordinator_.reset();
  return false;
}

// Its spare copy of the logs is of no more use once another host's deputy has saved something.
void Caretaker::free_deputys_folder() {
  const Instant saved = seat().vote.ledger().saved_until;
  if (saved > folder_serves_until_.value_or(kNever)) {
    records::remove_tree(deputys_folder_);
    folder_serves_until_ = kNever;
  }
  folder_serves_until_ = folder_serves_until_.value_or(saved);
}

void Caretaker::look_for_coordinator(const std::stop_token& stop) {
  if (hears_last_coordinator(stop)) {
    return free_deputys_folder();
  }
  const Canvass found = ask_all(stop);
  const Custody& custody = found.ledger().custody;
  const std::optional<size_t> successor = found.successor();
  if (verdict_) {
    commit_verdict(found, stop);
  } else if (const auto coordinator = found.coordinator()) {
    const std::scoped_lock lock(mutex_);
    coordinator_ = hosts_.addresses[*coordinator];
    heard_at_ = WallClock::now();
  } else if (!has_quorum_ || !successor || successor != found.position_of_disk(seat().vote.disk)) {
    return;
  } else if (!custody.is_with_hosts()) {
    // Whoever ended the hosts' custody was cut short.
    const auto as_it_is = [&](const Ledger& ledger) {
      return ledger.version == found.ledger().version ? std::optional(ledger.custody) : std::nullopt;
    };
    if (!found.is_custody_settled()) {
      commit({static_cast<uint32_t>(random_id()), as_it_is}, found, stop);
    }
  } else if (const auto failure = found.lasting_failure()) {
    Summary last_word;
    last_word.end_as(*failure);
    commit(end_of_term(custody.term, {.summary = to_json_text(last_word)}), found, stop);
  } else if (!is_being_voted_on(found) || ++looks_at_ballot_ > kMostLooksAtBallot) {
    take_over(found);
  }
}

void Caretaker::take_over(const Canvass& found) {
  const Vote own = seat().vote;
  if (is_of_other_history(own, found.ledger())) {
    records::remove_tree(deputys_folder_);
  }
  // It has an address book of its own, since it keeps that by the hosts' numbers.
  AddressBook hosts{hosts_.key, run_, hosts_.addresses, hosts_.host_timeout};
  hosts.coordinators_disk = own.disk;
  std::unique_lock lock(mutex_);
  const Setbacks if_it_dies{.deaths = 1 + (setbacks_.still_count(found.ledger()) ? setbacks_.deaths : 0),
                            .final_until = found.ledger().final_until(),
                            .version = found.ledger().version};
  deputy_ = std::make_unique<Deputy>(deputys_folder_, std::move(hosts), found.ledger(), if_it_dies);
  term_ = found.ledger().custody.term;
  stops_term_.reset();
  asked_at_ = {};
  looks_at_ballot_ = 0;
  folder_serves_until_.reset();
  lock.unlock();
  agent_.log("coordinating run " + run_);
}

void Caretaker::oversee(const std::stop_token& stop) {
  if (const std::optional<Summary> summary = deputy_->result()) {
    const OnExit dismiss([this] {
      const std::scoped_lock lock(mutex_);
      deputy_.reset();
    });
    agent_.log(fmt::format("no longer coordinating run {}: {}", run_,
                           summary->reason.empty() ? summary->status : summary->reason));
    return conclude(*summary, stop);
  }
  std::unique_lock lock(mutex_);
  if (stops_term_ || seat_.is_released || seat_.vote.version() == rests_at_) {
    return deputy_->interrupt();
  }
  lock.unlock();
  if (asked_at_ == WallTime{} || WallClock::now() > asked_at_ + kTimeoutsBetweenCalls * deputy_->host_timeout()) {
    ask_all(stop);
  }
}

void Caretaker::conclude(const Summary& summary, const std::stop_token& stop) {
  const Canvass found = ask_all(stop);
  std::unique_lock lock(mutex_);
  const std::optional<uint64_t> stops_term = stops_term_;
  lock.unlock();
  if (summary.remedy != Remedy::kNone) {
    note_setback(summary, found.ledger());
  } else if (summary.status != "interrupted") {
    verdict_ = unless_deposed(summary.coordinator_id, [word = deputy_->bulletin()](const Custody& custody) {
      // A run that a Warden has brought back has had its last word.
      return custody.ended_with(custody.last_word.summary.empty() ? word : custody.last_word);
    });
    commit_verdict(found, stop);
    // One that has proposed nothing cannot end the run, but its successors must not try for ever.
    if (found.ledger().version.epoch.coordinator != summary.coordinator_id) {
      note_setback(summary, found.ledger());
    }
  } else if (found.is_with_command()) {
    return;
  } else if (stops_term) {
    commit(end_of_term(*stops_term, deputy_->bulletin(), summary.coordinator_id), found, stop);
  } else {
    // This host was drained. The next goes on as if the run had just been left to it.
    commit(unless_deposed(summary.coordinator_id, std::identity{}), found, stop);
  }
}

void Caretaker::note_setback(const Summary& summary, const Ledger& newest) {
  if (summary.remedy == Remedy::kSuccessor) {
    return;
  }
  std::unique_lock lock(mutex_);
  if (!setbacks_.still_count(newest)) {
    setbacks_ = {.final_until = newest.final_until()};
  }
  setbacks_.version = newest.version;
  setbacks_.reason = summary.reason;
  setbacks_.cause = summary.cause;
  if (summary.remedy == Remedy::kMoreHosts) {
    ++setbacks_.waits;
    // A try that gets as far as a commit lengthens the ledger, and may run guests for long. The rest ends early if the
    // hosts or the run change.
    const bool has_led = newest.version.epoch.coordinator == summary.coordinator_id;
    stands_from_ = WallClock::now() +
                   kRestAfterWaiting * (1 << (has_led ? std::min(setbacks_.waits - 1, kMostDoublingsOfRest) : 0));
    return;
  }
  if (++setbacks_.failures >= Canvass::kMostFailedTries) {
    stands_from_ = WallClock::now() + kRestAfterWaiting;
  }
  lock.unlock();
  // The folder may be to blame.
  records::remove_tree(deputys_folder_);
}

CustodyChange::Result Caretaker::commit(CustodyChange change, const Canvass& found, const std::stop_token& stop) const {
  change.gives_way = true;
  return change.commit(hosts_, found, stop);
}

void Caretaker::commit_verdict(const Canvass& found, const std::stop_token& stop) {
  if (verdict_ && !found.is_with_command() && commit(*verdict_, found, stop) != CustodyChange::Result::kNoQuorum) {
    verdict_.reset();
  }
}

Caretakers::Caretakers(Agent& agent) : agent_(agent) {
  agent.appoint(*this);
  for (const std::string& run : agent.stored_runs()) {
    look_at_seat(run);
  }
}

bool Caretakers::coordinates(const std::string& run) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_run_.find(run);
  return found != by_run_.end() && found->second.coordinates();
}

Caretaker* Caretakers::inform(const std::string& run, const Seat& seat) {
  std::unique_lock lock(mutex_);
  Setbacks setbacks;
  if (!by_run_.contains(run)) {
    if (!seat.vote.ledger().custody.is_with_hosts()) {
      return nullptr;
    }
    lock.unlock();
    const std::filesystem::path folder = run_folder(agent_.data_folder(), run);
    if (is_of_other_build(folder)) {
      return nullptr;
    }
    setbacks = noted_setbacks(folder);
    lock.lock();
  }
  Caretaker& caretaker = by_run_.try_emplace(run, agent_, run, std::move(setbacks)).first->second;
  lock.unlock();
  caretaker.note(seat);
  return &caretaker;
}

void Caretakers::look_at_seat(const std::string& run) try {
  inform(run, agent_.seat_in(run));
} catch (const std::exception& error) {
  agent_.log(fmt::format("cannot look after run {}: {}", run, cause_in(error)));
}

CaretakerNews Caretakers::answer(const std::string& run, const CaretakerCall& call) {
  Seat seat = agent_.seat_in(run);
  Caretaker* caretaker = inform(run, seat);
  CaretakerNews news = caretaker != nullptr ? caretaker->answer(call) : CaretakerNews{};
  if (caretaker == nullptr && seat.vote.ledger().custody.is_with_hosts()) {
    news.setbacks = {.version = seat.vote.version(), .reason = kOtherBuild};
  }
  news.seat = std::move(seat);
  return news;
}

}  // namespace simclock::cluster
