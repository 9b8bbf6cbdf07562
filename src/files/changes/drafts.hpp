// A draft is the shadow in which a replay goes on with a file of its own, while the file itself is
// further already. So no reader sees that go back. Failures throw std::system_error.
#pragma once

#include <functional>

#include "files/changes/shadows.hpp"

namespace polder::changes {

std::uint64_t size_on_disk(const std::string& file);

void append_bytes(const std::string& source, std::uint64_t from, std::uint64_t to,
                  const std::string& file);

// Adds those bytes to a hidden file beside this one, and returns its name.
std::string displace(const std::string& name, std::uint64_t from, std::uint64_t to);

// Gives the file the first bytes of the source, or removes it if that is missing. It works in
// place, so the file keeps its mode, its links and its readers. If it loses bytes, those from
// `kept_from` on are displaced.
void make_like(const std::string& name, const std::string& source, std::uint64_t size, mode_t mode,
               std::optional<std::uint64_t> kept_from);

class Drafts {
 public:
  struct Hooks {
    std::function<bool(const std::string& name, bool asks_anew)> is_own;
    std::function<bool(const std::string& name)> has_ended_stretch;  // as for the policy
    std::function<void(const std::string& name, bool appends)> note;
    std::function<void(const std::string& name)> tell;  // `--collect` alone
  };

  struct Draft {
    std::uint64_t begin = 0;  // the saved size
    std::uint64_t end = 0;    // of the file, as it was found
    Stretch last = 0;         // in which an earlier execution has opened it
    bool appends = false;
    bool edits = false;  // so it is not just the file's beginning
  };

  Drafts(const Moment& now, Shadows& shadows, Hooks hooks)
      : now_(now), shadows_(shadows), hooks_(std::move(hooks)) {}

  const std::map<std::string, Draft>& all() const { return drafts_; }
  bool has(const std::string& name) const { return drafts_.contains(name); }

  void begin(const std::string& name, Draft draft);  // in the shadow, which has its bytes
  void publish(const std::string& name);             // so that the file begins with the draft
  void give_up(const std::string& name);             // if there is one. The file then equals it
  void drop(const std::string& name);                // as the file is about to be replaced
  void go_on(const std::string& from, const std::string& to);  // which the worker still holds

  // Before and after the worker opens anew each file of which it holds a shadow.
  void end_stretch(const std::set<std::string>& held, bool is_last);
  void begin_stretch();

  // Another thread may append to a log's shadow until then, and a child for as long as it lives.
  void pass_on_appends(const std::string& name);
  bool passes_on_appends(const std::string& name) const { return passed_on_.contains(name); }

 private:
  void install(const std::string& name, const Draft& draft);

  const Moment& now_;
  Shadows& shadows_;
  Hooks hooks_;
  std::map<std::string, Draft> drafts_;
  std::map<std::string, std::uint64_t> passed_on_;  // up to these sizes
};

}  // namespace polder::changes
