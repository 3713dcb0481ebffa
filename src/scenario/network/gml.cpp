#include "scenario/network/gml.h"

#include <fmt/format.h>
#include <libxml/HTMLparser.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/utf.hpp>
#include <boost/range/adaptor/reversed.hpp>
#include <cctype>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <optional>
#include <unordered_map>

#include "base/error.h"
#include "scenario/document/budget.h"

namespace simclock::scenario {
namespace {

struct Token {
  enum class Kind : uint8_t { kEnd, kOpen, kClose, kWord, kNumber, kString };
  Kind kind = Kind::kEnd;
  std::string_view text;  // A string's is without its quotes.
};

struct Pair {
  std::string_view key;
  Token value;
};

// The character that &NAME; stands for.
std::optional<uint32_t> character_named(const std::string& name) {
  if (!name.starts_with('#')) {
    const htmlEntityDesc* entity = htmlEntityLookup(reinterpret_cast<const xmlChar*>(name.c_str()));
    return entity == nullptr ? std::nullopt : std::optional(entity->value);
  }
  const bool is_hexadecimal = name.find_first_of("xX") == 1;
  const char* end = name.data() + name.size();
  uint32_t code = 0;
  const bool is_number = std::from_chars(&name[is_hexadecimal ? 2 : 1], end, code, is_hexadecimal ? 16 : 10).ptr == end;
  return is_number && code != 0 && boost::locale::utf::is_valid_codepoint(code) ? std::optional(code) : std::nullopt;
}

// An & that starts no reference is itself, as in the Topology Zoo's "AT&T".
std::string with_references_decoded(std::string_view text) {
  constexpr size_t kLongestReference = 12;
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    const size_t length = text[at] == '&' ? text.substr(at, kLongestReference).find(';') : std::string_view::npos;
    if (const auto code = length == std::string_view::npos
                              ? std::nullopt
                              : character_named(std::string(text.substr(at + 1, length - 1)))) {
      boost::locale::utf::utf_traits<char>::encode(*code, std::back_inserter(decoded));
      at += length;
    } else {
      decoded += text[at];
    }
  }
  return decoded;
}

// By its digits, since a fraction may be too small for any type.
bool has_fraction(std::string_view number) {
  static const RE2 kParts(R"([+-]?(\d*)\.?(\d*)(?:[eE]([+-]?\d+))?)");
  std::string whole;
  std::string fraction;
  std::string exponent;
  if (!RE2::FullMatch({number.data(), number.size()}, kParts, &whole, &fraction, &exponent)) {
    return true;
  }
  const size_t last = (whole + fraction).find_last_not_of('0');
  return last != std::string::npos &&
         static_cast<double>(last) >= static_cast<double>(whole.size()) + std::strtod(exponent.c_str(), nullptr);
}

std::string text_of(const Token& value) {
  if (value.kind != Token::Kind::kNumber) {
    return with_references_decoded(value.text);
  }
  const double number = std::strtod(std::string(value.text).c_str(), nullptr);
  return std::isnan(number) ? "" : fmt::format("{}", number);
}

class GmlReader {
 public:
  explicit GmlReader(std::string_view text) : text_(text), rest_(text) {}

  Graph read() && {
    bool has_graph = false;
    while (const auto pair = next_pair(Token::Kind::kEnd)) {
      if (pair->key != "graph" || pair->value.kind != Token::Kind::kOpen) {
        pass_over(pair->value);
      } else if (std::exchange(has_graph, true)) {
        fail(pair->key, "a second graph starts here, and a file may hold only one");
      } else {
        read_graph();
      }
    }
    if (!has_graph) {
      throw InputError("bad GML: there is no graph [ ... ]");
    }
    return std::move(graph_);
  }

 private:
  [[noreturn]] void fail(std::string_view place, std::string_view cause) const {
    throw InputError(fmt::format("bad GML on line {}: {}", std::count(text_.data(), place.data(), '\n') + 1, cause));
  }

  std::string_view take(size_t length) {
    const std::string_view taken = rest_.substr(0, length);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  // As in 1.E-05, .5, 2., +INF and NAN.
  Token take_number() {
    const char* digits = rest_.data() + (rest_.starts_with('+') ? 1 : 0);
    double ignored = 0;
    const auto [end, error] = std::from_chars(digits, rest_.data() + rest_.size(), ignored);
    if (error == std::errc::invalid_argument) {
      fail(rest_, fmt::format("'{:.20}' is neither a key, a number nor a quoted string",
                              rest_.substr(0, rest_.find_first_of(" \t\r\n"))));
    }
    return {Token::Kind::kNumber, take(end - rest_.data())};
  }

  Token next_token() {
    take(rest_.find_first_not_of(" \t\r\n\f\v"));
    while (rest_.starts_with('#')) {
      take(rest_.find_first_of("\r\n"));
      take(rest_.find_first_not_of(" \t\r\n\f\v"));
    }
    if (rest_.empty() || rest_[0] == '[' || rest_[0] == ']') {
      return {rest_.empty() ? Token::Kind::kEnd : rest_[0] == '[' ? Token::Kind::kOpen : Token::Kind::kClose, take(1)};
    }
    if (rest_[0] == '"') {
      const size_t close = rest_.find('"', 1);
      if (close == std::string_view::npos) {
        fail(rest_, "a string is not closed");
      }
      return {Token::Kind::kString, take(close + 1).substr(1, close - 1)};
    }
    if (std::isalpha(static_cast<uint8_t>(rest_[0])) == 0 && rest_[0] != '_') {
      return take_number();
    }
    const auto in_word = [](uint8_t character) { return std::isalnum(character) != 0 || character == '_'; };
    return {Token::Kind::kWord, take(std::ranges::find_if_not(rest_, in_word) - rest_.begin())};
  }

  // Nothing at the end of the list, which is a token of the kind `last`.
  std::optional<Pair> next_pair(Token::Kind last = Token::Kind::kClose) {
    const Token key = next_token();
    if (key.kind == last) {
      return std::nullopt;
    }
    if (key.kind != Token::Kind::kWord) {
      fail(key.text, key.kind == Token::Kind::kEnd ? "the file ends before a ]"
                                                   : fmt::format("expected a key, but found '{:.40}'", key.text));
    }
    Token value = next_token();
    const std::string word = value.kind == Token::Kind::kWord ? boost::to_lower_copy(std::string(value.text)) : "";
    const bool names_a_node = key.text == "id" || key.text == "label" || key.text == "source" || key.text == "target";
    if (word == "nan" || word == "inf") {
      value.kind = Token::Kind::kNumber;
    } else if (value.kind == Token::Kind::kEnd || value.kind == Token::Kind::kClose ||
               (!word.empty() && !names_a_node)) {
      fail(key.text, fmt::format("'{:.40}' has no value; text needs double quotes", key.text));
    }
    return Pair{key.text, value};
  }

  void pass_over(const Token& value) {
    for (size_t depth = value.kind == Token::Kind::kOpen ? 1 : 0; depth > 0;) {
      const auto pair = next_pair();
      depth = !pair ? depth - 1 : pair->value.kind == Token::Kind::kOpen ? depth + 1 : depth;
    }
  }

  // Of a node or an edge, without the lists inside it.
  std::vector<Pair> read_pairs() {
    std::vector<Pair> pairs;
    while (const auto pair = next_pair()) {
      pass_over(pair->value);
      if (pair->value.kind != Token::Kind::kOpen) {
        pairs.push_back(*pair);
      }
    }
    return pairs;
  }

  [[nodiscard]] std::string id_in(const Token& value) const {
    if (value.kind != Token::Kind::kNumber) {
      return text_of(value);
    }
    if (has_fraction(value.text)) {
      fail(value.text, fmt::format("the node id {:.40} is not a whole number", value.text));
    }
    // On x86-64 this type holds any 64-bit integer exactly.
    const long double id = std::strtold(std::string(value.text).c_str(), nullptr);
    if (std::abs(id) >= 0x1p64L) {
      fail(value.text, fmt::format("the node id {:.40} has more than 64 bits", value.text));
    }
    return fmt::format("{}{}", id < 0 ? "-" : "", static_cast<uint64_t>(std::abs(id)));
  }

  // Takes the only pair with that key out of `pairs`.
  std::optional<Token> remove(std::vector<Pair>& pairs, std::string_view key) const {
    const auto found = std::ranges::find(pairs, key, &Pair::key);
    if (found == pairs.end()) {
      return std::nullopt;
    }
    const Token value = found->value;
    if (std::erase_if(pairs, [&](const Pair& pair) { return pair.key == key; }) > 1) {
      fail(value.text, fmt::format("'{}' is given twice", key));
    }
    return value;
  }

  // Of a repeated key, the last counts.
  static void keep(const std::vector<Pair>& pairs, size_t row, GraphAttributes& attributes) {
    Budget::spend(kBytesOfANodeOrEdge);
    for (const Pair& pair : boost::adaptors::reverse(pairs)) {
      attributes.offer(row, boost::to_lower_copy(std::string(pair.key)), text_of(pair.value));
    }
  }

  void read_node() {
    std::vector<Pair> pairs = read_pairs();
    const size_t row = graph_.node_ids.size();
    const std::optional<Token> id = remove(pairs, "id");
    graph_.node_ids.push_back(id ? id_in(*id) : std::to_string(row));
    if (id && !rows_.emplace(graph_.node_ids.back(), row).second) {
      fail(id->text, fmt::format("two nodes have the id {:.40}", graph_.node_ids.back()));
    }
    keep(pairs, row, graph_.node_attributes);
  }

  void read_edge(std::string_view place) {
    std::vector<Pair> pairs = read_pairs();
    const std::optional<Token> source = remove(pairs, "source");
    const std::optional<Token> target = remove(pairs, "target");
    if (!source || !target) {
      fail(place, "an edge needs a source and a target");
    }
    keep(pairs, ends_.size(), graph_.edge_attributes);
    ends_.emplace_back(*source, *target);
  }

  [[nodiscard]] uint32_t row_of(const Token& end) const {
    const auto found = rows_.find(id_in(end));
    if (found == rows_.end()) {
      fail(end.text, fmt::format("no node has the id {:.40}", end.text));
    }
    return found->second;
  }

  void read_graph() {
    bool is_directed = false;
    while (const auto pair = next_pair()) {
      if ((pair->key == "node" || pair->key == "edge") && pair->value.kind != Token::Kind::kOpen) {
        fail(pair->key, fmt::format("expected [ after '{}'", pair->key));
      }
      if (pair->key == "node") {
        read_node();
      } else if (pair->key == "edge") {
        read_edge(pair->key);
      } else {
        is_directed = pair->key == "directed" ? text_of(pair->value) != "0" : is_directed;
        pass_over(pair->value);
      }
    }
    for (const auto& [source, target] : ends_) {
      graph_.edges.push_back({row_of(source), row_of(target), is_directed});
    }
  }

  static constexpr uint64_t kBytesOfANodeOrEdge = 100;

  std::string_view text_;
  std::string_view rest_;
  Graph graph_;
  std::unordered_map<std::string, uint32_t> rows_;  // By id.
  std::vector<std::pair<Token, Token>> ends_;       // An edge may come before its nodes.
};

}  // namespace

Graph parse_gml(std::string_view text) { return GmlReader(text).read(); }

}  // namespace simclock::scenario
