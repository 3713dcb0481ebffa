#include "guest/kernel/files/terminal/sides.h"

#include <sys/sysmacros.h>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/terminal/terminal_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/poll/events.h"

namespace simclock::kernel {
namespace {

constexpr int kMostTerminals = 4096;
constexpr uint32_t kTtyGroup = 5;
constexpr Duration kReadTimerUnit = 100ms;

// Hands `take` a byte at a time while it has room.
template <class HasRoom, class Take>
Result<size_t> feed(UserBuffer& buffer, HasRoom has_room, Take take) {
  size_t count = 0;
  for (uint8_t letter = 0; buffer.remaining() > 0 && has_room(); ++count) {
    if (!buffer.copy_in({&letter, 1})) {
      return count > 0 ? Result<size_t>(count) : Errno{EFAULT};
    }
    take(letter);
  }
  return count > 0 || buffer.remaining() == 0 ? Result<size_t>(count) : Errno{EAGAIN};
}

class Slave final : public TerminalFile {
 public:
  Slave(std::shared_ptr<Node> node, int flags, std::shared_ptr<Terminal> terminal)
      : TerminalFile(std::move(node), flags, std::move(terminal)) {
    terminal_->slave_waiters.add(wake_forwarder_);
    ++terminal_->open_slaves;
    terminal_->slave_closed = false;
  }

  ~Slave() override {
    if (--terminal_->open_slaves == 0) {
      terminal_->slave_closed = true;
      terminal_->master_waiters.notify();
    }
  }

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override {
    if (terminal_->hung_up() || buffer.remaining() == 0) {
      return 0;
    }
    TRY(terminal_->check_foreground(thread, SIGTTIN));
    LineDiscipline& discipline = terminal_->discipline;
    if (discipline.canonical() ? !discipline.has_input() : must_wait(thread, buffer.remaining())) {
      return Errno{EAGAIN};
    }
    const Result<size_t> count = discipline.read_input(buffer);
    terminal_->notify(kWritable, 0);
    return count;
  }

  Result<size_t> write(Thread& thread, UserBuffer& buffer) override {
    if (terminal_->hung_up()) {
      return Errno{EIO};
    }
    LineDiscipline& discipline = terminal_->discipline;
    if ((discipline.modes().local & TOSTOP) != 0) {
      TRY(terminal_->check_foreground(thread, SIGTTOU));
    }
    const size_t count = TRY(feed(
        buffer, [&] { return discipline.can_print(); }, [&](uint8_t letter) { discipline.print(letter); }));
    terminal_->notify(kReadable, 0);
    return count;
  }

  Events poll() override {
    if (terminal_->hung_up()) {
      return kReadable | kWritable | EPOLLERR | EPOLLHUP;
    }
    const LineDiscipline& discipline = terminal_->discipline;
    const auto& keys = discipline.modes().keys;
    const bool enough = discipline.canonical() || keys[VTIME] != 0 || discipline.input_bytes() >= keys[VMIN];
    return events_if(discipline.has_input() && enough, kReadable) | events_if(discipline.can_print(), kWritable);
  }

  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override {
    return terminal_->hung_up() ? Errno{EIO} : TerminalFile::ioctl(thread, request, argument);
  }

 private:
  [[nodiscard]] bool is_master() const override { return false; }

  // Outside canonical mode, VMIN and VTIME say how many bytes a read waits for, and for how long.
  bool must_wait(Thread& thread, size_t wanted) const {
    const size_t ready = terminal_->discipline.input_bytes();
    const size_t least = terminal_->discipline.modes().keys[VMIN];
    const Duration patience = terminal_->discipline.modes().keys[VTIME] * kReadTimerUnit;
    if (ready >= std::clamp<size_t>(least, 1, wanted) || (least == 0 && patience == 0ns) || thread.deadline_passed()) {
      return false;
    }
    if (nonblocking()) {
      return ready == 0;
    }
    // With a VMIN the timer runs from the latest byte, and otherwise from the call.
    if (patience > 0ns && (least == 0 ? !thread.call.retried : ready > 0)) {
      thread.call.deadline = thread.kernel().after(patience);
    }
    return true;
  }
};

// An entry of /dev/pts.
class SlaveNode final : public Node {
 public:
  SlaveNode(const NodeInfo& info, std::shared_ptr<Terminal> terminal) : Node(info), terminal_(std::move(terminal)) {}

  void describe(struct stat& status) const override {
    Node::describe(status);
    status.st_rdev = makedev(kTerminalSlaveMajor, terminal_->number);
  }

  Result<std::shared_ptr<File>> open(Process& process, int flags) override {
    if (terminal_->locked || terminal_->hung_up()) {
      return Errno{EIO};
    }
    if ((flags & O_NOCTTY) == 0 && (flags & O_ACCMODE) != O_WRONLY) {
      std::ignore = terminal_->take_control(process, false);
    }
    return std::make_shared<Slave>(shared_from_this(), flags & ~O_NOCTTY, terminal_);
  }

 private:
  std::shared_ptr<Terminal> terminal_;
};

class Master final : public TerminalFile {
 public:
  Master(std::shared_ptr<Node> node, int flags, std::shared_ptr<Terminal> terminal, std::shared_ptr<Node> slave,
         std::shared_ptr<StoredDirectory> folder)
      : TerminalFile(std::move(node), flags, std::move(terminal)),
        slave_(std::move(slave)),
        folder_(std::move(folder)) {
    terminal_->master_waiters.add(wake_forwarder_);
    folder_->set_entry(std::to_string(terminal_->number), slave_);
  }

  ~Master() override {
    if (!slave_->deleted()) {
      folder_->set_entry(std::to_string(terminal_->number), nullptr);
    }
    terminal_->hang_up();
  }

  Result<size_t> read(Thread& /*thread*/, UserBuffer& buffer) override {
    if (buffer.remaining() == 0) {
      return 0;
    }
    if (terminal_->discipline.output_bytes() == 0) {
      return Errno{terminal_->slave_closed ? EIO : EAGAIN};
    }
    const uint8_t header = TIOCPKT_DATA;
    const size_t header_bytes = packet_mode_ ? sizeof header : 0;
    TRY(buffer.copy_out({&header, header_bytes}));
    const size_t count = TRY(terminal_->discipline.read_output(buffer));
    terminal_->notify(0, kWritable);
    return header_bytes + count;
  }

  Result<size_t> write(Thread& /*thread*/, UserBuffer& buffer) override {
    LineDiscipline& discipline = terminal_->discipline;
    const auto type = [&](uint8_t key) {
      if (const int signal = discipline.type(key)) {
        terminal_->signal_foreground(signal);
      }
    };
    const size_t count = TRY(feed(
        buffer, [&] { return discipline.can_type(); }, type));
    terminal_->notify(events_if(discipline.output_bytes() > 0, kReadable), kReadable | kWritable);
    return count;
  }

  Events poll() override {
    const LineDiscipline& discipline = terminal_->discipline;
    return events_if(discipline.output_bytes() > 0, kReadable) | events_if(discipline.can_type(), kWritable) |
           events_if(terminal_->slave_closed, EPOLLHUP);
  }

  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override {
    const UserPtr<int> number{argument};
    const auto flags = static_cast<int>(argument);
    switch (request) {
      case TIOCGPTN:
        return number.write(terminal_->number);
      case TIOCGPTLCK:
        return number.write(terminal_->locked);
      case TIOCSPTLCK:
      case TIOCPKT:
        (request == TIOCPKT ? packet_mode_ : terminal_->locked) = TRY(number.read()) != 0;
        return 0;
      case TIOCGPTPEER:
        return thread.add_file(TRY(slave_->open(thread.process(), flags & ~O_CLOEXEC)), (flags & O_CLOEXEC) != 0);
      case TIOCSIG:
        if (flags != SIGINT && flags != SIGQUIT && flags != SIGTSTP) {
          return Errno{EINVAL};
        }
        terminal_->signal_foreground(flags);
        return 0;
      default:
        return TerminalFile::ioctl(thread, request, argument);
    }
  }

 private:
  [[nodiscard]] bool is_master() const override { return true; }

  std::shared_ptr<Node> slave_;
  std::shared_ptr<StoredDirectory> folder_;
  bool packet_mode_ = false;
};

Result<std::shared_ptr<StoredDirectory>> find_slave_folder(Volume& volume) {
  std::shared_ptr<StoredDirectory> folder = volume.root();
  for (const char* name : {"dev", "pts"}) {
    folder = std::dynamic_pointer_cast<StoredDirectory>(TRY(folder->entry(name)));
    if (!folder) {
      return Errno{ENODEV};
    }
  }
  return folder;
}

}  // namespace

Result<std::shared_ptr<File>> open_new_terminal(Process& process, std::shared_ptr<Node> multiplexer, int flags) {
  Volume& volume = multiplexer->volume();
  const std::shared_ptr<StoredDirectory> folder = TRY(find_slave_folder(volume));
  int number = 0;
  while (folder->entry(std::to_string(number))) {
    ++number;
  }
  if (number >= kMostTerminals) {
    return Errno{ENOSPC};
  }
  auto terminal = std::make_shared<Terminal>(process.kernel(), number);
  const NodeInfo info = volume.new_node(Mount::kDevices, S_IFCHR | 0620, process.credentials.effective_uid, kTtyGroup);
  auto slave = std::make_shared<SlaveNode>(info, terminal);
  return std::make_shared<Master>(std::move(multiplexer), flags, std::move(terminal), std::move(slave), folder);
}

Result<std::shared_ptr<File>> open_controlling_terminal(Process& process, std::shared_ptr<Node> alias, int flags) {
  if (controlling_terminal(process) == nullptr) {
    return Errno{ENXIO};
  }
  return std::make_shared<Slave>(std::move(alias), flags, process.terminal);
}

}  // namespace simclock::kernel
