#include "agent/inputs/ledger.hpp"

namespace polder::inputs {
namespace {

// Returns whether they agree.
bool merge(Record& into, const Record& news) {
  const bool written = into.written || news.written;
  if (into.kind == Record::Kind::kUnread) into = news;
  into.written = written;
  if (news.kind == Record::Kind::kUnread) return true;

  into.copied |= news.copied;
  if (news.first_seen_ns < into.first_seen_ns) {
    into.first_seen_ns = news.first_seen_ns;
    into.modified_ns = news.modified_ns;
  }
  bool agree = into.digest == news.digest;
  for (const auto& [number, digest] : news.parts) {
    agree &= into.parts.try_emplace(number, digest).first->second == digest;
  }
  return agree || written;
}

bool adds_to(const Record& known, const Record& record) {
  return !record.parts.empty() || record.written > known.written || record.copied > known.copied ||
         (record.kind != Record::Kind::kUnread && known.kind == Record::Kind::kUnread);
}

}  // namespace

std::optional<std::string> merge(Ledger& into, const Ledger& news) {
  std::optional<std::string> conflict;
  for (const auto& [name, record] : news) {
    if (!merge(into[name], record)) conflict = name;
  }
  return conflict;
}

void subtract(Ledger& from, const Ledger& known) {
  for (const auto& [name, old] : known) {
    const auto found = from.find(name);
    if (found == from.end()) continue;
    for (const auto& [number, digest] : old.parts) found->second.parts.erase(number);
    if (!adds_to(old, found->second)) from.erase(found);
  }
}

}  // namespace polder::inputs
