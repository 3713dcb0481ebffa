#include "engine/host/worker_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/child_process.h"
#include "base/error.h"
#include "base/serialize.h"
#include "base/worker_exit.h"
#include "engine/host/worker_launch.h"

namespace simclock::engine {

WorkerProcess::WorkerProcess(const std::string& program, WorkerId worker, uint32_t writer, const FileDescriptor& world,
                             std::unique_ptr<Spool> spool, const std::function<void(EngineEvent)>& on_event)
    : worker_(worker),
      writer_(writer),
      spool_(std::move(spool)),
      last_words_(memfd_create("simclock-worker-errors", MFD_CLOEXEC)) {
  std::array<int, 2> pair{};
  if (!last_words_ || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data()) != 0) {
    throw_errno("cannot make a line to a worker");
  }
  socket_ = FileDescriptor(pair[0]);
  const FileDescriptor far_end(pair[1]);
  const auto nothing = FileDescriptor::open("/dev/null", O_RDONLY);
  const FileDescriptor task_memory = SharedTask::create();
  task_ = std::make_unique<SharedTask>(task_memory);
  const auto file = FileDescriptor::open(program, O_PATH);
  pid_ = start_child({.arguments = {"simclock-worker", std::to_string(worker)},
                      .descriptors = {nothing.get(), last_words_.get(), last_words_.get(), far_end.get(), world.get(),
                                      task_memory.get(), spool_->descriptor(), spool_->blocks().descriptor()},
                      .open_program = file.get()});
  try {
    listener_ = std::thread([this, &on_event] { listen(on_event); });
  } catch (const std::system_error&) {
    // Unreaped, it would count against the limit on tasks for good.
    kill();
    waitpid(pid_, nullptr, 0);
    throw;
  }
}

WorkerProcess::~WorkerProcess() {
  kill();
  listener_.join();
  waitpid(pid_, nullptr, 0);
}

void WorkerProcess::kill() {
  killed_ = true;
  ::kill(-pid_, SIGKILL);
  shutdown(socket_.get(), SHUT_RDWR);
}

void WorkerProcess::post(std::optional<WorkerId> worker, const FileDescriptor& job,
                         const Exchange::Descriptors& exchange) {
  worker_ = worker.value_or(worker_);
  is_retiring_ = !worker;
  try {
    write_frame(socket_, encode(Posting{worker, writer_}));
    send_descriptors(socket_, {job.get(), exchange.memory.get(), exchange.relay_bell.get()});
  } catch (const std::system_error& error) {
    // If it has died, the listener says so.
    error.code() == std::errc::broken_pipe || error.code() == std::errc::connection_reset ? void() : throw;
  }
}

void WorkerProcess::send(WorkerCommand order) {
  if (order.kind == WorkerCommand::Kind::kCheckpoint) {
    spool_->lend(order);
  }
  try {
    write_frame(socket_, encode(order));
  } catch (const std::system_error&) {
    // It has finished or died, and the listener says which.
  }
}

void WorkerProcess::listen(const std::function<void(EngineEvent)>& on_event) {
  for (bool over = false; !over;) {
    EngineEvent event;
    try {
      event = decode<EngineEvent>(read_frame(socket_));
    } catch (const std::exception&) {
      const std::optional<Broken> death = killed_ ? std::nullopt : cause_of_death();
      if (!death) {
        has_retired_ = true;
        return;
      }
      event = *death;
    }
    if (auto* written = std::get_if<CheckpointWritten>(&event)) {
      try {
        spool_->write(std::move(*written), on_event);
        continue;
      } catch (const std::system_error& error) {
        event = Broken{Broken::Cause::kWorkerDied,
                       "cannot start a thread to write a checkpoint: " + error.code().message()};
      }
    }
    over = std::holds_alternative<Finished>(event) || std::holds_alternative<Broken>(event);
    listening_ = false;
    if (std::holds_alternative<Finished>(event)) {
      spool_->await_writing();
    }
    on_event(std::move(event));
    listening_ = !over;
  }
}

std::optional<Broken> WorkerProcess::cause_of_death() const {
  siginfo_t death{};
  // It is left unreaped, so that its number stays ours to kill.
  waitid(P_PID, pid_, &death, WEXITED | WNOWAIT);
  if (is_retiring_ && death.si_code == CLD_EXITED && death.si_status == 0) {
    return std::nullopt;
  }
  std::string said = read_file(fmt::format("/proc/self/fd/{}", last_words_.get()));
  said.erase(said.find_last_not_of('\n') + 1);
  // Real-time signals have no names.
  const char* name = sigabbrev_np(death.si_status);
  const std::string signal = name != nullptr ? fmt::format("SIG{}", name) : fmt::format("signal {}", death.si_status);
  const auto exited_for = [&](WorkerExit status) {
    return death.si_code == CLD_EXITED && death.si_status == static_cast<int>(status);
  };
  using enum Broken::Cause;
  const Broken::Cause cause = exited_for(WorkerExit::kGuestsFillDisk)            ? kGuestsFillDisk
                              : exited_for(WorkerExit::kDiskRefusedFiles)        ? kDiskRefusedFiles
                              : exited_for(WorkerExit::kOtherVersionOfHostsFile) ? kOtherVersionOfHostsFile
                                                                                 : kWorkerDied;
  return Broken{cause, fmt::format("worker {} {}{}{}", worker(),
                                   death.si_code == CLD_EXITED ? fmt::format("exited with status {}", death.si_status)
                                                               : "was killed by " + signal,
                                   said.empty() ? "" : ": ", said)};
}

}  // namespace simclock::engine
