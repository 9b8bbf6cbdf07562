#include "agent/output/echo_filter.hpp"

namespace polder {
namespace {

constexpr Duration kMemory = std::chrono::seconds(30);
constexpr std::size_t kMaxTexts = 16384;

}  // namespace

bool EchoFilter::admits(std::string_view line, Time now) {
  const std::string_view speaker = line.substr(0, line.starts_with('[') ? line.find(']') + 1 : 0);
  const std::size_t text = std::hash<std::string_view>()(line.substr(speaker.size()));
  if (heard_.size() >= kMaxTexts) heard_.clear();
  const auto [entry, is_new] = heard_.try_emplace(text);
  Heard& heard = entry->second;
  const bool repeats_itself = !speaker.empty() && heard.speaker == speaker;
  if (!is_new && !repeats_itself && now - heard.when < kMemory) return false;
  heard = {std::string(speaker), now};
  return true;
}

}  // namespace polder
