#include "protocol/membership/spare_contacts.hpp"

namespace polder {
namespace {

constexpr Duration kForgotten = 5s;

}  // namespace

void SpareContacts::receive(const Contact& from, const StandingBy& word) {
  spares_[from.id] = {from, context_.now};
  Voters::Edition& recorded = context_.spares[from.id];
  recorded = std::max(recorded, word.voters);
  context_.decisions.merge(
      {.stopping = word.stopping, .finishing = word.finishing, .heirs = word.heirs});
  context_.post.send(from, Bulletin{{}, context_.decisions});
}

// A spare keeps its record too, and names the job save if it is cut off.
void SpareContacts::tell_of_job_save() {
  const JobDecisions& decisions = context_.decisions;
  const std::tuple news(decisions.secured, decisions.recorded, decisions.voters.edition);
  if (std::exchange(told_, news) == news) return;
  for (const Contact& spare : spares()) context_.post.send(spare, Bulletin{{}, decisions});
}

void SpareContacts::forget_silent() {
  const auto is_silent = [&](const auto& entry) {
    return context_.now - entry.second.heard > kForgotten;
  };
  std::erase_if(spares_, is_silent);
  std::erase_if(context_.spares, [&](const auto& entry) { return !spares_.contains(entry.first); });
}

std::vector<Contact> SpareContacts::spares() const {
  std::vector<Contact> contacts;
  for (const auto& [id, spare] : spares_) contacts.push_back(spare.contact);
  return contacts;
}

}  // namespace polder
