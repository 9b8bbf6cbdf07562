#include "input/mistakes.hpp"

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {

bool Mistakes::attempt(const std::function<void()>& read) try {
  read();
  return true;
} catch (const InputError& error) {
  for (const std::string_view line : split(error.what(), "\n")) {
    if (std::ranges::find(lines_, line) == lines_.end()) lines_.emplace_back(line);
  }
  return false;
} catch (const FollowsOn&) {
  return false;
}

void Mistakes::refuse_if_any() const {
  if (any()) throw InputError(fmt::to_string(fmt::join(lines_, "\n")));
}

}  // namespace flood
