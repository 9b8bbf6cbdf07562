#include "files/inputs/ledger/ledger.hpp"

#include <filesystem>

namespace polder::inputs {
namespace {

// Returns whether they agree.
bool merge(Record& into, const Record& news) {
  const bool written = into.written || news.written;
  const bool declared = into.declared || news.declared;
  // What is found after an acceptance replaces what was found before.
  const bool is_state = news.kind == Record::Kind::kState;
  if (into.kind == Record::Kind::kUnread || (is_state && news.accepted_in > into.accepted_in))
    into = news;
  into.declared = declared;
  into.written = written;
  if (news.kind == Record::Kind::kUnread || (is_state && news.accepted_in < into.accepted_in))
    return true;
  if (into.digest != news.digest) return written;

  into.copied |= news.copied;
  into.size = std::max(into.size, news.size);
  into.accepted_in = std::max(into.accepted_in, news.accepted_in);
  if (news.first.time_ns < into.first.time_ns) into.first = news.first;
  bool agree = true;
  for (const auto& [number, digest] : news.parts.entries()) {
    agree &= into.parts.add(number, digest) == digest;
  }
  return agree || written;
}

bool adds_to(const Record& known, const Record& record) {
  return !record.parts.empty() || record.written > known.written || record.copied > known.copied ||
         record.declared > known.declared ||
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

bool is_written(const Ledger& ledger, const std::string& name) {
  const auto found = ledger.find(name.starts_with(kLogOf) ? name.substr(kLogOf.size()) : name);
  return found != ledger.end() && found->second.written;
}

void overlay(Ledger& into, const Ledger& later) {
  for (const auto& [name, record] : later) {
    Record& known = into[name];
    if (!merge(known, record) && record.accepted_in > known.accepted_in) known = record;
  }
}

void subtract(Ledger& from, const Ledger& known) {
  for (auto at = from.begin(); at != from.end();) {
    const auto old = known.find(at->first);
    if (old != known.end()) at->second.parts.remove(old->second.parts);
    at = old == known.end() || adds_to(old->second, at->second) ? std::next(at) : from.erase(at);
  }
}

std::optional<std::string> folder_of(const Ledger& ledger, const std::string& name) {
  for (std::filesystem::path path = name; path.has_relative_path() && path.filename() != "..";) {
    path = path.parent_path();
    const auto found = ledger.find(path.empty() ? "." : path);
    if (found == ledger.end()) continue;
    if (found->second.is_folder() || found->second.kind == Record::Kind::kInParts)
      return found->first;
  }
  return std::nullopt;
}

}  // namespace polder::inputs
