#include "scenario/compose/command_words.h"

#include <fmt/format.h>

#include <optional>
#include <utility>

#include "base/error.h"

namespace simclock::scenario::compose {
namespace {

bool is_one_of(char character, std::string_view set) { return set.find(character) != std::string_view::npos; }

class Splitter {
 public:
  explicit Splitter(std::string_view command) : rest_(command) {}

  CommandWords split() && {
    while (!rest_.empty() && !is_one_of(rest_.front(), ";&|<>")) {
      const char character = take();
      if (is_one_of(character, " \t\r\n")) {
        end_word();
        continue;
      }
      if (!word_) {
        word_.emplace();
      }
      if (is_one_of(character, "'\"")) {
        read_until(character);
      } else if (character == '`' || (character == '(' && word_->ends_with('$'))) {
        const char closing = character == '`' ? '`' : ')';
        *word_ += character;
        read_until(closing);
        *word_ += closing;
      } else {
        add(character);
      }
    }
    // The 2 of 2>file.
    if (rest_.starts_with('>') && word_ && word_->find_first_of("0123456789") == 0) {
      word_.reset();
    }
    end_word();
    return {std::move(words_), std::string(rest_)};
  }

 private:
  char take() {
    const char character = rest_.front();
    rest_.remove_prefix(1);
    return character;
  }

  void add(char character) {
    if (character == '\\') {
      if (rest_.empty()) {
        throw InputError("the command ends with a backslash");
      }
      character = take();
      character = character == 'n' ? '\n' : character == 't' ? '\t' : character;
    }
    *word_ += character;
  }

  void read_until(char closing) {
    while (!rest_.starts_with(closing)) {
      if (rest_.empty()) {
        throw InputError(fmt::format("the command lacks a closing {}", closing));
      }
      closing == '\'' ? word_->push_back(take()) : add(take());
    }
    take();
  }

  void end_word() {
    if (word_) {
      words_.push_back(*std::exchange(word_, std::nullopt));
    }
  }

  std::string_view rest_;
  std::optional<std::string> word_;
  std::vector<std::string> words_;
};

}  // namespace

CommandWords split_command(std::string_view command) { return Splitter(command).split(); }

}  // namespace simclock::scenario::compose
