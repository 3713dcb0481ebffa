#include "guest/kernel/files/terminal/line_discipline.h"

#include <signal.h>

#include <algorithm>
#include <string_view>
#include <utility>

namespace simclock::kernel {
namespace {

constexpr size_t kTabWidth = 8;
constexpr uint8_t kDelete = 0x7f;

bool is_control(uint8_t letter) { return letter < ' ' || letter == kDelete; }
bool is_utf8_continuation(uint8_t letter) { return (letter & 0xc0) == 0x80; }

bool is_in_word(uint8_t letter) {
  const uint8_t lower = letter | ' ';
  return (lower >= 'a' && lower <= 'z') || (letter >= '0' && letter <= '9') || letter == '_' || letter > kDelete;
}

Result<size_t> move_out(std::deque<uint8_t>& queue, size_t most, UserBuffer& buffer) {
  const auto end = queue.begin() + static_cast<ptrdiff_t>(std::min(most, buffer.remaining()));
  const Bytes bytes(queue.begin(), end);
  TRY(buffer.copy_out(bytes));
  queue.erase(queue.begin(), end);
  return bytes.size();
}

}  // namespace

void LineDiscipline::set_modes(const TerminalModes& modes) {
  const bool was_canonical = canonical();
  if (has_input_mode(IXON) && (modes.input & IXON) == 0) {
    output_stopped = false;
  }
  modes_ = modes;
  if (canonical() == was_canonical) {
    return;
  }
  input_.insert(input_.end(), line_.begin(), line_.end());
  line_.clear();
  line_lengths_.assign(canonical() && !input_.empty() ? 1 : 0, input_.size());
  next_is_literal_ = false;
}

int LineDiscipline::type(uint8_t key) {
  key &= has_input_mode(ISTRIP) ? 0x7f : 0xff;
  if (std::exchange(next_is_literal_, false)) {
    store(key);
    return 0;
  }
  if (control_flow(key) || (key == '\r' && has_input_mode(IGNCR))) {
    return 0;
  }
  if (const int signal = raise_signal(key)) {
    return signal;
  }
  if (key == '\r' && has_input_mode(ICRNL)) {
    key = '\n';
  } else if (key == '\n' && has_input_mode(INLCR)) {
    key = '\r';
  }
  if (!canonical() || !(edit_line(key) || end_line(key))) {
    store(key);
  }
  return 0;
}

bool LineDiscipline::control_flow(uint8_t key) {
  if (!has_input_mode(IXON)) {
    return false;
  }
  const bool is_flow_key = is_key(key, VSTART) || is_key(key, VSTOP);
  if (is_flow_key || has_input_mode(IXANY)) {
    output_stopped = is_key(key, VSTOP) && !is_key(key, VSTART);
  }
  return is_flow_key;
}

int LineDiscipline::raise_signal(uint8_t key) {
  const int signal = is_key(key, VINTR) ? SIGINT : is_key(key, VQUIT) ? SIGQUIT : is_key(key, VSUSP) ? SIGTSTP : 0;
  if (signal == 0 || !has_local(ISIG)) {
    return 0;
  }
  if (!has_local(NOFLSH)) {
    drop_input();
  }
  output_stopped = output_stopped && !has_input_mode(IXON);
  echo(key);
  return signal;
}

bool LineDiscipline::edit_line(uint8_t key) {
  const bool extended = has_local(IEXTEN);
  if (is_key(key, VERASE)) {
    erase_letter();
  } else if (is_key(key, VKILL)) {
    erase_line(key);
  } else if (extended && is_key(key, VWERASE)) {
    erase_word();
  } else if (extended && is_key(key, VLNEXT)) {
    next_is_literal_ = true;
    if (has_local(ECHO) && has_local(ECHOCTL)) {
      print('^');
      print('\b');
    }
  } else if (extended && is_key(key, VREPRINT) && has_local(ECHO)) {
    for (const char letter : static_cast<char>(key) + ("\n" + line_)) {
      echo(letter);
    }
  } else {
    return false;
  }
  return true;
}

bool LineDiscipline::end_line(uint8_t key) {
  if (key == '\n' || is_key(key, VEOL) || (is_key(key, VEOL2) && has_local(IEXTEN))) {
    line_ += static_cast<char>(key);
    if (key == '\n' && has_local(ECHONL)) {
      print(key);
    } else {
      echo(key);
    }
  } else if (!is_key(key, VEOF)) {
    return false;
  }
  input_.insert(input_.end(), line_.begin(), line_.end());
  line_lengths_.push_back(line_.size());
  line_.clear();
  return true;
}

void LineDiscipline::store(uint8_t key) {
  echo(key);
  if (!canonical()) {
    input_.push_back(key);
  } else if (line_.size() < kLongestLine) {
    line_ += static_cast<char>(key);
  }
}

bool LineDiscipline::shows_as_caret(uint8_t letter) const {
  return has_local(ECHOCTL) && is_control(letter) && letter != '\t' && letter != '\n';
}

// Echoes that nobody reads are dropped, since typing never waits for the screen.
void LineDiscipline::echo(uint8_t key) {
  if (!has_local(ECHO) || output_.size() >= 2 * kCapacity) {
    return;
  }
  if (shows_as_caret(key)) {
    print('^');
    key ^= '@';
  }
  print(key);
}

void LineDiscipline::erase_letter() {
  if (line_.empty()) {
    return;
  }
  while (has_input_mode(IUTF8) && line_.size() > 1 && is_utf8_continuation(line_.back())) {
    line_.pop_back();
  }
  const uint8_t letter = line_.back();
  line_.pop_back();
  if (!has_local(ECHOE)) {
    echo(modes_.keys[VERASE]);
  } else if (has_local(ECHO) && output_.size() < 2 * kCapacity) {
    for (const char part : std::string_view(shows_as_caret(letter) ? "\b \b\b \b" : "\b \b")) {
      print(part);
    }
  }
}

void LineDiscipline::erase_word() {
  for (const bool in_word : {false, true}) {
    while (!line_.empty() && is_in_word(line_.back()) == in_word) {
      erase_letter();
    }
  }
}

void LineDiscipline::erase_line(uint8_t key) {
  while (!line_.empty() && has_local(ECHOK) && has_local(ECHOKE) && has_local(ECHOE)) {
    erase_letter();
  }
  if (!line_.empty()) {
    line_.clear();
    echo(key);
    if (has_local(ECHOK)) {
      echo('\n');
    }
  }
}

Result<size_t> LineDiscipline::read_input(UserBuffer& buffer) {
  if (!canonical()) {
    return move_out(input_, input_.size(), buffer);
  }
  const size_t count = TRY(move_out(input_, line_lengths_.front(), buffer));
  line_lengths_.front() -= count;
  if (line_lengths_.front() == 0) {
    line_lengths_.pop_front();
  }
  return count;
}

void LineDiscipline::drop_input() {
  line_.clear();
  input_.clear();
  line_lengths_.clear();
}

void LineDiscipline::print(uint8_t letter) {
  if (!has_output_mode(OPOST)) {
    output_.push_back(letter);
  } else if (letter == '\n') {
    if (has_output_mode(ONLCR)) {
      output_.push_back('\r');
    }
    output_.push_back(letter);
    column_ = has_output_mode(ONLCR | ONLRET) ? 0 : column_;
  } else if (letter == '\r') {
    if (column_ != 0 || !has_output_mode(ONOCR)) {
      output_.push_back(has_output_mode(OCRNL) ? '\n' : '\r');
    }
    column_ = 0;
  } else if (letter == '\t') {
    const size_t width = kTabWidth - column_ % kTabWidth;
    const bool expands = (modes_.output & TABDLY) == XTABS;
    output_.insert(output_.end(), expands ? width : 1, expands ? ' ' : '\t');
    column_ += width;
  } else {
    output_.push_back(letter);
    column_ += is_control(letter) ? 0 : 1;
    column_ -= letter == '\b' && column_ > 0 ? 1 : 0;
  }
}

Result<size_t> LineDiscipline::read_output(UserBuffer& buffer) { return move_out(output_, output_.size(), buffer); }

}  // namespace simclock::kernel
