#include "guest/kernel/uring/ring.h"

#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/ipc/event_fd.h"
#include "guest/kernel/uring/operations.h"
#include "guest/kernel/uring/ring_work.h"

namespace simclock::kernel {
namespace {

constexpr uint8_t kLinkFlags = IOSQE_IO_LINK | IOSQE_IO_HARDLINK;
constexpr uint8_t kKnownFlags = 2 * IOSQE_CQE_SKIP_SUCCESS - 1;

Status check_and_prepare(Thread& thread, RingRequest& request, const RingRequest* before) {
  const io_uring_sqe& entry = request.entry;
  if (request.operation == nullptr && entry.opcode < IORING_OP_LAST) {
    return refuse_on_ring(thread, "operation " + std::to_string(entry.opcode));
  }
  const bool watches_nothing =
      entry.opcode == IORING_OP_LINK_TIMEOUT && (before == nullptr || before->entry.opcode == IORING_OP_LINK_TIMEOUT);
  if (request.operation == nullptr || (entry.flags & ~kKnownFlags) != 0 || entry.personality != 0 || watches_nothing) {
    return Errno{EINVAL};
  }
  if (entry.ioprio != 0 && !request.operation->has(Operation::kReadsPriority)) {
    return Errno{EINVAL};
  }
  if ((request.ring.flags & IORING_SETUP_IOPOLL) != 0 && !request.operation->has(Operation::kSuitsPolling)) {
    return Errno{EINVAL};
  }
  if (request.has_flag(IOSQE_BUFFER_SELECT) && !request.operation->has(Operation::kSelectsBuffers)) {
    return Errno{EOPNOTSUPP};
  }
  return request.operation->prepare != nullptr ? request.operation->prepare(thread, request) : Status{};
}

bool has_failed(const RingRequest& request, int64_t result) {
  if (result == -ETIME && request.entry.opcode == IORING_OP_TIMEOUT) {
    return (request.entry.timeout_flags & IORING_TIMEOUT_ETIME_SUCCESS) == 0;
  }
  return result < static_cast<int64_t>(request.wanted_bytes);
}

// One by one, since a chain may be thousands long.
void destroy(std::unique_ptr<RingRequest> chain) {
  while (chain) {
    chain = std::move(chain->next);
  }
}

}  // namespace

Ring::~Ring() {
  for (auto& [id, chain] : begun_) {
    destroy(std::move(chain));
  }
  for (Chain& chain : deferred_) {
    destroy(std::move(chain));
  }
}

Events Ring::poll() {
  return (queues.completions_waiting() > 0 || queues.has_overflow() ? EPOLLIN | EPOLLRDNORM : 0) |
         (queues.has_room_to_submit() ? EPOLLOUT | EPOLLWRNORM : 0);
}

Result<std::shared_ptr<machine::Mappable>> Ring::mappable(int /*protection*/, bool /*shared*/) {
  std::shared_ptr<machine::Mappable> mapping = queues.memory().map(true, true);
  RegularFile::keep_open(*mapping, shared_from_this());
  return mapping;
}

Ring::Chain Ring::prepare(Thread& thread, const io_uring_sqe& entry, const RingRequest* before) {
  thread.kernel().charge(&scenario::Profile::call);
  auto request = std::make_unique<RingRequest>(*this, thread, ++last_id_, entry);
  request->operation = find_operation(entry.opcode);
  request->refusal = check_and_prepare(thread, *request, before).error();
  return request;
}

void Ring::ask_for_inputs(Thread& thread, uint32_t most) {
  for (uint32_t ahead = 0; ahead < std::min(most, queues.submissions_waiting()); ++ahead) {
    const std::optional<io_uring_sqe> entry = queues.peek_submission(ahead);
    const Operation* operation = entry ? find_operation(entry->opcode) : nullptr;
    if (operation == nullptr) {
      return;
    }
    if (operation->prepare != nullptr) {
      RingRequest trial(*this, thread, 0, *entry);
      trial.operation = operation;
      std::ignore = operation->prepare(thread, trial);
    }
  }
}

uint32_t Ring::submit(Thread& thread, uint32_t most) {
  RingWork::of(thread.process()).note(*this);
  Chain chain;
  RingRequest* last = nullptr;
  uint32_t taken = 0;
  for (most = std::min(most, queues.submissions_waiting()); taken < most;) {
    const std::optional<io_uring_sqe> entry = queues.take_submission();
    if (!entry) {
      break;
    }
    ++taken;
    Chain& place = last != nullptr ? last->next : chain;
    place = prepare(thread, *entry, last);
    last = place.get();
    chain->entry.flags |= entry->flags & IOSQE_IO_DRAIN;
    if (!last->has_flag(kLinkFlags)) {
      const bool stops = std::exchange(last, nullptr)->refusal.code != 0 &&
                         (flags & (IORING_SETUP_SUBMIT_ALL | IORING_SETUP_SQPOLL)) == 0;
      queue(thread, std::exchange(chain, nullptr));
      most = stops ? taken : most;
    }
  }
  if (chain) {
    queue(thread, std::move(chain));
  }
  return taken;
}

void Ring::queue(Thread& thread, Chain chain) {
  for (const RingRequest* request = chain.get(); request != nullptr; request = request->next.get()) {
    if (request->refusal.code != 0) {
      return fail(std::move(chain));
    }
  }
  if (deferred_.empty() && may_begin(*chain)) {
    attempt(thread, begin(std::move(chain)));
  } else {
    deferred_.push_back(std::move(chain));
  }
}

bool Ring::may_begin(const RingRequest& request) const {
  return draining_ == 0 && (begun_.empty() || !request.has_flag(IOSQE_IO_DRAIN));
}

uint64_t Ring::begin(Chain chain) {
  RingRequest& request = *chain;
  if (request.next && request.next->entry.opcode == IORING_OP_LINK_TIMEOUT) {
    Chain timeout = std::exchange(request.next, std::move(request.next->next));
    timeout->entry.flags &= ~IOSQE_IO_DRAIN;
    timeout->watched_id = request.id;
    request.timeout_id = timeout->id;
    put_in(std::move(timeout)).make_ready();
  }
  return put_in(std::move(chain)).id;
}

RingRequest& Ring::put_in(Chain chain) {
  RingRequest& request = *chain;
  draining_ += request.has_flag(IOSQE_IO_DRAIN) ? 1 : 0;
  ids_by_user_data_.emplace(request.entry.user_data, request.id);
  begun_.emplace(request.id, std::move(chain));
  return request;
}

Ring::Chain Ring::take_out(uint64_t id) {
  Chain chain = std::move(begun_.extract(id).mapped());
  draining_ -= chain->has_flag(IOSQE_IO_DRAIN) ? 1 : 0;
  ids_by_user_data_.erase({chain->entry.user_data, id});
  return chain;
}

void Ring::change_user_data(RingRequest& request, uint64_t user_data) {
  Chain chain = take_out(request.id);
  request.entry.user_data = user_data;
  put_in(std::move(chain));
}

void Ring::begin_deferred() {
  while (!deferred_.empty() && may_begin(*deferred_.front())) {
    find(begin(std::move(deferred_.front())))->make_ready();
    deferred_.pop_front();
  }
}

void Ring::attempt(Thread& thread, uint64_t id) {
  if (RingRequest* request = find(id)) {
    if (const SyscallResult result = request->attempt(thread); !result.blocked()) {
      finish(id, result.value());
    }
  }
}

void Ring::finish(uint64_t id, int64_t result) {
  const Chain request = take_out(id);
  const bool failed = has_failed(*request, result);
  complete(*request, result, !failed);
  if (RingRequest* watched = find(request->watched_id)) {
    watched->timeout_id = 0;
    if (result == -ETIME) {
      std::ignore = cancel(watched->id);
    }
  }
  if (find(request->timeout_id) != nullptr) {
    finish(request->timeout_id, -ECANCELED);
  }
  if (Chain next = std::move(request->next); next && (!failed || request->has_flag(IOSQE_IO_HARDLINK))) {
    next->entry.flags |= request->entry.flags & IOSQE_IO_DRAIN;
    find(begin(std::move(next)))->make_ready();
  } else if (request->has_flag(IOSQE_CQE_SKIP_SUCCESS)) {
    destroy(std::move(next));  // Its own completion stands for the chain's.
  } else {
    fail(std::move(next));
  }
  begin_deferred();
}

void Ring::fail(Chain chain) {
  for (; chain; chain = std::move(chain->next)) {
    complete(*chain, chain->refusal.code != 0 ? -chain->refusal.code : -ECANCELED, false);
  }
}

void Ring::complete(const RingRequest& request, int64_t result, bool may_skip) {
  // A linked timeout has done what was asked, however it ends.
  may_skip |= request.watched_id != 0;
  if (!may_skip || !request.has_flag(IOSQE_CQE_SKIP_SUCCESS)) {
    timeouts += request.entry.opcode == IORING_OP_TIMEOUT || request.watched_id != 0 ? 1 : 0;
    post(request.entry.user_data, static_cast<int32_t>(result), request.completion_flags, request.would_take_worker());
  }
}

void Ring::post(uint64_t user_data, int32_t result, uint32_t completion_flags, bool is_by_worker) {
  queues.post({user_data, result, completion_flags});
  ++completions;
  is_posting = true;
  waiters.notify(EPOLLIN | EPOLLRDNORM);
  if (doorbell && queues.wants_doorbell() && (is_by_worker || !rings_only_for_workers)) {
    doorbell->ring();
  }
  is_posting = false;
}

std::vector<uint64_t> Ring::find(const std::function<bool(const RingRequest&)>& matches) const {
  std::vector<uint64_t> ids;
  for (const auto& [id, request] : begun_) {
    if (matches(*request)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<uint64_t> Ring::with_user_data(uint64_t user_data) const {
  std::vector<uint64_t> ids;
  for (auto next = ids_by_user_data_.lower_bound({user_data, 0});
       next != ids_by_user_data_.end() && next->first == user_data; ++next) {
    ids.push_back(next->second);
  }
  return ids;
}

RingRequest* Ring::find(uint64_t id) const {
  const auto found = begun_.find(id);
  return found != begun_.end() ? found->second.get() : nullptr;
}

Status Ring::cancel(uint64_t id) {
  const RingRequest* request = find(id);
  if (request == nullptr || request->is_past_cancelling()) {
    return Errno{request == nullptr ? ENOENT : EALREADY};
  }
  finish(id, request->result_if_cancelled());
  return {};
}

void Ring::drop_requests_of(const RingWork& work) {
  for (Chain& chain : deferred_) {
    fail(chain->work == &work ? std::move(chain) : nullptr);
  }
  std::erase(deferred_, nullptr);
  for (const uint64_t id : find([&](const RingRequest& request) { return request.work == &work; })) {
    if (RingRequest& request = *find(id); !request.outlives_process()) {
      finish_alone(id, request.result_if_cancelled());
    }
  }
  begin_deferred();
}

void Ring::finish_alone(uint64_t id, int64_t result) {
  const Chain request = take_out(id);
  complete(*request, result, !has_failed(*request, result));
  fail(std::move(request->next));
  begin_deferred();
}

}  // namespace simclock::kernel
