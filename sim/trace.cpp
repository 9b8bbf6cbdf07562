#include "trace.hpp"

#include <fmt/core.h>

#include "describe.hpp"
#include "model/codec.hpp"
#include "protocol/context.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {

// Flushed at once, since the next thing may be an abort.
void Trace::say(std::string_view who, std::string_view what) const {
  if (verbosity_ == Verbosity::kSilent) return;
  fmt::print("{:10.6f} {:>5} {}\n", seconds(world_.clock.now() - Clock::kStart), who, what);
  std::fflush(stdout);
}

void Trace::on_input(Agent& agent, Input& input) {
  const auto* said = std::get_if<input::WorkerSaid>(&input);
  if (said && verbosity_ == Verbosity::kMessages) {
    say(agent.member().name,
        fmt::format("rank {}: {}", index(said->rank), describe(said->message)));
  } else if (const auto* ended = std::get_if<input::WorkerEnded>(&input)) {
    say(agent.member().name, fmt::format("rank {} {}", index(ended->rank), ended->how));
  }
}

void Trace::on_effect(Agent& agent, Effect& effect) {
  if (verbosity_ == Verbosity::kSilent) return;
  const bool all = verbosity_ == Verbosity::kMessages;
  const std::string text = std::visit(
      Overloaded{[&](const effect::Transmit& transmit) -> std::string {
                   if (!all) return "";
                   const Letter letter = unseal(transmit.frame);
                   return fmt::format("to {}: {}", world_.agent(letter.to).member().name,
                                      describe(letter.message));
                 },
                 [&](const effect::TellWorker& tell) {
                   return all ? fmt::format("to rank {}: {}", index(tell.rank),
                                            describe(tell.message))
                              : "";
                 },
                 [](const effect::StartWorker& start) {
                   return fmt::format("starts rank {}", index(start.rank));
                 },
                 [](const effect::WriteFile& write) { return "writes " + describe(write.file); },
                 [](const effect::Print& print) {
                   const std::string text = text_of(print.lines);
                   return fmt::format("prints {} bytes, from '{}'", text.size(),
                                      text.substr(0, text.find('\n')));
                 },
                 [](const effect::Note& note) { return note.kind + ": " + note.text; },
                 [](const effect::Exit& exit) {
                   return exit.ending ? describe(*exit.ending) : "leaves the job";
                 },
                 [&](const auto& other) { return all ? type_name(typeid(other)) : ""; }},
      effect);
  if (!text.empty()) say(agent.member().name, text);
}

void Trace::on_commit(const StoreEntry& entry) {
  const bool is_view = keys::is_view(entry.key);
  say("store", entry.key + (is_view ? ": " + describe(decode<PodView>(entry.value)) : ""));
}

}  // namespace polder::sim
