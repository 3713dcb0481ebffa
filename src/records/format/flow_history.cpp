#include "records/format/flow_history.h"

#include <cstdlib>
#include <type_traits>

namespace simclock::records {
namespace {

// A byte for each packet says which of the columns kIds to kEchoes have a difference for it, and above those bits,
// which guess at the echo was used.
constexpr unsigned kEchoGuessShift = kEchoes - kIds + 1;
constexpr unsigned bit_for(Column column) { return 1U << (column - kIds); }

uint32_t milliseconds(Instant instant) { return static_cast<uint64_t>(to_ns(instant)) / 1'000'000; }

template <class T>
int64_t difference(T value, T expected) {
  return static_cast<std::make_signed_t<T>>(value - expected);
}

// Calls `visit` with each column and the matching field of both arguments.
template <class Fields, class Visit>
void for_each_field(Fields& fields, const HeaderFields& expected, Visit visit) {
  visit(kIds, fields.id, expected.id);
  visit(kSequences, fields.sequence, expected.sequence);
  visit(kAcks, fields.ack, expected.ack);
  visit(kWindows, fields.window, expected.window);
  visit(kClocks, fields.clock, expected.clock);
  visit(kEchoes, fields.echo, expected.echo);
}

}  // namespace

HeaderFields HeaderHistory::expect(const Skeleton& skeleton, uint32_t now_ms) const {
  return {.sequence = next_sequence_,
          .ack = ack_,
          .clock = skeleton.timestamps_at != 0 ? now_ms + clock_offset_ : 0,
          .id = next_id_,
          .window = window_};
}

// The echo is unchanged; or answers something just received; or answers the reply to this flow's previous packet.
std::array<uint32_t, HeaderHistory::kEchoGuesses> HeaderHistory::guess_echo(uint32_t now_ms) const {
  return {echo_, now_ms + echo_offset_, last_ms_ + echo_offset_before_};
}

void HeaderHistory::learn(const Skeleton& skeleton, const HeaderFields& fields, uint32_t now_ms, size_t size) {
  next_id_ = fields.id + 1;
  next_sequence_ = fields.sequence + (skeleton.layout == HeaderLayout::kTcp ? sequence_space(skeleton, size) : 0);
  ack_ = fields.ack;
  window_ = fields.window;
  clock_offset_ = fields.clock - now_ms;
  if (fields.echo != echo_) {
    echo_ = fields.echo;
    echo_offset_ = echo_ - now_ms;
    echo_offset_before_ = echo_ - last_ms_;
  }
  last_ms_ = now_ms;
}

void HeaderHistory::write(const Skeleton& skeleton, const HeaderFields& fields, Instant sent, size_t size,
                          ColumnWriters& columns) {
  const uint32_t now_ms = milliseconds(sent);
  const auto guesses = guess_echo(now_ms);
  unsigned best = 0;
  for (unsigned guess = 1; guess < kEchoGuesses; ++guess) {
    const bool closer =
        std::abs(difference(fields.echo, guesses[guess])) < std::abs(difference(fields.echo, guesses[best]));
    best = closer ? guess : best;
  }
  HeaderFields expected = expect(skeleton, now_ms);
  expected.echo = guesses[best];

  unsigned surprises = best << kEchoGuessShift;
  for_each_field(fields, expected, [&](Column column, auto value, auto guess) {
    if (value != guess) {
      surprises |= bit_for(column);
      columns[column].signed_number(difference(value, guess));
    }
  });
  columns[kSurprises].byte(surprises);
  if (skeleton.checksum_stored != 0) {
    columns[kChecksums].fixed(fields.checksum);
  }
  learn(skeleton, fields, now_ms, size);
}

HeaderFields HeaderHistory::read(const Skeleton& skeleton, Instant sent, size_t size, ColumnReaders& columns) {
  const uint32_t now_ms = milliseconds(sent);
  const unsigned surprises = columns[kSurprises].byte();
  require(surprises >> kEchoGuessShift < kEchoGuesses, "a packet's header makes no sense");
  HeaderFields expected = expect(skeleton, now_ms);
  expected.echo = guess_echo(now_ms)[surprises >> kEchoGuessShift];

  HeaderFields fields;
  for_each_field(fields, expected, [&](Column column, auto& value, auto guess) {
    value = guess + ((surprises & bit_for(column)) != 0 ? static_cast<uint32_t>(columns[column].signed_number()) : 0);
  });
  if (skeleton.checksum_stored != 0) {
    fields.checksum = columns[kChecksums].fixed<uint16_t>();
  }
  learn(skeleton, fields, now_ms, size);
  return fields;
}

}  // namespace simclock::records
