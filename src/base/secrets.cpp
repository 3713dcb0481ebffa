#include "base/secrets.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "base/packed_streams.h"

namespace simclock {
namespace {

constexpr size_t kKeyBytes = kKeyPrefix.size() + kKeyDigits;
// In any form, with the line ends and indentation within it.
constexpr size_t kMostBytesOfAKey = 512;
// Of an archive that is in no file of its own, and so must be kept in memory.
constexpr size_t kMostPackedBytes = 8 << 20;
constexpr size_t kMostUnpackedBytes = 16 << 20;

bool is_digit(char each) { return (each >= '0' && each <= '9') || (each >= 'a' && each <= 'f'); }

bool has_plain_key(std::string_view text) {
  for (size_t found = 0; (found = text.find(kKeyPrefix)) != std::string_view::npos;) {
    text.remove_prefix(found + kKeyPrefix.size());
    if (text.size() >= kKeyDigits && std::ranges::all_of(text.substr(0, kKeyDigits), is_digit)) {
      return true;
    }
  }
  return false;
}

// A way to write bytes, in which each sign stands for so many bits.
struct Code {
  std::string signs;
  unsigned bits = 0;

  // Both drop the bits that are left over. Decoding stops at what is no sign.
  [[nodiscard]] std::string encode(std::string_view bytes) const {
    std::string text;
    for (unsigned waiting = 0, count = 0; const char byte : bytes) {
      waiting = waiting << 8 | static_cast<uint8_t>(byte);
      for (count += 8; count >= bits; count -= bits) {
        text += signs[(waiting >> (count - bits)) % signs.size()];
      }
    }
    return text;
  }
  [[nodiscard]] std::string decode(std::string_view text) const {
    std::string bytes;
    for (unsigned waiting = 0, count = 0; const char sign : text.substr(0, text.find_first_not_of(signs))) {
      waiting = waiting << bits | signs.find(sign);
      if (count += bits; count >= 8) {
        bytes += static_cast<char>(waiting >> (count -= 8));
      }
    }
    return bytes;
  }
};

// All forms are sought in one pass, which looks closer only where four bytes are from the prefix in one of them.
class KeyForms {
 public:
  KeyForms() {
    std::string bytes(256, '\0');
    std::ranges::generate(bytes, [next = 0]() mutable { return static_cast<char>(next++); });
    add({bytes, 8}, 0);
    add({"0123456789abcdef", 4}, 0);
    add({"0123456789ABCDEF", 4}, 0);
    // No key has the last two signs, in which the kinds of base64 differ.
    for (const size_t skipped : {0, 1, 2}) {
      add({"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/", 6}, skipped);
    }
  }

  [[nodiscard]] bool is_any_in(std::string_view text) const {
    for (size_t at = 0; at + sizeof(uint32_t) <= text.size(); at += sizeof(uint32_t)) {
      const auto word = load<uint32_t>(as_view(text).data() + at);
      if (may_be_word_[slot_of(word)] && std::ranges::count(words_, word) > 0) {
        if (is_any_near(text.substr(at - std::min(at, kMostBytesOfAKey), 3 * kMostBytesOfAKey))) {
          return true;
        }
        at += kMostBytesOfAKey;
      }
    }
    return false;
  }

 private:
  struct Form {
    Code code;
    size_t skipped = 0;  // Of the key's first bytes, which share their signs with what comes before.
    std::string prefix;
  };
  static constexpr unsigned kSlotBits = 17;

  static size_t slot_of(uint32_t word) { return word * 0x9e3779b1U >> (32 - kSlotBits); }

  void add(const Code& code, size_t skipped) {
    const std::string prefix = code.encode(kKeyPrefix.substr(skipped));
    forms_.push_back({code, skipped, prefix});
    std::string wide;
    std::ranges::for_each(prefix, [&](char sign) { wide += {sign, '\0'}; });
    for (const std::string& written : {prefix, wide}) {
      for (size_t at = 0; at + sizeof(uint32_t) <= written.size(); ++at) {
        may_be_word_.set(slot_of(words_.emplace_back(load<uint32_t>(as_view(written).data() + at))));
      }
    }
  }

  [[nodiscard]] bool is_any_near(std::string_view near) const {
    std::string text(near);
    std::erase_if(text, [](char each) { return static_cast<uint8_t>(each) <= ' '; });
    return std::ranges::any_of(forms_, [&](const Form& form) {
      for (size_t at = 0; (at = text.find(form.prefix, at)) != std::string::npos; ++at) {
        const std::string rest = form.code.decode(std::string_view(text).substr(at, 2 * kKeyBytes));
        if (has_plain_key(std::string(kKeyPrefix.substr(0, form.skipped)) + rest)) {
          return true;
        }
      }
      return false;
    });
  }

  std::vector<Form> forms_;
  std::vector<uint32_t> words_;
  std::bitset<size_t{1} << kSlotBits> may_be_word_;
};

// Not made on first use, which may be in a guest's arena.
const KeyForms kForms;

bool has_key(std::string_view text) { return kForms.is_any_in(text); }

}  // namespace

bool is_key(std::string_view text) { return text.size() == kKeyBytes && has_plain_key(text); }

void KeyFinder::add(std::string_view bytes) {
  tail_ += bytes.substr(0, kMostBytesOfAKey);
  has_found_ = has_found_ || has_key(tail_) || has_key(bytes);
  const std::string_view last = bytes.size() > kMostBytesOfAKey ? bytes : tail_;
  tail_ = std::string(last.substr(last.size() - std::min(last.size(), kMostBytesOfAKey)));

  const auto keep = [this](std::string_view more) {
    const std::span room = packed_ ? packed_->span().subspan(packed_bytes_) : std::span<char>();
    packed_bytes_ += more.copy(room.data(), room.size());
  };
  if (const size_t before = start_.size();
      !packed_ && is_packed(start_ += bytes.substr(0, kBytesThatShowPacking - before))) {
    packed_.emplace(kMostPackedBytes);
    keep(start_.substr(0, before));
  }
  keep(bytes);
}

bool KeyFinder::has_found() const {
  return has_found_ ||
         (packed_ && is_in_packed_stream({packed_->span().data(), packed_bytes_}, kMostUnpackedBytes, has_key));
}

bool holds_key(std::string_view bytes) {
  KeyFinder finder;
  finder.add(bytes);
  return finder.has_found();
}

bool KeyFinder::has_found_in_whole(int descriptor, uint64_t start) const {
  if (has_found_ || !packed_) {
    return has_found_;
  }
  struct stat status {};
  check_call(fstat(descriptor, &status), "cannot read an archive");
  const size_t size = status.st_size;
  void* bytes = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (bytes == MAP_FAILED) {
    throw_errno("cannot read an archive");
  }
  const OnExit unmap([&] { munmap(bytes, size); });
  const std::string_view file = std::string_view(static_cast<const char*>(bytes), size).substr(start);

  // A few kilobytes can unpack to terabytes.
  constexpr size_t kMostGrowth = 1000;
  size_t allowance = (size_t{1} << 30) + kMostGrowth * file.size();
  KeyFinder finder;
  bool is_found = false;
  const auto search = [&](std::string_view part) {
    finder.add(part);
    allowance -= std::min(allowance, part.size());
    return allowance > 0;
  };
  const auto is_done = [&] {
    is_found = std::exchange(finder, {}).has_found();
    return is_found || allowance == 0;
  };
  // By reference, since a copy would come from a guest's arena.
  for_each_packed_stream(file, std::cref(search), std::cref(is_done));
  return is_found;
}

bool holds_agents_runs(const std::string& folder, unsigned mode,
                       const std::function<bool(const std::string&)>& is_there) {
  const size_t name = folder.rfind('/') + 1;
  return (mode & ALLPERMS) == kRunsFolderMode || (std::string_view(folder).substr(name) == kRunsFolder &&
                                                  is_there(folder.substr(0, name).append(kRunsFolderMark)));
}

}  // namespace simclock
