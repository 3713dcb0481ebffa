#include "values.h"

#include <array>
#include <functional>

#include "common/random.h"

namespace corvid {
namespace {

constexpr size_t kKeyBytes = Values::kLabel.find(' ');
constexpr size_t kWriterEnd = Values::kLabel.find(" n:");
constexpr size_t kCountEnd = Values::kLabelBytes - 1;
constexpr size_t kLetterOffsets = 128;

class Label {
 public:
  explicit Label(Key key, uint32_t writer = 0, uint32_t count = 0) {
    Values::kLabel.copy(text_.data(), text_.size());
    put(key, kKeyBytes);
    put(writer, kWriterEnd);
    put(count, kCountEnd);
  }

  [[nodiscard]] std::string_view text() const { return {text_.data(), text_.size()}; }
  [[nodiscard]] std::string_view key() const { return {text_.data(), kKeyBytes}; }

 private:
  void put(uint32_t number, size_t end) {
    for (; number != 0; number /= 10) {
      text_[--end] = static_cast<char>('0' + number % 10);
    }
  }

  std::array<char, Values::kLabelBytes> text_{};
};

static_assert(kKeyBytes == 14, "the commands below give this length");

}  // namespace

uint32_t group_of(Key key, uint32_t groups) {
  return static_cast<uint32_t>((scramble(key + 1ULL) >> 32) * groups >> 32);
}

Values::Values(uint32_t size, uint32_t writer)
    : size_(size), writer_(writer), size_line_("\r\n$" + std::to_string(size) + "\r\n") {
  for (uint64_t i = 0; i < size + kLetterOffsets; ++i) {
    letters_ += static_cast<char>('a' + scramble(i) % 26);
  }
}

std::string_view Values::letters_after(std::string_view label) const {
  return std::string_view(letters_).substr(std::hash<std::string_view>{}(label) % kLetterOffsets, size_ - kLabelBytes);
}

void Values::append_get(std::string& out, Key key) {
  out.append("*2\r\n$3\r\nGET\r\n$14\r\n").append(Label(key).key()).append("\r\n");
}

void Values::append_set(std::string& out, Key key) {
  const Label label(key, writer_, writes_++);
  out.append("*3\r\n$3\r\nSET\r\n$14\r\n").append(label.key()).append(size_line_);
  out.append(label.text()).append(letters_after(label.text())).append("\r\n");
}

bool Values::is_valid(Key key, std::string_view value) const {
  return value.size() == size_ && value.starts_with(Label(key).key()) &&
         value.substr(kLabelBytes) == letters_after(value.substr(0, kLabelBytes));
}

}  // namespace corvid
