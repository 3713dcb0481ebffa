#pragma once

#include <functional>
#include <map>
#include <set>

#include "guest/kernel/uring/queues.h"
#include "guest/kernel/uring/request.h"
#include "guest/kernel/uring/resources.h"

namespace simclock::kernel {

class EventFd;

// An io_uring: it takes submissions, keeps them in the order that they ask for, and posts their completions.
class Ring final : public File, public std::enable_shared_from_this<Ring> {
 public:
  Ring(RingQueues its_queues, uint32_t its_flags) : File(O_RDWR), queues(std::move(its_queues)), flags(its_flags) {}
  ~Ring() override;

  Events poll() override;
  Result<std::shared_ptr<machine::Mappable>> mappable(int protection, bool shared) override;
  [[nodiscard]] Result<uint64_t> offset_to_map(uint64_t offset) const override { return queues.place_of(offset); }
  [[nodiscard]] std::string link_text() const override { return "anon_inode:[io_uring]"; }
  // It may hold the socket that would hold it, and neither would ever close.
  [[nodiscard]] bool can_be_passed() const override { return false; }

  // Reads what those submissions point at, so that the disk is asked for any of it that is cold. It takes none.
  void ask_for_inputs(Thread& thread, uint32_t most);
  // Gives how many it took. Those that can complete at once do.
  uint32_t submit(Thread& thread, uint32_t most);
  // Nothing happens if the request has gone.
  void attempt(Thread& thread, uint64_t id);
  void post(uint64_t user_data, int32_t result, uint32_t completion_flags = 0, bool is_by_worker = false);

  // Those that have begun, oldest first.
  [[nodiscard]] std::vector<uint64_t> find(const std::function<bool(const RingRequest&)>& matches) const;
  [[nodiscard]] std::vector<uint64_t> with_user_data(uint64_t user_data) const;
  [[nodiscard]] RingRequest* find(uint64_t id) const;
  void change_user_data(RingRequest& request, uint64_t user_data);
  Status cancel(uint64_t id);
  void drop_requests_of(const RingWork& work);  // Another process may be there to see them end.
  // For a request whose process has gone. The rest of its chain is cancelled.
  void finish_alone(uint64_t id, int64_t result);

  RingQueues queues;
  uint32_t flags;  // IORING_SETUP_*.
  RegisteredFiles files;
  RegisteredBuffers buffers;
  ProvidedBuffers provided;
  std::shared_ptr<EventFd> doorbell;
  bool rings_only_for_workers = false;
  std::optional<int> issuer;  // The one thread that may use it.
  bool is_posting = false;
  uint64_t completions = 0;
  uint64_t timeouts = 0;  // Among those.

 private:
  using Chain = std::unique_ptr<RingRequest>;

  Chain prepare(Thread& thread, const io_uring_sqe& entry, const RingRequest* before);
  void queue(Thread& thread, Chain chain);
  // Gives the id of its first request.
  uint64_t begin(Chain chain);
  [[nodiscard]] bool may_begin(const RingRequest& request) const;
  void begin_deferred();
  RingRequest& put_in(Chain chain);
  Chain take_out(uint64_t id);
  void finish(uint64_t id, int64_t result);
  void complete(const RingRequest& request, int64_t result, bool may_skip);
  void fail(Chain chain);

  uint64_t last_id_ = 0;
  size_t draining_ = 0;  // How many of those that have begun have IOSQE_IO_DRAIN.
  std::map<uint64_t, Chain> begun_;
  std::set<std::pair<uint64_t, uint64_t>> ids_by_user_data_;
  std::deque<Chain> deferred_;
};

}  // namespace simclock::kernel
