#include "input/earlier_texts.hpp"

#include <map>
#include <set>
#include <sstream>

namespace flood {
namespace {

constexpr std::size_t kMostTexts = 20'000;

// A bit for each statement that is dropped. One more than all of them leaves the file's bare name.
using Form = unsigned;
using Forms = std::vector<Form>;  // by mention

// A table that names a file.
struct Mention {
  toml::table* parent;
  std::string key;
  toml::table stated;
  std::vector<std::string> added;  // the statements that may be new
  Form likely = 0;

  Form emptiest() const { return (Form{1} << added.size()) - 1; }
  Form or_bare(Form form) const {
    return form == emptiest() && stated.size() == added.size() + 1 ? form + 1 : form;
  }

  void write(Form form) const {
    toml::table kept = stated;
    for (std::size_t at = 0; at < added.size(); ++at) {
      if ((form >> at & 1) != 0) kept.erase(added[at]);
    }
    form > emptiest() ? parent->insert_or_assign(key, stated["file"].value_or(""))
                      : parent->insert_or_assign(key, std::move(kept));
  }
};

void find_mentions(toml::node& node, const OriginOf& origin_of, std::vector<Mention>& mentions) {
  if (toml::array* array = node.as_array()) {
    for (toml::node& element : *array) find_mentions(element, origin_of, mentions);
  }
  if (!node.is_table()) return;
  for (auto&& [key, value] : *node.as_table()) {
    const auto file = toml::node_view(value)["file"].value<std::string>();
    if (!file) {
      find_mentions(value, origin_of, mentions);
      continue;
    }
    Mention mention{node.as_table(), std::string(key.str()), *value.as_table()};
    for (const auto& [name, statement] : mention.stated) {
      const Origin origin = origin_of(*file, std::string(name.str()));
      if (origin == Origin::kLikelyNew) mention.likely |= Form{1} << mention.added.size();
      if (origin != Origin::kOld) mention.added.emplace_back(name.str());
    }
    mentions.push_back(std::move(mention));
  }
}

// People treat like files alike. So those change together, and also each by itself.
std::vector<std::vector<std::size_t>> groups_of(const std::vector<Mention>& mentions) {
  std::map<std::tuple<std::string, std::vector<std::string>, Form, Form>, std::vector<std::size_t>>
      alike;
  for (std::size_t at = 0; at < mentions.size(); ++at) {
    const Mention& one = mentions[at];
    alike[{one.key, one.added, one.likely, one.or_bare(one.emptiest())}].push_back(at);
  }
  std::vector<std::vector<std::size_t>> groups;
  for (const auto& [kind, members] : alike) {
    if (members.size() > 1) groups.push_back(members);
  }
  for (std::size_t at = 0; at < mentions.size(); ++at) groups.push_back({at});
  return groups;
}

std::vector<Forms> likeliest_forms(const std::vector<Mention>& mentions) {
  std::vector<Forms> all(5);
  for (const Mention& one : mentions) {
    const std::array forms{one.or_bare(one.likely), one.likely, Form{}, one.or_bare(one.emptiest()),
                           one.emptiest()};
    for (std::size_t at = 0; at < forms.size(); ++at) all[at].push_back(forms[at]);
  }
  return all;
}

}  // namespace

bool any_earlier_text(toml::table scenario, const OriginOf& origin_of,
                      const std::function<bool(const std::string&)>& is_saved) {
  std::vector<Mention> mentions;
  find_mentions(scenario, origin_of, mentions);
  const auto groups = groups_of(mentions);
  std::vector<Forms> queue = likeliest_forms(mentions);
  std::set<Forms> seen(queue.begin(), queue.end());
  Forms written(mentions.size());
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (std::size_t at = 0; at < mentions.size(); ++at) {
      if (queue[next][at] != written[at]) mentions[at].write(queue[next][at]);
    }
    written = queue[next];
    if (is_saved((std::ostringstream() << scenario).str())) return true;
    for (const std::vector<std::size_t>& group : groups) {
      const Mention& first = mentions[group[0]];
      for (Form form = 0; form <= first.or_bare(first.emptiest()) && queue.size() < kMostTexts;
           ++form) {
        Forms changed = written;
        for (const std::size_t at : group) changed[at] = form;
        if (seen.insert(changed).second) queue.push_back(std::move(changed));
      }
    }
  }
  return false;
}

}  // namespace flood
