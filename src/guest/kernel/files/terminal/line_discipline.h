#pragma once

#include <termios.h>

#include <array>
#include <cstdint>
#include <deque>
#include <string>

#include "base/result.h"
#include "guest/kernel/files/user_buffer.h"

namespace simclock::kernel {

// The kernel's `struct termios`, which is shorter than the C library's. It starts as a new pseudo-terminal's does.
struct TerminalModes {
  uint32_t input = ICRNL | IXON;
  uint32_t output = OPOST | ONLCR;
  uint32_t control = B38400 | CS8 | CREAD;
  uint32_t local = ISIG | ICANON | ECHO | ECHOE | ECHOK | ECHOCTL | ECHOKE | IEXTEN;
  uint8_t discipline = 0;
  std::array<uint8_t, 19> keys{CINTR,  CQUIT, CERASE, CKILL, CEOF,     CTIME,    CMIN,    0,
                               CSTART, CSTOP, CSUSP,  CEOL,  CREPRINT, CDISCARD, CWERASE, CLNEXT};
};

// What lies between a keyboard and screen on one side, and programs on the other: line editing, echo and newlines.
class LineDiscipline {
 public:
  [[nodiscard]] const TerminalModes& modes() const { return modes_; }
  void set_modes(const TerminalModes& modes);
  [[nodiscard]] bool canonical() const { return has_local(ICANON); }

  // Takes a key. Gives the signal that it stands for, or 0.
  int type(uint8_t key);
  [[nodiscard]] bool can_type() const { return input_.size() < kCapacity; }
  // An end-of-file key counts as input, though it has no bytes.
  [[nodiscard]] bool has_input() const { return canonical() ? !line_lengths_.empty() : !input_.empty(); }
  [[nodiscard]] size_t input_bytes() const { return input_.size(); }
  // At most one line, in canonical mode.
  Result<size_t> read_input(UserBuffer& buffer);
  void drop_input();

  void print(uint8_t letter);
  [[nodiscard]] bool can_print() const { return !output_stopped && output_.size() < kCapacity; }
  [[nodiscard]] size_t output_bytes() const { return output_.size(); }
  Result<size_t> read_output(UserBuffer& buffer);
  void drop_output() { output_.clear(); }

  bool output_stopped = false;

 private:
  static constexpr size_t kCapacity = 16 << 10;
  static constexpr size_t kLongestLine = 4095;

  [[nodiscard]] bool has_input_mode(uint32_t flag) const { return (modes_.input & flag) != 0; }
  [[nodiscard]] bool has_output_mode(uint32_t flag) const { return (modes_.output & flag) != 0; }
  [[nodiscard]] bool has_local(uint32_t flag) const { return (modes_.local & flag) != 0; }
  [[nodiscard]] bool is_key(uint8_t key, int role) const { return key != 0 && modes_.keys[role] == key; }
  [[nodiscard]] bool shows_as_caret(uint8_t letter) const;

  bool control_flow(uint8_t key);
  int raise_signal(uint8_t key);
  // Both give whether the key was theirs.
  bool edit_line(uint8_t key);
  bool end_line(uint8_t key);
  void store(uint8_t key);
  void echo(uint8_t key);
  void erase_letter();
  void erase_word();
  void erase_line(uint8_t key);

  TerminalModes modes_;
  std::string line_;  // Still open to editing.
  std::deque<uint8_t> input_;
  std::deque<size_t> line_lengths_;  // Of what is in `input_`, in canonical mode.
  std::deque<uint8_t> output_;
  size_t column_ = 0;
  bool next_is_literal_ = false;
};

}  // namespace simclock::kernel
