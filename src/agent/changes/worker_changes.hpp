// Notes the changes that one worker and its children make to files, and diverts those that the
// Judge finds overtaken. All calls block, and throw std::runtime_error to fail the job.
#pragma once

#include "agent/changes/judge.hpp"
#include "agent/changes/shadows.hpp"
#include "os/ipc/input_listener.hpp"
#include "os/ipc/write_notice.hpp"

namespace polder::changes {

Moment moment_in(const write_notice::Page& page, const Shape& shape);

class WorkerChanges {
 public:
  // What all workers of a machine share.
  struct Context {
    Run run;
    std::function<Notebook&(const std::string& name)> notebook_for;
    std::function<void(Notebook&)> flush;
  };

  WorkerChanges(const Context& context, Execution execution, Descriptor page,
                std::filesystem::path shadows);

  std::string answer(const input_socket::Question& question);  // as for the Listener

  // Another pod may make its first change to a file just as a replay repeats an earlier one. So
  // the notes are read once more when the repeat is over.
  bool has_open_repeats() const { return !open_repeats_.empty(); }
  void close_repeats(bool is_stretch_over);

 private:
  struct Change {
    std::string name;
    Kind kind{};
    std::string renamed_with;
  };

  struct OpenRepeat {
    Kind kind{};
    pid_t process = 0;
    std::optional<FileStamp> before;
  };

  Author author() const { return {context_.run.id, execution_.rank}; }
  Judge judge_of(const std::string& name) const;
  void read_page();
  void set_in_page(std::size_t offset, bool value);

  std::string change(const Change& change, int flags, pid_t process);
  std::string rename(const std::string& from, const std::string& to, pid_t process);
  std::string look(const std::string& name, bool reads);
  void end_stretch();
  void begin_stretch();

  bool is_overtaken(const Change& change);
  void note(const Change& change, pid_t process);
  bool has_fresh_shadow(const std::string& name) const;
  void note_shadow(const std::string& name, bool is_whole);

  const Context& context_;
  Execution execution_;
  Time started_ = Time::clock::now();
  Descriptor page_;
  std::uint32_t moves_ = 0;
  Shadows shadows_;
  std::map<std::string, Notebook*> changed_;  // in this stretch
  std::map<std::string, OpenRepeat> open_repeats_;
};

}  // namespace polder::changes
