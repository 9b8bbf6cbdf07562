#include "polder/pages.hpp"

#include "worker/worker.hpp"

namespace polder::core {

void keep_pages_in_saves(Worker& worker, std::function<std::vector<Bytes>()> list) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.binding_space().pages().set_list(
      std::move(list));
}

void load_saved_pages(Worker& worker) {
  dynamic_cast<worker::Worker&>(worker).supersteps_.binding_space().pages().load();
}

void report_obstacle(Worker& worker, std::string_view message) {
  dynamic_cast<worker::Worker&>(worker).report(
      {.message = std::string(message), .awaits_mending = true});
}

void report_error(Worker& worker, std::string_view message) {
  dynamic_cast<worker::Worker&>(worker).report(
      {.message = std::string(message), .may_be_local = true});
}

std::optional<std::vector<std::byte>> next_observed(Worker& worker) {
  auto& own = dynamic_cast<worker::Worker&>(worker);
  return own.observer_.next(own.boundaries_.position());
}

void tell_of_unprinted(Worker& worker, std::string_view text, bool is_all) {
  dynamic_cast<worker::Worker&>(worker).agent_.send(
      from_worker::Unprinted{std::string(text), is_all});
}

void tell_of_command(Worker& worker) {
  dynamic_cast<worker::Worker&>(worker).agent_.send(from_worker::AwaitsCommand{});
}

std::optional<std::vector<std::byte>> last_observed(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).observer_.last();
}

std::uint64_t timeline(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).agent_.circumstances().timeline;
}

// The chain forgets its oldest runs.
bool is_of_other_history(Worker& worker, std::uint64_t run) {
  const auto& own = dynamic_cast<worker::Worker&>(worker).agent_.circumstances();
  return run != own.run && !own.ancestors.empty() && run > own.ancestors.front() &&
         !std::ranges::binary_search(own.ancestors, run);
}

Traces earlier_traces(Worker& worker) {
  return dynamic_cast<worker::Worker&>(worker).agent_.earlier_traces();
}

}  // namespace polder::core
