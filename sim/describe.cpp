#include "describe.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/core/demangle.hpp>

#include "protocol/context.hpp"

namespace polder::sim {
namespace {

template <class Items, class Show>
std::string list(const Items& items, Show show) {
  std::vector<std::string> texts;
  for (const auto& item : items) texts.push_back(fmt::format("{}", show(item)));
  return fmt::format("[{}]", fmt::join(texts, " "));
}

// As superstep/sent/passed for each level.
std::string text(const Position& position) {
  return list(position.levels, [](const Progress& at) {
    return fmt::format("{}/{}/{}", index(at.superstep), index(at.sent), index(at.passed));
  });
}

std::string text(SavePoint point) {
  return fmt::format("L{}:{}", index(point.level), index(point.superstep));
}

std::string text(const Save& save) { return text(save.point); }

std::string text(const Item& item) {
  constexpr std::array kKinds{"image", "publication", "former image"};
  return fmt::format("{} L{}:{} of seat {}", kKinds.at(index(item.kind)), index(item.level),
                     item.number, index(item.seat));
}

std::string text(const JobDecisions& decisions) {
  return fmt::format("line {} committed {} storing {} job save {} printed {}",
                     index(decisions.next_line.superstep), index(decisions.committed),
                     index(decisions.storing), index(decisions.job_save), index(decisions.printed));
}

std::string text(const Condition& condition) {
  return fmt::format("stored {}{}{}{}", index(condition.stored),
                     condition.files_whole ? "" : " lacks-files", condition.done ? " done" : "",
                     condition.full      ? " full"
                     : condition.pressed ? " pressed"
                                         : "");
}

std::string text(const Report& report) {
  const Report::Standing& standing = report.standing;
  const auto holding = [](const Holding& held) {
    return fmt::format("{}@{}", index(held.seat), text(held.save));
  };
  return fmt::format("view {}{} at {} base {} holds {} {}", index(standing.view),
                     standing.running ? "" : " stopped",
                     report.spread ? text(report.spread->slowest) : "none", text(standing.base),
                     list(standing.images, holding), text(standing.condition));
}

std::string text(const Orders& orders) {
  const Orders::Standing& standing = orders.standing;
  const auto limits = [](const Orders::Limits& at) {
    return fmt::format("{}/{}/{}", index(at.floor), index(at.horizon), index(at.permit));
  };
  return fmt::format(
      "view {} start {} base {} stock {} copied {} save at {} park {} floor/horizon/permit {} {}",
      index(standing.view), standing.start ? text(*standing.start) : "none", text(standing.base),
      list(standing.stock, [](auto& s) { return text(s.save); }), standing.copied,
      standing.save_at ? text(*standing.save_at) : "none",
      list(standing.park_at, [](SavePoint at) { return text(at); }), list(orders.limits, limits),
      text(orders.decisions));
}

std::string text(const Summary& summary) {
  const Summary::Standing& standing = summary.standing;
  return fmt::format("(pod {} at {} base {} lines {} missed {} {})", index(summary.pod),
                     text(summary.spread.slowest), text(standing.base),
                     list(standing.lines, [](const Save& line) { return text(line); }),
                     list(standing.missed, index<Superstep>), text(standing.condition));
}

std::string details(const LetterBody& message) {
  return std::visit(
      Overloaded{[](const RoundMessage& round) {
                   return fmt::format("{} L{} round {} seat {} to {}", type_name(round.body),
                                      index(round.level), index(round.round), index(round.from),
                                      index(round.to));
                 },
                 [](const Query& query) {
                   const Lookup& first = query.lookups.front();
                   return fmt::format("rank {} L{} round {}", index(first.owner),
                                      index(first.level), index(first.round));
                 },
                 [](const Answer& answer) { return std::string(answer.answers ? "" : "lacks it"); },
                 [](const Report& report) { return text(report); },
                 [](const Orders& orders) { return text(orders); },
                 [](const Bulletin& bulletin) {
                   return list(bulletin.summaries, [](const Summary& pod) { return text(pod); });
                 },
                 [](const Bundle& bundle) {
                   return list(bundle.letters, [](const Enclosure& one) {
                     const Letter letter = unseal({one.header, one.attachments});
                     return fmt::format("({} to {}: {})", letter.from.address, one.to.address,
                                        describe(letter.message));
                   });
                 },
                 [](const CauseMessage& word) { return type_name(word.body); },
                 [](const LinkWord& word) { return type_name(word.body); },
                 [](const Probe& probe) { return probe.suspect.name; },
                 [](const Ending& ending) { return describe(ending); },
                 [](const auto& other) {
                   if constexpr (requires { other.item; }) return text(other.item);
                   return std::string();
                 }},
      message);
}

}  // namespace

std::string type_name(const std::type_info& type) {
  const std::string name = boost::core::demangle(type.name());
  return name.substr(name.rfind(':') + 1);
}

std::string describe(const LetterBody& message) {
  return type_name(message) + " " + details(message);
}

std::string describe(const FromWorker& message) {
  if (const auto* send = std::get_if<from_worker::Send>(&message)) {
    return fmt::format("Send L{} {} at {}", index(send->level), send->sources ? "closed" : "open",
                       text(send->position));
  }
  if (const auto* saved = std::get_if<from_worker::Saved>(&message)) {
    return fmt::format("Saved {} at {}", text(saved->point), text(saved->position));
  }
  return type_name(message);
}

std::string describe(const ToWorker& message) {
  if (const auto* delivery = std::get_if<to_worker::Deliver>(&message)) {
    return fmt::format("Deliver L{} round {}", index(delivery->level), index(delivery->round));
  }
  const auto* order = std::get_if<to_worker::SaveAt>(&message);
  return order ? "SaveAt " + text(order->point) : type_name(message);
}

std::string describe(const SaveFile& file) {
  return fmt::format("{} of seat {}", text(file.save), index(file.seat));
}

std::string describe(const PodView& view) {
  return fmt::format("view {} {}", index(view.number),
                     list(view.seats, [](const Member& member) { return member.name; }));
}

std::string describe(const Ending& ending) {
  constexpr std::array kOutcomes{"finished", "failed", "refused", "halted", "lost touch"};
  return fmt::format("{} with job save {}: {}", kOutcomes.at(index(ending.outcome)),
                     index(ending.job_save), ending.reason);
}

}  // namespace polder::sim
