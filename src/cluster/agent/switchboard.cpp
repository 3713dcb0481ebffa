#include "cluster/agent/switchboard.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// A coordinator that is planning may take longer, and is then asked again.
constexpr Duration kTimeToAnswer = 1s;
constexpr Duration kAskEvery = 500ms;

}  // namespace

void Switchboard::plug(const Session& session) {
  const std::scoped_lock lock(mutex_);
  sessions_.push_front(&session);
}

void Switchboard::unplug(const Session& session) {
  const std::scoped_lock lock(mutex_);
  sessions_.remove(&session);
  changed_.notify_all();
}

void Switchboard::on_answer(HostAnswer answer) {
  const std::scoped_lock lock(mutex_);
  if (const auto awaited = answers_.find(answer.id); awaited != answers_.end()) {
    awaited->second = std::move(answer);
    changed_.notify_all();
  }
}

HostAnswer Switchboard::ask(const std::string& run, HostRequest request) {
  std::unique_lock lock(mutex_);
  const auto session = std::ranges::find(sessions_, run, [](const Session* each) { return each->address_book.run; });
  if (session == sessions_.end() || (*session)->hung_up.stop_requested()) {
    return {HostAnswer::Kind::kNoCoordinator};
  }
  const uint64_t id = request.id = ++last_request_;
  (*session)->tell({}, std::move(request));
  changed_.wait_for(lock, kTimeToAnswer, [&] { return answers_[id].has_value(); });
  return answers_.extract(id).mapped().value_or(HostAnswer{});
}

void Switchboard::drain(const std::function<void(const std::string&, const std::string&)>& on_refusal) {
  std::map<std::string, std::string> refusals;  // By run.
  std::unique_lock lock(mutex_);
  while (!sessions_.empty()) {
    std::ranges::for_each(sessions_, [&](const Session* session) { refusals[session->address_book.run]; });
    lock.unlock();
    for (auto& [run, refusal] : refusals) {
      if (const HostAnswer answer = ask(run, {HostRequest::Kind::kLeave});
          answer.kind == HostAnswer::Kind::kRefused && std::exchange(refusal, answer.text) != answer.text) {
        on_refusal(run, refusal);
      }
    }
    lock.lock();
    changed_.wait_for(lock, kAskEvery, [this] { return sessions_.empty(); });
  }
}

}  // namespace simclock::cluster
